#include "index/ivf/search/ivf_search.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "index/ivf/search/recorded_scores.h"

namespace lockstep::index {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// If at most this many rows per hit pass, scoring all of them is cheaper than any pass.
constexpr size_t kMaxUnscannedRowsPerHit = 4;
// Sharing a shorter pass saves less than it costs.
constexpr uint64_t kMaxPrivateSlotCount = 4096;
// Per call, which then takes about a millisecond.
constexpr size_t kMaxRescoredValueCount = 1 << 21;
constexpr size_t kMaxRetainedCandidateCount = 1 << 14;
// Written rows are as the model predicts while they have at most this multiple of their share of
// the best candidates, plus this many standard deviations.
constexpr float kMaxWrittenExcess = 2;
constexpr float kCountDeviationCount = 4;
// The misses grow by the share of the best rows that is rejected unexpectedly. The margin of
// calibration covers this share.
constexpr float kMaxRejectedShare = 0.04F;
// Of a search's limit and its expected hits in the answer. From this on, rescoring in one step
// costs under 0.001 of recall (journal/ivf-sub-query-overhead.md).
constexpr float kMinSpareHitRatio = 1.5F;

// A pass would have to scan enough rows to meet kMaxUnscannedRowsPerHit passing ones per hit.
bool HasFewPassingRows(const RowSet& rows, uint32_t limit) {
  const size_t passing_count = rows.GetMaxPassingCount();
  const size_t needed_count = kMaxUnscannedRowsPerHit * (size_t{limit} + 1);
  return passing_count <= needed_count ||
         (rows.HasFilter() && passing_count * SearchResult::kRescoringCost <
                                  needed_count * rows.GetListedRowCount() / passing_count);
}

size_t GetRescoringBudget(const SearchQuery& query) {
  return kMaxRescoredValueCount / std::max<size_t>(query.vector.size(), 128);
}

}  // namespace

float IvfSearch::LoadPlan(const SearchQuery& query, const Quantizer& quantizer) {
  quantizer.GetTransform().TransformQuery(query.vector, terms_);
  nearest_cells_.reset();
  is_plan_given_ = DecodePlan(query.plan, quantizer, given_pass_, nearest_cells_);
  if (!is_plan_given_) return -kInfinity;
  constexpr double kLimit = std::numeric_limits<float>::max();
  return static_cast<float>(std::clamp(terms_.RestoreScore(given_pass_.floor), -kLimit, kLimit));
}

IvfSearch::Status IvfSearch::StartQuery(const SearchQuery& query, const Quantizer& quantizer,
                                        IvfScratch& scratch) {
  const IvfModel& model = quantizer.GetModel();
  query_ = &query;
  quantizer_ = &quantizer;
  work_ = {};
  candidates_.refined_row_count = 0;
  is_plan_complete_ = is_rescoring_ = scans_written_rows_ = is_deepened_ = false;
  rescored_written_count_ = 0;
  rescoring_budget_ = GetRescoringBudget(query);
  rows_.StartQuery(query, model);
  is_declined_ = HasFewPassingRows(rows_, query.limit);
  if (is_declined_) return Status::kDeclined;

  is_plan_given_ ? AdaptGivenPass()
                 : planner_.StartQuery(scratch.instruction_set, MakePlannerInput());
  tables_.BuildTables(model.codebook, terms_.alpha, terms_.vector);
  target_ = {.rows = &rows_, .terms = &terms_, .vector = query.vector, .sink = &candidates_};
  RestartPasses(scratch.instruction_set);
  return RunPasses(scratch);
}

void IvfSearch::AdaptGivenPass() {
  given_pass_.floor = terms_.ScaleScore(query_->minimum_score);
  given_pass_.ReduceFineMargin(static_cast<float>(query_->limit + 1), EstimateAnswerHitCount());
}

float IvfSearch::EstimateAnswerHitCount() const {
  const float catalog_fraction =
      static_cast<float>(rows_.GetMaxPassingCount()) / quantizer_->GetModel().row_count;
  return EstimateHitCount(query_->k, query_->limit + 1, catalog_fraction);
}

bool IvfSearch::HasSpareHits() const {
  return is_plan_given_ &&
         static_cast<float>(query_->limit) >= kMinSpareHitRatio * EstimateAnswerHitCount();
}

PlannerInput IvfSearch::MakePlannerInput() const {
  const RowSet::PlannedRows rows = rows_.GetPlannedRows();
  return {.quantizer = quantizer_,
          .calibration = query_->calibration,
          .query = &terms_,
          .list_sizes = rows.list_sizes,
          .row_count = rows.row_count,
          .named_fraction = rows.named_fraction,
          .passing_fraction = rows.passing_fraction,
          .unplanned_share = rows.unplanned_share,
          .has_filter = rows_.HasFilter(),
          .excluded_share = GetExcludedShare(*query_),
          .rejected_share = query_->rejected_share,
          .rejects_best_rows =
              query_->max_group_count > 0 || query_->plan == kFailedPlan || rows_.IsMostlyWritten(),
          .k = std::max(query_->k, query_->limit),
          // One more hit shows that the result is truncated.
          .limit = query_->limit + 1,
          .minimum_score = terms_.ScaleScore(query_->minimum_score),
          .search_depth_factor = query_->search_depth_factor,
          .is_item_vector = query_->is_item_vector};
}

void IvfSearch::RestartPasses(InstructionSet instruction_set) {
  const IvfModel& model = quantizer_->GetModel();
  candidates_.estimates.clear();
  rescored_estimates_.clear();
  rescored_written_rows_.clear();
  removed_row_count_ = 0;
  rescorer_.StartQuery(*query_, model.metric, instruction_set,
                       is_plan_given_ ? 0 : planner_.GetObservedRowCount());
  pass_.StartQuery(rows_, terms_, model);
  extra_threshold_ = kInfinity;
}

IvfSearch::Status IvfSearch::RunPasses(IvfScratch& scratch) {
  while (PreparePass(scratch.instruction_set)) {
    const bool is_probe = !is_plan_complete_ && GetPass().is_probe;
    if (!is_probe && pass_.GetSlotCount() > kMaxPrivateSlotCount) return Status::kNeedsPass;
    scratch.scanner.AddQuery(target_, /*partition=*/0, pass_.GetRanges());
    scratch.scanner.ScanBatch();
    candidates_.FinishPass(rows_);
    if (const std::optional<Status> status = CheckPass(scratch)) return *status;
  }
  is_declined_ = true;
  return Status::kDeclined;
}

bool IvfSearch::PreparePass(InstructionSet instruction_set) {
  const PassPlan& plan = GetPass();
  target_.limits = {.tables = &tables_,
                    .threshold = plan.threshold,
                    .coarse_margin = plan.coarse_margin,
                    .min_score = plan.floor,
                    .fine_margin = plan.fine_margin};
  if (is_plan_complete_) {
    extra_threshold_ = terms_.ScaleScore(rescorer_.GetThreshold());
    target_.limits.threshold = target_.limits.min_score = extra_threshold_;
    if (scans_written_rows_) {
      pass_.SelectWrittenRanges(extra_threshold_);
    } else {
      pass_.SelectRanges({}, extra_threshold_);
    }
  } else {
    if (plan.restarts) RestartPasses(instruction_set);
    if (!plan.is_probe) extra_threshold_ = std::min(extra_threshold_, plan.floor);
    pass_.SelectRanges(
        plan.cells, extra_threshold_,
        plan.is_probe ? std::span<const uint32_t>() : FindNearestCells(instruction_set));
    work_.probed_cell_count = std::max<uint32_t>(work_.probed_cell_count, plan.cells.size());
    // The scan narrows its margin by a block's typical row. The first block of a short list spans
    // many bands, and has the hits among its few best rows.
    const auto first_slot_count = static_cast<float>(kBlockSlotCount * pass_.GetRanges().size());
    target_.limits.coarse_margin +=
        kMaxMarginChange *
        std::min(first_slot_count / static_cast<float>(pass_.GetSlotCount() + 1), 1.0F);
  }
  if (rows_.HasFilter() &&
      rows_.GetMaxPassingCount() * SearchResult::kRescoringCost < pass_.GetSlotCount()) {
    return false;
  }
  // A private pass uses the first output.
  candidates_.StartPass(pass_.GetPartitionMask() | 1);
  work_.scanned_row_count += pass_.GetSlotCount();
  work_.lookup_count += pass_.GetRanges().size();
  work_.round_count += pass_.GetRanges().empty() ? 0 : 1;
  return true;
}

uint64_t IvfSearch::GetPassCost() const {
  const uint64_t row_count = is_rescoring_ ? candidates_.estimates.size() : 2 * query_->limit;
  return (is_rescoring_ ? 0 : pass_.GetSlotCount()) +
         SearchResult::kRescoringCost * std::min<uint64_t>(row_count, GetRescoringBudget(*query_));
}

IvfSearch::Status IvfSearch::FinishPass(IvfScratch& scratch) {
  candidates_.FinishPass(rows_);
  rescoring_budget_ = GetRescoringBudget(*query_);
  const std::optional<Status> status = CheckPass(scratch);
  return status.has_value() ? *status : RunPasses(scratch);
}

std::optional<IvfSearch::Status> IvfSearch::CheckPass(IvfScratch& scratch) {
  if (GetPass().is_probe && !planner_.RejectsBestRows() && !is_rescoring_ && !is_plan_complete_) {
    if (PlanNextPass(scratch)) return std::nullopt;
    // The estimates may be those of deleted rows, so only true hits can end the search.
  }
  is_rescoring_ = !RescoreCandidates(scratch);
  if (is_rescoring_) return Status::kNeedsPass;
  if (!is_plan_complete_) {
    if (!is_plan_given_ && PlanNextPass(scratch)) return std::nullopt;
    if (ReplanForRejectedRows(scratch)) return std::nullopt;
    is_plan_complete_ = true;
    scans_written_rows_ = NeedsAllWrittenRows();
    if (scans_written_rows_) return std::nullopt;
  }
  if (terms_.ScaleScore(rescorer_.GetThreshold()) < extra_threshold_) return std::nullopt;
  return Status::kFinished;
}

bool IvfSearch::ReplanForRejectedRows(IvfScratch& scratch) {
  if (is_deepened_ || rows_.HasFilter() || query_->max_group_count > 0) return false;
  const size_t rejected_count = removed_row_count_ + rescorer_.GetRejectedCount();
  const float count = static_cast<float>(rejected_count) - (query_->is_item_vector ? 1.0F : 0.0F);
  const float hit_count = EstimateAnswerHitCount();
  const size_t checked_count =
      removed_row_count_ > 0 ? rescored_estimates_.size() : rescorer_.GetCheckedCount();
  const float uniform_count =
      (1 - rows_.EstimatePassingFraction()) * static_cast<float>(checked_count);
  const float expected_count =
      uniform_count +
      (std::min(GetExcludedShare(*query_), kMaxPlannedExcludedShare) + query_->rejected_share) *
          hit_count;
  if (count <= expected_count + kMaxRejectedShare * hit_count ||
      !IsImprobableCount(count, expected_count)) {
    // The sum over all parts of the catalog may be improbable, where none of its terms is.
    if (is_plan_given_ || !planner_.RejectsBestRows()) {
      work_.rejected_row_count = rejected_count;
      work_.expected_rejected_row_count = expected_count;
    }
    return false;
  }
  is_deepened_ = true;
  if (std::exchange(is_plan_given_, false))
    planner_.StartAfterPass(scratch.instruction_set, MakePlannerInput(), given_pass_);
  planner_.DeepenSearch((count - uniform_count) / hit_count);
  return PlanNextPass(scratch);
}

std::span<const uint32_t> IvfSearch::FindNearestCells(InstructionSet instruction_set) {
  if (!pass_.HasWrittenCells()) return {};
  if (!nearest_cells_.has_value())
    nearest_cells_ = index::FindNearestCells(instruction_set, *quantizer_, query_->vector);
  return *nearest_cells_;
}

bool IvfSearch::NeedsAllWrittenRows() const {
  const float fraction = rows_.GetWrittenFraction();
  const float expected_count = fraction * static_cast<float>(work_.rescored_row_count);
  return fraction > 0 && (!(is_plan_given_ || planner_.IsTrusted()) ||
                          static_cast<float>(rescored_written_count_) >
                              kMaxWrittenExcess * expected_count +
                                  kCountDeviationCount * std::sqrt(expected_count + 1));
}

bool IvfSearch::RescoreCandidates(IvfScratch& scratch) {
  std::vector<FineEstimate>& estimates = candidates_.estimates;
  // Which rows a group limit rejects depends on their order.
  if (query_->max_group_count > 0) std::ranges::sort(estimates, {}, &FineEstimate::slot);
  const float margin = GetPass().fine_margin;
  std::vector<SortKey>& keys = scratch.keys;
  keys.resize(estimates.size());
  CallVectorized(scratch.instruction_set, [&] {
    std::ranges::transform(estimates, keys.begin(), [margin](const FineEstimate& estimate) {
      return EncodeSortKey(estimate.score + margin * estimate.error);
    });
  });
  // Near duplicates share the error of their codes, so the true scores of some do not rule out the
  // others. The threshold therefore stays below the estimate of the last hit.
  float max_threshold = kInfinity;
  const auto get_threshold = [&] {
    return EncodeSortKey(std::min(terms_.ScaleScore(rescorer_.GetThreshold()), max_threshold));
  };
  const auto select_candidates = [&](SortKey min_key) {
    scratch.rows.resize(std::max(scratch.rows.size(), keys.size() + kSelectionPadding));
    return std::span(scratch.rows)
        .first(SelectKeys(scratch.instruction_set, keys, min_key, 0, scratch.rows.data()));
  };
  // The first step sets a threshold near the final one, and the second usually takes the rest.
  size_t step_size = rescorer_.GetRequiredHitCount() * 17 / 16;
  for (; rescoring_budget_ > 0; step_size += step_size / 4 + 1) {
    const SortKey min_key =
        FindThreshold(scratch.instruction_set, keys, std::min(step_size, rescoring_budget_),
                      step_size / 16, get_threshold());
    std::span<uint32_t> rows = select_candidates(min_key);
    if (max_threshold == kInfinity && std::min(rows.size(), rescoring_budget_) >= step_size) {
      // In single precision, the sum would depend on the order of the candidates.
      double error_sum = 0;
      for (const uint32_t index : rows) error_sum += estimates[index].error;
      max_threshold = DecodeSortKey(min_key) -
                      margin * static_cast<float>(error_sum) / static_cast<float>(rows.size());
      // No true score rules out a row above it. Rescoring these at once raises the threshold of the
      // next step, which lowers the recall of the last hits, so those must be spare ones.
      if (HasSpareHits()) {
        rows = select_candidates(FindThreshold(scratch.instruction_set, keys,
                                               std::min(2 * step_size, rescoring_budget_), 0,
                                               std::min(EncodeSortKey(max_threshold), min_key)));
      }
    }
    if (rows.size() > rescoring_budget_) {
      // Of equal keys, a choice that does not depend on the order of the candidates.
      std::ranges::nth_element(rows, rows.begin() + static_cast<ptrdiff_t>(rescoring_budget_), {},
                               [&](uint32_t index) { return estimates[index].slot; });
      rows = rows.first(rescoring_budget_);
    }
    if (rows.empty()) break;
    for (uint32_t& index : rows) {
      keys[index] = kLowestKey;
      rescored_estimates_.push_back(estimates[index]);
      index = estimates[index].slot;
    }
    const size_t kept_count = rows_.RemoveBlockedRows(rows);
    removed_row_count_ += rows.size() - kept_count;
    rows = rows.first(kept_count);
    rows_.ResolveRows(rows, scratch.references);
    RemoveRepeatedRows(rows, scratch.references);
    query_->recorded_scores == nullptr ? rescorer_.RescoreRows(scratch.references)
                                       : AddRecordedRows(scratch.references);
    rescorer_.SelectBestHits();
    work_.rescored_row_count += scratch.references.size();
    rescoring_budget_ -= std::min(rescoring_budget_, rows.size());
  }
  size_t kept_count = 0;
  if (rescoring_budget_ == 0) {
    for (const uint32_t index : select_candidates(get_threshold()))
      estimates[kept_count++] = estimates[index];
  }
  estimates.resize(kept_count);
  return estimates.empty();
}

void IvfSearch::RemoveRepeatedRows(std::span<const uint32_t> rows,
                                   std::vector<RowReference>& references) {
  const RowSet::RowInterval written_rows = rows_.GetWrittenRows();
  if (written_rows.count == 0) return;
  // The codes of a second slot are less precise, so the first decides if it was scanned too.
  const auto has_better_slot = [&](uint32_t slot, const RowReference& row) {
    if (row.segment->GetOwnLists()->GetSecondSlotCount() == 0) return false;
    const uint32_t first_key = row.segment->GetLists().FindListKey(row.row);
    return pass_.HasScannedWrittenList(first_key) &&
           rows_.FindListKey(slot) / kBandCount != first_key / kBandCount;
  };
  size_t kept_count = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (written_rows.Contains(rows[i])) {
      if (has_better_slot(rows[i], references[i])) continue;
      if (!rescored_written_rows_.emplace(references[i].segment, references[i].row).second)
        continue;
      ++rescored_written_count_;
    }
    references[kept_count++] = references[i];
  }
  references.resize(kept_count);
}

void IvfSearch::AddRecordedRows(std::span<const RowReference> rows) {
  const std::span<const FineEstimate> estimates = std::span(rescored_estimates_).last(rows.size());
  std::vector<float> scores(rows.size());
  for (const RowReference& row : rows) __builtin_prefetch(&row.GetId());
  for (size_t i = 0; i < rows.size(); ++i) {
    scores[i] = query_->recorded_scores->GetScore(
        rows[i].GetId(), static_cast<float>(terms_.RestoreScore(estimates[i].score)));
  }
  rescorer_.AddRows(rows, scores);
}

void IvfSearch::ObserveRows(IvfScratch& scratch) const {
  scratch.observed_scores.clear();
  for (const Hit& hit : rescorer_.GetHits()) {
    scratch.observed_scores.push_back(terms_.ScaleScore(hit.score));
  }
  const std::vector<FineEstimate>& estimates = candidates_.estimates;
  if (estimates.empty()) return;
  scratch.keys.resize(estimates.size());
  std::ranges::transform(estimates, scratch.keys.begin(), [](const FineEstimate& estimate) {
    return EncodeSortKey(estimate.score);
  });
  const SortKey min_key =
      FindThreshold(scratch.instruction_set, scratch.keys, planner_.GetObservedRowCount(), 0);
  for (size_t i = 0; i < estimates.size(); ++i) {
    if (scratch.keys[i] >= min_key) scratch.observed_scores.push_back(estimates[i].score);
  }
}

bool IvfSearch::PlanNextPass(IvfScratch& scratch) {
  ObserveRows(scratch);
  const auto find_list_keys = [&] {
    const float threshold = terms_.ScaleScore(rescorer_.GetThreshold());
    scratch.rows.clear();
    for (const FineEstimate& estimate : rescored_estimates_) {
      if (estimate.score >= threshold) scratch.rows.push_back(rows_.FindListKey(estimate.slot));
    }
    return std::span<const uint32_t>(scratch.rows);
  };
  return planner_.PlanNextPass(scratch.observed_scores, find_list_keys,
                               rescored_estimates_.size() - rescored_written_rows_.size());
}

SearchResult IvfSearch::TakeResult() {
  SearchResult result = std::move(work_);
  result.refined_row_count = static_cast<uint32_t>(candidates_.refined_row_count);
  if (candidates_.estimates.capacity() > kMaxRetainedCandidateCount) {
    candidates_.estimates = std::vector<FineEstimate>();
    rescored_estimates_ = std::vector<FineEstimate>();
    rescored_written_rows_ = {};
  }
  if (!is_declined_) MergeResults(*query_, rescorer_.FinishQuery(), result);
  return result;
}

void IvfSearch::SubtractReplacedRows(SearchResult& result) const {
  const std::span<const uint64_t> ids = rescorer_.GetDeletedIds();
  if (result.rejected_row_count == 0 || ids.empty()) return;
  absl::flat_hash_set<uint64_t> hit_ids(result.hits.size());
  for (const Hit& hit : result.hits) hit_ids.insert(hit.id);
  const auto replaced_count = static_cast<uint32_t>(
      std::ranges::count_if(ids, [&](uint64_t id) { return hit_ids.contains(id); }));
  result.rejected_row_count -= std::min(result.rejected_row_count, replaced_count);
}

}  // namespace lockstep::index

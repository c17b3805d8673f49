#include "index/ivf/search/ivf_search.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

namespace lockstep::index {
namespace {

// A threshold from fewer hits varies too much.
constexpr uint32_t kMinHitCount = 8;
// If at most this many rows per hit pass, rescoring all of them is cheaper than a scan.
constexpr size_t kMaxUnscannedRowsPerHit = 4;
// Probing a cell for a filter costs as much as rescoring this many values.
constexpr float kProbeCostInValues = 500;
// Refining a row costs a tenth of rescoring it, so it is done for less likely hits. A search that
// calibration has not measured leaves more of the allowed misses to the choice of lists.
constexpr float kExtraCoarseMargin = 0.2F;
constexpr float kUncalibratedCoarseMargin = 0.5F;
// The rounding of the scanner's tables has an error of a fine code with this residual weight,
// relative to the norm of the query.
constexpr float kMinResidualWeight = 0.35F;
// Multiplies the margins of the outlier cell's rows. Their residuals are whole vectors, and near
// duplicates among them share one error, so a search would miss all of them together.
constexpr float kOutlierMarginFactor = 2;
// The first candidates that are refined, and rescored, per hit.
constexpr float kFirstRefinedRowsPerHit = 3;
constexpr float kFirstRescoredRowsPerHit = 1.1F;
// Each step of refining takes a pass over all candidates, and refines this many times the last.
constexpr size_t kRefiningGrowthFactor = 6;
// A query unlike the samples is expected to exceed a budget, so it pauses after about the work of
// an ordinary one.
constexpr uint64_t kOutOfDistributionBudgetDivisor = 4;
// The router has chosen its lists for a search that rejects few of the best rows.
constexpr float kMinPlannedAcceptedFraction = 0.98F;
// A sample in which a key has this rank locates it well enough.
constexpr size_t kSampleRank = 64;
// A scan reserves a candidate for each queued row, and starts without prefetched blocks.
constexpr size_t kMaxQueuedRowCount = 1 << 15;
constexpr size_t kMaxRetainedCandidateCount = 1 << 21;

// Returns whether rescoring the passing rows is cheaper than probing the cells that hold the hits.
bool ShouldScoreAllRows(const IvfModel& model, const SearchParameters& parameters,
                        const RowSet& rows, size_t hit_count) {
  if (rows.GetMaxPassingCount() <= kMaxUnscannedRowsPerHit * hit_count) return true;
  const auto passing_count = static_cast<float>(rows.GetMaxPassingCount());
  // The exponent is fitted to `sift` and to easy data.
  const float cell_count =
      std::min<float>(parameters.cell_count *
                          std::pow(static_cast<float>(rows.GetRowCount()) / passing_count, 0.6F),
                      model.GetCellCount());
  return rows.HasFilter() && passing_count * static_cast<float>(std::max(model.dimension, 128U)) <
                                 kProbeCostInValues * cell_count;
}

}  // namespace

absl::Status IvfSearch::StartQuery(const SearchQuery& query, const Quantizer& quantizer,
                                   WrittenHits written_hits) {
  const IvfModel& model = quantizer.GetModel();
  LOCKSTEP_RETURN_IF_ERROR(ParseSearchPlan(query.plan, model.GetCellCount(), plan_));
  query_ = query;
  quantizer_ = &quantizer;
  written_hits_ = std::move(written_hits);
  rows_.StartQuery(query, model);
  // The router has chosen the lists for a catalog that has those rows.
  if (rows_.MasksDeletedRows() && !plan_.planned_cells.empty()) plan_ = {plan_.parameters};
  rescorer_.StartQuery(query_, model.metric, instruction_set_, kMinHitCount);
  work_ = {};
  selections_ = {};
  planned_ranges_ = {};
  scanned_.count = refined_.count = 0;
  earlier_scores_.clear();
  const size_t hit_count = rescorer_.GetRequiredHitCount();
  scores_all_rows_ = ShouldScoreAllRows(model, plan_.parameters, rows_, hit_count);
  if (scores_all_rows_) return absl::OkStatus();

  quantizer.GetTransform().TransformQuery(query.vector, terms_);
  // One missed row is more of few hits, and few rows are cheap to rescore.
  const float fine_margin = plan_.parameters.fine_margin +
                            std::max(2 / std::sqrt(static_cast<float>(hit_count)) - 0.2F, 0.0F);
  const bool is_calibrated = !rows_.HasFilter() && !plan_.is_out_of_distribution;
  scanner_.StartQuery(model.metric, terms_.vector, terms_.alpha,
                      fine_margin + plan_.parameters.coarse_offset +
                          (is_calibrated ? kExtraCoarseMargin : kUncalibratedCoarseMargin),
                      fine_margin);
  min_residual_weight_ = kMinResidualWeight * terms_.norm * (model.metric == Metric::kL2 ? 2 : 1);
  StartRounds();
  return absl::OkStatus();
}

void IvfSearch::StartRounds() {
  progress_ = {.threshold = terms_.ScaleScore(query_.minimum_score)};
  extra_selector_.StartQuery(*quantizer_, terms_, rows_);
  outlier_ids_.clear();
  outlier_round_ = work_.round_count + 1;
  outlier_cell_ = CellScores{quantizer_->GetModel().GetOutlierCell()};
  ScoreCentroids(instruction_set_, *quantizer_, terms_, {&*outlier_cell_, 1});
  outlier_cell_->terms.residual_weight *= kOutlierMarginFactor;
  if (!plan_.planned_cells.empty()) return FindPlannedRows();
  selector_.StartQuery(*quantizer_, terms_, plan_, rescorer_.GetRequiredHitCount(), query_.limit,
                       /*has_exclusions=*/query_.exclude_ids.size() > 1, rows_);
}

void IvfSearch::FindPlannedRows() {
  const std::span<const PlannedCell> cells = plan_.planned_cells;
  const std::span<const RowSet::Table> tables = rows_.GetTables();
  work_.lookup_count = cells.size() * tables.size();
  planned_offsets_.resize(std::max(planned_offsets_.size(), cells.size()));
  planned_range_buffer_.resize(std::max<size_t>(planned_range_buffer_.size(), work_.lookup_count));
  CallVectorized(instruction_set_, [&] {
    size_t range_count = 0;
    uint32_t row_count = 0;
    for (size_t table = 0; table < tables.size(); ++table) {
      const ListDirectory& lists = *tables[table].lists;
      for (size_t i = 0; i < cells.size(); ++i) {
        planned_offsets_[i] = lists.FindOffsets(cells[i].cell);
        __builtin_prefetch(planned_offsets_[i]);
      }
      for (size_t i = 0; i < cells.size(); ++i) {
        const uint32_t* const offsets = planned_offsets_[i];
        if (offsets == nullptr) continue;
        const uint32_t end = offsets[std::min<uint32_t>(cells[i].band_count, lists.GetBandCount())];
        planned_range_buffer_[range_count] = {static_cast<uint16_t>(table), cells[i].cell,
                                              cells[i].centroid_product, offsets[0], end};
        range_count += end > offsets[0] ? 1 : 0;
        row_count += end - offsets[0];
      }
    }
    planned_ranges_ = std::span(planned_range_buffer_).first(range_count);
    selected_row_count_ = static_cast<float>(row_count);
    work_.probed_cell_count = range_count;
  });
}

std::optional<SearchResult> IvfSearch::ContinueQuery(uint64_t max_cost) {
  if (plan_.is_out_of_distribution) max_cost /= kOutOfDistributionBudgetDivisor;
  if (scores_all_rows_) {
    if (rows_.GetMaxPassingCount() * SearchResult::kRescoringCost > max_cost) return std::nullopt;
    for (RowSet::Table& table : rows_.GetTables()) {
      if (table.has_changes) {
        rows_.ListPassingRows(table, references_);
        rescorer_.RescoreRows(references_);
        work_.rescored_row_count += references_.size();
      } else if (table.matcher.GetMaxPassingCount() > 0) {
        rows_.AppendRows(table, 0, table.matcher.GetRowCount(), queued_rows_);
      }
    }
    work_.scanned_row_count += queued_rows_.size();
    ScanQueuedRows();
  }
  while (!scores_all_rows_) {
    if (selections_.empty() && planned_ranges_.empty()) {
      if (!SettleCandidates(max_cost)) return std::nullopt;
      SelectNextRound();
      if (selections_.empty() && planned_ranges_.empty() && !outlier_cell_.has_value()) break;
    }
    if (static_cast<double>(work_.GetCost()) + selected_row_count_ >
        static_cast<double>(max_cost)) {
      return std::nullopt;
    }
    min_refined_key_ = kHighestKey;
    ScanPlannedRows();
    for (const ListSelector::Selection& selection : selections_) ScanSelection(selection);
    if (outlier_cell_.has_value()) ScanSelection({{&*outlier_cell_, 1}, 0, kBandCount});
    ScanQueuedRows();
    outlier_cell_.reset();
    selections_ = {};
    ++work_.round_count;
  }
  SearchResult result = rescorer_.FinishQuery();
  work_.hits = std::move(result.hits);
  work_.truncated = result.truncated;
  return std::move(work_);
}

void IvfSearch::SelectLists() {
  if (plan_.is_distant) {
    // The first round scans only the outlier cell, which identifies that cell's hits.
    if (outlier_cell_.has_value()) return;
    if (work_.round_count == 1) {
      outlier_scores_ = earlier_scores_;
      // The model predicts none of those hits, and must not be corrected by them.
      progress_.last_hit_count = 0;
    }
  }
  selections_ = selector_.SelectLists(progress_);
  if (!selections_.empty() || !plan_.is_distant) return;
  if (AreMostHitsOutsideLists()) return;
  plan_.parameters.miss_tolerance = 0;
  selections_ = selector_.SelectLists(progress_);
}

bool IvfSearch::AreMostHitsOutsideLists() const {
  std::vector<float> scores = written_hits_.scores;
  for (const Hit& hit : rescorer_.GetHits()) scores.push_back(hit.score);
  std::ranges::sort(scores, std::greater());
  scores.resize(std::min(scores.size(), rescorer_.GetRequiredHitCount()));
  const auto count_hits = [&](std::span<const float> candidates) {
    return static_cast<float>(
        std::ranges::count_if(candidates, [&](float score) { return score >= scores.back(); }));
  };
  if (scores.empty()) return false;
  const auto hit_count = static_cast<float>(scores.size());
  const float written_count = count_hits(written_hits_.scores);
  // Written rows that are like the others have this many hits, and prove nothing about the lists.
  const float ordinary_count = written_hits_.row_fraction * hit_count;
  return 2 * (count_hits(outlier_scores_) + std::max(written_count - ordinary_count, 0.0F)) >
         hit_count;
}

void IvfSearch::SelectNextRound() {
  if (extra_selector_.HasStarted()) {
    UpdateProgress();
    return SelectExtraRows();
  }
  if (!plan_.planned_cells.empty() &&
      rescorer_.GetAcceptedFraction() < kMinPlannedAcceptedFraction) {
    plan_ = {plan_.parameters};
    rescorer_.StartQuery(query_, quantizer_->GetModel().metric, instruction_set_, kMinHitCount);
    StartRounds();
  }
  UpdateProgress();
  if (plan_.planned_cells.empty()) {
    SelectLists();
    selected_row_count_ = selector_.GetSelectedRowCount();
    work_.probed_cell_count = selector_.GetProbedCellCount();
    work_.lookup_count = selector_.GetLookupCount();
  }
  if (!selections_.empty() || outlier_cell_.has_value()) return;
  if (query_.skips_extra_rounds || !ExtraRowSelector::IsNeeded(quantizer_->GetModel())) return;
  extra_selector_.StartRounds(plan_, selector_.GetRanking(), work_.GetCost());
  SelectExtraRows();
}

void IvfSearch::SelectExtraRows() {
  planned_ranges_ = extra_selector_.SelectRows(progress_);
  selected_row_count_ = static_cast<float>(extra_selector_.GetSelectedRowCount());
  work_.lookup_count += extra_selector_.GetLookupCount();
}

bool IvfSearch::IsOversized() const {
  return std::max({scanned_.keys.size(), refined_.keys.size(), queued_rows_.capacity()}) >
         kMaxRetainedCandidateCount;
}

[[gnu::always_inline]] inline void IvfSearch::QueueRows(RowSet::Table& table, uint32_t begin,
                                                        uint32_t end, CellTerms terms) {
  terms.residual_weight = std::max(terms.residual_weight, min_residual_weight_);
  work_.scanned_row_count += end - begin;
  extra_selector_.RecordScan(table.first_row + begin, table.first_row + end);
  if (table.merged != nullptr) {
    rows_.AppendBlocks(table, begin, end, terms, queued_ranges_);
  } else {
    rows_.AppendRows(table, begin, end, queued_rows_);
  }
  queued_row_count_ += end - begin;
  if (queued_row_count_ >= kMaxQueuedRowCount) ScanQueuedRows();
}

void IvfSearch::ScanPlannedRows() {
  const bool is_l2 = quantizer_->GetModel().metric == Metric::kL2;
  for (const TableRange& range : std::exchange(planned_ranges_, {})) {
    CellScores cell = {range.cell, MakeProductTerms(terms_.norm, range.centroid_product)};
    if (is_l2) ScoreCentroids(instruction_set_, *quantizer_, terms_, {&cell, 1});
    QueueRows(rows_.GetTables()[range.table], range.begin, range.end, cell.terms);
  }
}

void IvfSearch::ScanSelection(const ListSelector::Selection& selection) {
  for (const CellScores& cell : selection.cells) {
    for (RowSet::Table& table : rows_.GetTables()) {
      const uint32_t* const offsets = table.lists->FindOffsets(cell.cell);
      if (offsets == nullptr) continue;
      const uint32_t band_count = table.lists->GetBandCount();
      const auto find_row = [&](uint32_t band, uint32_t prefix_size) {
        uint32_t prefix_end = offsets[std::min(prefix_size, band_count)];
        if (table.merged != nullptr && prefix_end > offsets[0]) {
          prefix_end = GetBlockCount(prefix_end) * kBlockRowCount;
        }
        return std::clamp(prefix_end, offsets[std::min(band, band_count)], offsets[band_count]);
      };
      const uint32_t begin = find_row(selection.first_band, selection.old_prefix_size);
      const uint32_t end = find_row(selection.end_band, selection.prefix_size);
      if (begin < end) QueueRows(table, begin, end, cell.terms);
    }
  }
}

void IvfSearch::ScanQueuedRows() {
  scanner_.ScanBlocks(queued_ranges_, progress_.threshold, scanned_);
  queued_ranges_.clear();
  if (!queued_rows_.empty()) RescoreRows(queued_rows_);
  queued_rows_.clear();
  queued_row_count_ = 0;
}

bool IvfSearch::SettleCandidates(uint64_t max_cost) {
  const float hit_count = static_cast<float>(rescorer_.GetRequiredHitCount()) /
                          (1 - rows_.GetUnmaskedBlockedFraction());
  auto refined_count = static_cast<size_t>(kFirstRefinedRowsPerHit * hit_count);
  for (auto rank = static_cast<size_t>(kFirstRescoredRowsPerHit * hit_count);
       scanned_.count + refined_.count > 0; rank += rank / 2 + 1) {
    // The rows that are rescored next have the best fine keys of all, refined so far or not.
    SortKey min_key = FindKeyAtRank(rank);
    while (scanned_.count > 0 && min_refined_key_ > min_key) {
      const SortKey min_coarse_key = std::min(
          min_refined_key_,
          scanned_.count < 2 * refined_count ? min_key : FindCoarseKey(refined_count, min_key));
      refined_count = std::min(kRefiningGrowthFactor * refined_count, scanned_.count);
      scanned_.SelectRows(instruction_set_, min_coarse_key, min_refined_key_, best_);
      // One step may cost several times as much as all before it.
      if (work_.GetCost() + SearchResult::kRefiningCost * best_.count > max_cost) return false;
      scanner_.RefineRows(rows_.GetFineCodePages(), best_, progress_.threshold, refined_);
      work_.refined_row_count += best_.count;
      min_refined_key_ = min_coarse_key;
      min_key = FindKeyAtRank(rank);
    }
    if (work_.GetCost() > max_cost) return false;
    refined_.SelectRows(instruction_set_, min_key, kHighestKey, best_);
    if (best_.count > 0) RescoreRows({best_.rows.data(), best_.count});
    refined_.SelectRows(instruction_set_, EncodeSortKey(progress_.threshold), min_key, refined_);
    if (min_refined_key_ <= EncodeSortKey(progress_.threshold)) scanned_.count = 0;
  }
  return true;
}

SortKey IvfSearch::FindCoarseKey(size_t rank, SortKey min_key) {
  // Odd, so that the sample has every lane of the blocks.
  const size_t stride = rank / kSampleRank | 1;
  keys_.resize(scanned_.count / stride);
  for (size_t i = 0; i < keys_.size(); ++i) keys_[i] = scanned_.keys[i * stride];
  return FindThreshold(instruction_set_, keys_, rank / stride, rank / stride / 2, min_key);
}

SortKey IvfSearch::FindKeyAtRank(size_t rank) {
  const SortKey threshold = EncodeSortKey(progress_.threshold);
  const std::span<const Hit> hits = rescorer_.GetHits();
  if (refined_.count + hits.size() <= rank) return threshold;
  keys_.resize(refined_.count + hits.size());
  const auto factor = static_cast<float>(1 / terms_.factor);
  const auto offset = static_cast<float>(terms_.offset);
  std::ranges::transform(
      hits, std::ranges::copy(refined_.GetKeys(), keys_.begin()).out,
      [&](const Hit& hit) { return EncodeSortKey(hit.score * factor - offset); });
  return FindThreshold(instruction_set_, keys_, rank, rank / 16, threshold);
}

void IvfSearch::RescoreRows(std::span<const uint32_t> rows) {
  rows_.ResolveRows(rows, references_);
  if (plan_.ignores_outlier_hits && work_.round_count <= outlier_round_) {
    for (size_t i = 0; i < rows.size(); ++i) {
      if (rows_.IsInOutlierCell(rows[i])) outlier_ids_.push_back(references_[i].GetId());
    }
  }
  rescorer_.RescoreRows(references_);
  rescorer_.SelectBestHits();
  work_.rescored_row_count += references_.size();
  progress_.threshold = terms_.ScaleScore(rescorer_.GetThreshold());
}

void IvfSearch::UpdateProgress() {
  const std::span<const Hit> hits = rescorer_.GetHits();
  const float threshold = rescorer_.GetThreshold();
  std::ranges::sort(outlier_ids_);
  scores_.clear();
  for (const Hit& hit : hits) {
    if (!std::ranges::binary_search(outlier_ids_, hit.id)) scores_.push_back(hit.score);
  }
  const auto count_last_hits = [&](float min_score) {
    const auto reaches = [&](float score) { return score >= min_score; };
    return static_cast<float>(std::max<ptrdiff_t>(
        std::ranges::count_if(scores_, reaches) - std::ranges::count_if(earlier_scores_, reaches),
        0));
  };
  progress_.hit_count = static_cast<float>(hits.size());
  progress_.last_hit_count = count_last_hits(threshold);
  progress_.accepted_fraction = rescorer_.GetAcceptedFraction();
  progress_.levels = {};
  if (progress_.last_hit_count > 0) {
    const auto [lowest, highest] = std::ranges::minmax(scores_);
    for (size_t i = 0; i < progress_.levels.size(); ++i) {
      const float score =
          std::lerp(lowest, highest, static_cast<float>(i) / progress_.levels.size());
      progress_.levels[i] = {terms_.ScaleScore(score), count_last_hits(score)};
    }
  }
  std::swap(scores_, earlier_scores_);
}

}  // namespace lockstep::index

#include "index/ivf/search/ivf_searcher.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "common/metrics.h"
#include "index/ivf/format/ivf_index.h"
#include "index/ivf/search/duplicates.h"

namespace lockstep::index {
namespace {

// These bound the scratch memory. A larger batch shares little more.
constexpr size_t kMaxBatchSize = 128;
constexpr size_t kMaxBatchHitCount = 1 << 16;
constexpr size_t kMaxRetainedCandidateCount = 1 << 14;
constexpr size_t kMaxRetainedRowCount = 1 << 17;
// A threshold from fewer rows varies too much.
constexpr size_t kMinHitCount = 8;
// If at most this many rows per hit pass, rescoring all of them is cheaper than a scan.
constexpr size_t kMaxUnscannedRowsPerHit = 6;
// Probing a cell costs as much as rescoring this many values.
constexpr float kProbeCostInValues = 1000;
// A masked blocklist is a filter of which the planner knows nothing.
constexpr float kMaskToleranceFactor = 0.7F;
// In a round with fewer rows per hit, the coarse codes would exclude too few to be worth reading.
constexpr size_t kMinCoarseRowsPerHit = 6;
// Refining a row costs a tenth of rescoring it, so it is done for less likely hits.
constexpr float kExtraCoarseDeviationCount = 1;
// The errors of dropped components have a heavier tail than those of rounding.
constexpr float kDeviationCountPerDroppedVariance = 3;
// Verifying a row costs about this fraction of rescoring it.
constexpr float kVerificationCost = 0.2F;

// Returns false if it is cheaper to rescore all passing rows.
bool NeedsScan(const IvfModel& model, const SearchParameters& parameters, const RowSet& rows,
               size_t hit_count, uint64_t max_scanned_row_count) {
  const auto passing_count = static_cast<float>(rows.GetMaxPassingCount());
  if (rows.GetMaxPassingCount() <= kMaxUnscannedRowsPerHit * hit_count) return false;
  if (!rows.HasFilter() || rows.GetMaxPassingCount() > max_scanned_row_count) return true;
  const float cell_count = std::min<float>(
      PredictProbedCellCount(parameters, passing_count / static_cast<float>(rows.GetRowCount())),
      model.GetCellCount());
  return passing_count * static_cast<float>(std::max(model.dimension, 128U)) >
         kProbeCostInValues * cell_count;
}

void CountRepeatedSearch() {
  static prometheus::Counter& counter =
      GetCounter("lockstep_ivf_repeated_searches_total",
                 "Ivf searches that were repeated because the estimated threshold was too high");
  counter.Increment();
}

}  // namespace

struct IvfSearcher::QueryState {
  explicit QueryState(InstructionSet instruction_set)
      : refiner(instruction_set), candidates(instruction_set) {}

  const SearchQuery* query = nullptr;
  SearchPlan plan;
  // The query in the quantizer's space, where its scores are the true ones over `score_factor`.
  std::vector<float> vector;
  double score_factor = 1;
  RowSet rows;
  // False if all passing rows are rescored.
  bool needs_scan = false;
  QueryCodes coarse_codes;
  QueryCodes fine_codes;
  HeldCells held_cells;
  ProbeSelector selector;
  ScanProgress progress;
  RowRefiner refiner;
  CandidateBuffer candidates;
  uint64_t scanned_row_count = 0;
  uint32_t refined_row_count = 0;
  uint32_t rescored_row_count = 0;
  bool exceeds_scan_limit = false;
  // The scan starts from the score of a first scan's last hit.
  bool is_repeated = false;
};

IvfSearcher::IvfSearcher(InstructionSet instruction_set, const IvfOptions& options)
    : instruction_set_(instruction_set), options_(options), workspace_(instruction_set) {}
IvfSearcher::~IvfSearcher() = default;

std::vector<absl::StatusOr<SearchResult>> IvfSearcher::Search(std::span<const SearchQuery> queries,
                                                              const IvfQuantizer& quantizer) {
  std::vector<absl::StatusOr<SearchResult>> results(queries.size());
  const size_t max_batch_size = options_.shares_reads ? kMaxBatchSize : 1;
  for (size_t first = 0, size = 0; first < queries.size(); first += size) {
    size_t hit_count = 0;
    for (size = 0;
         first + size < queries.size() && size < max_batch_size && hit_count < kMaxBatchHitCount;
         ++size) {
      hit_count += queries[first + size].limit;
    }
    SearchBatch(queries.subspan(first, size), quantizer, std::span(results).subspan(first, size));
  }
  return results;
}

void IvfSearcher::SearchBatch(std::span<const SearchQuery> queries, const IvfQuantizer& quantizer,
                              std::span<absl::StatusOr<SearchResult>> results) {
  states_.resize(std::max(states_.size(), queries.size()));
  std::vector<QueryState*> scanned_states;
  for (size_t i = 0; i < queries.size(); ++i) {
    if (states_[i] == nullptr) states_[i] = std::make_unique<QueryState>(instruction_set_);
    if (absl::Status status = StartQuery(queries[i], quantizer, *states_[i]); !status.ok()) {
      results[i] = std::move(status);
      continue;
    }
    results[i] = SearchResult();
    if (!states_[i]->needs_scan) continue;
    StartScan(quantizer, queries[i].minimum_score, *states_[i]);
    scanned_states.push_back(states_[i].get());
  }
  ScanLists(std::move(scanned_states));
  for (size_t i = 0; i < queries.size(); ++i) {
    if (!results[i].ok()) continue;
    QueryState& state = *states_[i];
    results[i] = FinishQuery(quantizer, state);
    if (state.candidates.GetRows().size() > kMaxRetainedCandidateCount ||
        state.refiner.GetCapacity() > kMaxRetainedRowCount) {
      states_[i] = nullptr;
    }
  }
}

absl::Status IvfSearcher::StartQuery(const SearchQuery& query, const IvfQuantizer& quantizer,
                                     QueryState& state) {
  for (const Segment* segment : query.segments) {
    if (!segment->HasIndex<IvfIndex>() ||
        segment->GetIndex<IvfIndex>().table.GetQuantizer() != GetReference(quantizer)) {
      return absl::InvalidArgumentError(
          fmt::format("the segment of shard {} was not built with the search's quantizer",
                      segment->GetShard()));
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(
      ParseSearchPlan(query.plan, quantizer.GetModel().GetCellCount(), state.plan));
  state.query = &query;
  state.scanned_row_count = state.refined_row_count = state.rescored_row_count = 0;
  state.exceeds_scan_limit = state.is_repeated = false;
  state.rows.StartQuery(query, quantizer.GetModel().row_count);
  state.progress.hit_count = std::max<size_t>(query.limit + size_t{1}, kMinHitCount);
  // The threshold of few hits has an error of its own, and few rows are cheap to rescore.
  state.plan.parameters.upper_bound_offset +=
      std::max(2 / std::sqrt(static_cast<float>(state.progress.hit_count)) - 0.2F, 0.0F);
  if (state.rows.MasksBlockedRows()) state.plan.parameters.miss_tolerance *= kMaskToleranceFactor;
  state.needs_scan = NeedsScan(quantizer.GetModel(), state.plan.parameters, state.rows,
                               state.progress.hit_count, query.max_scanned_row_count);
  if (!state.needs_scan) return absl::OkStatus();
  const IvfModel& model = quantizer.GetModel();
  state.vector.resize(model.centroids.dimension);
  const double norm = quantizer.GetTransform().TransformVector(query.vector, state.vector);
  state.score_factor = model.metric == Metric::kDot ? norm : 1;
  state.fine_codes.RoundQuery(model.GetFineFormat(), model.metric, state.vector);
  coarse_vector_.resize(model.coarse_projection.dimension);
  model.coarse_projection.ProjectQueries({state.vector, model.centroids.dimension}, coarse_vector_);
  state.coarse_codes.RoundQuery(model.GetCoarseFormat(), model.metric, coarse_vector_);
  return absl::OkStatus();
}

void IvfSearcher::StartScan(const IvfQuantizer& quantizer, float min_score, QueryState& state) {
  constexpr double kLimit = std::numeric_limits<float>::max();
  const double scaled = min_score / state.score_factor;
  // The margin covers the rounding of the estimates, for rows whose codes have no error.
  const double threshold = scaled - 1e-5 * std::min(std::abs(scaled), kLimit);
  state.candidates.StartQuery(
      state.progress.hit_count, static_cast<float>(std::clamp(threshold, -kLimit, kLimit)),
      state.plan.parameters, state.rows.NeedsVerification() ? &state.rows : nullptr);
  state.refiner.StartQuery(state.coarse_codes, state.fine_codes,
                           state.plan.parameters.upper_bound_offset +
                               state.plan.parameters.coarse_offset + kExtraCoarseDeviationCount +
                               kDeviationCountPerDroppedVariance *
                                   quantizer.GetModel().coarse_projection.dropped_variance,
                           state.candidates);
  state.progress = {.hit_count = state.progress.hit_count,
                    .has_filter = state.rows.HasFilter(),
                    .passing_row_count = state.rows.EstimatePassingCount()};
  state.progress.passing_fraction =
      state.progress.passing_row_count / static_cast<float>(state.rows.GetRowCount());
  state.held_cells.FindCells(state.query->segments, quantizer.GetModel().GetCellCount());
  state.progress.passing_row_count /= state.held_cells.GetFraction();
  state.selector.StartQuery(quantizer, state.vector, state.fine_codes, state.plan, state.held_cells,
                            state.progress.passing_fraction, workspace_);
}

void IvfSearcher::ScanLists(std::vector<QueryState*> states) {
  while (!states.empty()) {
    std::erase_if(states, [this](QueryState* state) { return !QueueNextLists(*state); });
    scanner_.ScanQueuedLists();
  }
}

bool IvfSearcher::QueueNextLists(QueryState& state) {
  CandidateBuffer& candidates = state.candidates;
  state.refiner.RefineBestRows();
  ScanProgress& progress = state.progress;
  if (candidates.GetThreshold() > std::numeric_limits<float>::lowest()) {
    progress.threshold = candidates.GetThreshold();
  }
  progress.found_hit_count = state.is_repeated ? progress.hit_count : candidates.GetHitCount();
  progress.accepted_fraction = candidates.GetAcceptedFraction();
  progress.last_hit_count = static_cast<float>(state.refiner.CountRoundHits());
  const std::span<const Probe> probes = state.selector.SelectProbes(progress, workspace_);
  if (probes.empty()) return false;
  state.exceeds_scan_limit = state.selector.GetSelectedFraction() / state.held_cells.GetFraction() *
                                 static_cast<double>(state.rows.GetMaxPassingCount()) >
                             static_cast<double>(state.query->max_scanned_row_count);
  if (state.exceeds_scan_limit) return false;
  if (state.plan.is_unusual) state.refiner.StartRound();
  const size_t min_coarse_row_count = options_.skips_coarse_codes
                                          ? std::numeric_limits<size_t>::max()
                                          : kMinCoarseRowsPerHit * progress.hit_count;
  const size_t row_count =
      scanner_.QueueProbes(probes, min_coarse_row_count, state.rows, state.refiner);
  state.scanned_row_count += row_count;
  progress.last_row_count = static_cast<float>(row_count);
  return true;
}

absl::StatusOr<SearchResult> IvfSearcher::FinishQuery(const IvfQuantizer& quantizer,
                                                      QueryState& state) {
  const SearchQuery& query = *state.query;
  if (state.exceeds_scan_limit) return MakeScanLimitError(query);
  SearchResult result = RescoreCandidates(quantizer.GetModel().metric, state);
  if (!state.needs_scan || !IsThresholdTooHigh(result, state)) return result;
  CountRepeatedSearch();
  state.is_repeated = true;
  // The last hit's score is at most the true threshold, and keys this low do not exceed that.
  state.plan.parameters.key_offset = -state.plan.parameters.upper_bound_offset;
  StartScan(quantizer, result.truncated ? result.hits.back().score : query.minimum_score, state);
  ScanLists({&state});
  if (state.exceeds_scan_limit) return MakeScanLimitError(query);
  return RescoreCandidates(quantizer.GetModel().metric, state);
}

SearchResult IvfSearcher::RescoreCandidates(Metric metric, QueryState& state) {
  if (state.needs_scan) {
    state.refiner.RefineAllRows();
    state.refined_row_count += state.refiner.GetRefinedCount();
    if (state.candidates.GetAcceptedFraction() < 1 - kVerificationCost) {
      state.candidates.VerifyAllRows();
    }
    EraseSurplusDuplicates(state.progress.hit_count, state.rows, state.candidates);
    state.rows.ResolveRows(state.candidates.GetRows(), references_);
  } else {
    state.rows.ListPassingRows(rows_);
    state.rows.ResolveRows(rows_, references_);
    state.scanned_row_count += rows_.size();
  }
  // The rescorer applies the exclusions.
  if (state.rows.NeedsVerification()) {
    std::erase_if(references_, [](const RowReference& row) {
      return row.segment == nullptr || row.segment->IsDeleted(row.row);
    });
  }
  state.rescored_row_count += references_.size();
  rescorer_.StartQuery(*state.query, metric, instruction_set_);
  SearchResult result = rescorer_.FinishQueryWithRows(references_);
  result.scanned_row_count = state.scanned_row_count;
  result.refined_row_count = state.refined_row_count;
  result.rescored_row_count = state.rescored_row_count;
  result.probed_cell_count = state.needs_scan ? state.selector.GetProbedCellCount() : 0;
  return result;
}

// The highest of many noisy estimates are too high. The keys allow for the usual noise, but not for
// rows whose scores differ by much less than their errors, or for many equal rows with one error.
bool IvfSearcher::IsThresholdTooHigh(const SearchResult& result, const QueryState& state) {
  const CandidateBuffer& candidates = state.candidates;
  if (result.hits.empty() || candidates.GetHitCount() < state.progress.hit_count) return false;
  double gap_sum = 0;
  size_t count = 0;
  const size_t stride = candidates.GetKeys().size() / 32 + 1;
  for (size_t i = 0; i < candidates.GetKeys().size(); i += stride, ++count) {
    gap_sum +=
        DecodeSortKey(candidates.GetUpperBounds()[i]) - DecodeSortKey(candidates.GetKeys()[i]);
  }
  const SearchParameters& parameters = state.plan.parameters;
  const double error = gap_sum / count / (parameters.upper_bound_offset - parameters.key_offset);
  const double tolerance = 0.3 + 2 / std::sqrt(state.progress.hit_count);
  const float threshold = candidates.GetThreshold();
  return threshold - result.hits.back().score / state.score_factor >
         tolerance * error + 1e-5 * std::abs(threshold);
}

}  // namespace lockstep::index

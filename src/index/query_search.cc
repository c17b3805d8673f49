#include "index/query_search.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "index/exact/exhaustive_search.h"
#include "index/ivf/search/ivf_search.h"
#include "index/kernels/score.h"
#include "index/segment/segment.h"
#include "index/zero_query.h"

namespace lockstep::index {
namespace {

// Scoring fewer rows gains nothing from other threads. Only a scan of codes gains from a batch.
constexpr uint64_t kMaxPrivateNanoseconds = 30'000;

// `query` has at least one segment.
absl::Status ValidateQuery(const SearchQuery& query, const Quantizer* quantizer) {
  const Schema& schema = query.segments.front()->GetSchema();
  const bool needs_quantizer = schema.type == IndexType::kIvf && !query.is_brute_force;
  if (needs_quantizer) LOCKSTEP_RETURN_IF_ERROR(CheckQuantizer(quantizer, schema));
  for (const Segment* segment : query.segments) {
    // The written rows of an `ivf` version may be searched exactly.
    if (segment->GetChanges() != nullptr &&
        segment->GetSchema() == Schema{schema.metric, IndexType::kExact, schema.dimension}) {
      continue;
    }
    if (segment->GetSchema() != schema) {
      return absl::InvalidArgumentError(fmt::format(
          "the segment of shard {} differs from the first in metric, index type or dimension",
          segment->GetShard()));
    }
    if (needs_quantizer) LOCKSTEP_RETURN_IF_ERROR(quantizer->CheckSegment(*segment));
  }
  if (needs_quantizer && query.calibration == nullptr) {
    return absl::InvalidArgumentError("an ivf search needs a calibration");
  }
  if (query.vector.size() != schema.dimension) {
    return absl::InvalidArgumentError(fmt::format("the vector has dimension {}, expected {}",
                                                  query.vector.size(), schema.dimension));
  }
  if (std::isnan(query.minimum_score)) return absl::InvalidArgumentError("minimum_score is NaN");
  return ValidateVector(schema.metric, query.vector);
}

}  // namespace

struct SearchScratch::State {
  explicit State(InstructionSet instruction_set) : exact(instruction_set), ivf(instruction_set) {}

  ExactSearcher exact;
  IvfScratch ivf;
  std::vector<ExhaustiveSearch*> exhaustive_searches;
};

// The segments without lists come first, and their hits raise the minimum score of the others.
// Those have an `ivf` search, or an exhaustive one if it declines.
struct QuerySearch::State {
  enum class Stage : uint8_t { kExhaustive, kIvf, kFinished };

  // Each continues until the search needs a pass or is finished.
  void StartExhaustiveStage(size_t max_passing_count, SearchScratch::State& scratch);
  void FinishExhaustiveStage(SearchScratch::State& scratch);
  void StartIvfStage(SearchScratch::State& scratch);
  void HandleIvfStatus(IvfSearch::Status status, SearchScratch::State& scratch);

  Stage stage = Stage::kFinished;
  uint32_t pass_count = 0;
  uint64_t partition_mask = 0;
  IvfSearch ivf;
  ExhaustiveSearch exhaustive;
  // Has the segments of the current stage.
  SearchQuery query;
  const Quantizer* quantizer = nullptr;
  std::vector<const Segment*> segments;
  // Those of them that are left for the `ivf` stage.
  std::span<const Segment* const> list_segments;
  // Of the finished stages.
  SearchResult result;
};

void QuerySearch::State::StartExhaustiveStage(size_t max_passing_count,
                                              SearchScratch::State& scratch) {
  exhaustive.StartQuery(query, max_passing_count);
  if (exhaustive.GetNanoseconds() <= kMaxPrivateNanoseconds &&
      std::ranges::none_of(query.segments, &Segment::HasExactIndex)) {
    exhaustive.ScanAllSegments(scratch.exact);
    return FinishExhaustiveStage(scratch);
  }
  stage = Stage::kExhaustive;
  partition_mask = exhaustive.GetPartitionMask();
}

void QuerySearch::State::FinishExhaustiveStage(SearchScratch::State& scratch) {
  MergeResults(query, exhaustive.TakeResult(), result);
  StartIvfStage(scratch);
}

void QuerySearch::State::StartIvfStage(SearchScratch::State& scratch) {
  stage = Stage::kFinished;
  partition_mask = 0;
  if (list_segments.empty()) return;
  query.segments = std::exchange(list_segments, {});
  RaiseMinimumScore(result, query);
  HandleIvfStatus(ivf.StartQuery(query, *quantizer, scratch.ivf), scratch);
}

void QuerySearch::State::HandleIvfStatus(IvfSearch::Status status, SearchScratch::State& scratch) {
  const bool needs_pass = status == IvfSearch::Status::kNeedsPass;
  stage = needs_pass ? Stage::kIvf : Stage::kFinished;
  partition_mask = needs_pass ? ivf.GetPartitionMask() : 0;
  if (needs_pass) return;
  MergeResults(query, ivf.TakeResult(), result);
  if (status == IvfSearch::Status::kDeclined) {
    StartExhaustiveStage(ivf.GetMaxPassingCount(), scratch);
  }
}

SearchScratch::SearchScratch(InstructionSet instruction_set)
    : state_(std::make_unique<State>(instruction_set)) {}
SearchScratch::SearchScratch(SearchScratch&&) noexcept = default;
SearchScratch& SearchScratch::operator=(SearchScratch&&) noexcept = default;
SearchScratch::~SearchScratch() = default;

QuerySearch::QuerySearch() : state_(std::make_unique<State>()) {}
QuerySearch::QuerySearch(QuerySearch&&) noexcept = default;
QuerySearch& QuerySearch::operator=(QuerySearch&&) noexcept = default;
QuerySearch::~QuerySearch() = default;

absl::Status QuerySearch::StartSearch(const SearchQuery& query, const Quantizer* quantizer,
                                      SearchScratch& scratch) {
  State& state = *state_;
  state.stage = State::Stage::kFinished;
  state.partition_mask = state.pass_count = 0;
  state.result = {};
  if (query.segments.empty()) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(ValidateQuery(query, quantizer));
  const Metric metric = query.segments.front()->GetSchema().metric;
  if (!query.is_brute_force && ScoresAllRowsZero(metric, query.vector)) {
    state.result = ScoreLowestIds(query, scratch.state_->ivf.instruction_set);
    return absl::OkStatus();
  }
  const auto is_exhaustive = [&](const Segment* segment) {
    return query.is_brute_force || !segment->HasLists();
  };
  state.segments.assign(query.segments.begin(), query.segments.end());
  std::ranges::sort(state.segments, {}, [&](const Segment* segment) {
    return std::pair(!is_exhaustive(segment), segment->GetShard());
  });
  const auto first_list_segment = std::ranges::partition_point(state.segments, is_exhaustive);
  state.list_segments = {first_list_segment, state.segments.end()};
  state.query = query;
  state.query.segments = {state.segments.begin(), first_list_segment};
  state.quantizer = quantizer;
  if (state.query.segments.empty()) {
    state.StartIvfStage(*scratch.state_);
  } else {
    state.StartExhaustiveStage(SIZE_MAX, *scratch.state_);
  }
  return absl::OkStatus();
}

bool QuerySearch::IsFinished() const { return state_->stage == State::Stage::kFinished; }
uint64_t QuerySearch::GetPartitionMask() const { return state_->partition_mask; }
uint32_t QuerySearch::GetPassCount() const { return state_->pass_count; }
SearchResult QuerySearch::TakeResult() { return std::exchange(state_->result, {}); }

uint64_t QuerySearch::GetPassCost() const {
  if (IsFinished()) return 0;
  return state_->stage == State::Stage::kIvf ? state_->ivf.GetPassCost()
                                             : state_->exhaustive.GetCost();
}

void QuerySearch::FinishPass(SearchScratch& scratch) {
  State& state = *state_;
  ++state.pass_count;
  if (state.stage == State::Stage::kIvf) {
    state.HandleIvfStatus(state.ivf.FinishPass(scratch.state_->ivf), *scratch.state_);
  } else {
    state.FinishExhaustiveStage(*scratch.state_);
  }
}

void ScanPartition(std::span<QuerySearch* const> searches, size_t partition,
                   SearchScratch& scratch) {
  BatchScanner& scanner = scratch.state_->ivf.scanner;
  std::vector<ExhaustiveSearch*>& pending = scratch.state_->exhaustive_searches;
  for (const QuerySearch* search : searches) {
    const QuerySearch::State& state = *search->state_;
    if ((state.partition_mask >> partition & 1) != 0 &&
        state.stage == QuerySearch::State::Stage::kIvf) {
      state.ivf.PrefetchPartition(partition);
    }
  }
  for (QuerySearch* search : searches) {
    QuerySearch::State& state = *search->state_;
    if ((state.partition_mask >> partition & 1) == 0) continue;
    if (state.stage == QuerySearch::State::Stage::kIvf) {
      state.ivf.QueuePartition(partition, scanner);
    } else {
      pending.push_back(&state.exhaustive);
    }
  }
  scanner.ScanBatch();
  while (!pending.empty()) {
    const Metric metric = pending.back()->GetMetric();
    const auto batch = std::ranges::partition(
        pending, [&](const ExhaustiveSearch* search) { return search->GetMetric() != metric; });
    ExhaustiveSearch::ScanPartition(batch, partition, scratch.state_->exact);
    pending.erase(batch.begin(), batch.end());
  }
}

}  // namespace lockstep::index

#include "index/query_search.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "index/exact/exhaustive_search.h"
#include "index/ivf/planning/plan_codec.h"
#include "index/ivf/search/ivf_search.h"
#include "index/kernels/score.h"
#include "index/maximum_merge.h"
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
  absl::Status StartVector(const SearchQuery& new_query, const Quantizer* new_quantizer,
                           SearchScratch::State& scratch);
  void StartExhaustiveStage(size_t max_passing_count, SearchScratch::State& scratch);
  void FinishExhaustiveStage(SearchScratch::State& scratch);
  void StartIvfStage(SearchScratch::State& scratch);
  void HandleIvfStatus(IvfSearch::Status status, SearchScratch::State& scratch);

  Stage stage = Stage::kFinished;
  // The search for the query's next vector, if it has one.
  State* next = nullptr;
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
  // Owns `next`, and keeps its memory.
  std::unique_ptr<State> next_storage;
  // In the head of a list of several: the query with all vectors and segments.
  SearchQuery whole_query;
  std::vector<const Segment*> all_segments;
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
  ivf.SubtractReplacedRows(result);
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

absl::Status QuerySearch::State::StartVector(const SearchQuery& new_query,
                                             const Quantizer* new_quantizer,
                                             SearchScratch::State& scratch) {
  next = nullptr;
  stage = Stage::kFinished;
  partition_mask = pass_count = 0;
  result = {};
  if (new_query.segments.empty()) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(ValidateQuery(new_query, new_quantizer));
  const Metric metric = new_query.segments.front()->GetSchema().metric;
  if (!new_query.is_brute_force && ScoresAllRowsZero(metric, new_query.vector)) {
    result = ScoreLowestIds(new_query, scratch.ivf.instruction_set);
    return absl::OkStatus();
  }
  const auto is_exhaustive = [&](const Segment* segment) {
    return new_query.is_brute_force || !segment->HasLists();
  };
  segments.assign(new_query.segments.begin(), new_query.segments.end());
  std::ranges::sort(segments, {}, [&](const Segment* segment) {
    return std::pair(!is_exhaustive(segment), segment->GetShard());
  });
  const auto first_list_segment = std::ranges::partition_point(segments, is_exhaustive);
  list_segments = {first_list_segment, segments.end()};
  query = new_query;
  query.segments = {segments.begin(), first_list_segment};
  quantizer = new_quantizer;
  if (!list_segments.empty())
    query.minimum_score = std::max(query.minimum_score, ivf.LoadPlan(query, *quantizer));
  if (query.segments.empty()) {
    StartIvfStage(scratch);
  } else {
    StartExhaustiveStage(SIZE_MAX, scratch);
  }
  return absl::OkStatus();
}

absl::Status QuerySearch::StartSearch(const SearchQuery& query, const Quantizer* quantizer,
                                      SearchScratch& scratch) {
  if (query.further_vectors.empty() || query.segments.empty()) {
    return state_->StartVector(query, quantizer, *scratch.state_);
  }
  SearchQuery part = query;
  std::string_view plans = query.plan;
  part.plan = TakeVectorPlan(plans);
  LOCKSTEP_RETURN_IF_ERROR(state_->StartVector(part, quantizer, *scratch.state_));
  const size_t dimension = query.vector.size();
  if (query.further_vectors.size() % dimension != 0) {
    return absl::InvalidArgumentError("further_vectors has an incomplete vector");
  }
  State* last = state_.get();
  for (size_t offset = 0; offset < query.further_vectors.size(); offset += dimension) {
    if (last->next_storage == nullptr) last->next_storage = std::make_unique<State>();
    last = last->next = last->next_storage.get();
    part.vector = query.further_vectors.subspan(offset, dimension);
    part.plan = TakeVectorPlan(plans);
    LOCKSTEP_RETURN_IF_ERROR(last->StartVector(part, quantizer, *scratch.state_));
  }
  state_->all_segments.assign(query.segments.begin(), query.segments.end());
  state_->whole_query = query;
  state_->whole_query.segments = state_->all_segments;
  return absl::OkStatus();
}

bool QuerySearch::IsFinished() const {
  const State* state = state_.get();
  while (state != nullptr && state->stage == State::Stage::kFinished) state = state->next;
  return state == nullptr;
}

uint64_t QuerySearch::GetPartitionMask() const {
  uint64_t mask = 0;
  for (const State* state = state_.get(); state != nullptr; state = state->next) {
    mask |= state->partition_mask;
  }
  return mask;
}

uint32_t QuerySearch::GetPassCount() const { return state_->pass_count; }

SearchResult QuerySearch::TakeResult() {
  if (state_->next == nullptr) return std::exchange(state_->result, {});
  std::vector<SearchResult> results;
  for (State* state = state_.get(); state != nullptr; state = state->next) {
    results.push_back(std::exchange(state->result, {}));
  }
  return MergeByMaximum(state_->whole_query, results);
}

uint64_t QuerySearch::GetPassCost() const {
  uint64_t cost = 0;
  for (const State* state = state_.get(); state != nullptr; state = state->next) {
    if (state->stage == State::Stage::kIvf) cost += state->ivf.GetPassCost();
    if (state->stage == State::Stage::kExhaustive) cost += state->exhaustive.GetCost();
  }
  return cost;
}

void QuerySearch::FinishPass(SearchScratch& scratch) {
  ++state_->pass_count;
  for (State* state = state_.get(); state != nullptr; state = state->next) {
    if (state->stage == State::Stage::kIvf) {
      state->HandleIvfStatus(state->ivf.FinishPass(scratch.state_->ivf), *scratch.state_);
    } else if (state->stage == State::Stage::kExhaustive) {
      state->FinishExhaustiveStage(*scratch.state_);
    }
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
    for (QuerySearch::State* state = search->state_.get(); state != nullptr; state = state->next) {
      if ((state->partition_mask >> partition & 1) == 0) continue;
      if (state->stage == QuerySearch::State::Stage::kIvf) {
        state->ivf.QueuePartition(partition, scanner);
      } else {
        pending.push_back(&state->exhaustive);
      }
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

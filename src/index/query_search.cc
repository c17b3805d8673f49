#include "index/query_search.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "index/searcher.h"
#include "index/segment/segment.h"

namespace lockstep::index {
namespace {

// About 3 ms.
constexpr uint64_t kIvfPassCost = 1'000'000;

size_t GetPartition(const Segment* segment) { return segment->GetShard() % kPartitionCount; }

}  // namespace

struct SearchScratch::State {
  Searcher searcher;
  std::vector<SearchQuery> queries;
};

struct QuerySearch::State {
  SearchQuery query;
  const Quantizer* quantizer = nullptr;
  // In the order of their partitions.
  std::vector<const Segment*> segments;
  Schema schema;
  uint64_t partition_mask = 0;
  uint64_t pass_cost = 0;
  uint32_t pass_count = 0;
  bool is_finished = true;
  std::shared_ptr<IvfSearch> paused_search;
  // Guards `result` during a pass.
  absl::Mutex mutex;
  SearchResult result;
};

SearchScratch::SearchScratch(InstructionSet instruction_set)
    : state_(std::make_unique<State>(Searcher(instruction_set))) {}
SearchScratch::SearchScratch(SearchScratch&&) noexcept = default;
SearchScratch& SearchScratch::operator=(SearchScratch&&) noexcept = default;
SearchScratch::~SearchScratch() = default;

QuerySearch::QuerySearch() : state_(std::make_unique<State>()) {}
QuerySearch::QuerySearch(QuerySearch&&) noexcept = default;
QuerySearch& QuerySearch::operator=(QuerySearch&&) noexcept = default;
QuerySearch::~QuerySearch() = default;

absl::Status QuerySearch::StartSearch(const SearchQuery& query, const Quantizer* quantizer,
                                      SearchScratch& /*scratch*/) {
  State& state = *state_;
  state.result = {};
  state.paused_search = nullptr;
  state.partition_mask = state.pass_cost = state.pass_count = 0;
  state.is_finished = true;
  if (query.segments.empty()) return absl::OkStatus();
  state.schema = query.segments.front()->GetSchema();
  LOCKSTEP_RETURN_IF_ERROR(ValidateQuery(query, state.schema, quantizer));
  state.segments.assign(query.segments.begin(), query.segments.end());
  state.query = query;
  state.query.segments = state.segments;
  state.quantizer = quantizer;
  state.is_finished = false;
  if (state.schema.type == IndexType::kIvf && !query.is_brute_force) {
    if (query.calibration == nullptr) return absl::InvalidArgumentError("calibration is null");
    state.query.paused_search = &state.paused_search;
    state.pass_cost = kIvfPassCost;
    return absl::OkStatus();
  }
  std::ranges::stable_sort(state.segments, {}, GetPartition);
  for (const Segment* segment : state.segments) {
    state.partition_mask |= uint64_t{1} << GetPartition(segment);
    state.pass_cost += segment->GetRowCount();
  }
  return absl::OkStatus();
}

bool QuerySearch::IsFinished() const { return state_->is_finished; }
uint64_t QuerySearch::GetPartitionMask() const { return state_->partition_mask; }
uint64_t QuerySearch::GetPassCost() const { return state_->pass_cost; }
uint32_t QuerySearch::GetPassCount() const { return state_->pass_count; }
SearchResult QuerySearch::TakeResult() { return std::exchange(state_->result, {}); }

void QuerySearch::FinishPass(SearchScratch& scratch) {
  State& state = *state_;
  ++state.pass_count;
  if (std::exchange(state.partition_mask, 0) == 0) {
    state.query.max_scanned_row_count = state.pass_count * kIvfPassCost;
    auto results = scratch.state_->searcher.Search({&state.query, 1}, state.quantizer);
    if (absl::IsResourceExhausted(results.front().status())) return;
    state.result = std::move(results.front()).value();
  }
  state.is_finished = true;
}

void ScanPartition(std::span<QuerySearch* const> searches, size_t partition,
                   SearchScratch& scratch) {
  std::vector<QuerySearch::State*> pending;
  for (QuerySearch* search : searches) {
    if ((search->GetPartitionMask() >> partition & 1) != 0) pending.push_back(search->state_.get());
  }
  std::vector<SearchQuery>& queries = scratch.state_->queries;
  while (!pending.empty()) {
    const Schema schema = pending.back()->schema;
    const auto batch = std::ranges::partition(
        pending, [&](const QuerySearch::State* state) { return state->schema != schema; });
    queries.clear();
    for (QuerySearch::State* state : batch) {
      SearchQuery& query = queries.emplace_back(state->query);
      query.segments = std::ranges::equal_range(state->segments, partition, {}, GetPartition);
      const absl::MutexLock lock(&state->mutex);
      if (state->result.truncated && !state->result.hits.empty()) {
        query.minimum_score = state->result.hits.back().score;
      }
    }
    const auto results = scratch.state_->searcher.Search(queries, nullptr);
    for (size_t i = 0; i < batch.size(); ++i) {
      const absl::MutexLock lock(&batch[static_cast<ptrdiff_t>(i)]->mutex);
      MergeResults(queries[i], results[i].value(), batch[static_cast<ptrdiff_t>(i)]->result);
    }
    pending.erase(batch.begin(), batch.end());
  }
}

}  // namespace lockstep::index

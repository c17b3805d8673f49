#include "index/exact/exact_searcher.h"

#include <algorithm>
#include <bit>

#include "absl/container/flat_hash_map.h"

namespace lockstep::index {
namespace {

// Bounds the scratch memory. A larger batch is no faster per query.
constexpr size_t kMaxBatchSize = 256;
// Rescoring one row costs about as much as scanning this many rows in a batch.
constexpr size_t kRescoreCostInRows = 64;

struct SegmentQueries {
  const Segment* segment;
  std::vector<size_t> query_indexes;
};

// A query that lists a segment twice gets it once.
std::vector<SegmentQueries> GroupQueriesBySegment(std::span<const SearchQuery> queries) {
  std::vector<SegmentQueries> groups;
  absl::flat_hash_map<const Segment*, size_t> group_indexes;
  for (size_t i = 0; i < queries.size(); ++i) {
    for (const Segment* segment : queries[i].segments) {
      const auto [entry, is_new] = group_indexes.try_emplace(segment, groups.size());
      if (is_new) groups.push_back({.segment = segment});
      std::vector<size_t>& query_indexes = groups[entry->second].query_indexes;
      if (query_indexes.empty() || query_indexes.back() != i) query_indexes.push_back(i);
    }
  }
  return groups;
}

bool ScoresAllRowsZero(Metric metric, std::span<const float> query) {
  return metric != Metric::kL2 &&
         std::ranges::all_of(query, [](float value) { return value == 0; });
}

}  // namespace

std::vector<absl::StatusOr<SearchResult>> ExactSearcher::Search(
    std::span<const SearchQuery> queries, const Schema& schema) {
  std::vector<absl::StatusOr<SearchResult>> results;
  results.reserve(queries.size());
  for (size_t count = (queries.size() + kMaxBatchSize - 1) / kMaxBatchSize; count > 0; --count) {
    const size_t batch_size = queries.size() / count;
    SearchBatch(queries.first(batch_size), schema.metric, results);
    queries = queries.subspan(batch_size);
  }
  return results;
}

void ExactSearcher::SearchBatch(std::span<const SearchQuery> queries, Metric metric,
                                std::vector<absl::StatusOr<SearchResult>>& results) {
  states_.resize(std::max(states_.size(), queries.size()));
  for (size_t i = 0; i < queries.size(); ++i) {
    states_[i].candidates.StartQuery(queries[i], metric, instruction_set_);
    states_[i].passing_rows.clear();
    states_[i].scanned_row_count = 0;
  }
  for (const auto& [segment, query_indexes] : GroupQueriesBySegment(queries)) {
    scan_queries_.clear();
    for (const size_t i : query_indexes) SearchOrQueueScan(*segment, queries[i], states_[i]);
    scanner_.ScanSegment(*segment, scan_queries_);
  }
  for (size_t i = 0; i < queries.size(); ++i) {
    SearchResult result = states_[i].candidates.FinishQuery();
    result.scanned_row_count = states_[i].scanned_row_count;
    results.emplace_back(std::move(result));
  }
}

void ExactSearcher::SearchOrQueueScan(const Segment& segment, const SearchQuery& query,
                                      QueryState& state) {
  size_t passing_count = segment.GetRowCount();
  if (HasConditions(query.filter)) {
    passing_count = segment.GetTags().EvaluateFilter(*query.filter, state.passing_rows);
  }
  if (passing_count == 0) return;
  if (passing_count * kRescoreCostInRows < segment.GetRowCount()) {
    RescorePassingRows(segment, state);
  } else if (ScoresAllRowsZero(segment.GetSchema().metric, query.vector)) {
    RescoreLowestIds(segment, state);
  } else {
    scan_queries_.push_back({query.vector, state.passing_rows, &state.candidates});
    state.scanned_row_count += segment.GetRowCount();
  }
}

void ExactSearcher::RescorePassingRows(const Segment& segment, QueryState& state) {
  rescored_rows_.clear();
  for (size_t i = 0; i < state.passing_rows.size(); ++i) {
    for (uint64_t word = state.passing_rows[i]; word != 0; word &= word - 1) {
      rescored_rows_.push_back(GetRowReference(segment, i * 64 + std::countr_zero(word)));
    }
  }
  state.candidates.GetRescorer().RescoreRows(rescored_rows_);
  state.scanned_row_count += rescored_rows_.size();
}

// A zero query, which encoders produce for an unknown user, ties all rows. A scan would rescore
// every one of them.
void ExactSearcher::RescoreLowestIds(const Segment& segment, QueryState& state) {
  Rescorer& rescorer = state.candidates.GetRescorer();
  for (const uint32_t row : segment.GetRowsById()) {
    if (!rescorer.CanChangeResult({.id = segment.GetIds()[row], .score = 0})) break;
    if (!state.passing_rows.empty() && ((state.passing_rows[row / 64] >> (row % 64)) & 1) == 0) {
      continue;
    }
    const RowReference reference = GetRowReference(segment, row);
    rescorer.RescoreRows({&reference, 1});
    ++state.scanned_row_count;
  }
}

}  // namespace lockstep::index

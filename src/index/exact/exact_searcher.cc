#include "index/exact/exact_searcher.h"

#include <algorithm>
#include <cmath>

#include "absl/container/flat_hash_map.h"
#include "common/metrics.h"
#include "index/exact/exact_index.h"
#include "index/filter/bitmap.h"
#include "index/filter/passing_rows.h"

namespace lockstep::index {
namespace {

// These bound the scratch memory, which is up to 600 bytes per hit. A larger batch is no faster.
constexpr size_t kMaxBatchSize = 256;
constexpr size_t kMaxRetainedLimit = 512;
constexpr size_t kMaxBatchHitCount = kMaxBatchSize * kMaxRetainedLimit;
// Rescoring one row costs about as much as scanning this many rows in a batch.
constexpr size_t kRescoreCostInRows = 64;

struct SegmentQuery {
  const Segment* segment;
  size_t query_index;
};

// The segments of a group have the same rows, and may differ in their changes. A query that lists a
// segment twice gets it once.
std::vector<std::vector<SegmentQuery>> GroupQueriesBySegment(std::span<const SearchQuery> queries) {
  std::vector<std::vector<SegmentQuery>> groups;
  absl::flat_hash_map<const void*, size_t> group_indexes;
  for (size_t i = 0; i < queries.size(); ++i) {
    for (const Segment* segment : queries[i].segments) {
      const auto [entry, is_new] =
          group_indexes.try_emplace(segment->GetIds().data(), groups.size());
      if (is_new) groups.emplace_back();
      std::vector<SegmentQuery>& group = groups[entry->second];
      if (group.empty() || group.back().query_index != i) group.push_back({segment, i});
    }
  }
  return groups;
}

// Returns how many of the first `queries` to search together: at least one.
size_t ChooseBatchSize(std::span<const SearchQuery> queries) {
  // Equal batches, because a small last one would be bound by memory reads.
  const size_t max_size = queries.size() / ((queries.size() + kMaxBatchSize - 1) / kMaxBatchSize);
  size_t size = 0;
  for (size_t hit_count = 0; size < max_size && hit_count < kMaxBatchHitCount; ++size) {
    hit_count += queries[size].limit;
  }
  return size;
}

// An estimate saves work in proportion to the limit, and costs work in proportion to the rows.
bool BenefitsFromEstimate(const SearchQuery& query) {
  constexpr size_t kMinLimit = 32;
  constexpr size_t kMaxRowsPerHit = 32'768;
  size_t row_count = 0;
  for (const Segment* segment : query.segments) {
    if (segment->HasExactIndex()) row_count += segment->GetRowCount();
  }
  return row_count > 0 && query.limit >= kMinLimit && row_count / kMaxRowsPerHit <= query.limit;
}

// A random sample holds this many of the best `limit` rows with a probability below 1e-4.
uint32_t GetSampleLimit(uint32_t limit) {
  const double expected_count = static_cast<double>(limit) / kSampleStride;
  return static_cast<uint32_t>(expected_count + 4 * std::sqrt(expected_count) + 4);
}

void CountRepeatedQueries(size_t query_count) {
  static prometheus::Counter& counter =
      GetCounter("lockstep_exact_repeated_searches_total",
                 "Exact searches that were repeated because the sampled threshold was too high");
  if (query_count > 0) counter.Increment(static_cast<double>(query_count));
}

}  // namespace

std::vector<SearchResult> ExactSearcher::Search(std::span<const SearchQuery> queries,
                                                Metric metric) {
  if (std::ranges::none_of(queries, BenefitsFromEstimate))
    return SearchInBatches(queries, metric, ScanExtent::kAllRows);
  const std::vector<SearchQuery> estimated = EstimateMinimumScores(queries, metric);
  std::vector<SearchResult> results = SearchInBatches(estimated, metric, ScanExtent::kAllRows);

  // A truncated result proves that every row below the estimate is beyond the limit.
  std::vector<SearchQuery> repeated;
  std::vector<size_t> repeated_indexes;
  for (size_t i = 0; i < queries.size(); ++i) {
    if (results[i].truncated || estimated[i].minimum_score == queries[i].minimum_score) continue;
    repeated.push_back(queries[i]);
    repeated_indexes.push_back(i);
  }
  CountRepeatedQueries(repeated.size());
  auto repeated_results = SearchInBatches(repeated, metric, ScanExtent::kAllRows);
  for (size_t i = 0; i < repeated.size(); ++i) {
    results[repeated_indexes[i]] = std::move(repeated_results[i]);
  }
  return results;
}

std::vector<SearchQuery> ExactSearcher::EstimateMinimumScores(std::span<const SearchQuery> queries,
                                                              Metric metric) {
  std::vector<SearchQuery> estimated(queries.begin(), queries.end());
  std::vector<SearchQuery> sample_queries = estimated;
  for (SearchQuery& query : sample_queries) {
    if (!BenefitsFromEstimate(query)) query.segments = {};
    query.limit = GetSampleLimit(query.limit);
  }
  const auto results = SearchInBatches(sample_queries, metric, ScanExtent::kSample);
  for (size_t i = 0; i < queries.size(); ++i) {
    if (results[i].truncated) estimated[i].minimum_score = results[i].hits.back().score;
  }
  return estimated;
}

std::vector<SearchResult> ExactSearcher::SearchInBatches(std::span<const SearchQuery> queries,
                                                         Metric metric, ScanExtent extent) {
  std::vector<SearchResult> results;
  results.reserve(queries.size());
  while (!queries.empty()) {
    const size_t batch_size = ChooseBatchSize(queries);
    SearchBatch(queries.first(batch_size), metric, extent, results);
    queries = queries.subspan(batch_size);
  }
  return results;
}

void ExactSearcher::SearchBatch(std::span<const SearchQuery> queries, Metric metric,
                                ScanExtent extent, std::vector<SearchResult>& results) {
  states_.resize(std::max(states_.size(), queries.size()));
  for (size_t i = 0; i < queries.size(); ++i) {
    states_[i].candidates.StartQuery(queries[i], metric, instruction_set_);
    states_[i].scanned_row_count = states_[i].rescored_row_count = 0;
  }
  for (const std::vector<SegmentQuery>& group : GroupQueriesBySegment(queries)) {
    scan_queries_.clear();
    for (const auto& [segment, i] : group) {
      SearchOrQueueScan(*segment, extent, queries[i], states_[i]);
    }
    if (!scan_queries_.empty()) scanner_.ScanSegment(*group.front().segment, extent, scan_queries_);
  }
  for (size_t i = 0; i < queries.size(); ++i) {
    SearchResult result = states_[i].candidates.FinishQuery();
    result.scanned_row_count = states_[i].scanned_row_count;
    result.rescored_row_count = states_[i].rescored_row_count;
    results.push_back(std::move(result));
    if (queries[i].limit > kMaxRetainedLimit) states_[i] = {};
  }
}

void ExactSearcher::SearchOrQueueScan(const Segment& segment, ScanExtent extent,
                                      const SearchQuery& query, QueryState& state) {
  const bool can_scan = segment.HasExactIndex() && !query.is_brute_force;
  // A sample may omit a segment, which only lowers the estimate.
  if (extent == ScanExtent::kSample &&
      (!can_scan || segment.GetExactIndex().GetTileCount() < kSampleStride)) {
    return;
  }
  size_t passing_count = segment.GetRowCount();
  const bool has_bitmap = CanRejectRows(segment, query.filter) || !can_scan;
  if (has_bitmap) passing_count = FindPassingRows(segment, query.filter, passing_rows_);
  if (passing_count == 0) return;
  if (passing_count * kRescoreCostInRows < segment.GetRowCount() || !can_scan) {
    if (extent == ScanExtent::kAllRows) RescorePassingRows(segment, state);
  } else {
    state.passing_rows.clear();
    if (has_bitmap) state.passing_rows.swap(passing_rows_);
    scan_queries_.push_back({&segment, query.vector, state.passing_rows, &state.candidates});
    state.scanned_row_count += segment.GetRowCount();
  }
}

void ExactSearcher::RescorePassingRows(const Segment& segment, QueryState& state) {
  constexpr size_t kRowsPerCall = 1024;
  const auto rescore_rows = [&] {
    state.candidates.GetRescorer().RescoreRows(rescored_rows_);
    state.scanned_row_count += rescored_rows_.size();
    if (segment.HasLists()) state.rescored_row_count += rescored_rows_.size();
    rescored_rows_.clear();
  };
  VisitBits(passing_rows_, [&](uint32_t row) {
    rescored_rows_.push_back({&segment, row});
    if (rescored_rows_.size() == kRowsPerCall) rescore_rows();
  });
  rescore_rows();
}

}  // namespace lockstep::index

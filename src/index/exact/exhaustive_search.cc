#include "index/exact/exhaustive_search.h"

#include <algorithm>

namespace lockstep::index {
namespace {

// Each partition rescores hits of its own, which a cheaper one would not amortize.
constexpr uint64_t kMinPartitionNanoseconds = 200'000;
constexpr uint64_t kScannedValuesPerNanosecond = 80;
constexpr uint64_t kScoredValuesPerNanosecond = 3;
constexpr uint64_t kFilteredRowsPerNanosecond = 32;

}  // namespace

void ExhaustiveSearch::StartQuery(const SearchQuery& query, size_t max_passing_count) {
  query_ = query;
  // The lower bounds of an exact scan count the items of every group.
  query_.max_group_count = 0;
  result_ = {};
  const std::span<const Segment* const> segments = query.segments;
  size_t scanned_count = 0;
  size_t other_count = 0;
  size_t shard_count = 0;
  for (size_t i = 0; i < segments.size(); ++i) {
    const bool is_scanned = segments[i]->HasExactIndex() && !query.is_brute_force;
    (is_scanned ? scanned_count : other_count) += segments[i]->GetRowCount();
    shard_count += i == 0 || segments[i]->GetShard() != segments[i - 1]->GetShard() ? 1 : 0;
  }
  const size_t dimension = std::max<size_t>(query.vector.size(), 32);
  const size_t scored_count = std::min(other_count, max_passing_count);
  cost_ = scanned_count +
          scored_count * (segments.front()->HasLists() ? SearchResult::kRescoringCost : 1);
  nanoseconds_ = scanned_count * dimension / kScannedValuesPerNanosecond +
                 other_count / kFilteredRowsPerNanosecond +
                 scored_count * dimension / kScoredValuesPerNanosecond;

  const size_t group_count =
      std::clamp<size_t>(nanoseconds_ / kMinPartitionNanoseconds, 1, kPartitionCount);
  partition_mask_ = 0;
  for (size_t i = 0, shard_index = 0; i < segments.size(); ++i) {
    if (i > 0 && segments[i]->GetShard() != segments[i - 1]->GetShard()) ++shard_index;
    const size_t partition =
        shard_index * group_count / shard_count * kPartitionCount / group_count;
    const bool is_new = (partition_mask_ >> partition & 1) == 0;
    partitions_[partition] = {is_new ? &segments[i] : partitions_[partition].data(),
                              &segments[i] + 1};
    partition_mask_ |= uint64_t{1} << partition;
  }
}

void ExhaustiveSearch::ScanPartition(std::span<ExhaustiveSearch* const> searches, size_t partition,
                                     ExactSearcher& searcher) {
  std::vector<SearchQuery> queries;
  queries.reserve(searches.size());
  for (ExhaustiveSearch* search : searches) {
    SearchQuery& query = queries.emplace_back(search->query_);
    query.segments = search->partitions_[partition];
    const std::scoped_lock lock(search->mutex_);
    RaiseMinimumScore(search->result_, query);
  }
  std::vector<SearchResult> results = searcher.Search(queries, searches.front()->GetMetric());
  for (size_t i = 0; i < searches.size(); ++i) {
    const std::scoped_lock lock(searches[i]->mutex_);
    MergeResults(queries[i], std::move(results[i]), searches[i]->result_);
  }
}

void ExhaustiveSearch::ScanAllSegments(ExactSearcher& searcher) {
  result_ = std::move(searcher.Search({&query_, 1}, GetMetric()).front());
}

}  // namespace lockstep::index

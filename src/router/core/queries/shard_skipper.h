#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/planning/cell_ranker.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

// Skipped shards may hold this part of the misses that the recall target permits. The nodes get
// the rest.
inline constexpr float kSkippedMissShare = 0.25F;

// For a version whose shards hold neighbouring cells, leaves out the shards that are expected to
// have a negligible share of a query's hits. They stay in the attempt tree as one skipped attempt,
// and the prediction is repeated with the real k-th score before every answer. See
// journal/wide-clusters.md. Not thread-safe.
class ShardSkipper {
 public:
  // The attempt tree of the planned `query` has only its root. Sets `query.first_attempt`.
  void SkipShards(Query& query);

  // `hits` are the merged hits of a settled tree. Returns whether it has reopened skipped shards,
  // because they may hold too many of the best k.
  bool ReopenShards(Query& query, std::span<const index::Hit> hits, bool has_missing_shards);

 private:
  // Makes `choice_` a partition of `shards`: those to search, and then those that together have at
  // most `max_hit_count` of `hit_counts_`.
  void PartitionShards(std::span<const uint32_t> shards, float max_hit_count);
  // Applies `choice_` to `leaf`, and returns the attempt of the shards to search.
  AttemptIndex SplitLeaf(Query& query, AttemptIndex leaf);

  index::CellRanker ranker_{index::GetInstructionSet()};
  // By shard.
  std::vector<float> hit_counts_;
  ReplicaChoice choice_;
};

}  // namespace lockstep::router

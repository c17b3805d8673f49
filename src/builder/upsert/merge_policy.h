// Decides which deltas and shards an upsert merges. No I/O. journal/upserts.md has the
// measurements.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace lockstep::builder {

// A size counts rows and deleted ids.
struct ShardSizes {
  uint64_t base_size = 0;
  // Oldest first.
  std::vector<uint64_t> delta_sizes;
  // What the upsert changes in the shard.
  uint64_t change_size = 0;
};

struct ShardMerge {
  // The base segment, all deltas and the change become a new base segment.
  bool merges_base = false;
  // Otherwise, this many of the newest deltas and the change become one delta.
  size_t merged_delta_count = 0;
};

// Returns one element per shard. Without `max_merged_shard_count`, the merged bytes are in
// proportion to the change.
std::vector<ShardMerge> PlanMerges(std::span<const ShardSizes> shards,
                                   std::optional<uint32_t> max_merged_shard_count);

}  // namespace lockstep::builder

#pragma once

#include <cstdint>
#include <numeric>

namespace lockstep::cluster {

// Returns the shard's position in the order in which shards form groups. It separates consecutive
// shards, so that all nodes share the loads of a refresh of a range of shards.
constexpr uint64_t GetShardPosition(uint64_t shard, uint64_t shard_count) {
  uint64_t stride = (shard_count * 5 / 8) + 1;
  while (std::gcd(stride, shard_count) != 1) ++stride;
  return shard * stride % shard_count;
}

}  // namespace lockstep::cluster

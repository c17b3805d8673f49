// Hashes of item ids. They are part of the store format: a change would move items between shards.

#pragma once

#include <cstdint>

namespace lockstep::version {

inline constexpr uint64_t kSplitMixIncrement = 0x9E3779B97F4A7C15;

// Returns the first output of SplitMix64 for the state `value`. This is a bijection.
constexpr uint64_t HashId(uint64_t value) {
  value += kSplitMixIncrement;
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
  return value ^ (value >> 31);
}

constexpr uint32_t GetDefaultShard(uint64_t id, uint32_t shard_count) {
  return HashId(id) % shard_count;
}

// Orders ids for sampling, independently of their shards.
constexpr uint64_t GetSamplingHash(uint64_t id) { return HashId(HashId(id)); }

}  // namespace lockstep::version

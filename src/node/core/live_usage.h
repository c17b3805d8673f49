#pragma once

#include <cstdint>

namespace lockstep::node {

// What loads, replays and compactions leave free for the admitted writes that have not arrived.
inline uint64_t GetWriteHeadroomBytes(uint64_t live_bytes) { return live_bytes / 8; }

// The memory of a node's changes.
struct LiveUsage {
  uint64_t GetServingBytes() const { return size_bytes - replaying_bytes; }

  uint64_t size_bytes = 0;
  // The part of `size_bytes` in replicas that are catching up.
  uint64_t replaying_bytes = 0;
  // If a replay has run out of memory since the last sample: a lower bound on what it needs.
  uint64_t refused_bytes = 0;
  // These two are as in NodeReport.
  uint64_t tag_table_bytes = 0;
  uint64_t log_position = 0;
};

}  // namespace lockstep::node

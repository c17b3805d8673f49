// Merges segments of written rows into one with an index. See journal/live-rows.md.

#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/live/live_shard.h"
#include "index/segment/segment.h"

namespace lockstep::index {

// Returns how many of the last `segments` are due for compaction. They hold a shard's written rows,
// oldest first.
size_t CountDueSegments(std::span<const Segment* const> segments);

struct CompactedSegment {
  static constexpr uint32_t kNoRow = UINT32_MAX;

  // Null if every row was deleted.
  std::shared_ptr<const Segment> segment;
  uint64_t size_bytes = 0;
  // By source and row: the row in `segment`, or kNoRow for a deleted one.
  std::vector<std::vector<uint32_t>> new_rows;
};

// `sources` is not empty, and each has changes. Thread-safe.
absl::StatusOr<CompactedSegment> CompactSegments(std::span<const Segment* const> sources,
                                                 const LiveShardOptions& options);

}  // namespace lockstep::index

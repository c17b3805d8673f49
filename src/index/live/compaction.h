// Indexes changes, so that queries need not evaluate them row by row. See journal/live-rows.md.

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

// Returns whether so many tags or values of `segment` have changed that filters are slow.
bool NeedsReindexing(const Segment& segment);

struct CompactedSegment {
  static constexpr uint32_t kNoRow = UINT32_MAX;

  // Null if every row was deleted.
  std::shared_ptr<const Segment> segment;
  uint64_t size_bytes = 0;
  // By source and row: the row in `segment`, or kNoRow for a deleted one. Empty if the rows
  // have kept their numbers.
  std::vector<std::vector<uint32_t>> new_rows;
};

// `sources` is not empty, and each has changes. Thread-safe.
absl::StatusOr<CompactedSegment> CompactSegments(std::span<const Segment* const> sources,
                                                 const LiveShardOptions& options);

// Returns a view of `base` that stores the tags and attributes of `state`, which is `base` with
// changes. It has no deleted rows. Thread-safe.
absl::StatusOr<CompactedSegment> ReindexColumns(std::shared_ptr<const Segment> base,
                                                const Segment& state,
                                                const LiveShardOptions& options);

}  // namespace lockstep::index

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

// Scoring this many rows one by one costs a query about as much as one more segment does.
inline constexpr size_t kMinCompactedRowCount = 64;

// Describes a segment of written rows, or one from each of several shards.
struct WrittenSegment {
  static constexpr uint64_t kBufferRecency = UINT64_MAX;

  // Equal for the segments of one MergedLists, and higher for newer ones.
  uint64_t recency = 0;
  // With the deleted rows, and all rows of its MergedLists.
  size_t stored_row_count = 0;
  size_t live_row_count = 0;
  // An upper bound on the memory of a compacted copy.
  uint64_t copy_bytes = 0;
  bool has_lists = false;
  bool needs_reindexing = false;
};

WrittenSegment DescribeSegment(const Segment& segment, uint64_t copy_bytes);

// An upper bound on what the lists of one compaction take beyond the copies of its rows.
uint64_t CountUnusedListBytes(const Quantizer* quantizer, size_t row_count);

// Each of `shards` has the segments of one shard's written rows, oldest first. Returns by shard how
// many of the last ones are due for a joint compaction whose copies fit in `max_bytes`. The
// quantizer is null for `exact`.
std::vector<size_t> CountDueSegments(std::span<const std::vector<WrittenSegment>> shards,
                                     const Quantizer* quantizer, uint64_t max_bytes);

// Returns whether the written rows of two shards can be in one MergedLists.
bool CanShareLists(const LiveShardOptions& left, const LiveShardOptions& right);

// Returns whether so many tags or values of `segment` have changed that filters are slow.
// `is_deferred` lets them become about four times as slow.
bool NeedsReindexing(const Segment& segment, bool is_deferred = false);

struct CompactedSegment {
  static constexpr uint32_t kNoRow = UINT32_MAX;

  // Null if every row was deleted.
  std::shared_ptr<const Segment> segment;
  uint64_t size_bytes = 0;
  // By source and row: the row in `segment`, or kNoRow for a deleted one. Empty if the rows
  // have kept their numbers.
  std::vector<std::vector<uint32_t>> new_rows;
};

struct CompactionSource {
  // Not empty, and each has changes.
  std::span<const Segment* const> segments;
  const LiveShardOptions* options;
};

// Returns one segment per element of `sources`, which is not empty. With a quantizer they are `ivf`
// segments that share their lists, and otherwise `exact` ones. Thread-safe.
absl::StatusOr<std::vector<CompactedSegment>> CompactSegments(
    std::span<const CompactionSource> sources);

// Returns a view of `base` that stores the tags and attributes of `state`, which is `base` with
// changes. It has no deleted rows. Thread-safe.
absl::StatusOr<CompactedSegment> ReindexColumns(std::shared_ptr<const Segment> base,
                                                const Segment& state,
                                                const LiveShardOptions& options);

}  // namespace lockstep::index

// What to compact when the memory does not suffice for the compaction that is due. Each result
// indexes rows or frees memory, so repeated calls make progress.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/live/compaction.h"

namespace lockstep::index {

// Consecutive elements of one shard's WrittenSegments.
struct SegmentRange {
  size_t first_index = 0;
  size_t count = 0;

  bool operator==(const SegmentRange&) const = default;
};

// Both functions take the arguments of CountDueSegments, and return one range per shard, or no
// element if they do not apply.

// Applies if the copies of all buffers exceed `max_bytes`. Selects the oldest ones that fit, so
// that each shard's remaining buffers stay its newest segments.
std::vector<SegmentRange> SelectOldestBuffers(std::span<const std::vector<WrittenSegment>> shards,
                                              const Quantizer* quantizer, uint64_t max_bytes);

// Applies if the copies of all segments exceed `max_bytes`. Selects, among the results of earlier
// compactions whose copy fits, the one with the most deleted rows, if those are an eighth of it.
std::vector<SegmentRange> SelectSparseSegments(std::span<const std::vector<WrittenSegment>> shards,
                                               const Quantizer* quantizer, uint64_t max_bytes);

}  // namespace lockstep::index

// All segments of an `ivf` version, for a builder whose memory may not hold their vectors
// (journal/ivf-whole-catalog-calibration.md).

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/status.h"
#include "index/quantizer.h"
#include "index/segment/partial_segment.h"
#include "index/types.h"

namespace lockstep::index {

// Its methods run on all threads of the current oneTBB arena. Not thread-safe.
class StreamedCatalog {
 public:
  struct SegmentSource {
    RangeFiller fill_range;
    uint64_t size_bytes = 0;
  };

  // Consecutive rows of one element of GetSegments.
  struct RowRange {
    uint32_t segment = 0;
    uint32_t first_row = 0;
    uint32_t row_count = 0;
  };

  // For segments that are in memory, and outlive this object.
  explicit StreamedCatalog(std::span<const Segment* const> segments)
      : segments_(segments.begin(), segments.end()) {}
  // Reads the ids and the cells, and the vectors too if they fit in half of `memory_limit_bytes`.
  static absl::StatusOr<StreamedCatalog> Open(std::span<const SegmentSource> sources,
                                              uint64_t memory_limit_bytes);

  std::span<const Segment* const> GetSegments() const { return segments_; }
  size_t CountRows() const;
  // If false, a search of the segments needs SearchQuery::recorded_scores.
  bool HasAllVectors() const { return !is_streamed_; }

  // Returns the vectors of `ranges`, which are few and ordered by segment.
  absl::StatusOr<std::vector<float>> ReadVectors(std::span<const RowRange> ranges);
  // Returns the lists of a node that holds all segments. Lists that exceed half of the memory limit
  // are in a temporary file.
  absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> MergeLists(
      const Quantizer& quantizer);
  // Returns the true hits of each query, best first, with the segment's index as Hit::location.
  // `queries` are valid, and have no segments.
  absl::StatusOr<std::vector<std::vector<Hit>>> FindTrueHits(std::span<const SearchQuery> queries);

 private:
  // Calls `visit` while the vectors of `ranges`, which are ordered by segment, are in memory.
  absl::Status VisitRanges(std::span<const RowRange> ranges, absl::FunctionRef<void()> visit);

  std::vector<const Segment*> segments_;
  // The owners of `segments_`, after Open.
  std::vector<PartialSegment> partial_segments_;
  uint64_t memory_limit_bytes_ = UINT64_MAX;
  bool is_streamed_ = false;
};

}  // namespace lockstep::index

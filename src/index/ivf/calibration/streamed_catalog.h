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
#include "index/ivf/calibration/true_hit_finder.h"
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

  // The hits of each query, best first, with the segment's index as Hit::location.
  using TrueHits = std::vector<std::vector<Hit>>;

  struct ListsAndHits {
    std::vector<std::shared_ptr<const MergedLists>> merged_lists;
    TrueHits true_hits;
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
  absl::StatusOr<std::vector<float>> ReadVectors(std::span<const SegmentRows> ranges);
  // `queries` are valid, and have no segments.
  absl::StatusOr<TrueHits> FindTrueHits(std::span<const SearchQuery> queries);
  // The same with the lists of a node that holds all segments, in one read of the vectors. Lists
  // that exceed half of the memory limit are in a temporary file.
  absl::StatusOr<ListsAndHits> MergeListsAndFindTrueHits(const Quantizer& quantizer,
                                                         std::span<const SearchQuery> queries);

 private:
  uint64_t GetMaxStepBytes() const;
  // Calls `visit_rows` for the vectors that it reads, in the order of each segment's rows.
  absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> MergeLists(
      const Quantizer& quantizer, absl::FunctionRef<void(std::span<const SegmentRows>)> visit_rows);
  absl::Status SearchRemainingRows(std::vector<uint32_t> searched_row_counts,
                                   TrueHitFinder& finder);
  // Calls `visit` while the vectors of `ranges`, which are ordered by segment, are in memory.
  absl::Status VisitRanges(std::span<const SegmentRows> ranges, absl::FunctionRef<void()> visit);

  std::vector<const Segment*> segments_;
  // The owners of `segments_`, after Open.
  std::vector<PartialSegment> partial_segments_;
  uint64_t memory_limit_bytes_ = UINT64_MAX;
  bool is_streamed_ = false;
};

}  // namespace lockstep::index

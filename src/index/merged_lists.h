#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "common/page_buffer.h"
#include "common/status.h"
#include "index/filter/filter_index.h"
#include "index/ivf/format/list_table.h"
#include "index/segment/segment.h"

namespace lockstep::index {

// A copy of the codes and the filter data of several `ivf` segments of one quantizer, in which each
// list is contiguous. A hashed shard has only a few rows of a list, so a search of the copy reads
// far less memory (journal/ivf-layout.md). It does not refer to the segments' memory, and serves
// their views with deleted rows too. Immutable and thread-safe.
class MergedLists {
 public:
  // The most segments in one copy, and the most rows of one of them.
  static constexpr size_t kMaxSegmentCount = 1 << 8;
  static constexpr size_t kMaxSegmentRowCount = 1 << 24;

  static bool CanMerge(const Segment& segment);
  // The bytes that `segment` adds to a copy, or a little more, unless a tag is frequent in other
  // segments only; 0 if it cannot be merged.
  static uint64_t EstimateSizeBytes(const Segment& segment);

  // Takes 1 to kMaxSegmentCount segments that CanMerge accepts, and about 30 ns per row.
  static absl::StatusOr<std::unique_ptr<MergedLists>> Merge(
      std::span<const Segment* const> segments,
      const ZeroedAllocator& allocate = PageBuffer::Allocate);
  // Destroys `lists`, and returns the memory that Merge allocated.
  static PageBuffer TakeBuffer(std::unique_ptr<MergedLists> lists) {
    return std::move(lists->buffer_);
  }

  // Merges any number of segments, or none if they are too few or CanMerge refuses one.
  static absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> MergeAll(
      std::span<const Segment* const> segments);

  size_t GetSizeBytes() const { return buffer_.GetBytes().size(); }
  size_t GetSegmentCount() const { return segment_indexes_.size(); }
  // Returns the index of `segment`, which CanMerge accepts, among the merged ones.
  std::optional<uint32_t> FindSegment(const Segment& segment) const;

  const ListTable& GetTable() const { return table_; }
  const FilterIndex& GetFilterIndex() const { return filter_index_; }
  // By row: the segment's index times kMaxSegmentRowCount, plus the row in it.
  std::span<const uint32_t> GetRowSources() const { return row_sources_; }

 private:
  PageBuffer buffer_;
  ListTable table_;
  FilterIndex filter_index_;
  std::span<const uint32_t> row_sources_;
  // By IvfIndex::serial_number.
  absl::flat_hash_map<uint64_t, uint32_t> segment_indexes_;
};

}  // namespace lockstep::index

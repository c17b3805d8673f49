#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/page_buffer.h"
#include "common/status.h"
#include "index/filter/blocked_row_cache.h"
#include "index/filter/filter_index.h"
#include "index/ivf/format/long_rows.h"
#include "index/segment/segment.h"

namespace lockstep::index {

class Quantizer;

// The codes and the filter data of `ivf` segments of one quantizer, with each list contiguous. A
// segment stores no codes, so without these a search scores every row of the lists that it selects
// (journal/ivf-layout.md). It does not refer to the segments' memory, and serves their views with
// deleted rows too. Immutable and thread-safe.
class MergedLists {
 public:
  // The most segments in one object, and the most rows of one of them.
  static constexpr size_t kMaxSegmentCount = 1 << 8;
  static constexpr size_t kMaxSegmentRowCount = 1 << 24;

  // The bytes that `segment` adds, or a little more, unless a tag is frequent in other segments
  // only; 0 if it cannot be merged. `quantizer` is null for `exact`.
  static uint64_t EstimateSizeBytes(const Segment& segment, const Quantizer* quantizer);

  // Takes 1 to kMaxSegmentCount segments. One that cannot be merged gives DATA_LOSS. Runs on all
  // threads of the current oneTBB arena.
  static absl::StatusOr<std::unique_ptr<MergedLists>> Merge(
      std::span<const Segment* const> segments, const Quantizer* quantizer,
      const ZeroedAllocator& allocate = PageBuffer::Allocate);
  // Destroys `lists`, and returns the memory that Merge allocated.
  static PageBuffer TakeBuffer(std::unique_ptr<MergedLists> lists) {
    return std::move(lists->buffer_);
  }

  // Merges those of any number of segments that can be merged.
  static absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> MergeAll(
      std::span<const Segment* const> segments, const Quantizer* quantizer);

  size_t GetSizeBytes() const { return buffer_.GetBytes().size(); }
  size_t GetSegmentCount() const { return segment_indexes_.size(); }
  // Returns the index of the `ivf` segment among the merged ones.
  std::optional<uint32_t> FindSegment(const Segment& segment) const;

  const ListDirectory& GetLists() const { return lists_; }
  const FilterIndex& GetFilterIndex() const { return filter_index_; }
  // Blocks are not aligned to lists, so short lists waste no memory.
  const uint8_t* GetBlocks() const { return blocks_.data(); }
  const uint8_t* GetFineCodes() const { return fine_codes_.data(); }
  // By row: the segment's index times kMaxSegmentRowCount, plus the row in it.
  std::span<const uint32_t> GetRowSources() const { return row_sources_; }
  // From SelectLongestRows.
  std::span<const LongRow> GetLongRows() const { return long_rows_; }
  const BlockedRowCache& GetBlockedRows() const { return blocked_rows_; }

 private:
  PageBuffer buffer_;
  ListDirectory lists_;
  FilterIndex filter_index_;
  std::span<const uint8_t> blocks_;
  std::span<const uint8_t> fine_codes_;
  std::span<const uint32_t> row_sources_;
  std::vector<LongRow> long_rows_;
  BlockedRowCache blocked_rows_;
  // By ListDirectory::GetSerialNumber.
  absl::flat_hash_map<uint64_t, uint32_t> segment_indexes_;
};

}  // namespace lockstep::index

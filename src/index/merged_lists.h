#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/page_buffer.h"
#include "common/status.h"
#include "index/filter/blocked_row_cache.h"
#include "index/filter/filter_index.h"
#include "index/filter/segment_masks.h"
#include "index/ivf/codes/code_layout.h"
#include "index/ivf/format/ivf_model.h"
#include "index/segment/segment.h"

namespace lockstep::index {

class Quantizer;

// The codes and the filter data of `ivf` segments of one quantizer. A segment stores no codes, so
// without these a search scores every row of the lists that it selects (journal/ivf-layout.md).
//
// List i has the rows of the model's cell i, the outlier cell included. If no other cell has a row,
// the outliers are in one extra list instead, for which a search needs no plan. A list occupies
// whole blocks of slots, and its rows are in descending order of priority.
//
// It does not refer to the segments' memory, and serves their views with deleted rows too.
// Immutable and thread-safe.
class MergedLists {
 public:
  // The most segments in one object.
  static constexpr size_t kMaxSegmentCount = 1 << 8;

  struct List {
    uint32_t GetFirstSlot() const { return first_block * kBlockSlotCount; }
    uint32_t GetBlockCount() const { return (row_count + kBlockSlotCount - 1) / kBlockSlotCount; }

    uint32_t first_block = 0;
    uint32_t row_count = 0;
    // By band: the number of rows in it and in the earlier ones.
    std::array<uint32_t, kBandCount> band_ends = {};
  };

  // Reads the vectors of the cells from `first_cell` up to `end_cell`, and writes their codes.
  using CellEncoder = std::function<void(uint32_t first_cell, uint32_t end_cell)>;
  // Passes each cell, the outlier cell included, to `encode_cells` once, while its vectors in
  // `segments` are in memory. Null if all vectors are.
  using VectorLoader = std::function<absl::Status(std::span<const Segment* const> segments,
                                                  const CellEncoder& encode_cells)>;

  // With kTwo, a row may also have a slot in the list of its second cell; see FindSecondCells.
  enum class CellsPerRow : uint8_t { kOne, kTwo };

  // Of the codes and the row source.
  static uint64_t GetSlotSizeBytes(const Quantizer& quantizer);
  // Of the slots at the end of all lists of one merge.
  static uint64_t GetMaxUnusedBytes(const Quantizer& quantizer);
  // The slots that a segment adds, or a few more. A merge leaves up to a block of each list unused.
  // A small segment counts only its share of those, which covers a merge of the whole version.
  static uint64_t EstimateSlotCount(uint64_t row_count, const Quantizer& quantizer);
  // The bytes that `segment` adds with those slots, unless a tag is frequent in other segments
  // only; 0 if it cannot be merged. `quantizer` is null for `exact`.
  static uint64_t EstimateSizeBytes(const Segment& segment, const Quantizer* quantizer);

  // Returns how many segments fit in one object if the largest has `row_count` rows.
  static size_t GetMaxSegmentCount(uint32_t row_count);
  // Takes at least one segment. Too many give INVALID_ARGUMENT, and one that cannot be merged gives
  // DATA_LOSS. Runs on all threads of the current oneTBB arena.
  static absl::StatusOr<std::unique_ptr<MergedLists>> Merge(
      std::span<const Segment* const> segments, const Quantizer* quantizer,
      const ZeroedAllocator& allocate = PageBuffer::Allocate,
      const VectorLoader& load_vectors = nullptr, CellsPerRow cells_per_row = CellsPerRow::kOne);
  // Destroys `lists`, and returns the memory that Merge allocated.
  static PageBuffer TakeBuffer(std::unique_ptr<MergedLists> lists) {
    return std::move(lists->buffer_);
  }

  // MergeAll with CellsPerRow::kTwo.
  static absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> MergeWrittenRows(
      std::span<const Segment* const> segments, const Quantizer* quantizer) {
    return MergeAll(segments, quantizer, PageBuffer::Allocate, nullptr, CellsPerRow::kTwo);
  }
  // Merges those of any number of segments that can be merged.
  static absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> MergeAll(
      std::span<const Segment* const> segments, const Quantizer* quantizer,
      const ZeroedAllocator& allocate = PageBuffer::Allocate,
      const VectorLoader& load_vectors = nullptr, CellsPerRow cells_per_row = CellsPerRow::kOne);

  size_t GetSizeBytes() const {
    return buffer_.GetBytes().size() + filter_buffer_.GetBytes().size();
  }
  // Ascends with each merge of this process, from 1.
  uint64_t GetSerialNumber() const { return serial_number_; }
  size_t GetSegmentCount() const { return segment_indexes_.size(); }
  // Returns the index of the `ivf` segment among the merged ones.
  std::optional<uint32_t> FindSegment(const Segment& segment) const;
  // Without the unused slots at the end of each list, and without the second slots of rows.
  size_t GetRowCount() const { return row_count_; }
  size_t GetSecondSlotCount() const { return second_slot_count_; }

  // At least one per cell. A cell's list may be empty.
  std::span<const List> GetLists() const { return lists_; }
  // By element of GetLists: bit i is set if band i has a slot.
  std::span<const uint16_t> GetOccupiedBands() const { return occupied_bands_; }
  CodeList GetCodes(size_t list) const;
  // By cell, with the outlier cell: the rows of each band, without second slots. Empty if there is
  // an extra list.
  std::span<const BandValues> GetListSizes() const { return list_sizes_; }
  // Returns how many blocks of an extra list may have a row whose score reaches `threshold`, which
  // is a result of QueryTerms::ScaleScore.
  uint32_t CountExtraBlocks(size_t list, const QueryTerms& query, float threshold) const;

  // Its rows are the slots. An unused slot has no tag and no attribute.
  const FilterIndex& GetFilterIndex() const { return filter_index_; }
  // By slot: the segment's index shifted left by GetSourceShift, plus the row in it. An unused slot
  // repeats the last row of its list.
  std::span<const uint32_t> GetRowSources() const { return row_sources_; }
  uint32_t GetSourceShift() const { return source_shift_; }
  // Returns the segment's index and the row in it.
  std::pair<uint32_t, uint32_t> SplitSource(uint32_t source) const {
    return {source >> source_shift_, source & ((uint32_t{1} << source_shift_) - 1)};
  }
  const BlockedRowCache& GetBlockedRows() const { return blocked_rows_; }
  const SegmentMasks& GetSegmentMasks() const { return segment_masks_; }

 private:
  class Writer;

  // Of the rows of one block and of all later blocks of its list.
  struct TailBounds {
    float max_priority = 0;
    float min_norm = std::numeric_limits<float>::max();
    float max_norm = 0;
  };

  // The blocks, the fine codes and the row sources.
  PageBuffer buffer_;
  PageBuffer filter_buffer_;
  uint64_t serial_number_ = 0;
  size_t row_count_ = 0;
  size_t second_slot_count_ = 0;
  std::vector<List> lists_;
  std::vector<uint16_t> occupied_bands_;
  std::vector<BandValues> list_sizes_;
  std::shared_ptr<const std::vector<float>> cell_centers_;
  // Of the outlier cell and the extra list.
  std::vector<float> outlier_center_;
  // By block of the extra list; empty for l2.
  std::vector<TailBounds> tail_bounds_;
  float prior_threshold_ = 0;
  FilterIndex filter_index_;
  CodeLayout layout_;
  uint8_t* blocks_ = nullptr;
  uint8_t* fine_codes_ = nullptr;
  std::span<uint32_t> row_sources_;
  uint32_t source_shift_ = 0;
  BlockedRowCache blocked_rows_;
  SegmentMasks segment_masks_;
  // By ListDirectory::GetSerialNumber.
  absl::flat_hash_map<uint64_t, uint32_t> segment_indexes_;
};

}  // namespace lockstep::index

// The lists of a sequence of rows that is ordered by list: those of a segment, or of several merged
// ones. A list is one norm band of one cell. Blocks are not aligned to lists, so short lists waste
// no memory.

#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/filter/blocked_row_cache.h"
#include "index/ivf/format/code_blocks.h"
#include "index/ivf/format/ivf_model.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {

constexpr uint32_t GetListKey(uint32_t cell, uint32_t band) { return cell * kBandCount + band; }

struct ListEntry {
  uint32_t key;
  uint32_t first_row;
};

struct RowRange {
  uint32_t begin;
  uint32_t end;
};

// The quantizer whose lists and codes a table has.
struct QuantizerReference {
  uint64_t hash = 0;
  // Of the fine and of the coarse codes.
  uint32_t dimension = 0;
  uint32_t coarse_dimension = 0;

  bool operator==(const QuantizerReference&) const = default;

  CodeFormat GetCoarseFormat() const { return {coarse_dimension, 2}; }
};

// The two sections of a table that hold its rows' codes.
template <typename Byte>
struct TableCodes {
  Byte* blocks;
  Byte* fine_codes;
};

// Returns the sizes of those sections, in that order.
std::array<SectionSize, 2> GetCodeSectionSizes(const QuantizerReference& quantizer,
                                               size_t row_count);

void CopyRowCodes(const QuantizerReference& quantizer, TableCodes<const uint8_t> source,
                  size_t source_row, TableCodes<uint8_t> target, size_t row);

// Returns the sections of a ListTable other than its codes. `lists` are the non-empty ones, in
// ascending order of key.
std::vector<Section> EncodeListDirectory(const QuantizerReference& quantizer,
                                         std::vector<ListEntry> lists, uint32_t row_count);

// A view of sections of one file. Thread-safe.
class ListTable {
 public:
  static absl::StatusOr<ListTable> Open(const SegmentFile& file);

  const QuantizerReference& GetQuantizer() const { return quantizer_; }
  uint32_t GetRowCount() const { return lists_.back().first_row; }
  // The non-empty lists, and then an entry with the highest key and the row count.
  std::span<const ListEntry> GetLists() const { return lists_; }
  // One bit per cell that has a list, up to the last such cell.
  std::span<const uint64_t> GetCellBitmap() const { return cell_bitmap_; }
  uint32_t GetCellCount() const { return cell_count_; }
  const uint8_t* GetBlocks() const { return blocks_.data(); }
  const uint8_t* GetFineCodes() const { return fine_codes_.data(); }
  const BlockedRowCache& GetBlockedRows() const { return blocked_rows_; }

  // Returns the rows of the lists from `first_key` up to `end_key`, which are of one cell.
  RowRange FindRows(uint32_t first_key, uint32_t end_key) const {
    const ListEntry* list = &lists_[GetBucket(first_key)];
    while (list->key < first_key) ++list;
    const uint32_t begin = list->first_row;
    while (list->key < end_key) ++list;
    return {begin, list->first_row};
  }
  // FindRows makes two dependent reads. These start the first, and the second.
  void PrefetchBucket(uint32_t key) const { __builtin_prefetch(&GetBucket(key)); }
  void PrefetchLists(uint32_t key) const { __builtin_prefetch(&lists_[GetBucket(key)]); }

 private:
  const uint32_t& GetBucket(uint32_t key) const {
    return buckets_[std::min<size_t>(key >> bucket_shift_, buckets_.size() - 1)];
  }

  QuantizerReference quantizer_;
  std::span<const ListEntry> lists_;
  // Element i is the index of the first list whose key is at least i << bucket_shift_.
  std::span<const uint32_t> buckets_;
  uint32_t bucket_shift_ = 0;
  std::vector<uint64_t> cell_bitmap_;
  uint32_t cell_count_ = 0;
  std::span<const uint8_t> blocks_;
  std::span<const uint8_t> fine_codes_;
  BlockedRowCache blocked_rows_;
};

}  // namespace lockstep::index

// Where a segment's lists are, in a form that shares cache lines with other segments.
//
// Hash sharding leaves a row or two per probed cell and segment, so the lookups in each segment's
// own offset table would read more cache lines than the codes do. The open segments of one
// quantizer therefore share tables in which one cache line describes one cell in eight segments.
// A table takes 64 bytes per cell, and is freed with the last of its segments.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

namespace lockstep::index::format1 {

struct RowRange {
  uint32_t begin;
  uint32_t row_count;
};

// A cheaply copied view of one segment's column of a shared table. Thread-safe.
class ListDirectory {
 public:
  void PrefetchCell(size_t cell) const { __builtin_prefetch(&column_[cell * kColumnCount]); }

  // Returns the rows of the first `band_count` lists of `cell`; `band_count` is at least 1.
  RowRange FindRows(size_t cell, uint32_t band_count) const {
    const Entry entry = column_[cell * kColumnCount];
    const uint32_t row_count = entry >> GetCountShift(band_count) & kMaxCount;
    if (row_count != kMaxCount) [[likely]] {
      return {static_cast<uint32_t>(entry & kMaxBegin), row_count};
    }
    const uint32_t* const offsets = list_offsets_ + cell * band_count_;
    return {offsets[0], offsets[band_count] - offsets[0]};
  }

 private:
  friend class DirectoryColumn;

  // The cell's first row, then the number of rows in its first 1, 2, ... 8 lists. Where a value
  // does not fit, the count is kMaxCount and stands for a lookup in `list_offsets_`.
  using Entry = uint64_t;

  static constexpr size_t kColumnCount = 8;
  static constexpr uint32_t kBeginBitCount = 24;
  static constexpr uint32_t kCountBitCount = 5;
  static constexpr uint32_t kMaxBegin = (1 << kBeginBitCount) - 1;
  static constexpr uint32_t kMaxCount = (1 << kCountBitCount) - 1;

  static uint32_t GetCountShift(uint32_t band_count) {
    return kBeginBitCount + (band_count - 1) * kCountBitCount;
  }
  // `offsets` are those of one cell's lists, and their end.
  static Entry EncodeEntry(std::span<const uint32_t> offsets);

  const Entry* column_ = nullptr;
  const uint32_t* list_offsets_ = nullptr;
  uint32_t band_count_ = 0;
};

// Owns the column of a ListDirectory. Thread-safe.
class DirectoryColumn {
 public:
  // `list_offsets` ascends, has `band_count` elements per cell and one more, and outlives the
  // column.
  DirectoryColumn(uint64_t quantizer_hash, std::span<const uint32_t> list_offsets,
                  uint32_t band_count);
  DirectoryColumn(const DirectoryColumn&) = delete;
  DirectoryColumn& operator=(const DirectoryColumn&) = delete;
  ~DirectoryColumn();

  ListDirectory GetDirectory() const { return directory_; }

 private:
  struct Table;
  using Entry = ListDirectory::Entry;

  static constexpr size_t kColumnCount = ListDirectory::kColumnCount;

  void AcquireColumn(uint64_t quantizer_hash, size_t cell_count);

  std::shared_ptr<Table> table_;
  size_t column_index_ = 0;
  ListDirectory directory_;
};

}  // namespace lockstep::index::format1

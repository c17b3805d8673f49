#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/filter/bitmap.h"
#include "index/ivf/format/ivf_model.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {

// A list is one band of one cell.
constexpr uint32_t GetListKey(uint32_t cell, uint32_t band) { return cell * kBandCount + band; }

// Where the lists are in a sequence of rows that is ordered by list: those of a segment, or of
// several merged ones. Immutable and thread-safe.
class ListDirectory {
 public:
  // Returns the sections of a segment whose rows have the ascending `list_keys`.
  static std::vector<Section> EncodeSections(uint64_t quantizer_hash,
                                             std::span<const uint32_t> list_keys);
  // A segment of format 1, which only `migrate` opens, has no lists.
  static absl::StatusOr<ListDirectory> Open(const SegmentFile& file);

  uint64_t GetQuantizerHash() const { return quantizer_hash_; }
  // Unique in this process, unlike the address, which a later segment may reuse.
  uint64_t GetSerialNumber() const { return serial_number_; }
  uint32_t GetBandCount() const { return band_count_; }
  // The cells that have rows, in ascending order.
  std::vector<uint32_t> ListCells() const;

  // Returns the first row of each band of `cell` and then the cell's end, or null if it has no
  // rows. kBandCount + 1 elements can be read.
  const uint32_t* FindOffsets(uint32_t cell) const {
    if (cell / 64 >= bitmap_.size() || !HasBit(bitmap_, cell)) return nullptr;
    const uint64_t earlier_cells = bitmap_[cell / 64] & ((uint64_t{1} << cell % 64) - 1);
    return &offsets_[size_t{band_count_} * (ranks_[cell / 64] + std::popcount(earlier_cells))];
  }

  // Returns the list of `row`, as from GetListKey.
  uint32_t FindListKey(uint32_t row) const;

  size_t GetSizeBytes() const {
    return std::span(bitmap_).size_bytes() + std::span(ranks_).size_bytes() +
           std::span(offsets_).size_bytes();
  }

 private:
  uint64_t quantizer_hash_ = 0;
  uint64_t serial_number_ = 0;
  uint32_t band_count_ = 0;
  // The cells that have rows, and by word the number of those in earlier words.
  std::vector<uint64_t> bitmap_;
  std::vector<uint32_t> ranks_;
  std::vector<uint32_t> offsets_;
};

}  // namespace lockstep::index

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/filter/bitmap.h"
#include "index/segment/segment.h"

namespace lockstep::index {

// The cells in which the segments of one search have rows. Hashed shards have a part of every cell,
// but shards of cells have few cells whole, and their search plans only for those. Its memory can
// be reused.
class HeldCells {
 public:
  // `segments` have an IvfIndex of a quantizer with `cell_count` cells.
  void FindCells(std::span<const Segment* const> segments, uint32_t cell_count);

  // If false, every cell counts as held.
  bool IsSubset() const { return !bitmap_.empty(); }
  bool HasCell(uint32_t cell) const { return bitmap_.empty() || HasBit(bitmap_, cell); }
  uint32_t GetCount() const { return count_; }
  // Of all cells; above 0.
  float GetFraction() const { return fraction_; }
  // Valid if IsSubset().
  std::span<const uint64_t> GetBitmap() const { return bitmap_; }

 private:
  std::vector<uint64_t> bitmap_;
  uint32_t count_ = 0;
  float fraction_ = 1;
};

}  // namespace lockstep::index

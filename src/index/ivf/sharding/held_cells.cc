#include "index/ivf/sharding/held_cells.h"

#include <algorithm>

#include "index/ivf/format/ivf_index.h"

namespace lockstep::index {
namespace {

constexpr double kMaxHeldFraction = 0.75;
// Hashed segments with this many rows in each of their cells have nearly all cells.
constexpr uint64_t kMinRowsPerCell = 16;

}  // namespace

void HeldCells::FindCells(std::span<const Segment* const> segments, uint32_t cell_count) {
  bitmap_.clear();
  count_ = cell_count;
  fraction_ = 1;
  uint64_t row_count = 0;
  uint64_t count_sum = 0;
  for (const Segment* segment : segments) {
    row_count += segment->GetRowCount();
    count_sum += segment->GetIndex<IvfIndex>().table.GetCellCount();
  }
  if (count_sum > kMaxHeldFraction * cell_count || row_count < kMinRowsPerCell * count_sum) return;

  bitmap_.resize(GetWordCount(cell_count));
  for (const Segment* segment : segments) {
    const std::span<const uint64_t> words = segment->GetIndex<IvfIndex>().table.GetCellBitmap();
    for (size_t i = 0; i < std::min(words.size(), bitmap_.size()); ++i) bitmap_[i] |= words[i];
  }
  // Every search scans the outlier cell, which follows the others.
  bitmap_.back() &= ~uint64_t{0} >> (-cell_count % 64);
  const uint32_t held_count = CountBits(bitmap_);
  if (held_count == 0) return bitmap_.clear();
  count_ = held_count;
  fraction_ = static_cast<float>(held_count) / static_cast<float>(cell_count);
}

}  // namespace lockstep::index

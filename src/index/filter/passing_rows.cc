#include "index/filter/passing_rows.h"

#include "index/filter/bitmap.h"
#include "index/filter/filter_matcher.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

bool CanRejectRows(const Segment& segment, const TagFilter* filter) {
  return HasConditions(filter) || segment.GetLiveRowCount() < segment.GetRowCount();
}

size_t FindPassingRows(const Segment& segment, const TagFilter* filter,
                       std::vector<uint64_t>& bitmap) {
  FilterMatcher matcher;
  matcher.StartFilter(segment.GetFilterIndex(), filter, segment.GetChanges());
  matcher.FillBitmap(bitmap);
  ClearDeletedRows(segment, 0, bitmap);
  return CallVectorized(GetInstructionSet(), [&] { return CountBits(bitmap); });
}

void ClearDeletedRows(const Segment& segment, size_t first_word, std::span<uint64_t> masks) {
  if (segment.GetLiveRowCount() == segment.GetRowCount()) return;
  const ColumnChanges& deleted_rows = segment.GetChanges()->deleted_rows;
  for (size_t i = 0; i < masks.size(); ++i) {
    if (masks[i] != 0) masks[i] &= ~deleted_rows.GetRowMask(first_word + i);
  }
}

}  // namespace lockstep::index

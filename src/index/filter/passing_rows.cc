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
  if (segment.GetLiveRowCount() < segment.GetRowCount()) {
    const ColumnChanges& deleted_rows = segment.GetChanges()->deleted_rows;
    for (size_t i = 0; i < bitmap.size(); ++i) {
      if (bitmap[i] != 0) bitmap[i] &= ~deleted_rows.GetRowMask(i);
    }
  }
  return CallVectorized(GetInstructionSet(), [&] { return CountBits(bitmap); });
}

}  // namespace lockstep::index

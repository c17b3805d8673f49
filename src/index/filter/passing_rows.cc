#include "index/filter/passing_rows.h"

#include "index/filter/bitmap.h"
#include "index/filter/filter_matcher.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

bool CanRejectRows(const Segment& segment, const TagFilter* filter) {
  return HasConditions(filter) || !segment.GetDeletedRows().empty();
}

size_t FindPassingRows(const Segment& segment, const TagFilter* filter,
                       std::vector<uint64_t>& bitmap) {
  FilterMatcher matcher;
  matcher.StartFilter(segment.GetFilterIndex(), filter);
  matcher.FillBitmap(bitmap);
  const std::span<const uint64_t> deleted_rows = segment.GetDeletedRows();
  return CallVectorized(GetInstructionSet(), [&] {
    for (size_t i = 0; i < deleted_rows.size(); ++i) bitmap[i] &= ~deleted_rows[i];
    return CountBits(bitmap);
  });
}

}  // namespace lockstep::index

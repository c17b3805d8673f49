#pragma once

#include <cstdint>
#include <vector>

#include "index/segment/segment.h"
#include "index/types.h"

namespace lockstep::index {

// Returns false if every row of `segment` is present and passes `filter`, which may be null.
bool CanRejectRows(const Segment& segment, const TagFilter* filter);

// Makes `bitmap` that of the rows of `segment` that pass `filter` and are not deleted, and returns
// their number. Thread-safe.
size_t FindPassingRows(const Segment& segment, const TagFilter* filter,
                       std::vector<uint64_t>& bitmap);

// Clears the bits of the deleted rows in `masks`, which starts at row 64 * `first_word`.
void ClearDeletedRows(const Segment& segment, size_t first_word, std::span<uint64_t> masks);

}  // namespace lockstep::index

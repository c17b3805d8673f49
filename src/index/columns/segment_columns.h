// Writes the columns of a segment, and reads them back.

#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "index/columns/columns.h"
#include "index/segment/segment.h"

namespace lockstep::index {

// Appends the sections of a segment whose row i is row `input_rows[i]` of `columns`.
absl::Status EncodeColumns(const Columns& columns, std::span<const uint32_t> input_rows,
                           std::vector<Section>& sections);

// Returns the columns of `rows`, in the given order.
Columns SelectColumns(const Segment& segment, std::span<const uint32_t> rows);

// Returns the row that has `string_id` and is not deleted. `hash` is HashStringId(string_id).
std::optional<size_t> FindStringId(const Segment& segment, std::string_view string_id,
                                   uint64_t hash);

}  // namespace lockstep::index

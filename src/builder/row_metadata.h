#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "builder/input/build_input.h"
#include "index/filter/tag_index.h"
#include "index/segment/segment.h"

namespace lockstep::builder {

// All that a segment stores about its rows, apart from their vectors.
struct RowMetadata {
  std::vector<uint64_t> ids;
  // Has one offset more than there are ids.
  index::RowTags tags = {.offsets = {0}};
  index::Columns columns;
};

// Both return `rows` in the given order.
RowMetadata SelectRows(const BuildInput& input, std::span<const uint32_t> rows);
RowMetadata SelectRows(const index::Segment& segment, std::span<const uint32_t> rows);

// Unless one of them has no rows, both have the same attributes.
void AppendRows(const RowMetadata& source, RowMetadata& target);

// `input_rows` are the rows of `input` with the ids of `target`. Replaces those of the tags and
// attributes of `target` that `input` has.
void ReplaceFields(const BuildInput& input, std::span<const uint32_t> input_rows,
                   RowMetadata& target);

}  // namespace lockstep::builder

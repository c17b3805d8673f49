#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "builder/input/build_input.h"
#include "common/status.h"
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

// A tag that starts with NAME= belongs to the field NAME, if there is one, and any other to this.
// A column name may follow it.
inline constexpr std::string_view kOtherTagsField = "*";
inline bool HasNoPrefix(std::string_view field) { return field.starts_with(kOtherTagsField); }

inline bool IsTagOfField(std::string_view tag, std::string_view field) {
  return tag.starts_with(field) && tag.substr(field.size()).starts_with('=');
}

// Both return `rows` in the given order.
RowMetadata SelectRows(const BuildInput& input, std::span<const uint32_t> rows);
RowMetadata SelectRows(const index::Segment& segment, std::span<const uint32_t> rows);

// Unless one of them has no rows, both have the same attributes.
void AppendRows(const RowMetadata& source, RowMetadata& target);

}  // namespace lockstep::builder

#include "index/live/tag_sizes.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "index/filter/tag_index.h"
#include "index/live/item_change.h"
#include "index/live/tag_list.h"

namespace lockstep::index {

TagSizes TagSizes::MeasureTags(const TagIndex& tags) {
  TagSizes sizes;
  uint64_t unnamed_bytes = 0;
  // The tags of a named field are consecutive.
  std::string_view field;
  uint64_t* field_bytes = &unnamed_bytes;
  for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
    const std::string_view name = tags.GetName(tag);
    const uint64_t size_bytes = (sizeof(TagHeader) + name.size()) * tags.GetRows(tag).row_count;
    sizes.row_bytes += size_bytes;
    if (GetTagField(name) != field) {
      field = GetTagField(name);
      sizes.KeepLargestFields();
      field_bytes =
          field == kUnnamedTagField ? &unnamed_bytes : &sizes.field_bytes[std::string(field)];
    }
    *field_bytes += size_bytes;
  }
  if (unnamed_bytes > 0) sizes.field_bytes.emplace(kUnnamedTagField, unnamed_bytes);
  sizes.KeepLargestFields();
  return sizes;
}

uint64_t TagSizes::GetFieldBytes(const std::string& field) const {
  const auto found = field_bytes.find(field);
  return std::max(found != field_bytes.end() ? found->second : 0, other_field_bytes);
}

void TagSizes::AddSizes(const TagSizes& other) {
  row_bytes += other.row_bytes;
  for (const auto& [field, size_bytes] : other.field_bytes) field_bytes[field] += size_bytes;
  other_field_bytes += other.other_field_bytes;
}

void TagSizes::RaiseTo(const TagSizes& other) {
  row_bytes = std::max(row_bytes, other.row_bytes);
  for (const auto& [field, size_bytes] : other.field_bytes)
    field_bytes[field] = std::max(field_bytes[field], size_bytes);
  other_field_bytes = std::max(other_field_bytes, other.other_field_bytes);
}

void TagSizes::DivideBy(uint64_t row_count) {
  row_bytes /= row_count;
  for (auto& [field, size_bytes] : field_bytes) size_bytes /= row_count;
  other_field_bytes /= row_count;
}

void TagSizes::KeepLargestFields() {
  // A segment from `migrate` may store a name that is not normalized.
  const auto is_listable = [](const auto& field) {
    return std::ranges::all_of(field.first, absl::ascii_isascii);
  };
  while (field_bytes.size() > kMaxListedFieldCount ||
         !std::ranges::all_of(field_bytes, is_listable)) {
    const auto dropped = std::ranges::min_element(field_bytes, {}, [&](const auto& field) {
      return std::pair(is_listable(field), field.second);
    });
    other_field_bytes = std::max(other_field_bytes, dropped->second);
    field_bytes.erase(dropped);
  }
}

}  // namespace lockstep::index

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lockstep::index {

// The field of the tags without a name.
inline constexpr std::string_view kUnnamedTagField = "*";

// The leader refuses a change with a longer list of tags, or that adds to an item with this many.
inline constexpr int64_t kMaxTagCount = 10'000;

// Returns the NAME of a tag NAME=VALUE, and otherwise kUnnamedTagField.
inline std::string_view GetTagField(std::string_view tag) {
  const size_t separator = tag.find('=');
  return separator == 0 || separator == std::string_view::npos ? kUnnamedTagField
                                                               : tag.substr(0, separator);
}

// A change of one item, as it affects one version. The caller owns everything referenced.
struct ItemChange {
  // kPut replaces the item by an empty one without a vector, and then applies the other fields.
  enum class Operation : uint8_t { kPut, kUpdate, kDelete };
  // kRemove is for a change that gives vectors in other spaces only.
  enum class VectorAction : uint8_t { kKeep, kSet, kRemove };

  struct AttributeValue {
    std::string_view name;
    // In the encoding of columns/value.h, so an empty one clears the attribute.
    std::string_view value;
  };

  Operation operation = Operation::kUpdate;
  // In a version with string ids, HashStringId(string_id).
  uint64_t id = 0;
  // Empty in a version with integer ids.
  std::string_view string_id;
  // Of the log entry, since the Unix epoch.
  int64_t time_ms = 0;
  // Without it, an update of an absent item does nothing.
  bool create_if_absent = false;

  VectorAction vector_action = VectorAction::kKeep;
  // These two are for kSet.
  std::span<const float> vector;
  std::vector<std::string_view> vector_tags;

  // Applied in order. An attribute that the version lacks is ignored.
  std::vector<AttributeValue> attributes;

  // Applied in this order. `clear_tags` keeps the tags of derived fields. A `vector_action` other
  // than kKeep removes those, and the tags of the fields of `vector_tags`.
  bool clear_tags = false;
  std::vector<std::string_view> clear_tag_fields;
  std::vector<std::string_view> remove_tags;
  std::vector<std::string_view> add_tags;
  // `clear_tags` also keeps these fields, and LiveShardOptions::declared_tag_fields if requested.
  std::vector<std::string_view> keep_tag_fields;
  bool keep_declared_tag_fields = false;
  // Those at the time of the write. If unset, LiveShardOptions::derived_tag_fields.
  std::optional<std::vector<std::string_view>> derived_tag_fields;
  // `clear_tags` treats these as ordinary fields, even if they are derived.
  std::vector<std::string_view> ordinary_tag_fields;
  // Ascending. `clear_tags` keeps these tags too.
  std::span<const std::string> keep_tags;
};

}  // namespace lockstep::index

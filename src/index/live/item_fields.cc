#include "index/live/item_fields.h"

#include <algorithm>

#include "index/live/tag_list.h"

namespace lockstep::index {
namespace {

template <typename Names>
bool ContainsName(const Names& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace

std::vector<std::string> ReadTags(const Segment& segment, const RowTags& stored_tags, size_t row) {
  std::vector<std::string> tags;
  if (const auto list = segment.GetChanges()->tags.FindValue(row)) {
    VisitTagList(*list, [&](std::string_view name, uint32_t) { tags.emplace_back(name); });
  } else if (!stored_tags.names.empty()) {
    for (size_t i = stored_tags.offsets[row]; i < stored_tags.offsets[row + 1]; ++i) {
      tags.push_back(stored_tags.names[stored_tags.name_indexes[i]]);
    }
  } else {
    tags = std::move(segment.GetTags().FindRowTags({{static_cast<uint32_t>(row)}}).front());
  }
  return tags;
}

std::vector<std::string> ReadAttributes(const Segment& segment, const LiveShardOptions& options,
                                        size_t row) {
  std::vector<std::string> values;
  values.reserve(options.attributes.size());
  for (const LiveShardOptions::Attribute& attribute : options.attributes) {
    values.emplace_back(segment.FindColumn(attribute.name).GetValue(row));
  }
  return values;
}

std::optional<size_t> FindAttributeIndex(const LiveShardOptions& options, std::string_view name) {
  const auto found =
      std::ranges::find(options.attributes, name, &LiveShardOptions::Attribute::name);
  if (found == options.attributes.end()) return std::nullopt;
  return found - options.attributes.begin();
}

bool HasTagChanges(const ItemChange& change) {
  return change.clear_tags || !change.clear_tag_fields.empty() || !change.remove_tags.empty() ||
         !change.add_tags.empty();
}

void ApplyTagChanges(const ItemChange& change, const LiveShardOptions& options,
                     std::vector<std::string>& tags) {
  const auto is_derived = [&](std::string_view tag) {
    return ContainsName(options.derived_tag_fields, GetTagField(tag));
  };
  std::erase_if(tags, [&](const std::string& tag) {
    if (is_derived(tag)) return change.vector_action != ItemChange::VectorAction::kKeep;
    return change.clear_tags || ContainsName(change.clear_tag_fields, GetTagField(tag)) ||
           ContainsName(change.remove_tags, tag);
  });
  for (const std::string_view tag : change.add_tags) {
    if (!is_derived(tag)) tags.emplace_back(tag);
  }
  if (change.vector_action == ItemChange::VectorAction::kSet) {
    for (const std::string_view tag : change.vector_tags) {
      if (is_derived(tag)) tags.emplace_back(tag);
    }
  }
  std::ranges::sort(tags);
  tags.erase(std::ranges::unique(tags).begin(), tags.end());
}

}  // namespace lockstep::index

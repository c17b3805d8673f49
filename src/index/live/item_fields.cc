#include "index/live/item_fields.h"

#include <algorithm>
#include <utility>

namespace lockstep::index {
namespace {

// Answers in logarithmic time, so that the work of a change does not grow with the product of its
// names and its item's tags.
class NameSet {
 public:
  explicit NameSet(std::vector<std::string_view> names) : names_(std::move(names)) {
    std::ranges::sort(names_);
  }

  bool ContainsName(std::string_view name) const {
    return std::ranges::binary_search(names_, name);
  }

 private:
  std::vector<std::string_view> names_;
};

}  // namespace

TagList FindTagList(const Segment& segment, size_t row) {
  const RowChanges* const changes = segment.GetChanges();
  return changes != nullptr ? TagList(changes->tags.FindValue(row).value_or("")) : TagList();
}

std::vector<std::string> ReadStoredTags(const Segment& segment, const RowTags& stored_tags,
                                        size_t row) {
  if (stored_tags.names.empty())
    return std::move(segment.GetTags().FindRowTags({{static_cast<uint32_t>(row)}}).front());
  std::vector<std::string> tags;
  for (size_t i = stored_tags.offsets[row]; i < stored_tags.offsets[row + 1]; ++i) {
    tags.push_back(stored_tags.names[stored_tags.name_indexes[i]]);
  }
  return tags;
}

std::vector<std::string> ReadTags(const Segment& segment, const RowTags& stored_tags, size_t row) {
  std::vector<std::string> tags = ReadStoredTags(segment, stored_tags, row);
  FindTagList(segment, row).ApplyToTags(tags);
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

std::vector<std::string_view> ListDerivedFields(const ItemChange& change,
                                                const LiveShardOptions& options) {
  return change.derived_tag_fields.value_or(std::vector<std::string_view>(
      options.derived_tag_fields.begin(), options.derived_tag_fields.end()));
}

void ApplyTagChanges(const ItemChange& change, const LiveShardOptions& options,
                     std::vector<std::string>& tags) {
  const NameSet derived_fields(ListDerivedFields(change, options));
  const bool sets_vector = change.vector_action == ItemChange::VectorAction::kSet;
  std::vector<std::string_view> field_names = change.clear_tag_fields;
  if (sets_vector) {
    for (const std::string_view tag : change.vector_tags) field_names.push_back(GetTagField(tag));
  }
  const NameSet cleared_fields(std::move(field_names));
  const NameSet removed_tags(change.remove_tags);
  std::vector<std::string_view> kept_names = change.keep_tag_fields;
  if (change.keep_declared_tag_fields) {
    kept_names.insert(kept_names.end(), options.declared_tag_fields.begin(),
                      options.declared_tag_fields.end());
  }
  const NameSet kept_fields(std::move(kept_names));
  const NameSet ordinary_fields(change.ordinary_tag_fields);
  std::erase_if(tags, [&](const std::string& tag) {
    const std::string_view field = GetTagField(tag);
    const bool is_derived = derived_fields.ContainsName(field);
    if (is_derived && change.vector_action != ItemChange::VectorAction::kKeep) return true;
    const bool is_cleared = change.clear_tags && !kept_fields.ContainsName(field) &&
                            (!is_derived || ordinary_fields.ContainsName(field)) &&
                            !std::ranges::binary_search(change.keep_tags, tag);
    return is_cleared || cleared_fields.ContainsName(field) || removed_tags.ContainsName(tag);
  });
  tags.insert(tags.end(), change.add_tags.begin(), change.add_tags.end());
  if (sets_vector) tags.insert(tags.end(), change.vector_tags.begin(), change.vector_tags.end());
  // An item's tags are normally in order already.
  const auto unsorted = std::ranges::is_sorted_until(tags);
  std::sort(unsorted, tags.end());
  std::ranges::inplace_merge(tags, unsorted);
  tags.erase(std::ranges::unique(tags).begin(), tags.end());
}

}  // namespace lockstep::index

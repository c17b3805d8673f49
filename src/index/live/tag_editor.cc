#include "index/live/tag_editor.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "index/live/item_fields.h"

namespace lockstep::index {
namespace {

template <typename Name>
void SortDistinctNames(std::vector<Name>& names) {
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
}

// Returns the fields of which the change can remove tags that it does not name.
std::vector<std::string_view> ListClearedFields(const ItemChange& change,
                                                const LiveShardOptions& options) {
  std::vector<std::string_view> fields = change.clear_tag_fields;
  if (change.vector_action != ItemChange::VectorAction::kKeep) {
    std::ranges::copy(ListDerivedFields(change, options), std::back_inserter(fields));
    std::ranges::transform(change.vector_tags, std::back_inserter(fields), GetTagField);
  }
  SortDistinctNames(fields);
  return fields;
}

// Returns the row's tags that the change can remove or repeat, ascending and distinct.
std::vector<std::string> ListAffectedTags(const ItemChange& change, const LiveShardOptions& options,
                                          const StoredTags& stored, TagList list) {
  std::vector<std::string> tags;
  // `matches` holds for consecutive names, from `first_name` on.
  const auto add_range = [&](std::string_view first_name, const auto& matches) {
    for (size_t i = list.ReplacesStoredTags() ? stored.GetSize()
                                              : stored.FindLowerBound(first_name);
         i < stored.GetSize() && matches(stored.GetName(i)); ++i) {
      if (!list.ContainsName(stored.GetName(i))) tags.emplace_back(stored.GetName(i));
    }
    for (size_t i = list.FindLowerBound(first_name); i < list.GetSize() && matches(list.GetName(i));
         ++i) {
      if (!list.GetHeader(i).is_removed) tags.emplace_back(list.GetName(i));
    }
  };
  const auto add_prefix = [&](std::string_view prefix) {
    add_range(prefix, [&](std::string_view name) { return name.starts_with(prefix); });
  };
  const std::vector<std::string_view> fields = ListClearedFields(change, options);
  if (change.clear_tags || std::ranges::binary_search(fields, kUnnamedTagField)) {
    add_prefix("");
  } else {
    for (const std::string_view field : fields) add_prefix(std::string(field) + '=');
    for (const auto* names : {&change.add_tags, &change.remove_tags}) {
      for (const std::string_view tag : *names)
        add_range(tag, [&](std::string_view name) { return name == tag; });
    }
  }
  SortDistinctNames(tags);
  return tags;
}

// Returns the additions of all tags of the row, ascending.
std::vector<TagEdit> ListAllTags(const StoredTags& stored, TagList list) {
  std::vector<TagEdit> tags;
  for (size_t i = 0; i < stored.GetSize() && !list.ReplacesStoredTags(); ++i) {
    if (!list.ContainsName(stored.GetName(i))) tags.push_back({stored.GetName(i)});
  }
  const auto kept_count = std::ssize(tags);
  for (size_t i = 0; i < list.GetSize(); ++i) {
    if (!list.GetHeader(i).is_removed) tags.push_back({list.GetName(i)});
  }
  std::ranges::inplace_merge(tags, tags.begin() + kept_count, {}, &TagEdit::name);
  return tags;
}

}  // namespace

StoredTags::StoredTags(std::vector<std::string> names) : names_(std::move(names)) {
  SortDistinctNames(names_);
}

size_t StoredTags::FindLowerBound(std::string_view name) const {
  const auto indexes = std::views::iota(uint32_t{0}, static_cast<uint32_t>(GetSize()));
  const auto get_name = [this](size_t index) { return GetName(index); };
  return std::ranges::lower_bound(indexes, name, {}, get_name) - indexes.begin();
}

std::optional<std::string> EditTagList(const ItemChange& change, const LiveShardOptions& options,
                                       const StoredTags& stored, TagList list) {
  const std::vector<std::string> old_tags = ListAffectedTags(change, options, stored, list);
  std::vector<std::string> new_tags = old_tags;
  ApplyTagChanges(change, options, new_tags);
  std::vector<std::string_view> names;
  std::ranges::set_symmetric_difference(old_tags, new_tags, std::back_inserter(names));
  if (names.empty()) return std::nullopt;
  std::vector<TagEdit> edits;
  edits.reserve(names.size());
  for (const std::string_view name : names)
    edits.push_back({name, std::ranges::binary_search(old_tags, name)});
  std::string bytes = list.EncodeWithEdits(edits);
  // A list never has more entries than its row has tags.
  if (const TagList edited(bytes); 2 * edited.CountRemovedTags() > stored.GetSize())
    return TagList::EncodeReplacement(ListAllTags(stored, edited));
  return bytes;
}

std::string EncodeAllTags(const StoredTags& stored, TagList list) {
  return TagList().EncodeWithEdits(ListAllTags(stored, list));
}

}  // namespace lockstep::index

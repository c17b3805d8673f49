#include "index/live/tag_list.h"

#include <algorithm>
#include <ranges>

namespace lockstep::index {

std::string TagList::EncodeReplacement(std::span<const TagEdit> tags) {
  TagList list;
  list.replaces_stored_tags_ = true;
  return list.EncodeWithEdits(tags);
}

size_t TagList::FindLowerBound(std::string_view name) const {
  const auto indexes = std::views::iota(uint32_t{0}, static_cast<uint32_t>(GetSize()));
  const auto get_name = [this](size_t index) { return GetName(index); };
  return std::ranges::lower_bound(indexes, name, {}, get_name) - indexes.begin();
}

bool TagList::ContainsName(std::string_view name) const {
  const size_t index = FindLowerBound(name);
  return index < GetSize() && GetName(index) == name;
}

size_t TagList::CountRemovedTags() const {
  size_t count = 0;
  for (size_t i = 0, size = GetSize(); i < size; ++i) count += GetHeader(i).is_removed;
  return count;
}

size_t TagList::CountTags(size_t stored_count) const {
  return replaces_stored_tags_ ? GetSize() : stored_count + GetSize() - (2 * CountRemovedTags());
}

std::string TagList::EncodeWithEdits(std::span<const TagEdit> edits) const {
  size_t size = GetSize();
  size_t size_bytes = bytes_.size();
  for (const TagEdit& edit : edits) {
    const int64_t sign = ContainsName(edit.name) ? -1 : 1;
    size += sign;
    size_bytes += sign * (sizeof(TagHeader) + edit.name.size());
  }
  if (size == 0 && !replaces_stored_tags_) return {};
  std::string result(1 + size_bytes, '\0');
  result[0] = replaces_stored_tags_ ? '\1' : '\0';
  char* const first_header = result.data() + 1;
  char* next_header = first_header;
  size_t next_offset = size * sizeof(TagHeader);
  const auto append_header = [&](TagHeader header, size_t name_offset) {
    header.name_offset = name_offset;
    std::memcpy(next_header, &header, sizeof(header));
    next_header += sizeof(header);
  };
  const auto append_names = [&](std::string_view names) {
    next_offset += names.copy(first_header + next_offset, names.size());
  };
  size_t index = 0;
  const auto copy_entries = [&](size_t end_index) {
    const size_t shift = next_offset - GetNameOffset(index);
    append_names(GetNames(index, end_index));
    for (; index < end_index; ++index)
      append_header(GetHeader(index), GetHeader(index).name_offset + shift);
  };
  for (const TagEdit& edit : edits) {
    copy_entries(FindLowerBound(edit.name));
    if (index < GetSize() && GetName(index) == edit.name) {
      ++index;
    } else {
      append_header({.hash = HashTag(edit.name), .is_removed = edit.is_removed}, next_offset);
      append_names(edit.name);
    }
  }
  copy_entries(GetSize());
  return result;
}

std::vector<TagEdit> TagList::ListInverseEdits() const {
  std::vector<TagEdit> edits(GetSize());
  for (size_t i = 0; i < edits.size(); ++i) edits[i] = {GetName(i), !GetHeader(i).is_removed};
  return edits;
}

void TagList::ApplyToTags(std::vector<std::string>& tags) const {
  if (replaces_stored_tags_) tags.clear();
  if (bytes_.empty()) return;
  std::erase_if(tags, [this](const std::string& tag) { return ContainsName(tag); });
  for (size_t i = 0; i < GetSize(); ++i) {
    if (!GetHeader(i).is_removed) tags.emplace_back(GetName(i));
  }
}

}  // namespace lockstep::index

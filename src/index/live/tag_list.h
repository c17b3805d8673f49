// How the tags of a row differ from those that its segment stores, as a byte string that is in
// memory only. An item outside the segments has no stored tags, so its list has all its tags.

#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/hash/hash.h"

namespace lockstep::index {

struct TagHeader {
  uint32_t hash;
  // From the first header. The name ends at the next offset, or with the list.
  uint32_t name_offset : 31;
  // The segment stores a removed tag for the row, and no added one.
  uint32_t is_removed : 1;
};

inline uint32_t HashTag(std::string_view name) { return absl::HashOf(name); }

struct TagEdit {
  std::string_view name;
  bool is_removed = false;
};

// A view of the encoding: a byte for ReplacesStoredTags, a TagHeader for each tag, in ascending
// order of name, and then the names. A list that changes nothing has no bytes.
class TagList {
 public:
  TagList() = default;
  explicit TagList(std::string_view bytes)
      : bytes_(bytes.substr(bytes.empty() ? 0 : 1)),
        replaces_stored_tags_(bytes.starts_with('\1')) {}

  // Returns the encoding of a list for which ReplacesStoredTags holds. `tags` are the additions of
  // ascending and distinct names.
  static std::string EncodeReplacement(std::span<const TagEdit> tags);

  // Returns whether the list has all tags of its row, and no removed one.
  bool ReplacesStoredTags() const { return replaces_stored_tags_; }
  size_t GetSize() const {
    return bytes_.empty() ? 0 : GetHeader(0).name_offset / sizeof(TagHeader);
  }
  TagHeader GetHeader(size_t index) const {
    TagHeader header;
    std::memcpy(&header, bytes_.data() + (index * sizeof(header)), sizeof(header));
    return header;
  }
  std::string_view GetName(size_t index) const { return GetNames(index, index + 1); }
  // Returns the index of the first name that is not below `name`.
  size_t FindLowerBound(std::string_view name) const;
  bool ContainsName(std::string_view name) const;
  size_t CountRemovedTags() const;
  // Returns the number of the row's tags.
  size_t CountTags(size_t stored_count) const;

  // Returns the encoding of the list after `edits`, whose names are ascending and distinct. An edit
  // of a listed name cancels its entry.
  std::string EncodeWithEdits(std::span<const TagEdit> edits) const;
  // Returns the edits that cancel all entries.
  std::vector<TagEdit> ListInverseEdits() const;
  // Turns the stored tags of a row, in any order, into its tags.
  void ApplyToTags(std::vector<std::string>& tags) const;

 private:
  size_t GetNameOffset(size_t index) const {
    return index < GetSize() ? GetHeader(index).name_offset : bytes_.size();
  }
  std::string_view GetNames(size_t first_index, size_t end_index) const {
    const size_t offset = GetNameOffset(first_index);
    return bytes_.substr(offset, GetNameOffset(end_index) - offset);
  }

  std::string_view bytes_;
  bool replaces_stored_tags_ = false;
};

}  // namespace lockstep::index

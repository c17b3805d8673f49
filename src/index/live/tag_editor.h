// Applies a change to the TagList of a row, and reads only the tags that the change can affect.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/live/item_change.h"
#include "index/live/live_shard.h"
#include "index/live/tag_list.h"

namespace lockstep::index {

// The tags that a segment stores for one row, ascending and distinct.
class StoredTags {
 public:
  StoredTags() = default;
  // `names` may be repeated, and in any order.
  explicit StoredTags(std::vector<std::string> names);
  // A view of the elements of `table` at `indexes`, which are ascending and distinct by name.
  StoredTags(std::span<const std::string> table, std::span<const uint32_t> indexes)
      : table_(table), indexes_(indexes) {}

  size_t GetSize() const { return table_.empty() ? names_.size() : indexes_.size(); }
  std::string_view GetName(size_t index) const {
    return table_.empty() ? names_[index] : table_[indexes_[index]];
  }
  // Returns the index of the first name that is not below `name`.
  size_t FindLowerBound(std::string_view name) const;

 private:
  std::vector<std::string> names_;
  std::span<const std::string> table_;
  std::span<const uint32_t> indexes_;
};

// Returns the encoding of `list` after the change, or nothing if the row's tags stay the same.
std::optional<std::string> EditTagList(const ItemChange& change, const LiveShardOptions& options,
                                       const StoredTags& stored, TagList list);

// Returns the encoding of all tags of the row, for a segment that stores none.
std::string EncodeAllTags(const StoredTags& stored, TagList list);

}  // namespace lockstep::index

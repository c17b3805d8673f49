// Limits the tags of a change and of an item. A new vector copies all tags of its item, so
// these limits bound the work of a change. No I/O.

#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "common/status.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::change_log {

// Checks the changes of one write, in order. Not thread-safe.
class TagLimiter {
 public:
  // `tag_limit_ids` is as in NodeReport, and outlives this object.
  explicit TagLimiter(std::span<const uint64_t> tag_limit_ids = {})
      : tag_limit_ids_(tag_limit_ids) {}

  // Fails with INVALID_ARGUMENT if a list of `change` has more than index::kMaxTagCount elements,
  // if the write adds more tags than that to one item, or if it adds to one of `tag_limit_ids`
  // without replacing all of its tags: the tags that it removes may be absent.
  absl::Status CheckChange(const v1::Change& change);

 private:
  // The effect of the write's changes so far on one item, since they last replaced all its tags.
  struct TagCounts {
    // A lower bound on the item's tags, if no addition repeats a tag.
    int32_t min_count = 0;
    // The sum of the additions, which saturates above the limit.
    int32_t added_count = 0;
    bool is_full = false;

    bool operator==(const TagCounts&) const = default;
  };
  using TagsByField = std::map<std::string, std::set<std::string>, std::less<>>;
  struct AddedTags {
    TagsByField fields;
    int64_t count = 0;
  };

  bool HasReachedLimit(const std::string& id) const;
  // Returns the number of tags that the updates passed to it have added and not removed.
  int64_t RecordAddedTags(const v1::UpdateItem& update);

  std::span<const uint64_t> tag_limit_ids_;
  // By id. Has only the items whose tags the write has changed.
  absl::flat_hash_map<std::string, TagCounts> tag_counts_;
  // By id. Has only the items whose `added_count` exceeds the limit, so a write of ordinary items
  // copies no tags.
  absl::flat_hash_map<std::string, AddedTags> added_tags_;
};

}  // namespace lockstep::change_log

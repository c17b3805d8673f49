// Limits the tags of a change and of an item. A new vector copies all tags of its item, so
// these limits bound the work of a change. No I/O.

#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "common/status.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::change_log {

// Checks the changes of one write, in order. Not thread-safe.
class TagLimiter {
 public:
  // `tag_limit_ids` is as in NodeReport, and outlives this object.
  explicit TagLimiter(std::span<const uint64_t> tag_limit_ids = {})
      : tag_limit_ids_(tag_limit_ids) {}

  // Takes all changes of the write before the first CheckChange.
  void CountAdditions(const v1::Change& change);

  // Fails with INVALID_ARGUMENT if a list of `change` has more than index::kMaxTagCount elements,
  // if the tags that the write has given its item would alone exceed that count, or if it adds to
  // one of `tag_limit_ids` without replacing all of its tags: the tags that it removes may be
  // absent. So the grouping of changes into writes never invalidates one within the limit.
  absl::Status CheckChange(const v1::Change& change);

 private:
  using TagsByField = std::map<std::string, std::set<std::string>, std::less<>>;
  // The tags that the write has added to one item, and cannot have removed since.
  struct AddedTags {
    // Moves the fields that `change` may clear to the result.
    TagsByField ExtractClearedFields(const v1::Change& change);
    // Returns the count after `change`, and changes nothing if that exceeds the limit.
    int64_t TryChange(const v1::Change& change);

    TagsByField fields;
    int64_t count = 0;
  };

  bool ExceedsLimit(const std::string& id) const;

  std::span<const uint64_t> tag_limit_ids_;
  // Those of `tag_limit_ids_` whose tags the write has replaced.
  absl::flat_hash_set<std::string> replaced_ids_;
  // By id: the sum of the additions, with repetitions. It saturates above the limit.
  absl::flat_hash_map<std::string, int32_t> addition_counts_;
  // By id. Has only the items whose sum exceeds the limit, so a write of ordinary items copies no
  // tags.
  absl::flat_hash_map<std::string, AddedTags> added_tags_;
};

}  // namespace lockstep::change_log

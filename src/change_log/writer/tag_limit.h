// Limits the tags of a change and of an item. A node rewrites all tags of an item to change one,
// so these limits bound the work of a change. No I/O.

#pragma once

#include <cstdint>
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
  // if the write adds more tags than that to one item, or if it adds to one of `tag_limit_ids`.
  absl::Status CheckChange(const v1::Change& change);

 private:
  bool HasReachedLimit(const std::string& id) const;

  std::span<const uint64_t> tag_limit_ids_;
  // By id: a lower bound on the item's tags after the changes so far, if no addition repeats a tag.
  // Has only the items whose tags the write has changed.
  absl::flat_hash_map<std::string, int64_t> tag_counts_;
};

}  // namespace lockstep::change_log

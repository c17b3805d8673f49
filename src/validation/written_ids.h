// The items that the change log has changed since the older of two exports. The exports may differ
// in those although neither is damaged, so the checks skip them.

#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "change_log/entry.h"
#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::validation {

// Visits the changes after `position`, like change_log::LogWriter::ReplayChanges.
using LogReplayer = std::function<absl::StatusOr<change_log::ReplayResult>(
    uint64_t position, const change_log::ChangeVisitor& visitor)>;

// Returns the lowest export position of the segments that only one of the versions has.
uint64_t FindOldestPosition(const internal::Manifest& left, const internal::Manifest& right);

// A change of one tag field or attribute covers only that, so a day of price changes on every item
// leaves the ids, vectors and tags checked.
class WrittenIds {
 public:
  // Collects the ids for which `select` is true from the changes after `position`. There is no
  // upper bound, because an export may include changes after its own position.
  static absl::StatusOr<WrittenIds> Read(const LogReplayer& replay_log, uint64_t position,
                                         const internal::Manifest& reference,
                                         const internal::Manifest& candidate,
                                         absl::FunctionRef<bool(uint64_t)> select);

  bool IsEmpty() const {
    return item_ids_.empty() && all_tag_ids_.empty() && tag_field_ids_.empty() &&
           attribute_ids_.empty();
  }
  // The item was put, deleted or given a vector. This implies the other two.
  bool HasItem(uint64_t id) const { return item_ids_.contains(id); }
  // `field` is a result of change_log::GetTagField.
  bool HasTagField(uint64_t id, std::string_view field) const;
  bool HasAttribute(uint64_t id, std::string_view name) const;

 private:
  using IdSet = absl::flat_hash_set<uint64_t>;
  using IdsByName = absl::flat_hash_map<std::string, IdSet>;

  void AddChange(uint64_t id, const v1::Change& change);

  IdSet item_ids_;
  // Of updates with `clear_tags`.
  IdSet all_tag_ids_;
  IdsByName tag_field_ids_;
  IdsByName attribute_ids_;
};

}  // namespace lockstep::validation

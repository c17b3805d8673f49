#pragma once

#include <vector>

#include "validation/written_items.h"

namespace lockstep::validation {

// Returns a log that has `changes` at position 1.
inline LogReplayer MakeTestLog(std::vector<v1::Change> changes = {}) {
  return [changes = std::move(changes)](
             uint64_t position,
             const change_log::ChangeVisitor& visitor) -> absl::StatusOr<change_log::ReplayResult> {
    if (position == 0) {
      for (const v1::Change& change : changes) LOCKSTEP_RETURN_IF_ERROR(visitor(1, 0, change));
    }
    return change_log::ReplayResult{};
  };
}

// Returns the change that `set_operation(change, id)` makes for each id in [begin_id, end_id).
std::vector<v1::Change> MakeChanges(uint64_t begin_id, uint64_t end_id, auto set_operation) {
  std::vector<v1::Change> changes(end_id - begin_id);
  for (size_t index = 0; index < changes.size(); ++index)
    set_operation(changes[index], std::to_string(begin_id + index));
  return changes;
}

inline void SetPut(v1::Change& change, const std::string& id) { change.mutable_put()->set_id(id); }

inline void SetDelete(v1::Change& change, const std::string& id) {
  change.mutable_delete_()->set_id(id);
}

inline void SetPriceUpdate(v1::Change& change, const std::string& id) {
  change.mutable_update()->set_id(id);
  (*change.mutable_update()->mutable_attributes())["price"].set_integer_value(1);
}

}  // namespace lockstep::validation

// The exports to which a change applies that `restore` has appended. No I/O.

#pragma once

#include <cstdint>

#include "lockstep/v1/write.pb.h"

namespace lockstep::change_log {

// Returns the lowest export position that includes `change`, whose entry is at `position`.
inline uint64_t GetOrderPosition(uint64_t position, const v1::Change& change) {
  return change.has_merge_condition() ? change.merge_condition().order_position() : position;
}

// Returns whether the item of a change with `requires_item` existed when the change was first
// written, given an export at `export_position` that has the item if `is_exported`.
inline bool HasItemExisted(const v1::MergeCondition& condition, uint64_t export_position,
                           bool is_exported) {
  if (export_position < condition.creation_position()) return true;
  return export_position >= condition.deletion_position() && is_exported;
}

}  // namespace lockstep::change_log

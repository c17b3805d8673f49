#pragma once

#include <stop_token>

#include "node/live/change_applier.h"

namespace lockstep::node {

// Calls `visitor` as `replay(position, visitor)` does, but omits the changes of an item that a
// later entry deletes. The replicas then never hold such an item, so they need only the memory of
// the final state. It reads the log twice, and keeps the deleted ids meanwhile.
absl::StatusOr<change_log::ReplayResult> ReplayWithoutDeletedItems(
    const ReplayFunction& replay, uint64_t position, const change_log::ChangeVisitor& visitor,
    const std::stop_token& stop_token);

}  // namespace lockstep::node

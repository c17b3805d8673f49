// Decides when a takedown is in force. No answer exists without the nodes, so no router is tracked.

#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// Returns the nodes that may still answer without the takedown at `takedown_position`, which
// `snapshot.log` must include.
std::vector<std::string> ListUnconfirmedNodes(const Snapshot& snapshot, uint64_t takedown_position);

// Returns ABORTED, with what the operator can do.
absl::Status MakeUnconfirmedTakedownError(std::span<const std::string> node_names);

}  // namespace lockstep::controller

// Decides when a takedown is in force. No answer exists without the nodes, so no router is tracked.

#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// Returns the addresses of the nodes that have stopped in order. One of them may have restarted
// without reaching etcd.
std::set<std::string> ListStoppedAddresses(const Snapshot& snapshot);

// Returns the nodes that may still answer without the takedown at `takedown_position`, which
// `snapshot.log` must include. A stopped node counts if its address is among `open_addresses`.
std::vector<std::string> ListUnconfirmedNodes(const Snapshot& snapshot, uint64_t takedown_position,
                                              const std::set<std::string>& open_addresses = {});

// Returns ABORTED, with what the operator can do.
absl::Status MakeUnconfirmedTakedownError(std::span<const std::string> node_names);

}  // namespace lockstep::controller

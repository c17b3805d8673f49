#pragma once

#include "controller/leader/leader.h"

namespace lockstep::controller {

// Waits until every node of the table that may still run honours the takedowns up to `position`.
// Only a report confirms that. A node that has stopped in order is awaited if its address accepts
// connections again. Fails with ABORTED and the names of the nodes after `timeout`.
absl::Status WaitForTakedown(Leader& leader, uint64_t position, Duration timeout);

// For a change that only unblocks ids. It waits for the nodes that hold a lease, at most `timeout`:
// a node that applies it late exposes nothing.
absl::Status WaitForRemoval(Leader& leader, uint64_t position, Duration timeout);

}  // namespace lockstep::controller

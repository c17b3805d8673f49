// Routers pin all versions in use at one log position, which their slowest shard decides. A new
// replica has no state before its first position, so an activation waits until the pin is there.

#pragma once

#include <string>

#include "controller/core/table_update.h"

namespace lockstep::controller {

// Returns the nodes that hold the routers' position below the first one of the staged version's
// replicas, as the description of a wait. Returns nothing if there are none.
std::string DescribePositionWait(const TableUpdate& update);

}  // namespace lockstep::controller

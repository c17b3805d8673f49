// Extra replicas for the shards of cells that queries search most. See journal/wide-clusters.md.

#pragma once

#include "controller/planner/placement.h"

namespace lockstep::controller {

// Removes the extra replicas that are no longer needed or, if there are none, adds some in the free
// memory of the least loaded nodes. Returns whether it changed `placement`.
bool BalanceQueryLoad(Placement& placement);

}  // namespace lockstep::controller

// The removal of replicas that nothing needs any more.

#pragma once

#include "controller/planner/placement.h"

namespace lockstep::controller {

// Removes obsolete replicas, and surplus, failed and leaving ones whose segment is otherwise
// served. Returns whether it removed any.
bool ReleaseReplicas(Placement& placement);

// Removes the replicas on draining nodes that could not be replaced, down to min_replicas. Returns
// whether it removed any.
bool ReleaseUnreplacedReplicas(Placement& placement);

// Marks as leaving the replicas that share a zone although another zone is now available.
void MarkZoneConflicts(Placement& placement);

}  // namespace lockstep::controller

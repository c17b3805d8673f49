#pragma once

#include "common/status.h"
#include "controller/leader/leader.h"
#include "store/store.h"

namespace lockstep::controller {

// Which missing nodes of another cluster keep a command busy.
enum class MissingNodeLimit : uint8_t { kAny, kHalf };

// Fails if the cluster has no epoch and may only stand in for one that etcd has lost: another
// cluster of the store lists live nodes that have not registered, and so may still serve. The error
// is UNAVAILABLE during the first TableRecovery::kPeerTimeout of a term. It is ABORTED after that,
// if a registered process has the name and the address of one of that cluster, and the missing
// nodes reach `limit`.
absl::Status CheckNoLostCluster(store::Store& store, const LeaderState& state,
                                MissingNodeLimit limit = MissingNodeLimit::kHalf);

}  // namespace lockstep::controller

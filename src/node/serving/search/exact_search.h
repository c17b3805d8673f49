// The true hits of a sub-query, against which the controller measures recall.

#pragma once

#include <functional>

#include "common/status.h"
#include "lockstep/internal/diagnostics.pb.h"
#include "node/replica_snapshot.h"

namespace lockstep::node {

// Searches on a new thread of low priority, and blocks until that ends. It pins a replica snapshot
// and ignores `is_cancelled` for only one shard at a time, so that it delays no rollout for long.
absl::Status SearchExactly(const internal::ExactSearchRequest& request,
                           ReplicaSnapshotHolder& snapshot_holder,
                           const std::function<bool()>& is_cancelled,
                           internal::ExactSearchResponse& response);

}  // namespace lockstep::node

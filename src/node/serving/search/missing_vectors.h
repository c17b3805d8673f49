#pragma once

#include "common/status.h"
#include "lockstep/internal/diagnostics.pb.h"
#include "node/replica_snapshot.h"

namespace lockstep::node {

// Lists the items that have no vector in the version's space. The list includes the log up to at
// least `response.log_position`. Fails with UNAVAILABLE unless `replica_snapshot` serves all the
// shards.
absl::Status ListMissingVectors(const ReplicaSnapshot& replica_snapshot,
                                const internal::ShardMissingVectorsRequest& request,
                                internal::ShardMissingVectorsResponse& response);

}  // namespace lockstep::node

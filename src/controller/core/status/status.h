// Describes a snapshot in the terms of the admin API.

#pragma once

#include "controller/core/rollouts/rollout.h"
#include "controller/core/snapshot.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// Leaves the leader, the size of the blocklist and the monitors' fields unset.
v1::ClusterStatus DescribeCluster(const Snapshot& snapshot, const CoreOptions& options,
                                  const Progress& progress, bool omit_replicas);

// Sets the fields of `status` that repeat those of the alias `default`.
void CopyDefaultAlias(v1::ClusterStatus& status);

// Returns a stored rollout with its progress fields filled.
v1::Rollout DescribeRollout(v1::Rollout rollout, const Progress& progress);

// The median of the nodes' measurements, for all shards; 0 if none has measured the version.
double EstimateCpuSecondsPerQuery(const Reports& reports, const internal::VersionEntry& version);

v1::ListReferencesResponse ListStoreReferences(const internal::RoutingTable& table);

}  // namespace lockstep::controller

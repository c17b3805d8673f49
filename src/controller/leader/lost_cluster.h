// Tells a new cluster from one that only stands in for a cluster that etcd has lost.

#pragma once

#include <optional>
#include <span>
#include <string>

#include "common/status.h"
#include "controller/core/snapshot.h"
#include "store/store.h"

namespace lockstep::controller {

// Another cluster of the store, with nodes that have not registered and so may still serve.
struct LostCluster {
  // Its latest table in the store.
  internal::RoutingTable table;
  // It is the only cluster that has used this etcd or these hosts, and most of its nodes have
  // registered with empty disks. So the leader continues from `table`.
  bool is_resumable = false;
  // The result of a command if the missing nodes stay away. OK if the two clusters share neither an
  // etcd endpoint nor a process.
  absl::Status refusal;
  // Names the missing nodes, and what an operator can do.
  std::string description;
};

// Returns nothing if the cluster of `snapshot` has an epoch. Of several lost clusters, it returns
// one that refuses commands. `etcd_endpoints` are those of this controller.
absl::StatusOr<std::optional<LostCluster>> FindLostCluster(
    store::Store& store, const Snapshot& snapshot, std::span<const std::string> etcd_endpoints);

// Records in the store which etcd holds the cluster `cluster_id`, for FindLostCluster.
absl::Status SaveEtcdEndpoints(store::Store& store, const std::string& cluster_id,
                               std::span<const std::string> etcd_endpoints);

}  // namespace lockstep::controller

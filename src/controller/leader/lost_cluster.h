// Tells a new cluster from one that only stands in for a cluster that etcd has lost.

#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/status.h"
#include "controller/core/snapshot.h"
#include "store/store.h"

namespace lockstep::controller {

// The options of a controller that tell its cluster from the store's other ones.
struct ClusterOrigin {
  std::vector<std::string> etcd_endpoints;
  // Either declares that a cluster without an epoch is a new one.
  bool inherits_other_blocklists = false;
  bool ignores_other_blocklists = false;
};

// Another cluster of the store, with nodes that have not registered and so may still serve, or
// whose processes have all returned with empty disks.
struct LostCluster {
  // Its latest table in the store.
  internal::RoutingTable table;
  bool has_missing_nodes = false;
  // The options declare a new cluster, but may be left from the creation of this one: it is the
  // only cluster that has used this etcd or these hosts, and most of its nodes have registered with
  // empty disks. So the leader continues from `table`.
  bool is_resumable = false;
  // The result of a command if the missing nodes stay away. OK if the two clusters share neither an
  // etcd endpoint nor a process.
  absl::Status refusal;
  // Names the missing nodes, and what an operator can do.
  std::string description;
};

// Returns nothing if the cluster of `snapshot` has an epoch. Of several lost clusters, it returns
// one that refuses commands, and of those the last to activate a version. The clusters
// `running_cluster_ids` have a leader in another etcd.
absl::StatusOr<std::optional<LostCluster>> FindLostCluster(
    store::Store& store, const Snapshot& snapshot, const ClusterOrigin& origin,
    const std::set<std::string>& running_cluster_ids);

// Records in the store which etcd holds the cluster `cluster_id`, for FindLostCluster.
absl::Status SaveClusterOrigin(store::Store& store, const std::string& cluster_id,
                               const ClusterOrigin& origin);

}  // namespace lockstep::controller

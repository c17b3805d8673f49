// A routing table in the form that the query path needs.

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/blocklist/blocklist.h"
#include "cluster/table.h"
#include "common/time.h"
#include "lockstep/v1/search.pb.h"

namespace lockstep::router {

// Identifies a node name in all Routes that descend from one another. After a node has left the
// table, another may get its index, which has the effect of a change of address.
using NodeIndex = uint32_t;

// The time over which a new replica, or a node that has recovered, rises to its full share.
inline constexpr Duration kSlowStartDuration = std::chrono::seconds(2);

struct PlanningModel;

// What the router needs of a manifest. Immutable.
struct PreparedVersion {
  // Indexed by shard.
  std::vector<uint64_t> row_counts;
  // The highest of any shard. Below it, the shards of a refresh have different states of the log.
  uint64_t export_position = 0;
  bool allows_plans = false;
  // Null until it has been loaded.
  std::shared_ptr<const PlanningModel> planning_model;
};

// Keyed by manifest digest.
using PreparedVersions = std::map<std::string, std::shared_ptr<const PreparedVersion>>;

struct NodeRoute {
  std::string name;
  // Empty for a node that has left the table.
  std::string query_address;
  std::string peer_address;
  bool suspect = false;
  // When each routable replica, by segment digest, finishes its slow start.
  std::map<std::string, TimePoint> slow_start_ends;
  std::string zone;
  // Those of the routable replicas with Assignment.is_auxiliary.
  std::set<std::string> auxiliary_digests;
};

// The routable replicas of one version on one node.
struct NodeShards {
  // Ascending.
  std::vector<uint32_t> shards;
  // A partition of `shards`, by Assignment.is_auxiliary. The node searches each part on its own.
  std::vector<uint32_t> regular_shards;
  std::vector<uint32_t> auxiliary_shards;
  // The mean over the regular replicas.
  TimePoint slow_start_end;
  // Equal for the nodes of one zone.
  size_t zone_index = 0;
};

enum class VersionRole : uint8_t { kActive, kPrevious, kStaged };

struct VersionRoutes {
  const internal::VersionEntry* entry = nullptr;
  VersionRole role = VersionRole::kActive;
  // Null until the manifest has been loaded.
  std::shared_ptr<const PreparedVersion> prepared;
  uint64_t row_count = 0;
  // Indexed by shard.
  std::vector<std::vector<NodeIndex>> replicas;
  // Indexed by NodeIndex.
  std::vector<NodeShards> nodes;
  // Of the node that has the most regular replicas.
  size_t max_shard_count = 1;

  bool IsWholeOn(NodeIndex node) const { return nodes[node].shards.size() == replicas.size(); }
};

// Immutable, and shared by all threads.
struct Routes {
  cluster::TablePointer table;
  std::vector<NodeRoute> nodes;
  // Of all aliases, in the order of their roles. Within a role, `default` comes first.
  std::vector<VersionRoutes> versions;
  // Null unless the router has caught up with the log, and no version is prepared then.
  cluster::BlocklistPointer blocklist;
};

using RoutesPointer = std::shared_ptr<const Routes>;

// `predecessor` is the result of the last call, or null for the first.
RoutesPointer BuildRoutes(cluster::TablePointer table, const PreparedVersions& prepared_versions,
                          cluster::BlocklistPointer blocklist, const Routes* predecessor,
                          TimePoint now);

// Returns the last node of `routes` that serves sub-queries at `query_address`.
std::optional<NodeIndex> FindNodeByAddress(const Routes& routes, std::string_view query_address);

v1::EpochInfo DescribeEpoch(const internal::RoutingTable& table);

}  // namespace lockstep::router

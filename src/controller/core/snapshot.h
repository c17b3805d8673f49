// The inputs of the controller's decisions.

#pragma once

#include <map>
#include <memory>
#include <string>

#include "cluster/table.h"
#include "common/status.h"
#include "common/time.h"
#include "controller/planner/placement.h"
#include "lockstep/internal/change_log.pb.h"
#include "lockstep/internal/reports.pb.h"

namespace lockstep::controller {

struct CoreOptions {
  PlacementPolicy placement;
  // How long a node may be without a lease before its replicas are rebuilt elsewhere.
  Duration repair_grace_period = std::chrono::seconds(30);
  // The previous version is idle when no router has fallen back to it for this long.
  Duration idle_period = std::chrono::seconds(10);
  // A router that has not confirmed an activation by then loses its lease.
  Duration confirmation_timeout = std::chrono::seconds(5);
  // A replica is unloaded after this long even if a router still has a query pinned to its table.
  // It exceeds the longest timeout of a call, which is 5 minutes.
  Duration drain_timeout = std::chrono::seconds(315);
  // `status` warns of a router whose p99 stays above this.
  Duration slow_p99 = std::chrono::milliseconds(100);
};

// The reports of the processes that hold a lease, by name.
struct Reports {
  std::map<std::string, std::shared_ptr<const internal::NodeReport>> nodes;
  std::map<std::string, std::shared_ptr<const internal::RouterReport>> routers;
  // Those of another cluster, which SelectValidReports takes out of the maps above.
  decltype(nodes) foreign_nodes;
  decltype(routers) foreign_routers;
};

// The table and the reports at one revision of etcd. That is why a router that is missing from
// `reports` cannot hold a lease together with a table older than `table`.
struct Snapshot {
  cluster::TablePointer table;
  Reports reports;
  TimePoint now;
  // Since the Unix epoch. Only retention, the history and the peak load use it.
  int64_t wall_time_ms = 0;
  // The durable end of the log, read after `reports`. Never null.
  std::shared_ptr<const internal::LogState> log = std::make_shared<internal::LogState>();
  // Unless this is OK, no decision but a command's needs the log, so repairs continue.
  absl::Status log_health;
  // As LogWriter::GetMemoryRefusal. Only status reports have it.
  absl::Status memory_refusal;
  // As LogWriter::IsWriteWaitingForMemory.
  bool is_write_waiting_for_memory = false;
  // As LogWriter::GetCheckpointDamage. Only status reports have it.
  absl::Status checkpoint_damage;
};

// Returns `reports` with those of another cluster's processes set aside, and without the node
// reports that may have come from a restored backup of etcd.
Reports SelectValidReports(Reports reports, const internal::RoutingTable& table);

// Returns null unless the node holds a lease and is not shutting down.
const internal::NodeReport* FindLiveReport(const Reports& reports, const std::string& node_name);

// Returns what the node says about `assignment`, or null if its report predates the assignment.
const internal::ReplicaReport* FindReplicaReport(const internal::NodeReport& report,
                                                 const internal::Assignment& assignment);

}  // namespace lockstep::controller

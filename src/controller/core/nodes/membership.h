// Brings the table's nodes and assignments in line with what nodes and routers report.

#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "controller/core/table_update.h"

namespace lockstep::controller {

// False while the node has not caught up with the log, or has diverged from it.
bool IsReportedWarm(const internal::NodeReport& report, const internal::Assignment& assignment);
bool IsReportedFailed(const internal::NodeReport& report, const internal::Assignment& assignment);

// For the start of the staging of `version`. A segment that it shares with an outgoing version may
// fail for a blob of that version, so only reports for this table or a later one count for its
// replicas that are not warm.
void InvalidateFailureReports(TableUpdate& update, const internal::VersionEntry& version);

// Adds new nodes, copies changed addresses and limits, and marks the nodes without a lease and
// those that have reported their exit.
void UpdateNodes(TableUpdate& update);

// Makes takedowns wait for a stopped node that runs again without a report. Returns whether they
// do. They do not if its name has a report, which would undo that, or belongs to another process.
bool RecordRestart(const Reports& reports, const internal::RestartedNode& restart,
                   internal::RoutingTable& table);

// Returns whether `table` lists a stop that `logged_table` lacks. A node that restarts from an
// older disk and reaches only the store learns of its stop from the log.
bool HasUnloggedStop(const internal::RoutingTable& table,
                     const internal::RoutingTable& logged_table);

// Returns whether `node` stands for a process that may still run, and whose name another one has
// taken. Its entry is named NAME@ADDRESS and gets no replica, but takedowns wait for it as for any
// missing node.
bool IsReplacedNode(const internal::NodeEntry& node);

// Returns whether a live node is joining. It may be a replacement, so the missing nodes are then
// drained without the repair grace period. See journal/joining-nodes.md.
bool HasJoiningNode(const internal::RoutingTable& table);

// Makes the joining nodes ready once the planned table moves no replica of a version in use.
void CompleteJoins(TableUpdate& update, bool is_plan_settled);

// Returns whether a router with `name` or with `grpc_address` holds a lease.
bool IsRouterLive(const Reports& reports, const std::string& name, const std::string& grpc_address);

// Keeps the routers that have lost their lease without stopping in the table for a day.
void UpdateMissingRouters(TableUpdate& update);

// Makes a replica on a live node routable exactly while the node reports it warm.
void UpdateRoutability(TableUpdate& update);

// Adds the version that `current` has in use, and the updated table lacks, to its retired versions.
void RecordRetiredVersions(const internal::RoutingTable& current, TableUpdate& update);

// Removes the draining assignments and the retired versions to which no router can still send a
// query.
void RemoveDrainedAssignments(TableUpdate& update);

// Returns whether nodes with replicas are missing in more than one zone. That is more likely a
// fault of the control plane or the network than of the nodes, so no replica is unloaded.
bool IsFrozen(const internal::RoutingTable& table);

// Returns whether a live node holds memory for a replica that was removed from it.
bool IsUnloading(const TableUpdate& update);
bool IsUnloading(const internal::NodeEntry& node, const internal::NodeReport& report);

std::vector<std::string> ListMissingNodes(const internal::RoutingTable& table);

// Lists the first few names, and counts the others.
std::string FormatNames(std::span<const std::string> names);

// Visits the routable replicas of `version` on live nodes that can answer for it, without the
// auxiliary ones.
void VisitServingReplicas(
    const internal::RoutingTable& table, const Reports& reports,
    const internal::VersionEntry& version,
    const std::function<void(uint32_t shard, const internal::NodeReport& report)>& visit);
// Counts those replicas by shard.
std::vector<uint32_t> CountServingReplicas(const internal::RoutingTable& table,
                                           const Reports& reports,
                                           const internal::VersionEntry& version);

// Returns null if the node has not loaded the manifest of `version`.
const internal::ManifestReport* FindManifestReport(const internal::NodeReport& report,
                                                   const internal::VersionEntry& version);

// Returns whether a warm replica of `shard` on the node can answer for `version`.
bool IsShardComplete(const internal::NodeReport& report, const internal::VersionEntry& version,
                     uint32_t shard);

}  // namespace lockstep::controller

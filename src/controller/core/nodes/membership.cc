#include "controller/core/nodes/membership.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "cluster/membership/process_identity.h"
#include "controller/core/nodes/failure_domains.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

// A wave can take half of the copies out of service. Connections, hedge delays and admission limits
// follow the load on the others only if it rises in several steps.
constexpr Duration kWithdrawalPeriod = std::chrono::seconds(6);
constexpr int64_t kMissingRouterRetentionMs = int64_t{24} * 3'600'000;
// Bounds the table where routers return under new names.
constexpr int kMaxMissingRouterCount = 100;

void WithdrawDrainingReplicas(TableUpdate& update) {
  for (int index = 0; index < update.table.nodes_size(); ++index) {
    const Duration delay = kWithdrawalPeriod * index / update.table.nodes_size();
    for (auto& assignment : *update.table.mutable_nodes(index)->mutable_assignments()) {
      if (assignment.draining() && assignment.routable() &&
          update.observations.GetTableAge(assignment.table_number(), update.now) >= delay) {
        assignment.set_routable(false);
        assignment.set_table_number(update.table.number());
      }
    }
  }
}

// Calls `visit` with each assignment on a live node and whether the replica is warm.
template <typename Visitor>
void VisitLiveAssignments(TableUpdate& update, const Visitor& visit) {
  for (internal::NodeEntry& node : *update.table.mutable_nodes()) {
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    if (report == nullptr) continue;
    for (internal::Assignment& assignment : *node.mutable_assignments()) {
      if (!assignment.draining()) visit(assignment, IsReportedWarm(*report, assignment));
    }
  }
}

// `process` is a NodeReport or a RestartedNode.
void CopyProcessIdentity(const auto& process, internal::NodeEntry& node) {
  node.set_grpc_address(process.grpc_address());
  node.set_disk_id(process.disk_id());
  node.set_network_id(process.network_id());
}

internal::NodeEntry MakeReplacedNode(const internal::RoutingTable& table,
                                     internal::NodeEntry node) {
  const std::string name = node.name();
  node.set_name(fmt::format("{}@{}", name, node.grpc_address()));
  for (int number = 2; cluster::FindNode(table, node.name()) != nullptr; ++number) {
    node.set_name(fmt::format("{}.{}@{}", name, number, node.grpc_address()));
  }
  node.clear_assignments();
  node.set_draining(true);
  node.set_suspect(true);
  return node;
}

// Proves the exit of a process whose address another has taken, as when nodes exchange addresses.
// A block-level copy of a disk has the same id, so an address that can be probed is probed instead.
bool HasSuccessorOnItsDisk(const Reports& reports, const internal::NodeEntry& node) {
  return node.is_address_reassigned() && node.disk_id() != 0 &&
         std::ranges::any_of(reports.nodes, [&](const auto& entry) {
           return entry.second->disk_id() == node.disk_id();
         });
}

// A process that has lost its lease may still answer after another has taken its name.
void UpdateReplacedNodes(TableUpdate& update) {
  auto& nodes = *update.table.mutable_nodes();
  std::vector<internal::NodeEntry> replaced_nodes;
  for (internal::NodeEntry& node : nodes) {
    const auto report = update.reports.nodes.find(node.name());
    if (report == update.reports.nodes.end()) continue;
    if (!node.grpc_address().empty() && !node.has_stopped() &&
        !cluster::IsSameOrLaterProcess(*report->second, node)) {
      replaced_nodes.push_back(MakeReplacedNode(update.table, node));
    }
  }
  for (internal::NodeEntry& node : replaced_nodes) *nodes.Add() = std::move(node);
  for (auto node = nodes.begin(); node != nodes.end();) {
    bool is_obsolete = false;
    if (IsReplacedNode(*node)) {
      for (const auto& [name, report] : update.reports.nodes) {
        if (report->grpc_address() != node->grpc_address()) continue;
        is_obsolete |= cluster::IsSameOrLaterProcess(*report, *node);
        node->set_is_address_reassigned(true);
        node->clear_query_address();
      }
      is_obsolete |= HasSuccessorOnItsDisk(update.reports, *node);
    }
    node = is_obsolete ? nodes.erase(node) : std::next(node);
  }
}

// Takedowns must wait for a node that alone knows of another one's restart, which RecordRestart
// defers while the report of the stopped process exists.
bool HoldsDeferredRestart(const Reports& reports, const internal::NodeReport& report) {
  return std::ranges::any_of(report.restarted_nodes(), [&](const internal::RestartedNode& restart) {
    const auto stopped = reports.nodes.find(restart.name());
    return stopped != reports.nodes.end() &&
           stopped->second->incarnation() == restart.stopped_incarnation();
  });
}

}  // namespace

bool IsReplacedNode(const internal::NodeEntry& node) {
  return node.suspect() && node.name().ends_with("@" + node.grpc_address());
}

bool IsReportedWarm(const internal::NodeReport& report, const internal::Assignment& assignment) {
  const internal::ReplicaReport* replica = FindReplicaReport(report, assignment);
  return replica != nullptr && replica->state() == internal::REPLICA_STATE_WARM &&
         report.log().is_caught_up() && !report.log().is_diverged();
}

bool IsReportedFailed(const internal::NodeReport& report, const internal::Assignment& assignment) {
  const internal::ReplicaReport* replica = FindReplicaReport(report, assignment);
  return replica != nullptr && replica->state() == internal::REPLICA_STATE_FAILED;
}

void InvalidateFailureReports(TableUpdate& update, const internal::VersionEntry& version) {
  const ShardsByDigest shards = IndexShards(version);
  const ShardsByDigest active_shards = IndexShards(update.GetAlias().GetActive());
  for (internal::NodeEntry& node : *update.table.mutable_nodes()) {
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    if (report == nullptr) continue;
    for (internal::Assignment& assignment : *node.mutable_assignments()) {
      const std::string& digest = assignment.segment_digest();
      if (shards.contains(digest) && !active_shards.contains(digest) && !assignment.draining() &&
          !IsReportedWarm(*report, assignment)) {
        assignment.set_table_number(update.table.number());
      }
    }
  }
}

void UpdateNodes(TableUpdate& update) {
  UpdateReplacedNodes(update);
  auto& nodes = *update.table.mutable_nodes();
  std::set<std::string> known_names;
  for (const internal::NodeEntry& node : nodes) known_names.insert(node.name());
  for (const auto& [name, report] : update.reports.nodes) {
    if (known_names.contains(name) || report->stopping()) continue;
    internal::NodeEntry& node = *nodes.Add();
    node.set_name(name);
    node.set_is_joining(!update.table.active_versions().empty());
  }
  std::sort(nodes.pointer_begin(), nodes.pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  for (internal::NodeEntry& node : nodes) {
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    node.set_suspect(report == nullptr);
    if (const auto any = update.reports.nodes.find(node.name());
        any != update.reports.nodes.end()) {
      // A process that is only `stopping` still answers, also after its lease has expired.
      node.set_has_stopped(any->second->has_exited() &&
                           !HoldsDeferredRestart(update.reports, *any->second));
      node.set_stopped_incarnation(node.has_stopped() ? any->second->incarnation() : 0);
      CopyProcessIdentity(*any->second, node);
    }
    if (report == nullptr) continue;
    node.set_zone(report->zone());
    node.set_query_address(report->query_address());
    node.set_index_memory_limit_bytes(report->index_memory_limit_bytes());
  }
  for (const auto& [name, report] : update.reports.nodes) {
    for (const internal::RestartedNode& restart : report->restarted_nodes()) {
      // A report repeats its announcements, so one for any stop would undo every later stop.
      if (restart.stopped_incarnation() != 0) RecordRestart(update.reports, restart, update.table);
    }
  }
}

bool RecordRestart(const Reports& reports, const internal::RestartedNode& restart,
                   internal::RoutingTable& table) {
  const int index = cluster::FindNodeIndex(table, restart.name());
  if (restart.cluster_id() != table.cluster_id() || index == table.nodes_size() ||
      reports.nodes.contains(restart.name())) {
    return false;
  }
  internal::NodeEntry& node = *table.mutable_nodes(index);
  if (node.has_stopped() && (restart.stopped_incarnation() == 0 ||
                             restart.stopped_incarnation() == node.stopped_incarnation())) {
    node.set_has_stopped(false);
    CopyProcessIdentity(restart, node);
  }
  return !node.has_stopped() && node.grpc_address() == restart.grpc_address();
}

bool HasUnloggedStop(const internal::RoutingTable& table,
                     const internal::RoutingTable& logged_table) {
  return std::ranges::any_of(table.nodes(), [&](const internal::NodeEntry& node) {
    if (!node.has_stopped()) return false;
    const internal::NodeEntry* logged_node = cluster::FindNode(logged_table, node.name());
    return logged_node == nullptr || !logged_node->has_stopped() ||
           logged_node->stopped_incarnation() != node.stopped_incarnation();
  });
}

bool HasJoiningNode(const internal::RoutingTable& table) {
  return std::ranges::any_of(table.nodes(),
                             [](const auto& node) { return node.is_joining() && !node.suspect(); });
}

void CompleteJoins(TableUpdate& update, bool is_plan_settled) {
  if (!HasJoiningNode(update.table)) return;
  const auto digests_in_use = ListSegmentsInUse(update.table);
  const bool is_frozen = IsFrozen(update.table);
  if (!is_frozen && IsUnloading(update)) return;
  for (const internal::NodeEntry& node : update.table.nodes()) {
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    for (const internal::Assignment& assignment : node.assignments()) {
      if (assignment.is_auxiliary()) continue;
      const std::string& digest = assignment.segment_digest();
      const bool is_loading = report != nullptr && !assignment.routable() &&
                              digests_in_use.contains(digest) &&
                              !IsReportedFailed(*report, assignment);
      // The planner replaces a missing node's replicas only after the waves of a staged version.
      const bool is_leaving = assignment.draining() || (report == nullptr && !is_plan_settled);
      if (is_leaving ? !is_frozen : is_loading) return;
    }
  }
  for (internal::NodeEntry& node : *update.table.mutable_nodes()) {
    if (!node.suspect()) node.set_is_joining(false);
  }
}

bool IsRouterLive(const Reports& reports, const std::string& name,
                  const std::string& grpc_address) {
  return std::ranges::any_of(reports.routers, [&](const auto& entry) {
    return entry.first == name || entry.second->name() == name ||
           (!grpc_address.empty() && entry.second->grpc_address() == grpc_address);
  });
}

void UpdateMissingRouters(TableUpdate& update) {
  auto& routers = *update.GetMutableState().mutable_missing_routers();
  const auto is_obsolete = [&](const internal::MissingRouter& router) {
    return update.wall_time_ms - router.lease_end_time_ms() >= kMissingRouterRetentionMs ||
           IsRouterLive(update.reports, router.name(), router.grpc_address());
  };
  routers.erase(std::remove_if(routers.begin(), routers.end(), is_obsolete), routers.end());
  for (const auto& [name, report] : update.observations.GetLostRouters()) {
    internal::MissingRouter& router = *routers.Add();
    router.set_name(name);
    router.set_grpc_address(report->grpc_address());
    router.set_lease_end_time_ms(update.wall_time_ms);
  }
  TrimOldest(routers, kMaxMissingRouterCount);
}

void UpdateRoutability(TableUpdate& update) {
  if (!IsFrozen(update.table)) WithdrawDrainingReplicas(update);
  const auto digests_in_use = ListSegmentsInUse(update.table);
  // The staged segments of the versions whose wave has not finished.
  absl::flat_hash_set<std::string_view> waiting_digests;
  for (const internal::VersionEntry& version : update.table.staged_versions()) {
    if (update.observations.FindLaggingNode(update.table, update.now)) break;
    const ShardsByDigest shards = IndexShards(version);
    bool is_wave_finished = true;
    VisitLiveAssignments(update, [&](const internal::Assignment& assignment, bool warm) {
      const std::string& digest = assignment.segment_digest();
      is_wave_finished &= warm || digests_in_use.contains(digest) || !shards.contains(digest);
    });
    if (is_wave_finished) continue;
    for (const auto& [digest, shard] : shards) waiting_digests.insert(digest);
  }
  VisitLiveAssignments(update, [&](internal::Assignment& assignment, bool warm) {
    const bool in_use = digests_in_use.contains(assignment.segment_digest());
    if (!warm && in_use && assignment.routable()) assignment.set_repair(true);
    if (warm) assignment.set_repair(false);
    // No query needs a staged replica yet, so a whole wave shares one table write.
    if (!warm || in_use || !waiting_digests.contains(assignment.segment_digest()))
      assignment.set_routable(warm);
  });
}

void RecordRetiredVersions(const internal::RoutingTable& current, TableUpdate& update) {
  for (const internal::VersionEntry* version : cluster::ListVersionsInUse(current)) {
    const auto is_same = [&](const auto* listed) { return IsSameVersion(*listed, *version); };
    if (std::ranges::any_of(cluster::ListVersions(update.table), is_same)) continue;
    internal::RetiredVersion& retired = *update.table.add_retired_versions();
    retired.set_manifest_digest(version->manifest().digest());
    retired.set_table_number(update.table.number());
  }
}

void RemoveDrainedAssignments(TableUpdate& update) {
  uint64_t drained_number = update.table.number() - 1;
  for (const auto& [name, router] : update.reports.routers) {
    drained_number = std::min(drained_number, router->drained_table_number());
  }
  const auto has_no_queries = [&](const auto& entry) {
    return entry.table_number() <= drained_number ||
           update.observations.GetTableAge(entry.table_number(), update.now) >=
               update.options.drain_timeout;
  };
  auto& versions = *update.table.mutable_retired_versions();
  versions.erase(std::remove_if(versions.begin(), versions.end(), has_no_queries), versions.end());
  const auto is_drained = [&](const internal::Assignment& assignment) {
    return assignment.draining() && !assignment.routable() && has_no_queries(assignment);
  };
  for (internal::NodeEntry& node : *update.table.mutable_nodes()) {
    auto& assignments = *node.mutable_assignments();
    assignments.erase(std::remove_if(assignments.begin(), assignments.end(), is_drained),
                      assignments.end());
  }
}

bool IsFrozen(const internal::RoutingTable& table) {
  if (std::ranges::count(table.nodes(), true, &internal::NodeEntry::suspect) < 2) return false;
  // The names of the domains do not depend on min_replicas.
  const std::vector<FailureDomain> domains = ListFailureDomains(table, /*min_replicas=*/1);
  std::set<std::string> names;
  for (int index = 0; index < table.nodes_size(); ++index) {
    const internal::NodeEntry& node = table.nodes(index);
    if (node.suspect() && !node.assignments().empty()) names.insert(domains[index].name);
  }
  return names.size() > 1;
}

bool IsUnloading(const TableUpdate& update) {
  return std::ranges::any_of(update.table.nodes(), [&](const internal::NodeEntry& node) {
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    return report != nullptr && IsUnloading(node, *report);
  });
}

bool IsUnloading(const internal::NodeEntry& node, const internal::NodeReport& report) {
  std::set<std::string_view> assigned_digests;
  for (const internal::Assignment& assignment : node.assignments())
    assigned_digests.insert(assignment.segment_digest());
  const auto is_unassigned = [&](const internal::ReplicaReport& replica) {
    return replica.state() != internal::REPLICA_STATE_FAILED &&
           !assigned_digests.contains(replica.segment_digest());
  };
  return std::ranges::any_of(node.assignments(), &internal::Assignment::draining) ||
         std::ranges::any_of(report.replicas(), is_unassigned);
}

std::vector<std::string> ListMissingNodes(const internal::RoutingTable& table) {
  std::vector<std::string> names;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (node.suspect()) names.push_back(node.name());
  }
  return names;
}

std::string FormatNames(std::span<const std::string> names) {
  constexpr size_t kMaxListedNameCount = 5;
  if (names.size() <= kMaxListedNameCount) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.first(kMaxListedNameCount), ", "),
                     names.size() - kMaxListedNameCount);
}

void VisitServingReplicas(
    const internal::RoutingTable& table, const Reports& reports,
    const internal::VersionEntry& version,
    const std::function<void(uint32_t shard, const internal::NodeReport& report)>& visit) {
  const ShardsByDigest shards = IndexShards(version);
  for (const internal::NodeEntry& node : table.nodes()) {
    const internal::NodeReport* report = FindLiveReport(reports, node.name());
    if (report == nullptr) continue;
    for (const internal::Assignment& assignment : node.assignments()) {
      const auto shard = shards.find(assignment.segment_digest());
      if (shard != shards.end() && assignment.routable() && !assignment.is_auxiliary() &&
          IsShardComplete(*report, version, shard->second)) {
        visit(shard->second, *report);
      }
    }
  }
}

std::vector<uint32_t> CountServingReplicas(const internal::RoutingTable& table,
                                           const Reports& reports,
                                           const internal::VersionEntry& version) {
  std::vector<uint32_t> counts(version.segments_size());
  VisitServingReplicas(table, reports, version,
                       [&](uint32_t shard, const internal::NodeReport&) { ++counts[shard]; });
  return counts;
}

bool IsShardComplete(const internal::NodeReport& report, const internal::VersionEntry& version,
                     uint32_t shard) {
  const internal::ManifestReport* manifest = FindManifestReport(report, version);
  return manifest != nullptr && std::ranges::count(manifest->incomplete_shards(), shard) == 0;
}

const internal::ManifestReport* FindManifestReport(const internal::NodeReport& report,
                                                   const internal::VersionEntry& version) {
  const auto position = std::ranges::find(report.manifests(), version.manifest().digest(),
                                          &internal::ManifestReport::manifest_digest);
  return position == report.manifests().end() ? nullptr : &*position;
}

}  // namespace lockstep::controller

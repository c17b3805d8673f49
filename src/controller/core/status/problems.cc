#include "controller/core/status/problems.h"

#include <algorithm>
#include <set>

#include "common/status.h"
#include "common/units.h"
#include "controller/core/nodes/failure_domains.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/rollout.h"
#include "controller/core/status/log_state.h"

namespace lockstep::controller {
namespace {

// The thresholds of LockstepQueriesFailing and LockstepRequestsRejected.
constexpr double kMaxFailedFraction = 0.001;
constexpr double kMaxRejectedFraction = 0.01;

// Returns, for example, "shards 1, 4", or an empty string if no count is in [lowest, limit).
std::string ListShards(const std::vector<uint32_t>& counts, uint32_t lowest, uint32_t limit) {
  std::vector<std::string> shards;
  for (size_t shard = 0; shard < counts.size(); ++shard) {
    if (counts[shard] >= lowest && counts[shard] < limit) shards.push_back(std::to_string(shard));
  }
  if (shards.empty()) return "";
  return fmt::format("{} {}", shards.size() == 1 ? "shard" : "shards", FormatNames(shards));
}

void AddReplicaProblems(const Snapshot& snapshot, const Progress& progress,
                        const internal::VersionEntry& version, bool is_active,
                        v1::ClusterStatus& status) {
  const auto found = progress.rollouts.find(std::string(cluster::GetAliasName(version)));
  std::string cause;
  if (is_active && found != progress.rollouts.end() && found->second.repair_shortfall_bytes > 0) {
    cause = fmt::format("; the repair waits for {} of index memory on nodes that can take them",
                        FormatSize(found->second.repair_shortfall_bytes));
  }
  const std::vector<uint32_t> counts =
      CountServingReplicas(*snapshot.table, snapshot.reports, version);
  const auto add_problem = [&](const char* name, Severity severity, uint32_t lowest, uint32_t limit,
                               const std::string& condition) {
    const std::string shards = ListShards(counts, lowest, limit);
    if (shards.empty()) return;
    AddProblem(status, name, is_active ? severity : Severity::kWarning,
               fmt::format("version {} has {} for {}{}", version.name(), condition, shards, cause));
  };
  add_problem("shards_unavailable", Severity::kCritical, 0, 1, "no serving replica");
  add_problem("below_min_replicas", Severity::kCritical, 1, status.min_replicas(),
              fmt::format("fewer than min_replicas={} serving replicas", status.min_replicas()));
  // A rollout lowers the count on purpose.
  const v1::AliasStatus& alias =
      *cluster::FindByAlias(status.aliases(), cluster::GetAliasName(version));
  const bool is_rolling_out = alias.has_next() || alias.has_previous() ||
                              (alias.has_rollout() && !HasEnded(alias.rollout()));
  if (!is_active || is_rolling_out) return;
  add_problem("replicas_missing", Severity::kWarning, status.min_replicas(), status.replicas(),
              fmt::format("fewer than replicas={} serving replicas", status.replicas()));
}

void AddRouterProblems(const Snapshot& snapshot, const Progress& progress,
                       v1::ClusterStatus& status) {
  if (status.epoch() > 0 && status.routers().empty()) {
    AddProblem(status, "no_routers", Severity::kCritical,
               "no router holds a lease, so queries probably get no answer");
  }
  const std::vector<std::string> missing_nodes = ListMissingNodes(*snapshot.table);
  std::vector<std::string> names;
  for (const v1::RouterStatus& router : status.missing_routers()) {
    // nodes_down names a server.
    if (std::ranges::count(missing_nodes, router.name()) == 0) names.push_back(router.name());
  }
  if (!names.empty()) {
    AddProblem(
        status, "routers_down", Severity::kWarning,
        fmt::format("{} of {} routers are down or cut off from etcd: {}; restart them or run "
                    "remove-node",
                    names.size(), status.routers_size() + status.missing_routers_size(),
                    FormatNames(names)));
  }
  if (const std::string& name = progress.stopped_router;
      !name.empty() && std::ranges::count(missing_nodes, name) == 0) {
    AddProblem(status, "one_router", Severity::kWarning,
               fmt::format("router {} has stopped, and the only other one has no failover", name));
  }
  if (!progress.slow_routers.empty() && !status.routers().empty()) {
    const double p99_ms =
        std::ranges::max(status.routers(), {}, &v1::RouterStatus::p99_ms).p99_ms();
    AddProblem(status, "latency_high", Severity::kWarning,
               fmt::format("the p99 of {} is above --slow-p99, at up to {:.0f} ms",
                           FormatNames(progress.slow_routers), p99_ms));
  }
}

void AddQueryProblems(const Snapshot& snapshot, v1::ClusterStatus& status) {
  const double total_qps =
      status.query_qps() + status.failed_qps() + status.wrong_space_qps() + status.rejected_qps();
  const auto format_rate = [&](double qps) {
    return fmt::format("{:.0f} of {:.0f} queries a second", std::ceil(qps), std::ceil(total_qps));
  };
  if (status.failed_qps() > kMaxFailedFraction * total_qps) {
    const v1::RouterStatus& router =
        *std::ranges::max_element(status.routers(), {}, &v1::RouterStatus::failed_qps);
    AddProblem(status, "queries_failing", Severity::kCritical,
               fmt::format("{} fail; on {}: {}", format_rate(status.failed_qps()), router.name(),
                           snapshot.reports.routers.at(router.name())->last_failure()));
  }
  if (status.wrong_space_qps() > 0) {
    AddProblem(status, "wrong_space", Severity::kCritical,
               format_rate(status.wrong_space_qps()) +
                   " fail because they name a space or a version that is not resident");
  }
  if (status.rejected_qps() > kMaxRejectedFraction * total_qps) {
    AddProblem(status, "requests_rejected", Severity::kWarning,
               format_rate(status.rejected_qps()) +
                   " are rejected for their token, their size or their content");
  }
}

// Nodes that all share one host have no zones to name.
void AddZoneProblems(const internal::RoutingTable& table, v1::ClusterStatus& status) {
  const std::vector<FailureDomain> domains = ListFailureDomains(table, status.min_replicas());
  std::vector<std::string> names;
  for (int node = 0; node < table.nodes_size(); ++node) {
    if (domains[node].is_host) names.push_back(table.nodes(node).name());
  }
  if (names.empty() || std::ranges::adjacent_find(domains, std::not_equal_to(),
                                                  &FailureDomain::name) == domains.end()) {
    return;
  }
  AddProblem(status, "zones_missing", Severity::kWarning,
             fmt::format("{} have no --zone, so {}", FormatNames(names),
                         std::ranges::any_of(domains, &FailureDomain::is_excluded)
                             ? "those without replicas get none"
                             : "their replicas are separated by host only"));
}

void AddNodeProblems(const Snapshot& snapshot, v1::ClusterStatus& status) {
  if (const auto names = ListMissingNodes(*snapshot.table); !names.empty()) {
    AddProblem(status, "nodes_down", Severity::kWarning,
               fmt::format("{} of {} nodes are down: {}", names.size(), status.nodes_size(),
                           FormatNames(names)));
  }
  if (IsFrozen(*snapshot.table)) {
    AddProblem(status, "zones_down", Severity::kCritical,
               "nodes are missing in more than one zone, so nothing is unloaded or activated; "
               "restart them or remove them");
  }
  std::vector<std::string> names;
  for (const v1::NodeStatus& node : status.nodes()) {
    if (node.disk_full()) names.push_back(node.name());
  }
  if (names.empty()) return;
  AddProblem(status, "disk_full", Severity::kWarning,
             fmt::format("the disk of {} is full, so a restart fetches the segments again; free "
                         "space in --data-directory",
                         FormatNames(names)));
}

void AddLoadProblems(const Snapshot& snapshot, v1::ClusterStatus& status) {
  std::vector<std::string> names;
  std::string error;
  for (const auto& [name, report] : snapshot.reports.nodes) {
    // The loads of a wave wait for the memory of the replicas that it has evicted.
    const internal::NodeEntry* node = cluster::FindNode(*snapshot.table, name);
    const bool is_in_wave = node != nullptr && IsUnloading(*node, *report);
    const auto replica = std::ranges::find_if(report->replicas(), [&](const auto& candidate) {
      return !candidate.error().empty() &&
             !(is_in_wave && candidate.state() == internal::REPLICA_STATE_FETCHING);
    });
    if (replica == report->replicas().end()) continue;
    if (names.empty()) error = replica->error();
    names.push_back(name);
  }
  if (names.empty()) return;
  AddProblem(status, "replica_errors", Severity::kWarning,
             fmt::format("{} cannot load a replica: {}", FormatNames(names), error));
}

void AddLogProblems(const Snapshot& snapshot, const Progress& progress, v1::ClusterStatus& status) {
  if (absl::IsDataLoss(snapshot.log_health)) {
    AddProblem(status, "restore_needed", Severity::kCritical,
               std::string(snapshot.log_health.message()));
  }
  if (!snapshot.checkpoint_damage.ok()) {
    AddProblem(
        status, "log_damaged", Severity::kCritical,
        fmt::format("the store's checkpoint of the change log is damaged: {}; if this lasts, "
                    "run `lockstep restore`",
                    snapshot.checkpoint_damage));
  }
  std::set<std::string> diverged_names;
  const auto add_diverged_names = [&](const auto& reports) {
    for (const auto& [name, report] : reports) {
      if (report->log().is_diverged()) diverged_names.insert(name);
    }
  };
  add_diverged_names(snapshot.reports.nodes);
  add_diverged_names(snapshot.reports.routers);
  if (!diverged_names.empty()) {
    AddProblem(status, "log_diverged", Severity::kCritical,
               fmt::format("{} hold log entries that the store has lost, and answer nothing; run "
                           "`lockstep restore`",
                           FormatNames(std::vector(diverged_names.begin(), diverged_names.end()))));
  }
  if (!progress.stale_nodes.empty()) {
    AddProblem(status, "log_lagging", Severity::kWarning,
               fmt::format("{} lag behind the change log, so routers avoid them",
                           FormatNames(progress.stale_nodes)));
  }
  absl::Status memory = CheckMemoryForWrites(snapshot);
  memory.Update(snapshot.memory_refusal);
  if (!memory.ok())
    AddProblem(status, "memory_full", Severity::kCritical, std::string(memory.message()));
}

void AddMissingVectorProblem(const Snapshot& snapshot, const internal::VersionEntry& active,
                             v1::ClusterStatus& status) {
  const MissingVectors missing = CountMissingVectors(*snapshot.table, snapshot.reports, active);
  if (missing.overdue_count == 0) return;
  AddProblem(status, "vectors_missing", Severity::kWarning,
             fmt::format("version {0} omits {1} items that have had no vector in space {2} for "
                         "over a minute; `missing-vectors --space {2}` lists them",
                         active.name(), missing.overdue_count, active.space()));
}

void AddForeignProcesses(const Reports& reports, v1::ClusterStatus& status) {
  std::set<std::string> names;
  for (const auto& [name, report] : reports.foreign_nodes) names.insert(name);
  for (const auto& [name, report] : reports.foreign_routers) names.insert(name);
  if (names.empty()) return;
  AddProblem(
      status, "other_cluster", Severity::kWarning,
      fmt::format(
          "{} have the data directory of another cluster; correct their "
          "--etcd-endpoints and --cluster-name, or stop them, delete that directory and start them",
          FormatNames(std::vector(names.begin(), names.end()))));
}

}  // namespace

void AddProblem(v1::ClusterStatus& status, const std::string& name, Severity severity,
                const std::string& message) {
  status.add_warnings(message);
  v1::Problem& problem = *status.add_problems();
  problem.set_name(name);
  problem.set_critical(severity == Severity::kCritical);
  problem.set_message(message);
  std::stable_partition(status.mutable_problems()->pointer_begin(),
                        status.mutable_problems()->pointer_end(),
                        [](const v1::Problem* entry) { return entry->critical(); });
}

void AddClusterProblems(const Snapshot& snapshot, const Progress& progress,
                        v1::ClusterStatus& status) {
  const internal::RoutingTable& table = *snapshot.table;
  AddRouterProblems(snapshot, progress, status);
  AddQueryProblems(snapshot, status);
  for (const internal::VersionEntry& active : table.active_versions())
    AddReplicaProblems(snapshot, progress, active, /*is_active=*/true, status);
  for (const internal::VersionEntry& previous : table.previous_versions())
    AddReplicaProblems(snapshot, progress, previous, /*is_active=*/false, status);
  AddNodeProblems(snapshot, status);
  AddLoadProblems(snapshot, status);
  AddZoneProblems(table, status);
  AddForeignProcesses(snapshot.reports, status);
  AddLogProblems(snapshot, progress, status);
  for (const internal::VersionEntry& active : table.active_versions())
    AddMissingVectorProblem(snapshot, active, status);
}

}  // namespace lockstep::controller

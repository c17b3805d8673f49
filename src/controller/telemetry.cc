#include "controller/telemetry.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/table.h"
#include "common/metric_families.h"
#include "net/enum_names.h"

namespace lockstep::controller {
namespace {

prometheus::Counter& GetPhaseCounter(v1::RolloutPhase phase) {
  return GetCounter("lockstep_controller_rollout_transitions_total",
                    "Rollouts that entered a phase.", {{"phase", GetEnumName(phase)}});
}

void RecordRolloutChanges(const internal::ControllerState& before,
                          const internal::ControllerState& after) {
  for (const v1::Rollout& rollout : after.rollouts()) {
    const auto earlier = std::ranges::find(before.rollouts(), rollout.id(), &v1::Rollout::id);
    if (earlier != before.rollouts().end() && earlier->phase() == rollout.phase()) continue;
    spdlog::info("rollout {} of version {:?}: {} {}", rollout.id(), rollout.version(),
                 GetEnumName(rollout.phase()), rollout.reason());
    GetPhaseCounter(rollout.phase()).Increment();
  }
}

void RecordAssignmentChanges(const internal::RoutingTable& table) {
  int added_count = 0;
  int repair_count = 0;
  int draining_count = 0;
  for (const internal::NodeEntry& node : table.nodes()) {
    for (const internal::Assignment& assignment : node.assignments()) {
      if (assignment.table_number() != table.number()) continue;
      if (assignment.is_auxiliary()) {
        spdlog::info("table {}: {} an auxiliary replica on {}", table.number(),
                     assignment.draining() ? "draining" : "loading", node.name());
        continue;
      }
      ++(assignment.draining() ? draining_count : added_count);
      if (assignment.repair()) ++repair_count;
    }
  }
  if (added_count + draining_count == 0) return;
  spdlog::info("table {}: loading {} replicas, draining {}", table.number(), added_count,
               draining_count);
  GetCounter("lockstep_controller_repairs_total", "Replicas assigned for a version in use.")
      .Increment(repair_count);
}

void SetGauge(const std::string& name, const std::string& help, double value,
              const prometheus::Labels& labels = {}) {
  GetGauge("lockstep_controller_" + name, help, labels).Set(value);
}

void ExportProblems(const v1::ClusterStatus& status) {
  // The series without a name is always present, so that absent() means that no controller runs.
  std::map<prometheus::Labels, double> problems = {{{{"name", ""}}, 0}};
  for (const v1::Problem& problem : status.problems()) problems[{{"name", problem.name()}}] = 1;
  ReplaceGauges("lockstep_controller_problems", "1 for each problem in the status.", problems);
  SetGauge("refused_rollouts", "Rollouts refused since the last accepted one, up to 8.",
           status.refused_rollouts_size());
}

void ExportVersions(const v1::ClusterStatus& status) {
  std::map<prometheus::Labels, double> item_counts;
  std::map<prometheus::Labels, double> missing_counts;
  std::map<prometheus::Labels, double> recalls;
  std::map<prometheus::Labels, double> activation_epochs;
  for (const v1::AliasStatus& alias : status.aliases()) {
    if (alias.has_active()) {
      activation_epochs[{{"alias", alias.alias()}}] =
          static_cast<double>(alias.active().activation_epoch());
    }
    for (const auto& [role, version] :
         {std::pair("active", &alias.active()), std::pair("previous", &alias.previous()),
          std::pair("next", &alias.next())}) {
      if (version->version().empty()) continue;
      const prometheus::Labels labels = {{"role", role},
                                         {"version", version->version()},
                                         {"space", version->space()},
                                         {"index", version->index_type()}};
      item_counts[labels] = static_cast<double>(version->item_count());
      missing_counts[{{"role", role}, {"space", version->space()}}] =
          static_cast<double>(version->missing_vector_count());
    }
    for (const v1::LiveRecall& recall : alias.live_recall())
      recalls[{{"kind", recall.kind()}, {"space", alias.active().space()}}] = recall.mean();
  }
  ReplaceGauges("lockstep_controller_activation_epoch",
                "The epoch of each alias's last activation.", activation_epochs);
  ReplaceGauges("lockstep_controller_version_items", "Items of each resident version.",
                item_counts);
  ReplaceGauges("lockstep_controller_missing_vectors",
                "Items that a resident version omits because they have no vector in its space.",
                missing_counts);
  ReplaceGauges("lockstep_controller_live_recall", "Mean recall of recent real queries.", recalls);
}

void ExportLog(const v1::ClusterStatus& status) {
  SetGauge("log_position", "The durable end of the change log.", status.log_position());
  const auto export_by_node = [&](const std::string& name, const std::string& help,
                                  uint64_t (v1::NodeStatus::*get_value)() const) {
    std::map<prometheus::Labels, double> values;
    for (const v1::NodeStatus& node : status.nodes()) {
      if (node.live()) values[{{"node", node.name()}}] = static_cast<double>((node.*get_value)());
    }
    ReplaceGauges("lockstep_controller_" + name, help, values);
  };
  export_by_node("node_log_lag", "Log entries that a node lacks.", &v1::NodeStatus::log_lag);
  export_by_node("node_live_bytes", "Index memory that holds changes.",
                 &v1::NodeStatus::live_bytes);
  export_by_node("node_log_disk_bytes", "The size of a node's copy of the log.",
                 &v1::NodeStatus::log_disk_bytes);
  std::map<prometheus::Labels, double> probe_counts;
  for (const v1::SpaceStatus& space : status.spaces())
    probe_counts[{{"space", space.name()}}] = space.probe_count();
  ReplaceGauges("lockstep_controller_space_probes", "The probes of each space.", probe_counts);
}

}  // namespace

void RecordTableChange(const internal::RoutingTable& before, const internal::RoutingTable& after) {
  GetCounter("lockstep_controller_table_writes_total", "Routing tables committed.").Increment();
  for (const internal::NodeEntry& node : after.nodes()) {
    const internal::NodeEntry* earlier = cluster::FindNode(before, node.name());
    if (earlier != nullptr && earlier->suspect() == node.suspect()) continue;
    spdlog::info("node {:?} is {}", node.name(), node.suspect() ? "missing" : "live");
  }
  RecordAssignmentChanges(after);
  for (const internal::VersionEntry& active : after.active_versions()) {
    if (active.activation_epoch() <= before.epoch()) continue;
    spdlog::info("epoch {} activates version {:?} of alias {}", active.activation_epoch(),
                 active.name(), cluster::GetAliasName(active));
  }
  RecordRolloutChanges(before.controller(), after.controller());
}

void ExportStatus(const v1::ClusterStatus& status) {
  SetGauge("leader", "1 on the elected controller.", status.leader().empty() ? 0 : 1);
  SetGauge("epoch", "The cluster's epoch.", status.epoch());
  const auto live_count = std::ranges::count_if(status.nodes(), &v1::NodeStatus::live);
  SetGauge("nodes", "Known nodes.", live_count, {{"state", "live"}});
  SetGauge("nodes", "Known nodes.", status.nodes_size() - live_count, {{"state", "missing"}});
  SetGauge("routers", "Routers that hold a lease.", status.routers_size());
  SetGauge("min_replicas", "The value of --min-replicas.", status.min_replicas());
  std::vector<uint32_t> replica_counts;
  for (const v1::AliasStatus& alias : status.aliases()) {
    if (alias.has_active()) replica_counts.push_back(alias.active().min_serving_replica_count());
  }
  SetGauge("min_serving_replicas", "Serving replicas of the active shard that has the fewest.",
           replica_counts.empty() ? 0 : std::ranges::min(replica_counts));
  SetGauge("fallback_qps", "Queries answered by the previous version.", status.fallback_qps());
  SetGauge("peak_qps", "The highest query rate of the last 24 hours.", status.peak_qps());
  SetGauge("blocked_ids", "The size of the blocklist.", status.blocked_id_count());
  ExportProblems(status);
  ExportVersions(status);
  ExportLog(status);
  SetGauge("warnings", "Warnings in the cluster status.", status.warnings_size());
  for (int number = v1::ROLLOUT_PHASE_VALIDATING; number <= v1::RolloutPhase_MAX; ++number) {
    const auto phase = static_cast<v1::RolloutPhase>(number);
    const auto is_in_phase = [&](const v1::AliasStatus& alias) {
      return alias.rollout().phase() == phase;
    };
    SetGauge("rollout_phase", "1 for the phase of the latest rollout of each alias.",
             std::ranges::any_of(status.aliases(), is_in_phase) ? 1 : 0,
             {{"kind", "full"}, {"phase", GetEnumName(phase)}});
    // An alert on an increase needs the series to exist beforehand.
    GetPhaseCounter(phase);
  }
}

}  // namespace lockstep::controller

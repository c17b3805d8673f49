#include "controller/core/status/status.h"

#include <algorithm>

#include "common/median.h"
#include "common/status.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/capacity_gate.h"
#include "controller/core/rollouts/lineage.h"
#include "controller/core/rollouts/versions.h"
#include "controller/core/status/log_state.h"
#include "controller/core/status/problems.h"
#include "version/column_schema.h"

namespace lockstep::controller {
namespace {

v1::VersionStatus DescribeVersion(const Snapshot& snapshot, const internal::VersionEntry& version) {
  v1::VersionStatus status;
  status.set_version(version.name());
  status.set_space(version.space());
  status.set_dimension(version.dimension());
  status.set_shard_count(version.segments_size());
  status.set_item_count(version.item_count());
  status.set_id_type(std::string(version::GetIdTypeName(version.columns().id_type())));
  for (const internal::AttributeSchema& attribute : version.columns().attributes()) {
    (*status.mutable_attributes())[attribute.name()] = attribute.type();
  }
  status.set_metric(version.metric());
  status.set_index_type(version.index_type());
  status.set_index_bytes(SumIndexBytes(version));
  if (version.has_recall()) {
    v1::RecallStatus& recall = *status.mutable_recall();
    recall.set_target(version.recall().target());
    recall.set_mean(version.recall().mean());
    recall.set_first_percentile(version.recall().first_percentile());
    recall.set_worst_shard(version.recall().worst_shard());
  }
  status.set_fallback_reason(version.fallback_reason());
  status.set_cpu_seconds_per_query(EstimateCpuSecondsPerQuery(snapshot.reports, version));
  status.set_activation_epoch(version.activation_epoch());
  status.set_min_serving_replica_count(
      std::ranges::min(CountServingReplicas(*snapshot.table, snapshot.reports, version)));
  status.set_missing_vector_count(
      CountMissingVectors(*snapshot.table, snapshot.reports, version).count);
  status.set_export_log_position(version.export_log_position());
  return status;
}

v1::AliasStatus DescribeAlias(const Snapshot& snapshot, const cluster::Alias& alias,
                              const Progress& progress) {
  v1::AliasStatus status;
  status.set_alias(alias.GetName());
  if (alias.HasActive()) *status.mutable_active() = DescribeVersion(snapshot, alias.GetActive());
  if (alias.HasPrevious())
    *status.mutable_previous() = DescribeVersion(snapshot, alias.GetPrevious());
  if (alias.HasStaged()) *status.mutable_next() = DescribeVersion(snapshot, alias.GetStaged());
  for (const v1::Rollout& rollout : alias.GetTable().controller().rollouts()) {
    if (cluster::GetAliasName(rollout) != alias.GetName()) continue;
    *status.mutable_rollout() = DescribeRollout(rollout, progress);
    // An aborted validation is listed after the pending rollout.
    if (rollout.phase() < v1::ROLLOUT_PHASE_ACTIVE) break;
  }
  return status;
}

// An alias whose first rollout was rejected does not exist, so it cannot show that rollout.
void AddRejectedAlias(const internal::RoutingTable& table, v1::ClusterStatus& status) {
  if (table.controller().rollouts().empty()) return;
  const v1::Rollout& rollout = *table.controller().rollouts().rbegin();
  if (rollout.phase() != v1::ROLLOUT_PHASE_REJECTED ||
      cluster::FindByAlias(status.aliases(), cluster::GetAliasName(rollout)) != nullptr) {
    return;
  }
  v1::RefusedRollout& refusal = *status.add_refused_rollouts();
  refusal.set_command("rollout");
  refusal.set_alias(std::string(cluster::GetAliasName(rollout)));
  refusal.set_version(rollout.version());
  refusal.set_time_ms(rollout.start_time_ms());
  refusal.set_reason(rollout.reason());
}

void DescribeSpaces(const internal::LogState& log, v1::ClusterStatus& status) {
  for (const auto& [name, space] : log.spaces()) {
    v1::SpaceStatus& entry = *status.add_spaces();
    entry.set_name(name);
    entry.set_dimension(space.dimension());
    entry.set_probe_count(space.probe_values_size() / std::max(space.dimension(), 1U));
    entry.set_unverified(space.is_unverified());
  }
  std::ranges::sort(*status.mutable_spaces(), {}, &v1::SpaceStatus::name);
}

v1::ReplicaState GetReplicaState(const internal::Assignment& assignment, bool live,
                                 const internal::ReplicaReport* replica) {
  if (!live) return v1::REPLICA_STATE_DOWN;
  if (assignment.draining()) return v1::REPLICA_STATE_DRAINING;
  switch (replica == nullptr ? internal::REPLICA_STATE_FETCHING : replica->state()) {
    case internal::REPLICA_STATE_LOADING:
      return v1::REPLICA_STATE_LOADING;
    case internal::REPLICA_STATE_WARMING:
      return v1::REPLICA_STATE_WARMING;
    case internal::REPLICA_STATE_WARM:
      return assignment.routable() ? v1::REPLICA_STATE_SERVING : v1::REPLICA_STATE_WARM;
    case internal::REPLICA_STATE_FAILED:
      return v1::REPLICA_STATE_FAILED;
    default:
      return v1::REPLICA_STATE_FETCHING;
  }
}

using VersionIndexes = std::vector<std::pair<std::string, ShardsByDigest>>;

void DescribeReplicas(const internal::NodeEntry& node, const internal::NodeReport* report,
                      const VersionIndexes& versions, v1::NodeStatus& status) {
  for (const auto& [version_name, shards] : versions) {
    for (const internal::Assignment& assignment : node.assignments()) {
      const auto shard = shards.find(assignment.segment_digest());
      if (shard == shards.end()) continue;
      const internal::ReplicaReport* replica =
          report == nullptr ? nullptr : FindReplicaReport(*report, assignment);
      v1::ReplicaStatus& entry =
          *(assignment.is_auxiliary() ? status.add_auxiliary_replicas() : status.add_replicas());
      entry.set_version(version_name);
      entry.set_shard(shard->second);
      entry.set_state(GetReplicaState(assignment, report != nullptr, replica));
      entry.set_routable(assignment.routable() && !assignment.draining());
      if (replica != nullptr) entry.set_error(replica->error());
    }
  }
}

v1::NodeStatus DescribeNode(const internal::NodeEntry& node, const Snapshot& snapshot,
                            const VersionIndexes& versions) {
  v1::NodeStatus status;
  const internal::NodeReport* report = FindLiveReport(snapshot.reports, node.name());
  status.set_name(node.name());
  status.set_zone(node.zone());
  status.set_live(report != nullptr);
  status.set_draining(node.draining());
  status.set_index_memory_limit_bytes(node.index_memory_limit_bytes());
  if (report != nullptr) {
    // The table may still have the limit of an earlier report.
    status.set_index_memory_limit_bytes(report->index_memory_limit_bytes());
    status.set_index_bytes(report->index_bytes());
    status.set_peak_index_bytes(report->peak_index_bytes());
    status.set_resident_set_bytes(report->resident_set_bytes());
    status.set_fetched_segment_count(report->fetched_segment_count());
    const uint64_t position = report->log().end().position();
    status.set_log_position(position);
    status.set_log_lag(std::max(snapshot.log->history().end().position(), position) - position);
    status.set_live_bytes(report->live_bytes());
    status.set_log_disk_bytes(report->log().disk_bytes());
    status.set_disk_full(report->is_disk_full());
  }
  DescribeReplicas(node, report, versions, status);
  return status;
}

void DescribeRouters(const Snapshot& snapshot, v1::ClusterStatus& status) {
  const internal::RoutingTable& table = *snapshot.table;
  for (const auto& [name, report] : snapshot.reports.routers) {
    v1::RouterStatus& router = *status.add_routers();
    router.set_name(name);
    router.set_grpc_address(report->grpc_address());
    router.set_epoch_confirmed(report->table_number() >=
                               table.controller().activation_table_number());
    router.set_blocklist_confirmed(report->log().takedown_position() >=
                                   snapshot.log->history().takedown_position());
    router.set_query_qps(report->query_qps());
    router.set_fallback_qps(report->fallback_qps());
    router.set_p99_ms(report->p99_seconds() * 1e3);
    router.set_failed_qps(report->failed_qps());
    router.set_wrong_space_qps(report->wrong_space_qps());
    router.set_rejected_qps(report->rejected_qps());
    status.set_failed_qps(status.failed_qps() + report->failed_qps());
    status.set_wrong_space_qps(status.wrong_space_qps() + report->wrong_space_qps());
    status.set_rejected_qps(status.rejected_qps() + report->rejected_qps());
    status.set_query_qps(status.query_qps() + report->query_qps());
    status.set_fallback_qps(status.fallback_qps() + report->fallback_qps());
  }
  for (const internal::MissingRouter& missing : table.controller().missing_routers()) {
    v1::RouterStatus& router = *status.add_missing_routers();
    router.set_name(missing.name());
    router.set_grpc_address(missing.grpc_address());
  }
}

}  // namespace

double EstimateCpuSecondsPerQuery(const Reports& reports, const internal::VersionEntry& version) {
  std::vector<double> costs;
  for (const auto& [name, report] : reports.nodes) {
    const internal::ManifestReport* manifest = FindManifestReport(*report, version);
    if (manifest == nullptr || manifest->cpu_seconds_per_shard_query() == 0) continue;
    costs.push_back(manifest->cpu_seconds_per_shard_query() * version.segments_size());
  }
  return costs.empty() ? 0 : ComputeMedian(std::move(costs));
}

v1::ClusterStatus DescribeCluster(const Snapshot& snapshot, const CoreOptions& options,
                                  const Progress& progress, bool omit_replicas) {
  const internal::RoutingTable& table = *snapshot.table;
  const internal::ControllerState& state = table.controller();
  v1::ClusterStatus status;
  status.set_epoch(table.epoch());
  for (const cluster::Alias& alias : cluster::ListAliases(table))
    *status.add_aliases() = DescribeAlias(snapshot, alias, progress);
  CopyDefaultAlias(status);
  if (status.has_rollout()) *status.mutable_full_rollout() = status.rollout();
  VersionIndexes versions;
  for (const internal::VersionEntry* version : cluster::ListVersions(table)) {
    if (!omit_replicas) versions.emplace_back(version->name(), IndexShards(*version));
  }
  for (const internal::NodeEntry& node : table.nodes()) {
    *status.add_nodes() = DescribeNode(node, snapshot, versions);
  }
  DescribeRouters(snapshot, status);
  *status.mutable_history() = state.history();
  for (v1::Activation& activation : *status.mutable_history())
    activation.set_alias(std::string(cluster::GetAliasName(activation)));
  // 0 until the leader has read the log. The nodes and the table may lag acknowledged writes.
  status.set_log_position(snapshot.log->history().end().position());
  AddRejectedAlias(table, status);
  DescribeSpaces(*snapshot.log, status);
  status.set_cluster_name(table.cluster_name());
  status.set_peak_qps(GetPeakLoad(state, snapshot.wall_time_ms).qps());
  if (!omit_replicas && status.peak_qps() > 0) DescribeCapacity(snapshot, options, status);
  status.set_cluster_id(table.cluster_id());
  status.set_table_number(table.number());
  status.set_replicas(options.placement.replicas);
  status.set_min_replicas(options.placement.min_replicas);
  AddClusterProblems(snapshot, progress, status);
  return status;
}

void CopyDefaultAlias(v1::ClusterStatus& status) {
  const v1::AliasStatus& alias = status.aliases(0);
  if (alias.has_active()) *status.mutable_active() = alias.active();
  if (alias.has_previous()) *status.mutable_previous() = alias.previous();
  if (alias.has_next()) *status.mutable_next() = alias.next();
  if (alias.has_rollout()) *status.mutable_rollout() = alias.rollout();
  *status.mutable_live_recall() = alias.live_recall();
}

v1::Rollout DescribeRollout(v1::Rollout rollout, const Progress& progress) {
  rollout.set_alias(std::string(cluster::GetAliasName(rollout)));
  if (const auto found = progress.rollouts.find(rollout.alias());
      found != progress.rollouts.end() && !HasEnded(rollout)) {
    rollout.set_waiting_for(found->second.waiting_for);
    rollout.set_warm_replica_count(found->second.warm_replica_count);
    rollout.set_planned_replica_count(found->second.planned_replica_count);
  }
  return rollout;
}

v1::ListReferencesResponse ListStoreReferences(const internal::RoutingTable& table) {
  v1::ListReferencesResponse response;
  for (const internal::VersionEntry* version : cluster::ListRetainedVersions(table)) {
    if (std::ranges::count(response.versions(), version->name()) > 0) continue;
    response.add_versions(version->name());
    response.add_blob_digests(version->manifest().digest());
  }
  // These are kept if they exist. They were unprotected while another build was active.
  for (const cluster::Alias& alias : cluster::ListAliases(table)) {
    for (const std::string& name : ListRollbackTargets(alias)) {
      if (std::ranges::count(response.versions(), name) == 0)
        response.add_validating_versions(name);
    }
  }
  return response;
}

}  // namespace lockstep::controller

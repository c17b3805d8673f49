#include "controller/core/rollouts/rollout.h"

#include <algorithm>
#include <utility>

#include "change_log/schema/version_fit.h"
#include "common/units.h"
#include "controller/core/nodes/assignments.h"
#include "controller/core/nodes/live_reserve.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/activation_position.h"
#include "controller/core/rollouts/capacity_gate.h"
#include "controller/core/rollouts/served_columns.h"
#include "controller/core/rollouts/versions.h"
#include "controller/core/status/log_state.h"

namespace lockstep::controller {
namespace {

constexpr const char* kStoreWait = "the store to accept writes";

// Returns the first replica report for which `describe` returns a description.
template <typename Describer>
std::string DescribeFirstReplica(const TableUpdate& update, const Describer& describe) {
  for (const internal::NodeEntry& node : update.table.nodes()) {
    const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
    if (report == nullptr) continue;
    for (const internal::Assignment& assignment : node.assignments()) {
      const internal::ReplicaReport* replica = FindReplicaReport(*report, assignment);
      if (replica == nullptr || assignment.draining()) continue;
      if (std::string text = describe(node, *replica); !text.empty()) return text;
    }
  }
  return "";
}

// Returns why the staged version must not become active, or nothing.
std::string FindRejection(const TableUpdate& update, const v1::Rollout& rollout) {
  const internal::VersionEntry& version = update.GetAlias().GetStaged();
  const ShardsByDigest staged = IndexShards(version);
  const ShardsByDigest active = IndexShards(update.GetAlias().GetActive());
  std::string failure = DescribeFirstReplica(
      update, [&](const internal::NodeEntry& node, const internal::ReplicaReport& replica) {
        const auto shard = staged.find(replica.segment_digest());
        if (replica.state() != internal::REPLICA_STATE_FAILED || shard == staged.end() ||
            active.contains(replica.segment_digest())) {
          return std::string();
        }
        return fmt::format("shard {} failed on node {}: {}", shard->second, node.name(),
                           replica.error());
      });
  if (!failure.empty() || rollout.options().force() ||
      rollout.phase() != v1::ROLLOUT_PHASE_STAGING) {
    return failure;
  }
  return std::string(CheckCapacity(update, version).message());
}

std::string DescribeFreeze(const internal::RoutingTable& table) {
  if (!IsFrozen(table)) return "";
  return fmt::format("nodes in more than one zone to return or be removed: {}",
                     FormatNames(ListMissingNodes(table)));
}

// Returns what the planner waits for, or nothing if it has settled.
std::string DescribePlan(const TableUpdate& update, const PlanResult& plan) {
  if (IsFrozen(update.table)) return DescribeFreeze(update.table);
  if (plan.shortfall.replica_count > 0) {
    const std::vector<std::string> missing_nodes = ListMissingNodes(update.table);
    return fmt::format("{} of index memory for {} replicas{}{}",
                       FormatSize(plan.shortfall.size_bytes), plan.shortfall.replica_count,
                       missing_nodes.empty() ? "" : ", or the return of ",
                       FormatNames(missing_nodes));
  }
  if (plan.settled) return "";
  // Loads then wait for the memory of the draining replicas, which is no error.
  if (IsUnloading(update)) return "replicas to drain";
  const std::string error = DescribeFirstReplica(
      update, [](const internal::NodeEntry& node, const internal::ReplicaReport& replica) {
        return replica.error().empty() ? ""
                                       : fmt::format(" ({}: {})", node.name(), replica.error());
      });
  return fmt::format("replicas to become warm{}", error);
}

void CountProgress(const Placement& placement, RolloutProgress& progress) {
  const uint32_t required_count = placement.HasStagedVersion() ? placement.GetPolicy().min_replicas
                                                               : placement.GetTargetCount();
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (!placement.IsGoal(segment)) continue;
    if (placement.HasStagedVersion() && placement.IsInUse(segment)) continue;
    progress.warm_replica_count += placement.CountServing(segment);
    progress.planned_replica_count += std::max(required_count, placement.CountHeld(segment));
  }
}

// Returns what `version` lacks to have `required_counts` serving replicas, by shard.
std::string DescribeMissingReplicas(const TableUpdate& update,
                                    const internal::VersionEntry& version,
                                    const std::vector<uint32_t>& required_counts) {
  const std::vector<uint32_t> counts = CountServingReplicas(update.table, update.reports, version);
  for (size_t shard = 0; shard < counts.size(); ++shard) {
    if (counts[shard] >= required_counts[shard]) continue;
    return fmt::format("{} warm replicas of shard {}, which has {}", required_counts[shard], shard,
                       counts[shard]);
  }
  return "";
}

// A return to the resident `version` needs no more replicas than the active version has, and waits
// only for loads in progress: the memory for other replicas is free only after the activation.
std::vector<uint32_t> CountReplicasForReturn(const TableUpdate& update,
                                             const internal::VersionEntry& version) {
  uint32_t max_count = update.options.placement.min_replicas;
  const std::vector<uint32_t> active_counts =
      CountServingReplicas(update.table, update.reports, update.GetAlias().GetActive());
  for (const uint32_t count : active_counts) max_count = std::min(max_count, count);
  const std::optional<NodeIndex> lagging_node =
      update.observations.FindLaggingNode(update.table, update.now);
  const ShardsByDigest shards = IndexShards(version);
  std::vector<uint32_t> counts(version.segments_size());
  for (NodeIndex index = 0; std::cmp_less(index, update.table.nodes_size()); ++index) {
    const internal::NodeEntry& node = update.table.nodes(static_cast<int>(index));
    if (node.suspect() || index == lagging_node) continue;
    for (const internal::Assignment& assignment : node.assignments()) {
      const auto shard = shards.find(assignment.segment_digest());
      if (shard != shards.end() && !assignment.draining()) ++counts[shard->second];
    }
  }
  // A shared segment loads through the active version, so not at all if that version is unreadable.
  const ShardsByDigest active_shards = IndexShards(update.GetAlias().GetActive());
  for (const auto& [digest, shard] : shards) {
    const auto shared = active_shards.find(digest);
    const bool is_unavailable = shared != active_shards.end() && active_counts[shared->second] == 0;
    const auto has_loaded_version = [&](const auto& entry) {
      return IsShardComplete(*entry.second, version, shard);
    };
    counts[shard] = is_unavailable && std::ranges::any_of(update.reports.nodes, has_loaded_version)
                        ? 0
                        : std::max(1U, std::min(counts[shard], max_count));
  }
  return counts;
}

std::string DescribeUnpreparedRouters(const TableUpdate& update,
                                      const internal::VersionEntry& version) {
  const std::optional<NodeIndex> lagging_node =
      update.observations.FindLaggingNode(update.table, update.now);
  std::vector<std::string> names;
  for (const auto& [name, router] : update.reports.routers) {
    // A lagging server's router turns unready at the activation, and its clients use the others.
    if (lagging_node && update.table.epoch() > 0 && update.reports.routers.size() > 1 &&
        update.table.nodes(static_cast<int>(*lagging_node)).name() == name) {
      continue;
    }
    if (std::ranges::count(router->prepared_manifest_digests(), version.manifest().digest()) == 0) {
      names.push_back(name);
    }
  }
  if (names.empty()) return "";
  return fmt::format("routers to load the version and connect: {}", FormatNames(names));
}

// Returns what keeps the rollout's version from being activated now.
std::string DescribeStagingWait(const TableUpdate& update, const std::string& plan_waiting_for) {
  if (!plan_waiting_for.empty()) return plan_waiting_for;
  const internal::VersionEntry& version = GetTargetVersion(update.GetAlias());
  return DescribeMissingReplicas(
      update, version,
      update.GetAlias().HasStaged()
          ? std::vector(version.segments_size(), update.options.placement.min_replicas)
          : CountReplicasForReturn(update, version));
}

// Each removal of a vector after `counted_position` may remove one more item. Returns the value of
// VectorRemovals.count that allows `spare_count` of them, or nothing if the log may have more.
std::optional<uint64_t> FindMaxRemovalCount(const TableUpdate& update, const std::string& space,
                                            uint64_t counted_position, uint64_t spare_count) {
  const auto counted = update.observations.FindVectorRemovalCount(space, counted_position);
  if (!counted) return std::nullopt;
  const uint64_t max_count = *counted + std::min(spare_count, UINT64_MAX - *counted);
  if (update.observations.FindVectorRemovalCount(space, UINT64_MAX) > max_count)
    return std::nullopt;
  return max_count;
}

// Returns what the activation waits for if too many items lack a vector, and otherwise nothing. A
// rollout that `activate` has released is held again, once the counts include the writes before
// that command. Sets `max_removal_count` as in VersionEntry.
std::string ApplyMissingVectorLimit(TableUpdate& update, v1::Rollout& rollout,
                                    std::optional<uint64_t>& max_removal_count) {
  const internal::VersionEntry& version = GetTargetVersion(update.GetAlias());
  if (rollout.rollback()) return "";
  const MissingVectors missing =
      CountRemovedItems(update.table, update.reports, version, update.GetAlias().GetActive());
  const uint64_t max_count = rollout.options().max_missing_vectors();
  const bool is_outdated = missing.log_position < rollout.release_log_position();
  if (missing.count <= max_count) {
    // In its own space, a write removes the item from the active version too.
    bool is_lagging = false;
    if (version.space() != update.GetAlias().GetActive().space()) {
      max_removal_count = FindMaxRemovalCount(update, version.space(), missing.log_position,
                                              max_count - missing.count);
      is_lagging = !max_removal_count;
    }
    return is_outdated || is_lagging ? "the nodes to count the missing vectors of the last writes"
                                     : "";
  }
  const std::string details = fmt::format(
      "{} items in space {}, more than --max-missing-vectors={}; `missing-vectors --space {}` "
      "lists them",
      missing.count, version.space(), max_count, version.space());
  if (!rollout.has_release_log_position() || is_outdated)
    return "the missing vectors of " + details;
  rollout.clear_release_log_position();
  rollout.mutable_options()->set_hold(true);
  rollout.set_reason("vectors are missing for " + details);
  update.must_be_logged = true;
  return "the activate command";
}

// Replaces the count of a refused activation once it no longer applies. The reason stays non-empty,
// because the refused command may not have read it yet.
void UpdateHoldReason(TableUpdate& update, v1::Rollout& rollout) {
  if (rollout.reason().empty()) return;
  const MissingVectors missing =
      CountRemovedItems(update.table, update.reports, GetTargetVersion(update.GetAlias()),
                        update.GetAlias().GetActive());
  if (missing.count <= rollout.options().max_missing_vectors())
    rollout.set_reason("the vectors that the last `activate` lacked have been written since");
}

std::string AdvanceStaging(TableUpdate& update, v1::Rollout& rollout,
                           const std::string& plan_waiting_for) {
  if (std::string waiting_for = DescribeStagingWait(update, plan_waiting_for); !waiting_for.empty())
    return waiting_for;
  rollout.set_phase(v1::ROLLOUT_PHASE_STAGED);
  if (rollout.options().hold()) {
    UpdateHoldReason(update, rollout);
    return "the activate command";
  }
  if (!update.is_log_writable) return kStoreWait;
  std::optional<uint64_t> max_removal_count;
  if (std::string waiting_for = ApplyMissingVectorLimit(update, rollout, max_removal_count);
      !waiting_for.empty()) {
    return waiting_for;
  }
  // No router is prepared for a version with a shard that loads only after the activation.
  const internal::VersionEntry& version = GetTargetVersion(update.GetAlias());
  if (std::string waiting_for = DescribeUnpreparedRouters(update, version);
      !waiting_for.empty() &&
      std::ranges::min(CountServingReplicas(update.table, update.reports, version)) > 0) {
    return waiting_for;
  }
  if (std::string waiting_for = DescribePositionWait(update); !waiting_for.empty())
    return waiting_for;
  ActivateVersion(update, rollout);
  auto& active = *cluster::FindByAlias(*update.table.mutable_active_versions(), update.alias_name);
  active.clear_max_vector_removal_count();
  if (max_removal_count) active.set_max_vector_removal_count(*max_removal_count);
  return "routers to confirm the epoch";
}

// With no router under a lease, the others learn the epoch from a node.
bool HasReceivedActivation(const TableUpdate& update) {
  const auto has_table = [&](const auto& entry) {
    return entry.second->table_number() >= update.GetState().activation_table_number();
  };
  return std::ranges::any_of(update.reports.routers, has_table) ||
         std::ranges::any_of(update.reports.nodes, has_table);
}

// A table is read from etcd or the store, so its staged version and its pending rollout are not
// assumed to match. The one that lacks the other is dropped.
void DropUnmatchedRollout(TableUpdate& update) {
  v1::Rollout* pending = FindPendingRollout(update);
  if (pending == nullptr)
    return cluster::EraseByAlias(*update.table.mutable_staged_versions(), update.alias_name);
  const internal::VersionEntry& version = GetTargetVersion(update.GetAlias());
  if (version.name() != pending->version() || version.segments().empty()) {
    FailRollout(update, *pending, v1::ROLLOUT_PHASE_REJECTED,
                "the routing table does not list its version");
  }
}

// Applies the changes that alter which versions the planner sees. Returns what they wait for.
std::string UpdateVersions(TableUpdate& update) {
  DropUnmatchedRollout(update);
  AdvanceRetentionClock(update);
  // For a held version, `activate` reports this.
  if (v1::Rollout* pending = FindPendingRollout(update);
      pending != nullptr && !pending->options().hold()) {
    if (const absl::Status status = CheckPendingVersionFits(update); !status.ok()) {
      if (!update.is_log_writable) return kStoreWait;
      FailRollout(update, *pending, v1::ROLLOUT_PHASE_REJECTED, std::string(status.message()));
    }
  }
  v1::Rollout* rollout = FindOpenRollout(update);
  if (rollout != nullptr && update.GetAlias().HasStaged()) {
    if (const std::string reason = FindRejection(update, *rollout); !reason.empty()) {
      if (!update.is_log_writable) return kStoreWait;
      FailRollout(update, *rollout, v1::ROLLOUT_PHASE_REJECTED, reason);
    }
  } else if (rollout != nullptr && rollout->phase() != v1::ROLLOUT_PHASE_ACTIVE) {
    // A return to the resident version is activated before planning, so that the planner
    // gives priority to the replicas of the version that is then active.
    if (rollout->epoch() == 0)
      return AdvanceStaging(update, *rollout, DescribeFreeze(update.table));
    const std::vector<std::string> routers =
        ListUnconfirmedRouters(update.GetState().activation_table_number(), update.reports);
    if (!routers.empty()) {
      return fmt::format("routers to confirm the epoch: {}", FormatNames(routers));
    }
    if (!HasReceivedActivation(update)) return "a router or a node to receive the epoch";
    rollout->set_phase(v1::ROLLOUT_PHASE_ACTIVE);
  }
  if (IsFrozen(update.table) || !update.GetAlias().HasPrevious()) return "";
  // A pending append may hold a rollback to the previous version.
  return update.is_log_writable ? ApplyRetention(update) : kStoreWait;
}

// `plan_waiting_for` is empty if the planner has nothing left to do for `rollout`.
void AdvancePhase(TableUpdate& update, v1::Rollout& rollout, const std::string& plan_waiting_for,
                  RolloutProgress& progress) {
  if (!progress.waiting_for.empty()) return;
  progress.waiting_for = plan_waiting_for;
  if (rollout.epoch() == 0) {
    progress.waiting_for = AdvanceStaging(update, rollout, plan_waiting_for);
  } else if (plan_waiting_for.empty()) {
    if (!update.is_log_writable) {
      progress.waiting_for = kStoreWait;
      return;
    }
    rollout.set_phase(v1::ROLLOUT_PHASE_COMPLETE);
    update.must_be_logged = true;
  }
}

// Returns the aliases in the order in which they load: rollbacks, then the older rollouts.
std::vector<std::string> OrderAliases(const internal::RoutingTable& table) {
  std::vector<std::string> names;
  const auto add_name = [&](std::string_view name) {
    if (std::ranges::find(names, name) == names.end()) names.emplace_back(name);
  };
  for (const bool is_rollback : {true, false}) {
    for (const v1::Rollout& rollout : table.controller().rollouts()) {
      if (!HasEnded(rollout) && rollout.rollback() == is_rollback)
        add_name(cluster::GetAliasName(rollout));
    }
  }
  for (const cluster::Alias& alias : cluster::ListAliases(table)) add_name(alias.GetName());
  return names;
}

// Gives up one of the reserves that may keep a staged version from fitting. Returns false if none
// is left.
bool ReduceMemoryReserves(TableUpdate& update) {
  auto* staged = cluster::FindByAlias(*update.table.mutable_staged_versions(), update.alias_name);
  internal::ControllerState& state = update.GetMutableState();
  if (staged != nullptr && staged->memory_share() > 0) {
    staged->clear_memory_share();
  } else if (state.live_reserve_bytes() > 0) {
    state.set_live_reserve_bytes(0);
  } else if (state.has_live_reserve_bytes()) {
    state.clear_live_reserve_bytes();
  } else {
    return false;
  }
  return true;
}

// A rollback waits, because the active version is the one that its operator distrusts.
void RejectLastingShortfall(TableUpdate& update, const Shortfall& shortfall) {
  v1::Rollout* rollout = FindPendingRollout(update);
  if (rollout == nullptr || rollout->rollback() || rollout->phase() != v1::ROLLOUT_PHASE_STAGING ||
      !update.is_log_writable) {
    return;
  }
  if (const std::string reason = DescribeLastingShortfall(update, shortfall); !reason.empty())
    FailRollout(update, *rollout, v1::ROLLOUT_PHASE_REJECTED, reason);
}

// A rollback does not wait for prefetches.
bool WaitsForPrefetches(TableUpdate& update) {
  const v1::Rollout* rollout = FindPendingRollout(update);
  return rollout != nullptr && !rollout->rollback() &&
         std::ranges::any_of(update.table.nodes(), [&](const internal::NodeEntry& node) {
           const internal::NodeReport* report = FindLiveReport(update.reports, node.name());
           return report != nullptr && report->is_prefetching();
         });
}

// Plans the replicas of the alias. With `is_queued`, it starts only repairs.
PlanResult PlanReplicas(TableUpdate& update, CachingPlanner& planner, bool is_queued,
                        RolloutProgress& progress) {
  Placement placement = ReadPlacement(update);
  if (!IsFrozen(update.table)) EvictForLiveReserve(update, placement);
  const PlanResult plan = planner.PlanNextWave(
      placement, {.frozen = IsFrozen(update.table),
                  .unloading = is_queued || IsUnloading(update),
                  .prefetching = WaitsForPrefetches(update),
                  .lagging_node = update.observations.FindLaggingNode(update.table, update.now)});
  WritePlacement(placement, update);
  if (update.GetAlias().HasVersions())
    update.table.set_replica_count(placement.GetPolicy().replicas);
  // The shortfall that a missing node causes ends with its return.
  if (plan.shortfall.replica_count > 0 &&
      std::ranges::none_of(update.table.nodes(), &internal::NodeEntry::suspect)) {
    if (!ReduceMemoryReserves(update)) RejectLastingShortfall(update, plan.shortfall);
  } else if (plan.settled) {
    RaiseLiveReserve(update, placement);
    RejectLastingShortfall(update, MeasureReplayShortfall(update, placement));
  }
  if (FindOpenRollout(update) != nullptr) CountProgress(placement, progress);
  if (plan.settled && !placement.HasStagedVersion() && !IsFrozen(update.table)) {
    progress.repair_shortfall_bytes =
        MeasureShortfall(placement, placement.GetTargetCount()).size_bytes;
  }
  return plan;
}

}  // namespace

bool HasEnded(const v1::Rollout& rollout) { return rollout.phase() >= v1::ROLLOUT_PHASE_COMPLETE; }

v1::Rollout* FindOpenRollout(TableUpdate& update) {
  auto& rollouts = *update.GetMutableState().mutable_rollouts();
  const auto rollout = std::ranges::find_if(rollouts, [&](const v1::Rollout& entry) {
    return !HasEnded(entry) && cluster::GetAliasName(entry) == update.alias_name;
  });
  return rollout == rollouts.end() ? nullptr : &*rollout;
}

v1::Rollout* FindPendingRollout(TableUpdate& update) {
  v1::Rollout* rollout = FindOpenRollout(update);
  return rollout != nullptr && rollout->epoch() == 0 ? rollout : nullptr;
}

const internal::VersionEntry& GetPendingVersion(TableUpdate& update) {
  return FindPendingRollout(update) == nullptr ? internal::VersionEntry::default_instance()
                                               : GetTargetVersion(update.GetAlias());
}

absl::Status CheckPendingVersionFits(TableUpdate& update) {
  const v1::Rollout* pending = FindPendingRollout(update);
  if (pending == nullptr) return absl::OkStatus();
  return change_log::CheckRolloutFits(update.log.schema(), GetPendingVersion(update), *pending);
}

void FailRollout(TableUpdate& update, v1::Rollout& rollout, v1::RolloutPhase phase,
                 const std::string& reason) {
  rollout.set_phase(phase);
  rollout.set_reason(reason);
  rollout.clear_release_log_position();
  cluster::EraseByAlias(*update.table.mutable_staged_versions(), update.alias_name);
  update.must_be_logged = true;
}

void SupersedeRollout(TableUpdate& update) {
  v1::Rollout* rollout = FindOpenRollout(update);
  if (rollout == nullptr) return;
  const bool is_confirmed = rollout->phase() == v1::ROLLOUT_PHASE_ACTIVE;
  rollout->set_phase(is_confirmed ? v1::ROLLOUT_PHASE_COMPLETE : v1::ROLLOUT_PHASE_ABORTED);
  if (!is_confirmed) rollout->set_reason("withdrawn before every router had confirmed its epoch");
}

absl::Status CheckNotHeldAgain(const v1::Rollout& rollout) {
  if (HasEnded(rollout) || rollout.reason().empty()) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("version {} stays held: {}", rollout.version(), rollout.reason()));
}

Progress AdvanceRollouts(TableUpdate& update, AliasPlanners& planners) {
  const std::vector<std::string> names = OrderAliases(update.table);
  std::erase_if(planners,
                [&](const auto& entry) { return std::ranges::count(names, entry.first) == 0; });
  WidenColumns(update);
  Progress progress;
  for (const std::string& name : names) {
    update.alias_name = name;
    progress.rollouts[name].waiting_for = UpdateVersions(update);
  }
  if (names.size() > 1) RepairAcrossAliases(update);

  std::map<std::string, std::string> plan_waits;
  // Set once an alias is loading its staged version.
  std::string queue_wait;
  bool is_settled = true;
  for (const std::string& name : names) {
    update.alias_name = name;
    const v1::Rollout* rollout = FindOpenRollout(update);
    const bool is_staging = rollout != nullptr && rollout->phase() == v1::ROLLOUT_PHASE_STAGING &&
                            update.GetAlias().HasStaged();
    const bool is_queued = is_staging && !queue_wait.empty();
    const PlanResult plan =
        PlanReplicas(update, planners[name], is_queued, progress.rollouts[name]);
    is_settled &= plan.settled;
    if (rollout != nullptr) plan_waits[name] = is_queued ? queue_wait : DescribePlan(update, plan);
    if (is_staging && !is_queued && !plan.settled)
      queue_wait = fmt::format("version {} of alias {} to load", rollout->version(), name);
  }
  CompleteJoins(update, is_settled);

  for (const auto& [name, plan_wait] : plan_waits) {
    update.alias_name = name;
    if (v1::Rollout* rollout = FindOpenRollout(update))
      AdvancePhase(update, *rollout, plan_wait, progress.rollouts[name]);
  }
  return progress;
}

std::vector<std::string> ListUnconfirmedRouters(uint64_t table_number, const Reports& reports) {
  std::vector<std::string> names;
  for (const auto& [name, router] : reports.routers) {
    if (router->table_number() < table_number) names.push_back(name);
  }
  return names;
}

}  // namespace lockstep::controller

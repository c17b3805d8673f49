#include "controller/core/rollout.h"

#include <algorithm>

#include "common/units.h"
#include "controller/core/assignments.h"
#include "controller/core/capacity_gate.h"
#include "controller/core/format_check.h"
#include "controller/core/membership.h"
#include "controller/core/versions.h"

namespace lockstep::controller {
namespace {

// Returns the first replica report for which `describe` returns a description.
template <typename Describer>
std::string DescribeFirstReplica(const Draft& draft, const Describer& describe) {
  for (const internal::NodeEntry& node : draft.table.nodes()) {
    const internal::NodeReport* report = FindLiveReport(draft.reports, node.name());
    if (report == nullptr) continue;
    for (const internal::Assignment& assignment : node.assignments()) {
      const internal::ReplicaReport* replica = FindReplicaReport(*report, assignment);
      if (replica == nullptr || assignment.draining()) continue;
      if (std::string text = describe(node, *replica); !text.empty()) return text;
    }
  }
  return "";
}

// Returns why the next version must not become active, or nothing.
std::string FindRejection(const Draft& draft, const v1::Rollout& rollout) {
  if (const absl::Status status = CheckFormatSupport(draft.reports, draft.table.next());
      !status.ok()) {
    return std::string(status.message());
  }
  const ShardsByDigest next = IndexShards(draft.table.next());
  const ShardsByDigest active = IndexShards(draft.table.active());
  std::string failure = DescribeFirstReplica(
      draft, [&](const internal::NodeEntry& node, const internal::ReplicaReport& replica) {
        const auto shard = next.find(replica.segment_digest());
        if (replica.state() != internal::REPLICA_STATE_FAILED || shard == next.end() ||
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
  return std::string(CheckCapacity(draft).message());
}

std::string DescribeFreeze(const internal::RoutingTable& table) {
  if (!IsFrozen(table)) return "";
  return fmt::format("nodes in more than one zone to return or be removed: {}",
                     FormatNames(ListMissingNodes(table)));
}

// Returns what the planner waits for, or nothing if it has settled.
std::string DescribePlan(const Draft& draft, const PlanResult& plan, const Progress& progress) {
  if (IsFrozen(draft.table)) return DescribeFreeze(draft.table);
  if (plan.shortfall.replica_count > 0) {
    const std::vector<std::string> missing_nodes = ListMissingNodes(draft.table);
    return fmt::format("{} of index memory for {} replicas{}{}",
                       FormatSize(plan.shortfall.size_bytes), plan.shortfall.replica_count,
                       missing_nodes.empty() ? "" : ", or the return of ",
                       FormatNames(missing_nodes));
  }
  if (plan.settled) return "";
  const std::string error = DescribeFirstReplica(draft, [](const internal::NodeEntry& node,
                                                           const internal::ReplicaReport& replica) {
    return replica.error().empty() ? "" : fmt::format(" ({}: {})", node.name(), replica.error());
  });
  if (progress.warm_replica_count == progress.planned_replica_count && IsUnloading(draft)) {
    return "replicas to drain";
  }
  return fmt::format("replicas to become warm{}", error);
}

void CountProgress(const Placement& placement, Progress& progress) {
  const uint32_t floor =
      placement.HasNextVersion() ? placement.GetPolicy().min_replicas : placement.GetTargetCount();
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (!placement.IsGoal(segment)) continue;
    if (placement.HasNextVersion() && placement.IsInUse(segment)) continue;
    progress.warm_replica_count += placement.CountServing(segment);
    progress.planned_replica_count += std::max(floor, placement.CountHeld(segment));
  }
}

// Returns what `version` lacks to have `required_count` serving replicas of each shard.
std::string DescribeMissingReplicas(const Draft& draft, const internal::VersionEntry& version,
                                    uint32_t required_count) {
  const std::vector<uint32_t> counts = CountServingReplicas(draft.table, draft.reports, version);
  const auto fewest = std::ranges::min_element(counts);
  if (*fewest >= required_count) return "";
  return fmt::format("{} warm replicas of shard {}, which has {}", required_count,
                     fewest - counts.begin(), *fewest);
}

std::string DescribeUnpreparedRouters(const Draft& draft, const internal::VersionEntry& version) {
  std::vector<std::string> names;
  for (const auto& [name, router] : draft.reports.routers) {
    // An inherited blocklist must apply to the first query.
    const bool lacks_blocklist =
        draft.table.epoch() == 0 && router->blocklist_digest() != draft.table.blocklist().digest();
    if (lacks_blocklist ||
        std::ranges::count(router->prepared_manifest_digests(), version.manifest().digest()) == 0) {
      names.push_back(name);
    }
  }
  if (names.empty()) return "";
  return fmt::format("routers to load the version and connect: {}", FormatNames(names));
}

// Returns what keeps the rollout's version from being activated now.
std::string FindStagingObstacle(const Draft& draft, const std::string& plan_obstacle) {
  const uint32_t min_replicas = draft.options.placement.min_replicas;
  if (!plan_obstacle.empty()) return plan_obstacle;
  if (draft.table.has_next()) {
    return DescribeMissingReplicas(draft, draft.table.next(), min_replicas);
  }

  // A return to the resident version does not wait for a floor that the active one lacks too.
  const uint32_t active_count =
      std::ranges::min(CountServingReplicas(draft.table, draft.reports, draft.table.active()));
  return DescribeMissingReplicas(draft, draft.table.previous(),
                                 std::clamp(active_count, 1U, min_replicas));
}

std::string AdvanceStaging(Draft& draft, v1::Rollout& rollout, const std::string& plan_obstacle) {
  if (std::string obstacle = FindStagingObstacle(draft, plan_obstacle); !obstacle.empty()) {
    return obstacle;
  }
  rollout.set_phase(v1::ROLLOUT_PHASE_STAGED);
  if (rollout.options().hold()) return "the activate command";
  const internal::RoutingTable& table = draft.table;
  if (std::string obstacle =
          DescribeUnpreparedRouters(draft, table.has_next() ? table.next() : table.previous());
      !obstacle.empty()) {
    return obstacle;
  }
  ActivateVersion(draft, rollout);
  return "routers to confirm the epoch";
}

// With no router under a lease, the others learn the epoch from a node.
bool HasReceivedActivation(const Draft& draft) {
  const auto has_table = [&](const auto& entry) {
    return entry.second->table_number() >= draft.GetState().activation_table_number();
  };
  return std::ranges::any_of(draft.reports.routers, has_table) ||
         std::ranges::any_of(draft.reports.nodes, has_table);
}

// Applies the changes that alter which versions the planner sees. Returns what they wait for.
std::string UpdateVersions(Draft& draft) {
  v1::Rollout* rollout = FindOpenRollout(draft);
  if (rollout != nullptr && draft.table.has_next()) {
    if (const std::string reason = FindRejection(draft, *rollout); !reason.empty()) {
      FailRollout(draft, *rollout, v1::ROLLOUT_PHASE_REJECTED, reason);
    }
    return "";
  }
  if (rollout != nullptr && rollout->phase() != v1::ROLLOUT_PHASE_ACTIVE) {
    // A return to the resident version precedes planning, so that repair protects the right one.
    if (rollout->epoch() == 0) return AdvanceStaging(draft, *rollout, DescribeFreeze(draft.table));
    const std::vector<std::string> routers = ListUnconfirmedRouters(draft.table, draft.reports);
    if (!routers.empty()) {
      return fmt::format("routers to confirm the epoch: {}", FormatNames(routers));
    }
    if (!HasReceivedActivation(draft)) return "a router or a node to receive the epoch";
    rollout->set_phase(v1::ROLLOUT_PHASE_ACTIVE);
  }
  return draft.table.has_previous() && !IsFrozen(draft.table) ? ApplyRetention(draft) : "";
}

}  // namespace

bool HasEnded(const v1::Rollout& rollout) { return rollout.phase() >= v1::ROLLOUT_PHASE_COMPLETE; }

v1::Rollout* FindOpenRollout(Draft& draft) {
  for (v1::Rollout& rollout : *draft.GetMutableState().mutable_rollouts()) {
    if (!HasEnded(rollout)) return &rollout;
  }
  return nullptr;
}

void FailRollout(Draft& draft, v1::Rollout& rollout, v1::RolloutPhase phase,
                 const std::string& reason) {
  rollout.set_phase(phase);
  rollout.set_reason(reason);
  draft.table.clear_next();
}

Progress AdvanceRollout(Draft& draft, CachingPlanner& planner) {
  Progress progress{.waiting_for = UpdateVersions(draft)};

  Placement placement = ReadPlacement(draft);
  const PlanResult plan = planner.PlanNextWave(
      placement, {.frozen = IsFrozen(draft.table), .unloading = IsUnloading(draft)});
  WritePlacement(placement, draft);

  v1::Rollout* rollout = FindOpenRollout(draft);
  if (rollout == nullptr) return {};
  CountProgress(placement, progress);
  if (!progress.waiting_for.empty()) return progress;
  progress.waiting_for = DescribePlan(draft, plan, progress);
  if (rollout->epoch() == 0) {
    progress.waiting_for = AdvanceStaging(draft, *rollout, progress.waiting_for);
  } else if (progress.waiting_for.empty()) {
    rollout->set_phase(v1::ROLLOUT_PHASE_COMPLETE);
  }
  return progress;
}

std::vector<std::string> ListUnconfirmedRouters(const internal::RoutingTable& table,
                                                const Reports& reports) {
  std::vector<std::string> names;
  for (const auto& [name, router] : reports.routers) {
    if (router->table_number() < table.controller().activation_table_number()) {
      names.push_back(name);
    }
  }
  return names;
}

}  // namespace lockstep::controller

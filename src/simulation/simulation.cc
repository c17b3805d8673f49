#include "simulation/simulation.h"

#include <algorithm>
#include <array>

#include "cluster/testing/default_alias.h"
#include "controller/core/rollouts/versions.h"
#include "controller/testing/test_versions.h"
#include "simulation/clients/takedown_client.h"
#include "simulation/clients/workload.h"
#include "simulation/clients/write_client.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressTimeout = 5min;

// Returns the first violation, or a new one if `condition` does not hold in time.
absl::Status RequireProgress(SimulatedCluster& cluster, const std::string& description,
                             const std::function<bool()>& condition) {
  const auto has_failed = [&] { return !cluster.checker.GetViolation().ok(); };
  for (Duration waited{}; !has_failed() && !condition(); waited += 1s) {
    if (waited >= kProgressTimeout) {
      cluster.checker.RecordViolation(fmt::format(
          "P9: timeout of {}; the controllers wait for {:?}, {:?}", description,
          cluster.controllers[0]->DescribeProgress(), cluster.controllers[1]->DescribeProgress()));
    }
    cluster.scheduler.RunUntil(has_failed, 1s);
  }
  return cluster.checker.GetViolation();
}

bool IsSteady(const SimulatedCluster& cluster) {
  const internal::RoutingTable& table = cluster.GetTable();
  size_t assignment_count = 0;
  for (const internal::NodeEntry& node : table.nodes()) assignment_count += node.assignments_size();
  const uint32_t replicas = cluster.shape.core.placement.replicas;
  const auto has_all_replicas = [&](const internal::VersionEntry& version) {
    return cluster.checker.CountAnsweringReplicas(table, version) == replicas;
  };
  return HasActive(table) &&
         std::ranges::all_of(table.controller().rollouts(), controller::HasEnded) &&
         assignment_count ==
             size_t{replicas} * cluster.shape.shard_count * table.active_versions_size() &&
         std::ranges::all_of(table.active_versions(), has_all_replicas);
}

absl::Status CompleteRollouts(SimulatedCluster& cluster, Operator& user) {
  for (const std::string& alias : cluster.shape.ListAliases()) {
    // The random commands may have given its space to `default`.
    if (alias == kSecondAlias && cluster.may_lack_second_alias) continue;
    const uint64_t epoch = cluster.GetTable().epoch();
    LOCKSTEP_RETURN_IF_ERROR(user.RollOutNewVersion(alias).status());
    LOCKSTEP_RETURN_IF_ERROR(RequireProgress(cluster, "a rollout", [&] {
      return cluster.GetTable().epoch() > epoch && IsSteady(cluster);
    }));
  }
  return absl::OkStatus();
}

// Undoes what the random commands left pending. The rollout in progress must resume by itself.
absl::Status ReturnToSteadyState(SimulatedCluster& cluster, Operator& user) {
  cluster.scheduler.RunUntil([] { return false; }, 10s);
  for (const std::string& name : user.GetDrainedNodes()) {
    const auto undrain = [name](controller::TableUpdate& update) {
      return controller::SetNodeDraining(update, name, false);
    };
    LOCKSTEP_RETURN_IF_ERROR(user.RunCommand("undrain " + name, undrain).status());
  }
  for (const std::string& alias : cluster.shape.ListAliases()) {
    const std::string held = controller::GetTargetVersion({cluster.GetTable(), alias}).name();
    user.RunCommand("activate " + held, controller::MakeActivateCommand(held)).IgnoreError();
  }
  LOCKSTEP_RETURN_IF_ERROR(RequireProgress(cluster, "the interrupted rollout", [&] {
    return std::ranges::all_of(
        cluster.GetTable().controller().rollouts(),
        [](const v1::Rollout& rollout) { return rollout.phase() >= v1::ROLLOUT_PHASE_ACTIVE; });
  }));
  for (const std::string& alias : cluster.shape.ListAliases())
    LOCKSTEP_RETURN_IF_ERROR(user.RetirePreviousVersion(alias).status());
  return RequireProgress(cluster, "the replica count", [&] { return IsSteady(cluster); });
}

// Requires that the leader lists the acknowledged ids, and from then on that answers omit no
// others.
absl::Status SettleBlocklist(SimulatedCluster& cluster, Operator& user, TakedownClient& takedowns) {
  takedowns.Stop();
  LOCKSTEP_RETURN_IF_ERROR(
      RequireProgress(cluster, "a takedown", [&] { return takedowns.IsIdle(); }));
  const auto compare_ids = [ids = takedowns.GetBlockedIds()](
                               controller::Leader&,
                               controller::TakedownLog& log) -> absl::StatusOr<uint64_t> {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto blocklist, log.ReadBlocklist());
    if (std::ranges::equal(blocklist->ListEntries().ids(), ids)) return 0;
    return absl::InternalError("P12: the blocklist is not the acknowledged one");
  };
  cluster.scheduler.RunUntil([] { return false; }, 10s);
  LOCKSTEP_RETURN_IF_ERROR(user.CallLeader("blocklist list", compare_ids).status());
  cluster.checker.RecordSettledBlocklist(takedowns.GetBlockedIds());
  return absl::OkStatus();
}

}  // namespace

Scenario DrawScenario(uint64_t seed) {
  Scheduler random(seed, false);
  ClusterShape shape;
  shape.node_count = std::array{3, 6, 6, 12}[random.DrawIndex(4)];
  shape.zone_count = std::array{3, 3, 3, 1, 2, 6}[random.DrawIndex(6)];
  if (shape.node_count % shape.zone_count != 0) shape.zone_count = 3;
  shape.shard_count = shape.node_count * (2 + random.DrawIndex(2));
  shape.skew = random.DrawChance(0.3) ? 9 : 1.005;
  shape.memory_factor = std::array{1.45, 1.45, 1.7, 2.5}[random.DrawIndex(4)];
  shape.core.repair_grace_period = random.DrawDuration(1s, 30s);
  shape.core.idle_period = 2s;
  return {.seed = seed,
          .shape = shape,
          .fault_mode = random.DrawChance(0.5) ? FaultMode::kTolerated : FaultMode::kOverlapping,
          .duration = 2min};
}

absl::StatusOr<Outcome> RunSimulation(const Scenario& scenario) {
  SimulatedCluster cluster(scenario.shape, scenario.seed, scenario.traces);
  Operator user(cluster);
  LOCKSTEP_RETURN_IF_ERROR(RequireProgress(cluster, "the start", [&] {
    return cluster.GetTable().nodes_size() == std::ssize(cluster.nodes);
  }));
  LOCKSTEP_RETURN_IF_ERROR(user.CreateSpaces());
  LOCKSTEP_RETURN_IF_ERROR(CompleteRollouts(cluster, user));

  WriteClient writes(cluster);
  const SearchClient client(cluster, scenario.fault_mode != FaultMode::kOverlapping);
  TakedownClient takedowns(cluster);
  FaultInjector faults(cluster, scenario.fault_mode);
  const auto has_failed = [&] { return !cluster.checker.GetViolation().ok(); };
  for (const TimePoint end = cluster.scheduler.GetTime() + scenario.duration;
       cluster.scheduler.GetTime() < end;) {
    user.RunRandomCommand();
    cluster.scheduler.RunUntil(has_failed, cluster.scheduler.DrawDuration(100ms, 10s));
    LOCKSTEP_RETURN_IF_ERROR(cluster.checker.GetViolation());
  }

  faults.HealCluster();
  writes.Stop();
  LOCKSTEP_RETURN_IF_ERROR(
      RequireProgress(cluster, "a restore", [&] { return !faults.IsRestoring(); }));
  LOCKSTEP_RETURN_IF_ERROR(SettleBlocklist(cluster, user, takedowns));
  LOCKSTEP_RETURN_IF_ERROR(ReturnToSteadyState(cluster, user));
  // Two versions may have filled the nodes, which refuses writes.
  LOCKSTEP_RETURN_IF_ERROR(RequireProgress(cluster, "a write", [&] { return writes.IsIdle(); }));
  LOCKSTEP_RETURN_IF_ERROR(RequireProgress(cluster, "an answer with the last write", [&] {
    return client.GetHighestPosition() >= cluster.writes.GetAcknowledgedPosition();
  }));
  LOCKSTEP_RETURN_IF_ERROR(CompleteRollouts(cluster, user));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t collected_blob_count, user.CollectGarbage());
  LOCKSTEP_RETURN_IF_ERROR(cluster.checker.GetViolation());
  return Outcome{cluster.GetTable().epoch(), client.GetAnswerCount(),
                 faults.GetFaultCount(),     takedowns.GetChangeCount(),
                 writes.GetWriteCount(),     faults.GetRestoreCount(),
                 collected_blob_count,       cluster.scheduler.GetElapsedSeconds()};
}

}  // namespace lockstep::simulation

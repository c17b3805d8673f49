#include "simulation/simulation.h"

#include <algorithm>
#include <array>

#include "simulation/workload.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressTimeout = 5min;

// Returns the first violation, or a new one if `condition` does not hold in time.
absl::Status RequireProgress(World& world, const std::string& description,
                             const std::function<bool()>& condition) {
  const auto has_failed = [&] { return !world.checker.GetViolation().ok(); };
  for (Duration waited{}; !has_failed() && !condition(); waited += 1s) {
    if (waited >= kProgressTimeout) {
      world.checker.RecordViolation(fmt::format(
          "P9: timeout of {}; the controllers wait for {:?}, {:?}", description,
          world.controllers[0]->GetWaitingFor(), world.controllers[1]->GetWaitingFor()));
    }
    world.scheduler.RunUntil(has_failed, 1s);
  }
  return world.checker.GetViolation();
}

bool IsSteady(const World& world) {
  const internal::RoutingTable& table = world.GetTable();
  size_t assignment_count = 0;
  for (const internal::NodeEntry& node : table.nodes()) assignment_count += node.assignments_size();
  const uint32_t replicas = world.shape.core.placement.replicas;
  return table.has_active() &&
         std::ranges::all_of(table.controller().rollouts(), controller::HasEnded) &&
         assignment_count == size_t{replicas} * world.shape.shard_count &&
         world.checker.CountAnsweringReplicas(table, table.active()) == replicas;
}

absl::Status CompleteRollout(World& world, Operator& user) {
  const uint64_t epoch = world.GetTable().epoch();
  LOCKSTEP_RETURN_IF_ERROR(user.RollOutNewVersion().status());
  return RequireProgress(world, "a rollout",
                         [&] { return world.GetTable().epoch() > epoch && IsSteady(world); });
}

// Undoes what the random commands left pending. The rollout in progress must resume by itself.
absl::Status ReturnToSteadyState(World& world, Operator& user) {
  world.scheduler.RunUntil([] { return false; }, 10s);
  for (const auto& [name, node] : world.nodes) {
    const auto undrain = [name](controller::Draft& draft) {
      return controller::SetNodeDraining(draft, name, false);
    };
    LOCKSTEP_RETURN_IF_ERROR(user.RunCommand("undrain " + name, undrain).status());
  }
  user.RunCommand("activate", controller::ReleaseHold).IgnoreError();
  LOCKSTEP_RETURN_IF_ERROR(RequireProgress(world, "the interrupted rollout", [&] {
    return std::ranges::all_of(
        world.GetTable().controller().rollouts(),
        [](const v1::Rollout& rollout) { return rollout.phase() >= v1::ROLLOUT_PHASE_ACTIVE; });
  }));
  LOCKSTEP_RETURN_IF_ERROR(user.RunCommand("retire", controller::RetireNow).status());
  return RequireProgress(world, "the replica count", [&] { return IsSteady(world); });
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
  World world(scenario.shape, scenario.seed, scenario.traces);
  Operator user(world);
  LOCKSTEP_RETURN_IF_ERROR(RequireProgress(world, "the start", [&] {
    return world.GetTable().nodes_size() == std::ssize(world.nodes);
  }));
  LOCKSTEP_RETURN_IF_ERROR(CompleteRollout(world, user));

  const SearchClient client(world, scenario.fault_mode != FaultMode::kOverlapping);
  FaultInjector faults(world, scenario.fault_mode);
  const auto has_failed = [&] { return !world.checker.GetViolation().ok(); };
  for (const TimePoint end = world.scheduler.GetTime() + scenario.duration;
       world.scheduler.GetTime() < end;) {
    user.RunRandomCommand();
    world.scheduler.RunUntil(has_failed, world.scheduler.DrawDuration(100ms, 10s));
    LOCKSTEP_RETURN_IF_ERROR(world.checker.GetViolation());
  }

  faults.HealWorld();
  LOCKSTEP_RETURN_IF_ERROR(ReturnToSteadyState(world, user));
  LOCKSTEP_RETURN_IF_ERROR(CompleteRollout(world, user));
  return Outcome{world.GetTable().epoch(), client.GetAnswerCount(), faults.GetFaultCount(),
                 world.scheduler.GetElapsedSeconds()};
}

}  // namespace lockstep::simulation

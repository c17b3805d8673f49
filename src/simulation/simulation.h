// A seeded simulation of a cluster that runs the real control plane, and the real decision logic of
// nodes and routers.

#pragma once

#include <cstdint>

#include "simulation/fault_injector.h"
#include "simulation/simulated_cluster.h"

namespace lockstep::simulation {

struct Scenario {
  uint64_t seed = 0;
  ClusterShape shape;
  FaultMode fault_mode = FaultMode::kNone;
  // Of the part with faults and random commands.
  Duration duration{};
  // Prints every fault, command and table.
  bool traces = false;
};

struct Outcome {
  uint64_t epoch = 0;
  uint64_t answer_count = 0;
  uint64_t fault_count = 0;
  uint64_t blocklist_change_count = 0;
  uint64_t write_count = 0;
  uint64_t restore_count = 0;
  // By the last garbage collection.
  uint64_t collected_blob_count = 0;
  double simulated_seconds = 0;
};

// Derives a small cluster's shape and fault mode from `seed`.
Scenario DrawScenario(uint64_t seed);

// Rolls out a version, applies random faults and commands, heals the cluster, and requires that it
// restores its replicas and completes another rollout. Fails with the first violated promise.
absl::StatusOr<Outcome> RunSimulation(const Scenario& scenario);

}  // namespace lockstep::simulation

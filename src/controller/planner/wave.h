// The step from the current placement towards a target.

#pragma once

#include <cstdint>
#include <span>

#include "controller/planner/placement.h"

namespace lockstep::controller {

enum class WaveScope : uint8_t {
  // The first two replicas, on different nodes, of segments that have never been loaded.
  kCanary,
  // The replicas that fit without an eviction.
  kFreeMemory,
  kAll,
};

// Adds the replicas of `target` that are in `scope` and can start now, and returns their number. It
// evicts only what they need and `priority` permits, and marks the sources of moves as leaving.
// It adds nothing to `skipped_nodes`. Whatever `target` is, no node exceeds its limit and no
// segment loses a protected replica.
uint32_t StartWave(Placement& placement, const Placement& target, Priority priority,
                   WaveScope scope, std::span<const NodeIndex> skipped_nodes = {});

}  // namespace lockstep::controller

// Finds how much of a cluster's change log is still needed, and deletes what checkpoints replace.
// Neither stops a write.

#pragma once

#include <chrono>
#include <cstdint>
#include <stop_token>
#include <string>
#include <vector>

#include "common/status.h"
#include "store/store.h"

namespace lockstep::builder {

// Returns a position that the log had reached before `time`. An export that began later has no
// lower one.
absl::StatusOr<uint64_t> FindLogPositionBefore(store::Store& store, const std::string& cluster_name,
                                               std::chrono::system_clock::time_point time);

// Deletes the objects that a checkpoint from before `time` replaces, and returns them. Needs no
// lock. Fails with CANCELLED once `stop_token` is stopped.
absl::StatusOr<std::vector<store::ObjectInfo>> CollectLogGarbage(
    store::Store& store, const std::string& cluster_name,
    std::chrono::system_clock::time_point time, bool dry_run, const std::stop_token& stop_token);

}  // namespace lockstep::builder

// What commands that have no leader read from a store's logs.

#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "change_log/entry.h"
#include "change_log/storage/log_store.h"
#include "store/store.h"

namespace lockstep::change_log {

// Returns the names of the clusters that have a log in `store`, ascending.
absl::StatusOr<std::vector<std::string>> ListClusterNames(store::Store& store);

// Reads a cluster's state without a leader. It is empty if the cluster has no log.
absl::StatusOr<internal::LogState> ReadLogState(store::Store& store,
                                                const std::string& cluster_name);

// Visits the changes after `position` without a leader.
absl::StatusOr<ReplayResult> ReplayStoredChanges(store::Store& store,
                                                 const std::string& cluster_name, uint64_t position,
                                                 const ChangeVisitor& visitor);

// Returns the objects of a cluster's log that a checkpoint from before `time` replaces, whose
// digests this call has verified. Pass them to RemoveLogObject in this order. That needs no lock,
// and stops no write.
absl::StatusOr<std::vector<ReplacedObject>> ListLogGarbage(
    store::Store& store, const std::string& cluster_name,
    std::chrono::system_clock::time_point time, TaskScheduler& scheduler = GetThreadScheduler());

}  // namespace lockstep::change_log

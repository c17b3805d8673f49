// What the nodes' reports say about the changes that they have applied.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "change_log/writer/memory_admission.h"
#include "common/status.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// The items that a version omits because they have no vector in its space.
struct MissingVectors {
  uint64_t count = 0;
  // Those that have lacked it for over a minute.
  uint64_t overdue_count = 0;
  // The counts include the log up to this position.
  uint64_t log_position = UINT64_MAX;
};

// Takes the counts of each shard from the serving replica that has applied most of the log. Skips
// the shards whose segment `baseline` has in the same space.
MissingVectors CountMissingVectors(const internal::RoutingTable& table, const Reports& reports,
                                   const internal::VersionEntry& version,
                                   const internal::VersionEntry& baseline = {});

// Returns the items that the activation of `version` would remove from an alias that serves
// `active`, however recently they were written. Only `count` and `log_position` are set.
MissingVectors CountRemovedItems(const internal::RoutingTable& table, const Reports& reports,
                                 const internal::VersionEntry& version,
                                 const internal::VersionEntry& active);

// Fails with RESOURCE_EXHAUSTED, and names the nodes, while one has no memory for more changes.
absl::Status CheckMemoryForWrites(const Snapshot& snapshot);

// A node's free memory excludes its planned loads, and the margin that makes its memory full.
change_log::ClusterMemory DescribeClusterMemory(const Snapshot& snapshot);

}  // namespace lockstep::controller

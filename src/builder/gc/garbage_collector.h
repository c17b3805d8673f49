// Deletes the versions and blobs that nothing needs.

#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <set>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "store/store_lock.h"

namespace lockstep::builder {

// What the clusters of a store use or may return to.
struct ClusterReferences {
  // They must be in the store.
  std::set<std::string> versions;
  // Of manifests. Their blobs are kept even if the versions have lost their names.
  std::set<std::string> blob_digests;
  // Kept if they exist, as are those whose rollout is being admitted. A name may be invalid.
  std::set<std::string> validating_versions;
};

// A rollout that the result omits must read its version's name from the store after this call
// began.
using ReferenceSource = std::function<absl::StatusOr<ClusterReferences>()>;

struct CollectionOptions {
  // More recent versions, and split builds that made progress within this period, are kept.
  Duration min_age = std::chrono::hours(24);
  std::vector<std::string> kept_versions;
  bool dry_run = false;
};

struct CollectionResult {
  // By the clock of the store.
  std::chrono::system_clock::time_point start_time;
  // Deleted or, in a dry run, deletable.
  std::vector<std::string> versions;
  std::vector<store::ObjectInfo> blobs;
  size_t kept_version_count = 0;
  // The kept versions and split builds need the change log after this position.
  uint64_t min_export_position = std::numeric_limits<uint64_t>::max();
};

// `store` holds the collector's lock. Deletes nothing if `get_references` fails, if the cluster has
// no version or refers to one that this store lacks, or if a manifest cannot be read. Fails with
// ABORTED, and deletes no blob, if a rollout starts to use a deletable version.
absl::StatusOr<CollectionResult> CollectGarbage(store::LockedStore& store,
                                                const ReferenceSource& get_references,
                                                const CollectionOptions& options);

}  // namespace lockstep::builder

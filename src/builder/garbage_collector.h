// Deletes the versions and blobs that nothing needs.

#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"
#include "store/store_lock.h"

namespace lockstep::builder {

// What a cluster uses or may return to.
struct ClusterReferences {
  std::string cluster_id;
  std::set<std::string> versions;
  std::set<std::string> blob_digests;
  // Names whose rollout is being admitted. They may be invalid or unpublished.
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
  // Permits deleting the versions and the blocklists of other clusters that have used the store.
  bool ignore_other_clusters = false;
};

struct CollectionResult {
  // Deleted or, in a dry run, deletable.
  std::vector<std::string> versions;
  std::vector<store::ObjectInfo> blobs;
  size_t kept_version_count = 0;
};

// `store` holds the collector's lock. Deletes nothing if `get_references` fails, if the cluster has
// no version or refers to one that this store lacks, if another cluster has used the store, or if a
// manifest cannot be read. Fails with ABORTED, and leaves every version in place, if a rollout
// starts to use a deletable one.
absl::StatusOr<CollectionResult> CollectGarbage(store::LockedStore& store,
                                                const ReferenceSource& get_references,
                                                const CollectionOptions& options);

}  // namespace lockstep::builder

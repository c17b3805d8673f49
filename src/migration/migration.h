// Converts a store of release 0.3.0 or earlier. It deletes nothing, and writes only where those
// releases do not look, so their cluster can keep running.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "builder/builder.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::migration {

struct MigrationOptions {
  // Required if several old clusters have used the store.
  std::string from_cluster_id;
  std::string cluster_name = "default";
  uint64_t memory_limit_bytes = builder::GetDefaultBuildMemoryLimit();
};

struct MigrationResult {
  // Those that no earlier run had converted.
  std::vector<std::string> converted_versions;
  // The old cluster and its state. The id is empty if no cluster has used the store.
  std::string cluster_id;
  std::string active_version;
  uint64_t epoch = 0;
  uint64_t blocked_id_count = 0;
  // The old cluster has changed that state since an earlier run, and the new one now has it.
  bool has_changed = false;
};

// Converts every version, and starts the new cluster's log with the old one's upserts, blocklist,
// epoch, active version and rollback target. It can be interrupted and repeated.
//
// Once the new cluster has appended to its log, only its leader may. A run that then finds a
// takedown or an activation that the new cluster lacks fails with FAILED_PRECONDITION.
absl::StatusOr<MigrationResult> MigrateStore(store::Store& store, const MigrationOptions& options);

}  // namespace lockstep::migration

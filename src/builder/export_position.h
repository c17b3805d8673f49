#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <utility>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::builder {

// Records in `manifest` the log that a positive `position` refers to. Fails with
// FAILED_PRECONDITION if the log of `cluster_name` has not reached it, or if other shards of
// `manifest` have the positions of another log. Position 0 needs no cluster.
absl::Status RecordExportLog(store::Store& store, const std::string& cluster_name,
                             uint64_t position, internal::Manifest& manifest);

// The position and the term of each BuildPart.log_point.
using ExportPoints = std::set<std::pair<uint64_t, uint64_t>>;

// RecordExportLog for the newest segment of a split build. Also fails if the log has lost one of
// `points`. Reads no log if `manifest` has recorded that position.
absl::Status RecordShardExports(store::Store& store, const std::string& cluster_name,
                                const ExportPoints& points, internal::Manifest& manifest);

}  // namespace lockstep::builder

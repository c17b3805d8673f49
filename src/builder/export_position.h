#pragma once

#include <cstdint>
#include <string>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::builder {

// Records in `manifest` the log that a positive `position` refers to. Fails with
// FAILED_PRECONDITION if the log of `cluster_name` has not reached it, or if other shards of
// `manifest` have the positions of another log. Position 0 needs no cluster.
absl::Status RecordExportLog(store::Store& store, const std::string& cluster_name,
                             uint64_t position, internal::Manifest& manifest);

}  // namespace lockstep::builder

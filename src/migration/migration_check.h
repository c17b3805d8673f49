#pragma once

#include <string_view>

#include "common/status.h"
#include "store/store.h"

namespace lockstep::migration {

// Where releases up to 0.3.0 keep their versions and each cluster's state.
inline constexpr std::string_view kLegacyVersionPrefix = "versions/";
inline constexpr std::string_view kLegacyControlPrefix = "control/";
// A finished `migrate` has an object here, named after the new cluster.
inline constexpr std::string_view kMigratedClusterPrefix = "migrations/clusters/";

// Fails with FAILED_PRECONDITION if the store has data of an earlier release, and no `migrate` has
// finished. A cluster would start without that release's versions and blocklist.
absl::Status CheckStoreIsMigrated(store::Store& store);

}  // namespace lockstep::migration

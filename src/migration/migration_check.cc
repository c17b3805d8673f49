#include "migration/migration_check.h"

namespace lockstep::migration {

absl::Status CheckStoreIsMigrated(store::Store& store) {
  for (const std::string_view prefix : {kLegacyVersionPrefix, kLegacyControlPrefix}) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(std::string(prefix)));
    if (objects.empty()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto records,
                              store.ListObjects(std::string(kMigratedClusterPrefix)));
    if (!records.empty()) break;
    return absl::FailedPreconditionError(
        fmt::format("store {0} has data of release 0.3.0 or earlier ({1}); convert it with "
                    "`lockstep migrate --store {0}`",
                    store.GetUri(), objects.front().key));
  }
  return absl::OkStatus();
}

}  // namespace lockstep::migration

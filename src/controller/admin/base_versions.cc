#include "controller/admin/base_versions.h"

#include "controller/core/rollouts/lineage.h"
#include "version/manifest.h"

namespace lockstep::controller {

absl::Status ReadEarlierBases(store::Store& store, const cluster::Alias& alias,
                              internal::VersionEntry& version) {
  internal::VersionReference base;
  base.set_name(version.base_name());
  base.set_manifest_digest(version.base_manifest_digest());
  while (!base.manifest_digest().empty() && !HasActivationRecord(alias, base.manifest_digest()) &&
         version.earlier_bases_size() < kMaxRefreshRecordCount) {
    const absl::StatusOr<version::StoredManifest> stored =
        version::ReadManifest(store, base.name());
    if (absl::IsNotFound(stored.status())) break;
    LOCKSTEP_RETURN_IF_ERROR(stored.status());
    // gc may have freed the name for another version.
    if (stored->blob.digest() != base.manifest_digest()) break;
    base.set_name(stored->manifest.base_name());
    base.set_manifest_digest(stored->manifest.base_manifest_digest());
    if (!base.manifest_digest().empty()) *version.add_earlier_bases() = base;
  }
  return absl::OkStatus();
}

}  // namespace lockstep::controller

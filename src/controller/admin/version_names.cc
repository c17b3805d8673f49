#include "controller/admin/version_names.h"

#include <spdlog/spdlog.h>

#include "common/digest.h"
#include "controller/core/status/status.h"
#include "controller/leader/restore_plan.h"
#include "version/manifest.h"

namespace lockstep::controller {

absl::Status RestoreVersionNames(const Leader& leader, store::Store& store) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader.GetState());
  const v1::ListReferencesResponse references = ListStoreReferences(*state->snapshot.table);
  for (int index = 0; index < references.versions_size(); ++index) {
    const std::string key = version::GetVersionKey(references.versions(index));
    const std::string& digest = references.blob_digests(index);
    if (!IsDigest(digest) || !absl::IsNotFound(store.GetObjectInfo(key).status())) continue;
    const absl::StatusOr<std::string> bytes =
        store::ReadWholeObject(store, store::GetBlobKey(digest), version::kMaxManifestBytes);
    if (!bytes.ok() || ComputeDigest(*bytes) != digest) continue;
    spdlog::warn("restoring {}, because the cluster uses that version", key);
    const absl::Status status = store.PutObject(key, *bytes, store::PutMode::kIfAbsent);
    if (!absl::IsAlreadyExists(status)) LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  }
  return absl::OkStatus();
}

bool IsVersionLost(store::Store& store, const internal::VersionEntry& version) {
  const std::string& digest = version.manifest().digest();
  return IsDigest(digest) &&
         absl::IsNotFound(store.GetObjectInfo(store::GetBlobKey(digest)).status());
}

std::vector<std::string> LostVersionFinder::ListLostVersions(const Leader& leader,
                                                             store::Store& store) {
  std::vector<std::string> names;
  const absl::StatusOr<LeaderStatePointer> state = leader.GetState();
  if (!state.ok()) return names;
  std::set<std::string> known_digests = std::exchange(complete_digests_, {});
  if (std::exchange(term_, (*state)->term) != (*state)->term) known_digests.clear();
  for (const internal::VersionEntry* version : cluster::ListVersions(*(*state)->snapshot.table)) {
    const std::string& digest = version->manifest().digest();
    const absl::Status status =
        known_digests.contains(digest) ? absl::OkStatus() : CheckVersionBlobs(store, *version);
    if (status.ok()) complete_digests_.insert(digest);
    if (absl::IsDataLoss(status) || IsVersionLost(store, *version))
      names.push_back(version->name());
  }
  return names;
}

}  // namespace lockstep::controller

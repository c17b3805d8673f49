#include "controller/validation.h"

#include "controller/archive.h"
#include "controller/core/versions.h"
#include "version/manifest.h"
#include "version/space_check.h"

namespace lockstep::controller {
namespace {

// Clients reuse their vectors for any version with the same label, so the candidate must agree with
// the latest one that had its label.
absl::Status CompareSpaces(store::Store& store, const internal::RoutingTable& table,
                           const internal::Manifest& candidate) {
  for (const auto* earlier : {&table.active(), &table.controller().rollback_target().version()}) {
    if (earlier->space() != candidate.space()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, earlier->manifest()));
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest reference, version::ParseManifest(bytes));
    return version::CheckSameSpace(store, reference, candidate);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Candidate> ValidateVersion(store::Store& store, const internal::RoutingTable& table,
                                          const std::string& name) {
  const absl::StatusOr<version::StoredManifest> stored = version::ReadManifest(store, name);
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(stored.status()));
  const internal::Manifest& manifest = stored->manifest;
  const absl::Status space_check = CompareSpaces(store, table, manifest);
  if (!absl::IsFailedPrecondition(space_check) && !absl::IsDataLoss(space_check)) {
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(space_check));
  }
  return Candidate{.version = MakeVersionEntry(manifest, stored->blob),
                   .base_name = manifest.base_name(),
                   .base_manifest_digest = manifest.base_manifest_digest(),
                   .space_check = space_check,
                   .checked_epoch = table.epoch()};
}

}  // namespace lockstep::controller

#include "manifest/rebuild_source.h"

#include <optional>

namespace lockstep::manifest {
namespace {

// Returns nothing unless `manifest` is a rebuild.
absl::StatusOr<std::optional<internal::RebuildSource>> ReadRebuildSource(
    store::Store& store, const internal::Manifest& manifest) {
  if (!manifest.base_name().empty()) return std::nullopt;
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::SampleSet samples, ReadSamples(store, manifest));
  if (!samples.has_rebuild_source()) return std::nullopt;
  return samples.rebuild_source();
}

// Returns whether `version_blob` names `source` or a rebuild of it, after any number of upserts.
absl::StatusOr<bool> DerivesByUpserts(store::Store& store,
                                      const internal::BlobReference& version_blob,
                                      const internal::RebuildSource& source) {
  StoredManifest version{.blob = version_blob};
  LOCKSTEP_ASSIGN_OR_RETURN(version.manifest, ReadManifestBlob(store, version_blob));
  while (version.manifest.has_upsert() && version.blob.digest() != source.manifest_digest()) {
    const std::string base_digest = version.manifest.base_manifest_digest();
    if (base_digest == source.manifest_digest()) return true;
    LOCKSTEP_ASSIGN_OR_RETURN(version, ReadManifest(store, version.manifest.base_name()));
    // Garbage collection frees a name for another version.
    if (version.blob.digest() != base_digest) return false;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto resolved, ResolveRebuildSource(store, version));
  return resolved.manifest_digest() == source.manifest_digest();
}

}  // namespace

absl::StatusOr<internal::RebuildSource> ResolveRebuildSource(store::Store& store,
                                                             const StoredManifest& version) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto inherited, ReadRebuildSource(store, version.manifest));
  if (inherited.has_value()) return *inherited;
  internal::RebuildSource source;
  source.set_name(version.manifest.name());
  source.set_manifest_digest(version.blob.digest());
  return source;
}

absl::Status CheckRebuildSource(store::Store& store, const internal::Manifest& candidate,
                                const std::string& active_name,
                                const internal::BlobReference& active_blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto source, ReadRebuildSource(store, candidate));
  if (!source.has_value()) return absl::OkStatus();
  const absl::StatusOr<bool> is_current = DerivesByUpserts(store, active_blob, *source);
  if (is_current.value_or(false)) return absl::OkStatus();
  // A deleted or corrupt manifest between the two versions may be that of a refresh.
  if (!absl::IsNotFound(is_current.status()) && !absl::IsDataLoss(is_current.status()))
    LOCKSTEP_RETURN_IF_ERROR(is_current.status());
  return absl::FailedPreconditionError(
      fmt::format("version {0} is a rebuild of {1}, which is not the active version ({2}); run "
                  "`rebuild --from {2}`, or use --force to serve the items of {1}",
                  candidate.name(), source->name(), active_name));
}

}  // namespace lockstep::manifest

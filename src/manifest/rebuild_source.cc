#include "manifest/rebuild_source.h"

#include <algorithm>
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

// Follows the upserts from `version_blob` back to `source` or a rebuild of it, and returns the
// upsert count of that version. Fails with NOT_FOUND if they lead to another one.
absl::StatusOr<uint64_t> CountSourceUpserts(store::Store& store,
                                            const internal::BlobReference& version_blob,
                                            const internal::RebuildSource& source) {
  StoredManifest version{.blob = version_blob};
  LOCKSTEP_ASSIGN_OR_RETURN(version.manifest, ReadManifestBlob(store, version_blob));
  while (version.manifest.has_upsert() && version.blob.digest() != source.manifest_digest()) {
    const std::string base_digest = version.manifest.base_manifest_digest();
    if (base_digest == source.manifest_digest())
      return std::max<uint64_t>(version.manifest.upsert_history().upsert_count(), 1) - 1;
    LOCKSTEP_ASSIGN_OR_RETURN(version, ReadManifest(store, version.manifest.base_name()));
    // Garbage collection frees a name for another version.
    if (version.blob.digest() != base_digest) return absl::NotFoundError("the base was deleted");
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto resolved, ResolveRebuildSource(store, version));
  if (resolved.manifest_digest() != source.manifest_digest())
    return absl::NotFoundError("the source is no base");
  return version.manifest.upsert_history().upsert_count();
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

absl::StatusOr<bool> IsRebuild(store::Store& store, const internal::Manifest& version) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto source, ReadRebuildSource(store, version));
  return source.has_value();
}

absl::StatusOr<uint64_t> CheckRebuildSource(store::Store& store,
                                            const internal::Manifest& candidate,
                                            const std::string& active_name,
                                            const internal::BlobReference& active_blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto source, ReadRebuildSource(store, candidate));
  if (!source.has_value()) return 0;
  const absl::StatusOr<uint64_t> upsert_count = CountSourceUpserts(store, active_blob, *source);
  if (upsert_count.ok()) return *upsert_count;
  // A deleted or corrupt manifest between the two versions may be that of a refresh.
  if (!absl::IsNotFound(upsert_count.status()) && !absl::IsDataLoss(upsert_count.status()))
    LOCKSTEP_RETURN_IF_ERROR(upsert_count.status());
  return absl::FailedPreconditionError(
      fmt::format("version {0} is a rebuild of {1}, which is not the active version ({2}); run "
                  "`rebuild --from {2}`, or use --force to serve the items of {1}",
                  candidate.name(), source->name(), active_name));
}

}  // namespace lockstep::manifest

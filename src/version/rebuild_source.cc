#include "version/rebuild_source.h"

#include <optional>

namespace lockstep::version {
namespace {

// Returns nothing unless `manifest` is a rebuild.
absl::StatusOr<std::optional<internal::RebuildSource>> ReadRebuildSource(
    store::Store& store, const internal::Manifest& manifest) {
  if (!manifest.base_name().empty()) return std::nullopt;
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::SampleQueries samples,
                            ReadSampleQueries(store, manifest));
  if (!samples.has_rebuild_source()) return std::nullopt;
  return samples.rebuild_source();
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

absl::Status CheckRebuildOfActive(store::Store& store, const internal::Manifest& candidate,
                                  const std::string& active_name,
                                  const internal::BlobReference& active_blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto source, ReadRebuildSource(store, candidate));
  if (!source.has_value() || source->manifest_digest() == active_blob.digest())
    return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest active, ReadManifestBlob(store, active_blob));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto active_source, ReadRebuildSource(store, active));
  if (active_source.has_value() && active_source->manifest_digest() == source->manifest_digest())
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("version {0} is a rebuild of {1}, which is not the active version ({2}); run "
                  "`rebuild --from {2}`, or use --force to serve the items of {1}",
                  candidate.name(), source->name(), active_name));
}

}  // namespace lockstep::version

#include "builder/repeated_build.h"

#include <algorithm>

#include "version/manifest.h"

namespace lockstep::builder {
namespace {

bool HasSameExport(const internal::SegmentReference& left,
                   const internal::SegmentReference& right) {
  return left.blob().digest() == right.blob().digest() &&
         left.log_position() == right.log_position() &&
         left.absent_log_position() == right.absent_log_position();
}

}  // namespace

bool HasSameItems(const internal::SegmentReference& left, const internal::SegmentReference& right) {
  return HasSameExport(left, right) &&
         left.id_overrides().digest() == right.id_overrides().digest();
}

absl::StatusOr<bool> CopyPublishedLogBlobs(store::Store& store, internal::Manifest& manifest) {
  const auto stored = version::ReadManifest(store, manifest.name());
  if (absl::IsNotFound(stored.status()) || absl::IsDataLoss(stored.status())) return false;
  LOCKSTEP_RETURN_IF_ERROR(stored.status());
  const internal::Manifest& published = stored->manifest;
  if (!std::ranges::equal(published.segments(), manifest.segments(), HasSameExport)) return false;
  for (const internal::SegmentReference& segment : published.segments()) {
    for (const auto* blob : {&segment.id_overrides(), &segment.pending_items()}) {
      if (blob->digest().empty()) continue;
      const absl::Status status = store::ReadBlob(store, *blob).status();
      if (absl::IsDataLoss(status)) return false;
      LOCKSTEP_RETURN_IF_ERROR(status);
    }
  }
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    internal::SegmentReference& segment = *manifest.mutable_segments(shard);
    const internal::SegmentReference& source = published.segments(shard);
    segment.clear_id_overrides();
    segment.clear_dropped_log_position();
    segment.clear_pending_items();
    if (source.has_id_overrides()) *segment.mutable_id_overrides() = source.id_overrides();
    if (source.has_dropped_log_position())
      segment.set_dropped_log_position(source.dropped_log_position());
    if (source.has_pending_items()) *segment.mutable_pending_items() = source.pending_items();
  }
  if (manifest.log_cluster_id().empty()) manifest.set_log_cluster_id(published.log_cluster_id());
  if (published.columns().id_type() == v1::ID_TYPE_SIGNED &&
      manifest.columns().id_type() == v1::ID_TYPE_UNSIGNED) {
    manifest.mutable_columns()->set_id_type(v1::ID_TYPE_SIGNED);
  }
  return true;
}

void RevertActivation(const std::string& name, internal::RoutingTable& table) {
  auto& versions = *table.mutable_active_versions();
  const auto& targets = table.controller().rollback_targets();
  const auto active = std::ranges::find(versions, name, &internal::VersionEntry::name);
  if (active == versions.end()) return;
  const auto replaced = std::ranges::find_if(
      targets, [&](const auto& target) { return target.version().alias() == active->alias(); });
  table.set_epoch(active->activation_epoch() - 1);
  if (replaced == targets.end()) {
    versions.erase(active);
  } else {
    *active = replaced->version();
  }
}

}  // namespace lockstep::builder

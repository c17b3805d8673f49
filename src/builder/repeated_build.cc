#include "builder/repeated_build.h"

#include <algorithm>

#include "version/manifest.h"

namespace lockstep::builder {

bool HasSameItems(const internal::SegmentReference& left, const internal::SegmentReference& right) {
  return left.blob().digest() == right.blob().digest() &&
         left.log_position() == right.log_position() &&
         left.absent_log_position() == right.absent_log_position() &&
         left.id_overrides().digest() == right.id_overrides().digest();
}

absl::StatusOr<bool> CopyPublishedPendingItems(store::Store& store, internal::Manifest& manifest) {
  const auto stored = version::ReadManifest(store, manifest.name());
  if (absl::IsNotFound(stored.status()) || absl::IsDataLoss(stored.status())) return false;
  LOCKSTEP_RETURN_IF_ERROR(stored.status());
  const internal::Manifest& published = stored->manifest;
  if (!std::ranges::equal(published.segments(), manifest.segments(), HasSameItems)) return false;
  for (const internal::SegmentReference& segment : published.segments()) {
    if (!segment.has_pending_items()) continue;
    const absl::Status status = store::ReadBlob(store, segment.pending_items()).status();
    if (absl::IsDataLoss(status)) return false;
    LOCKSTEP_RETURN_IF_ERROR(status);
  }
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    internal::SegmentReference& segment = *manifest.mutable_segments(shard);
    segment.clear_pending_items();
    if (published.segments(shard).has_pending_items())
      *segment.mutable_pending_items() = published.segments(shard).pending_items();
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

#include "node/core/disk_retention.h"

#include "cluster/blocklist/blocklist.h"
#include "cluster/table.h"

namespace lockstep::node {

void DiskRetention::RecordManifest(const std::string& manifest_digest,
                                   const internal::Manifest& manifest) {
  digests_by_manifest_[manifest_digest] = {manifest.quantizer().digest(),
                                           manifest.samples().digest()};
}

std::optional<RetainedBlobs> DiskRetention::ListRetainedBlobs(const internal::RoutingTable& table) {
  if (table.number() == 0) return std::nullopt;
  const uint64_t full_epoch = table.epoch() - table.upsert_count();
  if (active_version_ &&
      active_version_->manifest().digest() != table.active().manifest().digest()) {
    const bool only_upserts = table.upsert_count() > 0 && full_epoch == full_epoch_;
    upsert_rollback_version_.reset();
    (only_upserts ? upsert_rollback_version_ : rollback_version_) = *active_version_;
  }
  full_epoch_ = full_epoch;
  if (table.has_previous()) rollback_version_ = table.previous();
  active_version_ = table.active();
  const internal::NodeEntry* entry = cluster::FindNode(table, node_name_);
  if (entry == nullptr) return std::nullopt;

  std::vector<const internal::VersionEntry*> versions = cluster::ListVersions(table);
  if (rollback_version_) versions.push_back(&*rollback_version_);
  if (upsert_rollback_version_) versions.push_back(&*upsert_rollback_version_);
  RetainedBlobs retained;
  for (const internal::VersionEntry* version : versions) {
    retained.digests.insert(version->manifest().digest());
    for (const auto& segment : version->segments()) {
      retained.digests.insert(segment.digest());
      for (const auto& delta : segment.deltas()) retained.digests.insert(delta.digest());
    }
  }
  // Outside a rollout, an active segment that is not assigned has moved to another node for good.
  if (!table.has_next() && !table.has_previous()) {
    for (const auto& segment : table.active().segments()) retained.digests.erase(segment.digest());
  }
  for (const internal::Assignment& assignment : entry->assignments()) {
    retained.digests.insert(assignment.segment_digest());
  }
  std::erase_if(digests_by_manifest_,
                [&](const auto& item) { return !retained.digests.contains(item.first); });
  for (const auto& [manifest_digest, digests] : digests_by_manifest_) {
    retained.digests.insert(digests.begin(), digests.end());
  }
  for (const auto& blob : cluster::ListBlocklistBlobs(cluster::GetBlocklistRecord(table))) {
    retained.digests.insert(blob.digest());
  }

  // After a restart the rollback version is unknown. Its files are among the most recently loaded
  // ones, and about as large as the active version's.
  if (!rollback_version_) {
    for (const auto& segment : table.active().segments()) {
      if (retained.digests.contains(segment.digest())) retained.spare_bytes += segment.size_bytes();
    }
    retained.spare_bytes += retained.spare_bytes / 2;
  }
  return retained;
}

}  // namespace lockstep::node

#include "node/core/disk_retention.h"

#include "cluster/table.h"
#include "node/core/prefetch_plan.h"

namespace lockstep::node {

void DiskRetention::RecordManifest(const std::string& manifest_digest,
                                   const internal::Manifest& manifest) {
  std::vector<std::string>& digests = digests_by_manifest_[manifest_digest] = {
      manifest.quantizer().digest(), manifest.samples().digest()};
  for (const internal::SegmentReference& segment : manifest.segments()) {
    if (segment.has_id_overrides()) digests.push_back(segment.id_overrides().digest());
    if (segment.has_pending_items()) digests.push_back(segment.pending_items().digest());
  }
}

bool DiskRetention::HasManifest(const std::string& manifest_digest) const {
  return digests_by_manifest_.contains(manifest_digest);
}

std::optional<RetainedBlobs> DiskRetention::ListRetainedBlobs(const internal::RoutingTable& table) {
  if (table.number() == 0) return std::nullopt;
  const internal::NodeEntry* entry = cluster::FindNode(table, node_name_);
  if (entry == nullptr) return std::nullopt;

  RetainedBlobs retained;
  for (const internal::VersionEntry* version : cluster::ListRetainedVersions(table)) {
    retained.digests.insert(version->manifest().digest());
    for (const auto& segment : version->segments()) retained.digests.insert(segment.digest());
  }
  // Outside a rollout, an active segment that is not assigned has moved to another node
  // permanently. One below the replica count may have been prefetched for the restoration.
  const std::vector<cluster::Alias> aliases = cluster::ListAliases(table);
  const bool is_restoring = IsBelowReplicaCount(table);
  for (const cluster::Alias& alias : aliases) {
    if (is_restoring || alias.HasStaged() || alias.HasPrevious()) continue;
    for (const auto& segment : alias.GetActive().segments())
      retained.digests.erase(segment.digest());
  }
  for (const internal::Assignment& assignment : entry->assignments()) {
    retained.digests.insert(assignment.segment_digest());
  }
  std::erase_if(digests_by_manifest_,
                [&](const auto& item) { return !retained.digests.contains(item.first); });
  for (const auto& [manifest_digest, digests] : digests_by_manifest_) {
    retained.digests.insert(digests.begin(), digests.end());
  }

  // Without a rollback target, its share of the disk keeps the most recently loaded files.
  for (const cluster::Alias& alias : aliases) {
    if (alias.GetRollbackTarget().has_version()) continue;
    for (const auto& segment : alias.GetActive().segments()) {
      if (retained.digests.contains(segment.digest())) retained.spare_bytes += segment.size_bytes();
    }
  }
  retained.spare_bytes += retained.spare_bytes / 2;
  return retained;
}

}  // namespace lockstep::node

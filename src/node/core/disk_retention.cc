#include "node/core/disk_retention.h"

#include <algorithm>
#include <iterator>

#include "cluster/blocklist/blocklist.h"
#include "cluster/table.h"

namespace lockstep::node {
namespace {

std::vector<const internal::VersionEntry*> ListRollbackTargets(
    const internal::RoutingTable& table) {
  const internal::ControllerState& state = table.controller();
  std::vector<const internal::VersionEntry*> versions;
  for (const auto* target : {&state.rollback_target(), &state.upsert_rollback_target()}) {
    if (target->has_version()) versions.push_back(&target->version());
  }
  return versions;
}

}  // namespace

void DiskRetention::RecordManifest(const std::string& manifest_digest,
                                   const internal::Manifest& manifest) {
  digests_by_manifest_[manifest_digest] = {manifest.quantizer().digest(),
                                           manifest.samples().digest()};
}

std::vector<internal::BlobReference> DiskRetention::ListUnrecordedManifests(
    const internal::RoutingTable& table) const {
  std::vector<internal::BlobReference> manifests;
  for (const internal::VersionEntry* version : ListRollbackTargets(table)) {
    if (!digests_by_manifest_.contains(version->manifest().digest())) {
      manifests.push_back(version->manifest());
    }
  }
  return manifests;
}

std::optional<RetainedBlobs> DiskRetention::ListRetainedBlobs(const internal::RoutingTable& table) {
  if (table.number() == 0) return std::nullopt;
  const internal::NodeEntry* entry = cluster::FindNode(table, node_name_);
  if (entry == nullptr) return std::nullopt;

  std::vector<const internal::VersionEntry*> versions = cluster::ListVersions(table);
  std::ranges::copy(ListRollbackTargets(table), std::back_inserter(versions));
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

  // Without a rollback target, its share of the disk keeps the most recently loaded files.
  if (!table.controller().has_rollback_target()) {
    for (const auto& segment : table.active().segments()) {
      if (retained.digests.contains(segment.digest())) retained.spare_bytes += segment.size_bytes();
    }
    retained.spare_bytes += retained.spare_bytes / 2;
  }
  return retained;
}

}  // namespace lockstep::node

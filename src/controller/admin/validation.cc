#include "controller/admin/validation.h"

#include "common/parallel.h"
#include "controller/core/versions.h"
#include "controller/leader/archive.h"
#include "manifest/manifest.h"
#include "manifest/space_check.h"

namespace lockstep::controller {
namespace {

constexpr size_t kMaxConcurrentReadCount = 8;

// Clients reuse their vectors for any version with the same label, so the candidate must agree with
// the latest one that had its label.
absl::Status CompareSpaces(store::Store& store, const internal::RoutingTable& table,
                           const internal::Manifest& candidate) {
  for (const auto* earlier : {&table.active(), &table.controller().rollback_target().version()}) {
    if (earlier->space() != candidate.space()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, earlier->manifest()));
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest reference, manifest::ParseManifest(bytes));
    return manifest::CheckSameSpace(store, reference, candidate);
  }
  return absl::OkStatus();
}

absl::Status VerifyChangedSegments(store::Store& store, const internal::RoutingTable& table,
                                   const internal::Manifest& candidate) {
  const ShardsByDigest active = IndexShards(table.active());
  const auto verify_shard = [&](size_t shard) {
    const internal::SegmentReference& segment = candidate.segments(static_cast<int>(shard));
    if (active.contains(segment.blob().digest())) return absl::OkStatus();
    return AddContext(manifest::VerifyRefreshBlobs(store, segment), fmt::format("shard {}", shard));
  };
  return RunInParallel(candidate.segments_size(), verify_shard, kMaxConcurrentReadCount);
}

}  // namespace

absl::StatusOr<Candidate> ValidateVersion(store::Store& store, const internal::RoutingTable& table,
                                          const std::string& name) {
  const absl::StatusOr<manifest::StoredManifest> stored = manifest::ReadManifest(store, name);
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(stored.status()));
  const internal::Manifest& manifest = stored->manifest;
  absl::Status content_check = VerifyChangedSegments(store, table, manifest);
  if (content_check.ok()) content_check = CompareSpaces(store, table, manifest);
  if (!absl::IsFailedPrecondition(content_check) && !absl::IsDataLoss(content_check)) {
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(content_check));
  }
  return Candidate{.version = MakeVersionEntry(manifest, stored->blob),
                   .base_name = manifest.base_name(),
                   .base_manifest_digest = manifest.base_manifest_digest(),
                   .content_check = content_check,
                   .checked_epoch = table.epoch()};
}

}  // namespace lockstep::controller

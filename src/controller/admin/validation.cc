#include "controller/admin/validation.h"

#include <ranges>

#include "cluster/table.h"
#include "common/parallel.h"
#include "controller/core/versions.h"
#include "controller/leader/archive.h"
#include "manifest/content_gate.h"
#include "manifest/fingerprint.h"
#include "manifest/manifest.h"
#include "manifest/rebuild_source.h"
#include "manifest/space_check.h"
#include "manifest/upsert_history.h"

namespace lockstep::controller {
namespace {

constexpr size_t kMaxConcurrentReadCount = 8;

absl::Status VerifyFingerprints(store::Store& store, const internal::Manifest& manifest) {
  const auto verify_shard = [&](size_t shard) {
    return manifest::ReadFingerprint(store, manifest, shard).status();
  };
  return RunInParallel(manifest.segments_size(), verify_shard, kMaxConcurrentReadCount);
}

// A restored store may lack an earlier version. That is no fault of the candidate.
absl::Status MakeUncomparedError(const std::string& earlier_name, const absl::Status& cause) {
  return absl::FailedPreconditionError(
      fmt::format("it cannot be compared with version {0} ({1}); build {0} again, or use "
                  "--accept-content-change",
                  earlier_name, cause));
}

// Clients reuse their vectors for any version with the same label, so the candidate must agree with
// the latest one that had its label and that the store has. If the store has lost all of them, the
// result is OK, and `uncompared` is an error.
absl::Status CompareSpaces(store::Store& store, const internal::RoutingTable& table,
                           const internal::Manifest& candidate, absl::Status& uncompared) {
  absl::Status first_loss;
  for (const auto* earlier : {&table.active(), &table.controller().rollback_target().version()}) {
    if (earlier->space() != candidate.space()) continue;
    // The rows of an upsert are meant to differ. The builder has compared them with this base.
    if (candidate.has_upsert() && candidate.base_manifest_digest() == earlier->manifest().digest())
      return absl::OkStatus();
    const auto reference = manifest::ReadManifestBlob(store, earlier->manifest());
    absl::Status status = reference.ok() ? manifest::CheckSameSpace(store, *reference, candidate)
                                         : reference.status();
    if (!absl::IsDataLoss(status)) return status;
    LOCKSTEP_RETURN_IF_ERROR(VerifyFingerprints(store, candidate));
    first_loss.Update(MakeUncomparedError(earlier->name(), status));
  }
  for (const v1::Activation& activation : std::views::reverse(table.controller().history())) {
    if (activation.space() != candidate.space()) continue;
    const auto reference = manifest::ReadManifest(store, activation.version());
    // Garbage collection does not keep these versions.
    if (absl::IsNotFound(reference.status())) continue;
    // After a restore, the candidate can have the name of a lost version.
    if (!first_loss.ok() && activation.version() == candidate.name()) continue;
    absl::Status status = reference.ok()
                              ? manifest::CheckSameSpace(store, reference->manifest, candidate)
                              : reference.status();
    if (!absl::IsDataLoss(status)) return status;
    LOCKSTEP_RETURN_IF_ERROR(VerifyFingerprints(store, candidate));
    first_loss.Update(MakeUncomparedError(activation.version(), status));
  }
  uncompared = first_loss;
  return absl::OkStatus();
}

absl::Status VerifyChangedSegments(store::Store& store, const internal::RoutingTable& table,
                                   const internal::Manifest& candidate) {
  const ShardsByDigest active = IndexShards(table.active());
  const auto verify_shard = [&](size_t shard) {
    const internal::SegmentReference& segment = candidate.segments(static_cast<int>(shard));
    std::set<std::string> verified_digests;
    if (const auto found = active.find(segment.blob().digest()); found != active.end()) {
      verified_digests.insert(segment.blob().digest());
      for (const auto& delta : table.active().segments(found->second).deltas())
        verified_digests.insert(delta.digest());
    }
    return AddContext(manifest::VerifyRefreshBlobs(store, segment, verified_digests),
                      fmt::format("shard {}", shard));
  };
  return RunInParallel(candidate.segments_size(), verify_shard, kMaxConcurrentReadCount);
}

absl::Status RunContentGate(store::Store& store, const internal::RoutingTable& table,
                            const internal::Manifest& manifest, Candidate& candidate) {
  if (!table.has_active() || IsSameVersion(table.active(), candidate.version)) {
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest active,
                            manifest::ReadManifestBlob(store, table.active().manifest()));
  LOCKSTEP_ASSIGN_OR_RETURN(candidate.content_checks,
                            manifest::CompareContent(store, active, manifest));
  return manifest::CheckContentLimits(candidate.content_checks);
}

std::vector<internal::BlobReference> ListLayerBlobs(const internal::SegmentEntry& segment) {
  std::vector<internal::BlobReference> blobs(segment.deltas().begin(), segment.deltas().end());
  internal::BlobReference& base = blobs.emplace_back();
  base.set_digest(segment.digest());
  base.set_size_bytes(segment.size_bytes());
  return blobs;
}

// Returns `status` unless it reports faulty content, which a retry would not change.
absl::Status GetTransientError(const absl::Status& status) {
  if (absl::IsFailedPrecondition(status) || absl::IsDataLoss(status)) return absl::OkStatus();
  return MapStoreError(status);
}

// If release 0.2.0 replaced that version, no comparison has derived its log.
absl::Status DeriveLogOfRollbackTarget(store::Store& store, const internal::RoutingTable& table) {
  const internal::VersionEntry& target = table.controller().rollback_target().version();
  if (!target.upsert_history().has_sample()) return absl::OkStatus();
  const auto manifest = manifest::ReadManifestBlob(store, target.manifest());
  const absl::Status status =
      manifest.ok() ? manifest::DeriveLogIfSampled(store, *manifest) : manifest.status();
  return absl::IsDataLoss(status) ? absl::OkStatus() : status;
}

absl::Status CheckUpserts(store::Store& store, const internal::RoutingTable& table,
                          const internal::VersionEntry& version,
                          std::span<const internal::UpsertLogEntry> logs) {
  const internal::VersionEntry& active = table.active();
  if (logs.empty() || IsSameVersion(active, version)) return absl::OkStatus();
  // The table's entry of an upsert that replaced a held version has that version's base.
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest candidate,
                            manifest::ReadManifestBlob(store, version.manifest()));
  if (candidate.has_upsert() && candidate.base_manifest_digest() == active.manifest().digest()) {
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest reference,
                            manifest::ReadManifestBlob(store, active.manifest()));
  LOCKSTEP_RETURN_IF_ERROR(DeriveLogOfRollbackTarget(store, table));
  LOCKSTEP_RETURN_IF_ERROR(manifest::CheckIncludesUpserts(store, logs, reference, candidate));
  absl::Status completeness;
  for (const internal::UpsertLogEntry& log : logs) {
    if (completeness.ok() && !IsDiscardedLog(table, log))
      completeness = manifest::CheckLogIsComplete(store, log.blob());
  }
  if (!absl::IsFailedPrecondition(completeness)) return completeness;
  // A rebuild of the active version has the changes that no log shows.
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_rebuild, manifest::IsRebuild(store, candidate));
  const auto source_upsert_count =
      manifest::CheckRebuildSource(store, candidate, active.name(), active.manifest());
  return is_rebuild && source_upsert_count.ok() &&
                 *source_upsert_count == active.upsert_history().upsert_count()
             ? absl::OkStatus()
             : completeness;
}

// Returns the logs whose changes `target` may lack because a rollback or an activation undid them.
absl::StatusOr<std::vector<internal::BlobReference>> ListWithdrawnLogs(
    store::Store& store, const internal::RoutingTable& table, const internal::Manifest& version,
    const internal::Manifest& target) {
  std::vector<internal::BlobReference> blobs;
  for (const auto& log : table.controller().withdrawn_upsert_logs()) blobs.push_back(log.blob());
  for (const internal::UpsertLogEntry& log : table.controller().earlier_upsert_logs()) {
    if (!IsSampledLog(table, log.blob())) continue;
    // Completes the comparison of release 0.2.0.
    absl::Status status = manifest::CheckIncludesUpserts(store, {&log, 1}, version, target);
    if (status.ok()) status = manifest::CheckLogIsComplete(store, log.blob());
    LOCKSTEP_RETURN_IF_ERROR(GetTransientError(status));
    if (!status.ok()) blobs.push_back(log.blob());
  }
  return blobs;
}

// Fails with FAILED_PRECONDITION if a return from `version` to `target` would undo logged changes,
// and with another code if the two cannot be compared. `logs` are those of `target` and its
// predecessors.
absl::Status CheckReturnKeepsUpserts(store::Store& store, const internal::RoutingTable& table,
                                     const internal::VersionEntry& version,
                                     const internal::VersionEntry& target,
                                     std::span<const internal::UpsertLogEntry> logs) {
  const auto& withdrawn_logs = table.controller().withdrawn_upsert_logs();
  if (!version.has_upsert_history() || !target.has_manifest() || IsSameVersion(target, version)) {
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest next,
                            manifest::ReadManifestBlob(store, version.manifest()));
  // As in CheckUpserts, only the manifest has the actual base.
  if (next.base_manifest_digest() == target.manifest().digest()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest replaced,
                            manifest::ReadManifestBlob(store, target.manifest()));
  // Only a space with a log can have had vector upserts that were discarded.
  const auto has_space = [&](const auto& log) { return log.space() == version.space(); };
  const bool has_log_in_space =
      std::ranges::any_of(logs, has_space) || std::ranges::any_of(withdrawn_logs, has_space);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto withdrawn_blobs,
                            ListWithdrawnLogs(store, table, next, replaced));
  return manifest::CheckHasUpsertResults(store, next, replaced, has_log_in_space, withdrawn_blobs);
}

}  // namespace

absl::Status CheckSegmentsExist(store::Store& store, const internal::RoutingTable& table,
                                const internal::VersionEntry& version) {
  std::vector<const internal::VersionEntry*> known_versions = cluster::ListVersions(table);
  known_versions.push_back(&table.controller().rollback_target().version());
  known_versions.push_back(&table.controller().upsert_rollback_target().version());
  std::set<std::string> known_digests;
  for (const internal::VersionEntry* known : known_versions) {
    for (const internal::SegmentEntry& segment : known->segments()) {
      for (const auto& blob : ListLayerBlobs(segment)) known_digests.insert(blob.digest());
    }
  }
  const auto check_shard = [&](size_t shard) -> absl::Status {
    for (const auto& blob : ListLayerBlobs(version.segments(static_cast<int>(shard)))) {
      if (known_digests.contains(blob.digest())) continue;
      const auto object = store.GetObjectInfo(store::GetBlobKey(blob.digest()));
      if (!absl::IsNotFound(object.status())) LOCKSTEP_RETURN_IF_ERROR(object.status());
      if (object.ok() && object->size_bytes == blob.size_bytes()) continue;
      return absl::DataLossError(fmt::format("shard {}: store {}: blob {} {}", shard,
                                             store.GetUri(), blob.digest(),
                                             object.ok() ? "has the wrong size" : "is missing"));
    }
    return absl::OkStatus();
  };
  return MapStoreError(
      RunInParallel(version.segments_size(), check_shard, kMaxConcurrentReadCount));
}

UpsertComparison CompareWithUpserts(store::Store& store, const internal::RoutingTable& table,
                                    const internal::VersionEntry& version) {
  std::vector<internal::UpsertLogEntry> logs = ListUpsertLogs(table);
  absl::Status status = CheckUpserts(store, table, version, logs);
  std::vector<std::string> unverifiable_digests;
  if (absl::IsDataLoss(status)) {
    const auto is_discarded = [&](const internal::UpsertLogEntry& log) {
      if (!absl::IsDataLoss(manifest::ListLogBlobs(store, log.blob()).status())) return false;
      unverifiable_digests.push_back(log.blob().digest());
      return IsDiscardedLog(table, log);
    };
    if (std::erase_if(logs, is_discarded) > 0) status = CheckUpserts(store, table, version, logs);
  }
  // Discarding accepts the unknown changes of an incomplete log, but a refresh only in its shards.
  const bool is_catch_up = version.base_manifest_digest() == table.next().manifest().digest() ||
                           IsSameVersion(version, table.next());
  if (absl::IsFailedPrecondition(status) &&
      (is_catch_up ? table.next() : version).base_manifest_digest().empty()) {
    for (const internal::UpsertLogEntry& log : logs) {
      if (log.end_time_ms() != 0 &&
          absl::IsFailedPrecondition(manifest::CheckLogIsComplete(store, log.blob()))) {
        unverifiable_digests.push_back(log.blob().digest());
      }
    }
  }
  if (absl::IsDataLoss(status)) {
    status = absl::FailedPreconditionError(
        fmt::format("version {} cannot be compared with the upserts of the active version: {}",
                    version.name(), std::string(status.message())));
  } else if (!absl::IsFailedPrecondition(status)) {
    status = MapStoreError(status);
  }
  const absl::Status return_status =
      CheckReturnKeepsUpserts(store, table, version, table.active(), logs);
  return {version.manifest().digest(),
          table.active().upsert_history(),
          std::move(status),
          std::move(unverifiable_digests),
          !return_status.ok(),
          absl::IsFailedPrecondition(return_status) ? table.active().manifest().digest() : ""};
}

absl::Status CheckRollbackIsLossless(store::Store& store, const internal::RoutingTable& table) {
  const internal::ControllerState& state = table.controller();
  const internal::VersionEntry& target = state.rollback_target().version();
  // The reversal of a rollback repeats an activation, so it must pass the check of a rollout.
  if (IsLastFullActivationRollback(table))
    return CheckUpserts(store, table, target, ListUpsertLogs(table));
  const std::vector logs(state.earlier_upsert_logs().begin(), state.earlier_upsert_logs().end());
  return CheckReturnKeepsUpserts(store, table, table.active(), target, logs);
}

absl::StatusOr<Candidate> ValidateVersion(store::Store& store, const internal::RoutingTable& table,
                                          const std::string& name,
                                          const std::function<void(bool)>& set_is_upsert) {
  const absl::StatusOr<manifest::StoredManifest> stored = manifest::ReadManifest(store, name);
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(stored.status()));
  const internal::Manifest& manifest = stored->manifest;
  if (set_is_upsert) set_is_upsert(manifest.has_upsert());
  absl::Status content_check = VerifyChangedSegments(store, table, manifest);
  if (const auto& history = manifest.upsert_history(); content_check.ok() && history.has_sample()) {
    content_check = manifest::ListLogBlobs(store, history.sample()).status();
  }
  absl::Status uncompared_space;
  if (content_check.ok()) content_check = CompareSpaces(store, table, manifest, uncompared_space);
  LOCKSTEP_RETURN_IF_ERROR(GetTransientError(content_check));
  Candidate candidate{.version = MakeVersionEntry(manifest, stored->blob),
                      .base_name = manifest.base_name(),
                      .base_manifest_digest = manifest.base_manifest_digest(),
                      .content_check = content_check,
                      .checked_epoch = table.epoch()};
  if (content_check.ok()) {
    candidate.content_gate = RunContentGate(store, table, manifest, candidate);
    LOCKSTEP_RETURN_IF_ERROR(GetTransientError(candidate.content_gate));
    if (absl::IsDataLoss(candidate.content_gate)) {
      candidate.content_gate = MakeUncomparedError(table.active().name(), candidate.content_gate);
    }
    candidate.content_gate.Update(uncompared_space);
    candidate.upserts = CompareWithUpserts(store, table, candidate.version);
    LOCKSTEP_RETURN_IF_ERROR(GetTransientError(candidate.upserts.status));
  }
  if (content_check.ok() && table.has_active()) {
    const absl::StatusOr<uint64_t> upsert_count = manifest::CheckRebuildSource(
        store, manifest, table.active().name(), table.active().manifest());
    candidate.source_check = upsert_count.status();
    candidate.version.set_source_upsert_count(upsert_count.value_or(0));
    LOCKSTEP_RETURN_IF_ERROR(GetTransientError(candidate.source_check));
  }
  return candidate;
}

}  // namespace lockstep::controller

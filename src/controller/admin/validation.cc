#include "controller/admin/validation.h"

#include <ranges>

#include "change_log/schema/cluster_schema.h"
#include "change_log/schema/version_fit.h"
#include "cluster/table.h"
#include "common/parallel.h"
#include "controller/admin/base_versions.h"
#include "controller/admin/log_checks.h"
#include "controller/core/rollouts/lineage.h"
#include "controller/core/rollouts/versions.h"
#include "controller/leader/leader_log.h"
#include "validation/content_gate.h"
#include "validation/space_check.h"
#include "version/column_schema.h"
#include "version/probes.h"
#include "version/rebuild_source.h"
#include "version/vector_sample.h"

namespace lockstep::controller {
namespace {

constexpr size_t kMaxConcurrentReadCount = 8;

absl::Status VerifyVectorSamples(store::Store& store, const internal::Manifest& manifest) {
  const auto verify_shard = [&](size_t shard) {
    return version::ReadVectorSample(store, manifest, shard).status();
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
                           const internal::Manifest& candidate,
                           const validation::LogReplayer& replay_log, absl::Status& uncompared) {
  absl::Status first_loss;
  std::vector<const internal::VersionEntry*> earlier_versions;
  for (const cluster::Alias& alias : cluster::ListAliases(table)) {
    earlier_versions.insert(earlier_versions.begin(), &alias.GetActive());
    earlier_versions.push_back(&alias.GetRollbackTarget().version());
  }
  for (const internal::VersionEntry* earlier : earlier_versions) {
    if (earlier->space() != candidate.space()) continue;
    const auto reference = version::ReadManifestBlob(store, earlier->manifest());
    absl::Status status = reference.ok()
                              ? validation::CheckSameSpace(store, *reference, candidate, replay_log)
                              : reference.status();
    if (!absl::IsDataLoss(status)) return status;
    LOCKSTEP_RETURN_IF_ERROR(VerifyVectorSamples(store, candidate));
    first_loss.Update(MakeUncomparedError(earlier->name(), status));
  }
  for (const v1::Activation& activation : std::views::reverse(table.controller().history())) {
    if (activation.space() != candidate.space()) continue;
    const auto reference = version::ReadManifest(store, activation.version());
    // Garbage collection does not keep these versions.
    if (absl::IsNotFound(reference.status())) continue;
    // After a restore, the candidate can have the name of a lost version.
    if (!first_loss.ok() && activation.version() == candidate.name()) continue;
    absl::Status status = reference.ok() ? validation::CheckSameSpace(store, reference->manifest,
                                                                      candidate, replay_log)
                                         : reference.status();
    if (!absl::IsDataLoss(status)) return status;
    LOCKSTEP_RETURN_IF_ERROR(VerifyVectorSamples(store, candidate));
    first_loss.Update(MakeUncomparedError(activation.version(), status));
  }
  uncompared = first_loss;
  return absl::OkStatus();
}

absl::Status VerifyChangedSegments(store::Store& store, const cluster::Alias& alias,
                                   const internal::Manifest& candidate) {
  const ShardsByDigest active = IndexShards(alias.GetActive());
  const auto verify_shard = [&](size_t shard) {
    const internal::SegmentReference& segment = candidate.segments(static_cast<int>(shard));
    if (active.contains(segment.blob().digest())) return absl::OkStatus();
    return AddContext(version::VerifyRefreshBlobs(store, segment), fmt::format("shard {}", shard));
  };
  return RunInParallel(candidate.segments_size(), verify_shard, kMaxConcurrentReadCount);
}

absl::Status RunContentGate(store::Store& store, const cluster::Alias& alias,
                            const internal::Manifest& manifest,
                            const validation::LogReplayer& replay_log, Candidate& candidate) {
  if (!alias.HasActive() || IsSameVersion(alias.GetActive(), candidate.version)) {
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Manifest active,
                            version::ReadManifestBlob(store, alias.GetActive().manifest()));
  LOCKSTEP_ASSIGN_OR_RETURN(candidate.content_checks,
                            validation::CompareContent(store, active, manifest, replay_log));
  return validation::CheckContentLimits(candidate.content_checks);
}

// Returns `status` unless it reports faulty content, which a retry would not change.
absl::Status GetTransientError(const absl::Status& status) {
  if (absl::IsFailedPrecondition(status) || absl::IsDataLoss(status)) return absl::OkStatus();
  return MapStoreError(status);
}

absl::Status CheckPendingItems(store::Store& store, const internal::ClusterSchema& schema,
                               const internal::Manifest& manifest,
                               const internal::VersionEntry& version) {
  const auto check_shard = [&](size_t shard) -> absl::Status {
    const internal::SegmentReference& segment = manifest.segments(static_cast<int>(shard));
    if (!segment.has_pending_items()) return absl::OkStatus();
    const absl::StatusOr<std::string> bytes = store::ReadBlob(store, segment.pending_items());
    internal::PendingItems items;
    // Nodes reject a version whose blob is missing or corrupt.
    if (!bytes.ok() || !items.ParseFromString(*bytes)) return GetTransientError(bytes.status());
    return change_log::CheckPendingItemsFit(schema, version, items);
  };
  return RunInParallel(manifest.segments_size(), check_shard, kMaxConcurrentReadCount);
}

// The rollout of a version in the active lineage changes nothing. It must succeed even if the
// version would no longer be admitted, or cannot be read, because a job withdraws it otherwise.
std::optional<Candidate> FindRepeatedCandidate(
    const cluster::Alias& alias, const std::string& name,
    const absl::StatusOr<version::StoredManifest>& stored) {
  const std::optional<std::string> digest = FindDigestInActiveLineage(alias, name);
  if (!digest || (stored.ok() && stored->blob.digest() != *digest)) return std::nullopt;
  Candidate candidate{.version = alias.GetActive(),
                      .content_check = absl::AbortedError("busy: it has not been validated"),
                      .checked_epoch = alias.GetTable().epoch()};
  candidate.version.set_name(name);
  candidate.version.mutable_manifest()->set_digest(*digest);
  return candidate;
}

}  // namespace

absl::Status CheckSegmentsExist(store::Store& store, const internal::RoutingTable& table,
                                const internal::VersionEntry& version) {
  std::set<std::string> known_digests;
  for (const internal::VersionEntry* known : cluster::ListRetainedVersions(table)) {
    for (const auto& segment : known->segments()) known_digests.insert(segment.digest());
  }
  const auto check_shard = [&](size_t shard) -> absl::Status {
    const internal::SegmentEntry& segment = version.segments(static_cast<int>(shard));
    if (known_digests.contains(segment.digest())) return absl::OkStatus();
    const auto object = store.GetObjectInfo(store::GetBlobKey(segment.digest()));
    if (!absl::IsNotFound(object.status())) LOCKSTEP_RETURN_IF_ERROR(object.status());
    if (object.ok() && object->size_bytes == segment.size_bytes()) return absl::OkStatus();
    return absl::DataLossError(fmt::format("shard {}: store {}: blob {} {}", shard, store.GetUri(),
                                           segment.digest(),
                                           object.ok() ? "has the wrong size" : "is missing"));
  };
  return MapStoreError(
      RunInParallel(version.segments_size(), check_shard, kMaxConcurrentReadCount));
}

absl::Status CheckChangesFit(change_log::LogWriter& writer, const internal::VersionEntry& version,
                             const v1::Rollout& rollout) {
  internal::LogState log = *writer.GetState();
  const internal::VersionEntry& active = change_log::FindActiveVersion(log.schema(), version);
  // A rollback to the same types must not wait for a replay.
  const bool keeps_types =
      !active.space().empty() &&
      version::DescribeColumns(version.columns()) == version::DescribeColumns(active.columns()) &&
      (rollout.rollback() || version.export_log_position() >= active.export_log_position());
  if (version.export_log_position() < log.schema().unfit_start_position() && !keeps_types &&
      !rollout.options().drop_unfit_changes()) {
    change_log::SchemaRecorder recorder(log);
    const auto record_change = [&](uint64_t position, int64_t, const v1::Change& change) {
      recorder.RecordChange(position, change);
      return absl::OkStatus();
    };
    LOCKSTEP_RETURN_IF_ERROR(
        MapStoreError(writer.ReplayChanges(version.export_log_position(), record_change).status()));
  }
  return change_log::CheckRolloutFits(log.schema(), version, rollout);
}

absl::StatusOr<ValidatedVersion> ValidateVersion(store::Store& store, change_log::LogWriter& writer,
                                                 const cluster::Alias& alias,
                                                 const std::string& name) {
  const internal::RoutingTable& table = alias.GetTable();
  absl::StatusOr<version::StoredManifest> stored = version::ReadManifest(store, name);
  if (std::optional<Candidate> candidate = FindRepeatedCandidate(alias, name, stored))
    return ValidatedVersion{.candidate = *std::move(candidate), .is_repetition = true};
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(stored.status()));
  const internal::Manifest& manifest = stored->manifest;
  internal::VersionEntry entry = MakeVersionEntry(manifest, stored->blob);
  entry.set_alias(alias.GetName());
  // A rebuild has the items of its source, so the log accepts both or neither.
  const auto source = version::ResolveRebuildSource(store, *stored);
  LOCKSTEP_RETURN_IF_ERROR(GetTransientError(source.status()));
  // Nodes reject a version whose samples are unreadable.
  const std::string source_digest = source.ok() ? source->manifest_digest() : stored->blob.digest();
  std::set<uint64_t> inherited_positions;
  if (!writer.GetState()->history().merged_forks().empty() && alias.HasActive() &&
      (manifest.build_id() == alias.GetActive().build_id() ||
       source_digest != stored->blob.digest())) {
    const auto active = version::ReadManifestBlob(store, alias.GetActive().manifest());
    LOCKSTEP_RETURN_IF_ERROR(GetTransientError(active.status()));
    if (active.ok()) inherited_positions = ListExportPositions(*active);
  }
  internal::LogCommands commands;
  LOCKSTEP_RETURN_IF_ERROR(
      AdmitVersion(manifest, source_digest, inherited_positions, *writer.GetState(), commands));
  LOCKSTEP_RETURN_IF_ERROR(CheckChangesFit(writer, entry));
  LOCKSTEP_RETURN_IF_ERROR(CheckPendingItems(store, writer.GetState()->schema(), manifest, entry));
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(ReadEarlierBases(store, alias, entry)));
  const validation::LogReplayer replay_log =
      std::bind_front(&change_log::LogWriter::ReplayChanges, &writer);
  absl::Status content_check = VerifyChangedSegments(store, alias, manifest);
  absl::Status uncompared_space;
  if (content_check.ok()) {
    content_check = CompareSpaces(store, table, manifest, replay_log, uncompared_space);
  }
  LOCKSTEP_RETURN_IF_ERROR(GetTransientError(content_check));
  Candidate candidate{.version = std::move(entry),
                      .base_name = manifest.base_name(),
                      .base_manifest_digest = manifest.base_manifest_digest(),
                      .content_check = content_check,
                      .checked_epoch = table.epoch()};
  if (content_check.ok()) {
    candidate.content_gate = RunContentGate(store, alias, manifest, replay_log, candidate);
    LOCKSTEP_RETURN_IF_ERROR(GetTransientError(candidate.content_gate));
    if (absl::IsDataLoss(candidate.content_gate)) {
      candidate.content_gate =
          MakeUncomparedError(alias.GetActive().name(), candidate.content_gate);
    }
    candidate.content_gate.Update(uncompared_space);
  }
  if (content_check.ok() && alias.HasActive()) {
    candidate.source_check = version::CheckRebuildOfActive(
        store, manifest, alias.GetActive().name(), alias.GetActive().manifest());
    LOCKSTEP_RETURN_IF_ERROR(GetTransientError(candidate.source_check));
  }
  return ValidatedVersion{std::move(candidate), *std::move(stored), source_digest,
                          std::move(inherited_positions)};
}

absl::Status CheckProbesOfVersions(store::Store& store, const internal::RoutingTable& table,
                                   const v1::CreateSpaceRequest& request) {
  if (request.probe_values().empty()) return absl::OkStatus();
  const std::vector<float> given(request.probe_values().begin(), request.probe_values().end());
  for (const internal::VersionEntry* entry : cluster::ListRetainedVersions(table)) {
    if (entry->space() != request.name()) continue;
    const auto manifest = version::ReadManifestBlob(store, entry->manifest());
    // A restored store may lack it.
    if (absl::IsDataLoss(manifest.status())) continue;
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(manifest.status()));
    const std::vector<float> probes = version::GetProbeValues(*manifest);
    if (probes.empty()) continue;
    LOCKSTEP_RETURN_IF_ERROR(AddContext(
        version::CheckProbes(probes, given, entry->dimension()),
        fmt::format("version {} of space {:?} has other probes", entry->name(), entry->space())));
  }
  return absl::OkStatus();
}

absl::StatusOr<internal::VersionEntry> ReadRollbackTarget(
    store::Store& store, const internal::LogState& log,
    const internal::VersionReference& reference) {
  const absl::StatusOr<version::StoredManifest> stored =
      version::ReadManifest(store, reference.name());
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(stored.status()));
  LOCKSTEP_RETURN_IF_ERROR(CheckLogReachesBack(stored->manifest, log));
  return MakeVersionEntry(stored->manifest, stored->blob);
}

}  // namespace lockstep::controller

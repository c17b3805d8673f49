#include "controller/core/rollout_admission.h"

#include <algorithm>
#include <set>

#include "change_log/memory_admission.h"
#include "common/units.h"
#include "controller/core/assignments.h"
#include "controller/core/membership.h"
#include "controller/core/query_load.h"
#include "controller/core/rollout.h"
#include "controller/core/versions.h"
#include "controller/planner/dry_run.h"

namespace lockstep::controller {
namespace {

constexpr int kRolloutHistorySize = 32;
// etcd's default request limit of 1.5 MiB, less the histories.
constexpr uint64_t kMaxTableBytes = 1'500'000;
// An assignment, or a segment of a version.
constexpr uint64_t kCompressedBytesPerEntry = 36;
// 100 years, so that adding it to a time cannot overflow.
constexpr uint64_t kMaxRetainMs = 100ULL * 366 * 24 * 3'600'000;

absl::Status CheckOptions(const v1::RolloutOptions& options) {
  const uint64_t longest_ms = std::max(options.retain_ms(), options.max_retain_ms());
  if (longest_ms <= kMaxRetainMs) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "retain_ms and max_retain_ms must not exceed {}, but one is {}", kMaxRetainMs, longest_ms));
}

absl::Status CheckBaseIsActive(const TableUpdate& update, const Candidate& candidate,
                               const v1::RolloutOptions& options) {
  const internal::VersionEntry& active = update.table.active();
  if (!options.force() && !candidate.base_manifest_digest.empty() &&
      candidate.base_manifest_digest != active.manifest().digest()) {
    return absl::FailedPreconditionError(fmt::format(
        "version {} is a refresh of base {}, which is not the active version ({}); rebuild it on "
        "the active version or use --force",
        candidate.version.name(), candidate.base_name,
        update.table.has_active() ? active.name() : "none"));
  }
  return absl::OkStatus();
}

// Returns whether `version` is active, and its rollout waits for routers to confirm the epoch.
bool IsAwaitingConfirmation(TableUpdate& update, const internal::VersionEntry& version) {
  const v1::Rollout* rollout = FindOpenRollout(update);
  return IsSameVersion(version, update.table.active()) && rollout != nullptr &&
         rollout->epoch() == update.table.epoch() && rollout->phase() != v1::ROLLOUT_PHASE_ACTIVE;
}

// Like CheckNoPendingRollout, but a version that no retry can admit is refused for its base.
absl::Status CheckMayStage(TableUpdate& update, const Candidate& candidate,
                           const v1::RolloutOptions& options) {
  if (IsAwaitingConfirmation(update, candidate.version)) return absl::OkStatus();
  absl::Status status = CheckNoPendingRollout(update);
  if (!status.ok() &&
      candidate.base_manifest_digest != GetPendingVersion(update).manifest().digest() &&
      !IsSameVersion(candidate.version, update.table.active())) {
    LOCKSTEP_RETURN_IF_ERROR(CheckBaseIsActive(update, candidate, options));
  }
  return status;
}

absl::Status CheckContent(const TableUpdate& update, const Candidate& candidate,
                          const v1::RolloutOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(CheckBaseIsActive(update, candidate, options));
  LOCKSTEP_RETURN_IF_ERROR(candidate.content_check);
  if (!options.force()) LOCKSTEP_RETURN_IF_ERROR(candidate.source_check);
  return options.accept_content_change() ? absl::OkStatus() : candidate.content_gate;
}

// A table that etcd refuses would block repairs too. The estimate is for two versions of this size
// with all their replicas, so that a version that is admitted can also be replaced.
absl::Status CheckTableSize(const TableUpdate& update, const internal::VersionEntry& version) {
  const uint64_t shard_count =
      std::max(version.segments_size(), update.table.active().segments_size());
  const uint64_t replicas = update.options.placement.replicas;
  const uint64_t node_bytes = update.table.nodes_size() * 2 * kCompressedBytesPerEntry;
  const uint64_t shard_bytes = (3 + (2 * replicas)) * kCompressedBytesPerEntry;
  const uint64_t max_shard_count =
      (kMaxTableBytes - std::min(node_bytes, kMaxTableBytes)) / shard_bytes;
  if (shard_count <= max_shard_count) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "with {} replicas on {} nodes, etcd accepts a routing table of at most {} shards, not {}; "
      "build the version with fewer --shards, or lower --replicas",
      replicas, update.table.nodes_size(), max_shard_count, shard_count));
}

// Requires a next version and no previous one. Each node keeps at least `reserve_bytes` free.
absl::StatusOr<v1::RolloutPlan> PredictStaging(const TableUpdate& update,
                                               uint64_t reserve_bytes = 0) {
  Placement placement = ReadPlacement(update, reserve_bytes);
  // A segment that no node can load through the active manifest is tried through the staged one.
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (placement.CountServing(segment) > 0 || !placement.GetSegments()[segment].in_next) continue;
    for (Replica replica : std::vector(placement.GetReplicas(segment))) {
      if (replica.status != ReplicaStatus::kFailed) continue;
      replica.status = ReplicaStatus::kLoading;
      placement.UpdateReplica(segment, replica);
    }
  }
  return PredictRollout(placement);
}

// The changes of --min-replicas of the active version stay in memory throughout the rollout. Half
// of `live_bytes` may be copies that snapshots keep for seconds, for which the rollout can wait.
absl::Status CheckFitsBesideChanges(const TableUpdate& update, uint64_t live_bytes) {
  const PlacementPolicy& policy = update.options.placement;
  return AddContext(
      PredictStaging(update, live_bytes / 2 * policy.min_replicas / policy.replicas).status(),
      fmt::format("changes take {} on a node, which refreshes of a few shards at a time free",
                  FormatSize(live_bytes)));
}

// Leaves as much of the memory that changes need as the rollout allows.
absl::StatusOr<v1::RolloutPlan> ChooseLiveReserve(TableUpdate& update) {
  uint64_t live_bytes = 0;
  for (const auto& [name, report] : update.reports.nodes)
    live_bytes = std::max(live_bytes, report->live_bytes());
  // The staged version may replay as much again.
  const uint64_t active_bytes = live_bytes + change_log::GetLiveMarginBytes(live_bytes);
  for (const uint64_t reserve_bytes :
       std::set<uint64_t, std::greater<>>{2 * active_bytes, active_bytes, active_bytes / 2, 0}) {
    update.GetMutableState().set_live_reserve_bytes(reserve_bytes);
    absl::StatusOr<v1::RolloutPlan> plan = PredictStaging(update);
    if (!plan.ok() || !CheckPeakIsCarried(*plan, CountSearchThreads(update.reports)).ok()) continue;
    if (reserve_bytes == 0 && live_bytes > 0)
      LOCKSTEP_RETURN_IF_ERROR(CheckFitsBesideChanges(update, live_bytes));
    for (int node = 0; node < plan->nodes_size(); ++node) {
      plan->mutable_nodes(node)->set_index_memory_limit_bytes(
          update.table.nodes(node).index_memory_limit_bytes());
    }
    return plan;
  }
  update.GetMutableState().clear_live_reserve_bytes();
  LOCKSTEP_ASSIGN_OR_RETURN(v1::RolloutPlan plan, PredictStaging(update));
  if (live_bytes > 0) LOCKSTEP_RETURN_IF_ERROR(CheckFitsBesideChanges(update, live_bytes));
  return plan;
}

// Makes `version` the one to activate, and predicts its waves. A resident version needs none.
absl::StatusOr<v1::RolloutPlan> StageVersion(TableUpdate& update,
                                             const internal::VersionEntry& version,
                                             const v1::RolloutOptions& options) {
  v1::RolloutPlan plan;
  if (!IsSameVersion(version, update.table.previous()) &&
      !IsSameVersion(version, update.table.active())) {
    LOCKSTEP_RETURN_IF_ERROR(CheckTableSize(update, version));
    RetirePreviousVersion(update);
    *update.table.mutable_next() = version;
    // The target of a rollback has that of its earlier activation.
    update.table.mutable_next()->clear_activation_epoch();
    InvalidateFailureReports(update, version);
    LOCKSTEP_ASSIGN_OR_RETURN(plan, ChooseLiveReserve(update));
    if (!options.force())
      LOCKSTEP_RETURN_IF_ERROR(CheckPeakIsCarried(plan, CountSearchThreads(update.reports)));
  }
  plan.set_version(version.name());
  plan.set_shard_count(version.segments_size());
  const ShardsByDigest active = IndexShards(update.table.active());
  plan.set_changed_segment_count(std::ranges::count_if(
      version.segments(), [&](const auto& segment) { return !active.contains(segment.digest()); }));
  return plan;
}

// A rollout of the active version only returns the id of the rollout that activated it.
uint64_t RepeatRollout(TableUpdate& update, const v1::RolloutOptions& options) {
  if (const v1::Rollout* open = FindOpenRollout(update)) return open->id();
  v1::Rollout& rollout =
      AddRollout(update, update.table.active().name(), options, v1::ROLLOUT_PHASE_ACTIVE);
  rollout.set_epoch(update.table.epoch());
  return rollout.id();
}

// Gives the pending rollout the new `options`. A rollback stays one.
uint64_t JoinRollout(TableUpdate& update, const v1::RolloutOptions& options) {
  v1::Rollout& rollout = *FindPendingRollout(update);
  *rollout.mutable_options() = options;
  if (rollout.rollback()) rollout.mutable_options()->set_force(true);
  rollout.clear_reason();
  update.GetMutableState().clear_release_log_position();
  return rollout.id();
}

absl::Status CheckValidatedEpoch(const TableUpdate& update, const Candidate& candidate) {
  if (candidate.checked_epoch >= update.table.epoch()) return absl::OkStatus();
  return absl::AbortedError("busy: another version became active during validation");
}

absl::Status CheckPreviousIsIdle(TableUpdate& update, const Candidate& candidate) {
  if (!IsWaitingForIdle(update, candidate)) return absl::OkStatus();
  const internal::VersionEntry& previous = update.table.previous();
  return absl::AbortedError(fmt::format(
      "busy: the previous version {} (space {}) has been in use within the last {}; move its "
      "clients to the active space, or free it with the retire command",
      previous.name(), previous.space(), FormatDuration(update.options.idle_period)));
}

}  // namespace

v1::Rollout& AddRollout(TableUpdate& update, const std::string& version,
                        const v1::RolloutOptions& options, v1::RolloutPhase phase) {
  auto& rollouts = *update.GetMutableState().mutable_rollouts();
  const uint64_t id = rollouts.empty() ? 1 : rollouts.rbegin()->id() + 1;
  // At most one has not ended.
  if (rollouts.size() >= kRolloutHistorySize)
    rollouts.erase(std::ranges::find_if(rollouts, HasEnded));
  v1::Rollout& rollout = *rollouts.Add();
  rollout.set_id(id);
  rollout.set_version(version);
  rollout.set_phase(phase);
  *rollout.mutable_options() = options;
  rollout.set_start_time_ms(update.wall_time_ms);
  return rollout;
}

absl::Status CheckNoPendingRollout(TableUpdate& update) {
  const v1::Rollout* rollout = FindOpenRollout(update);
  if (rollout == nullptr || rollout->phase() == v1::ROLLOUT_PHASE_ACTIVE) return absl::OkStatus();
  return absl::AbortedError(fmt::format(
      "busy: the rollout of version {0} is not yet active; wait for it, or run `abort {0}`",
      rollout->version()));
}

absl::StatusOr<v1::Rollout*> BeginStaging(TableUpdate& update,
                                          const internal::VersionEntry& version,
                                          const v1::RolloutOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(StageVersion(update, version, options).status());
  if (v1::Rollout* superseded = FindOpenRollout(update))
    superseded->set_phase(v1::ROLLOUT_PHASE_COMPLETE);
  return &AddRollout(update, version.name(), options, v1::ROLLOUT_PHASE_STAGING);
}

CommandResult StartRollout(TableUpdate& update, const Candidate& candidate,
                           const v1::RolloutOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(CheckOptions(options));
  if (IsSameVersion(candidate.version, GetPendingVersion(update))) {
    LOCKSTEP_RETURN_IF_ERROR(CheckValidatedEpoch(update, candidate));
    return MakeResponse(JoinRollout(update, options));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckMayStage(update, candidate, options));
  if (IsSameVersion(candidate.version, update.table.active()))
    return MakeResponse(RepeatRollout(update, options));
  LOCKSTEP_RETURN_IF_ERROR(CheckValidatedEpoch(update, candidate));
  if (const absl::Status status = CheckContent(update, candidate, options); !status.ok()) {
    v1::Rollout& rollout =
        AddRollout(update, candidate.version.name(), options, v1::ROLLOUT_PHASE_REJECTED);
    rollout.set_reason(std::string(status.message()));
    return MakeResponse(rollout.id());
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckPreviousIsIdle(update, candidate));
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::Rollout* rollout,
                            BeginStaging(update, candidate.version, options));
  return MakeResponse(rollout->id());
}

absl::StatusOr<v1::RolloutPlan> PlanRollout(TableUpdate& update, const Candidate& candidate,
                                            const v1::RolloutOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(CheckOptions(options));
  if (!IsSameVersion(candidate.version, GetPendingVersion(update))) {
    LOCKSTEP_RETURN_IF_ERROR(CheckMayStage(update, candidate, options));
    if (!IsSameVersion(candidate.version, update.table.active())) {
      LOCKSTEP_RETURN_IF_ERROR(CheckContent(update, candidate, options));
      LOCKSTEP_RETURN_IF_ERROR(CheckPreviousIsIdle(update, candidate));
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(v1::RolloutPlan plan, StageVersion(update, candidate.version, options));
  plan.mutable_content_checks()->Add(candidate.content_checks.begin(),
                                     candidate.content_checks.end());
  return plan;
}

bool IsWaitingForIdle(TableUpdate& update, const Candidate& candidate) {
  return update.table.has_previous() && CheckNoPendingRollout(update).ok() &&
         !IsSameVersion(candidate.version, update.table.active()) &&
         !IsSameVersion(candidate.version, update.table.previous()) &&
         !IsPreviousVersionIdle(update);
}

}  // namespace lockstep::controller

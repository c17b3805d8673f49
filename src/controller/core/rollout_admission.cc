#include "controller/core/rollout_admission.h"

#include <algorithm>

#include "common/units.h"
#include "controller/core/command_guards.h"
#include "controller/core/format_check.h"
#include "controller/core/membership.h"
#include "controller/core/query_load.h"
#include "controller/core/rollout.h"
#include "controller/core/upserts.h"
#include "controller/core/versions.h"
#include "controller/planner/dry_run.h"
#include "manifest/format_version.h"

namespace lockstep::controller {
namespace {

constexpr int kRolloutHistorySize = 32;
// etcd's default request limit of 1.5 MiB, less the histories.
constexpr uint64_t kMaxTableBytes = 1'500'000;
// An assignment, or a segment of a version.
constexpr uint64_t kCompressedBytesPerEntry = 36;
// 100 years, so that adding it to a time cannot overflow.
constexpr uint64_t kMaxRetainMs = 100ULL * 366 * 24 * 3'600'000;

// Returns whether `version` is an upsert of the version that the full rollout holds.
bool IsUpsertOfHeldVersion(TableUpdate& update, const internal::VersionEntry& version) {
  const v1::Rollout* pending = FindPendingRollout(update, false);
  return pending != nullptr && pending->options().hold() && version.upsert() &&
         version.base_manifest_digest() == GetPendingVersion(update, false).manifest().digest() &&
         !UsesUpsertSlots(update, version);
}

// Ends the held rollout in favour of `upsert`, an upsert of its version. That drops no hold: an
// unnamed `activate` then means `upsert`.
void ReplaceHeldRollout(TableUpdate& update, const internal::VersionEntry& upsert) {
  v1::Rollout& held = *FindPendingRollout(update, false);
  if (held.phase() != v1::ROLLOUT_PHASE_STAGED) RecordFailedCommand(update, held.version(), false);
  held.set_phase(v1::ROLLOUT_PHASE_ABORTED);
  held.set_reason(fmt::format("replaced by its upsert {}", upsert.name()));
}

absl::Status CheckOptions(const v1::RolloutOptions& options) {
  const uint64_t longest_ms = std::max(options.retain_ms(), options.max_retain_ms());
  if (longest_ms <= kMaxRetainMs) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "retain_ms and max_retain_ms must not exceed {}, but one is {}", kMaxRetainMs, longest_ms));
}

// A full version may be held without the latest upserts, so that it can be brought up to date.
absl::Status CheckUpserts(const Candidate& candidate, const v1::RolloutOptions& options,
                          bool upsert) {
  if (options.discard_upserts() || (options.hold() && !upsert)) return absl::OkStatus();
  return CheckUpsertComparison(candidate.upserts, candidate.version.name());
}

absl::Status CheckBaseIsActive(const TableUpdate& update, const Candidate& candidate,
                               const v1::RolloutOptions& options) {
  const internal::VersionEntry& active = update.table.active();
  if (!options.force() && !candidate.base_manifest_digest.empty() &&
      candidate.base_manifest_digest != active.manifest().digest()) {
    return absl::FailedPreconditionError(fmt::format(
        "version {} is {} of base {}, which is not the active version ({}); rebuild it on "
        "the active version or use --force",
        candidate.version.name(), candidate.version.upsert() ? "an upsert" : "a refresh",
        candidate.base_name, update.table.has_active() ? active.name() : "none"));
  }
  return absl::OkStatus();
}

// Returns whether `version` is active, and its rollout waits for routers to confirm the epoch.
bool IsAwaitingConfirmation(TableUpdate& update, const internal::VersionEntry& version,
                            bool upsert) {
  const v1::Rollout* rollout = FindOpenRollout(update, upsert);
  return IsSameVersion(version, update.table.active()) && rollout != nullptr &&
         rollout->epoch() == update.table.epoch() && rollout->phase() != v1::ROLLOUT_PHASE_ACTIVE;
}

// Like CheckMayStage, but a version that no retry can admit is refused for its base.
absl::Status CheckMayStageCandidate(TableUpdate& update, const Candidate& candidate,
                                    const v1::RolloutOptions& options, bool upsert) {
  if (IsAwaitingConfirmation(update, candidate.version, upsert)) return absl::OkStatus();
  absl::Status status = CheckMayStage(update, candidate.version, upsert);
  const auto is_base_pending = [&](bool is_upsert) {
    return candidate.base_manifest_digest ==
           GetPendingVersion(update, is_upsert).manifest().digest();
  };
  if (!status.ok() && !is_base_pending(false) && !is_base_pending(true) &&
      !IsSameVersion(candidate.version, update.table.active())) {
    LOCKSTEP_RETURN_IF_ERROR(CheckBaseIsActive(update, candidate, options));
  }
  return status;
}

absl::Status CheckContent(TableUpdate& update, const Candidate& candidate,
                          const v1::RolloutOptions& options) {
  if (IsUpsertOfHeldVersion(update, candidate.version)) {
    if (!options.hold()) {
      return absl::FailedPreconditionError(fmt::format(
          "version {} is an upsert of the held version {}; use --hold to hold it in its place",
          candidate.version.name(), candidate.base_name));
    }
  } else {
    LOCKSTEP_RETURN_IF_ERROR(CheckBaseIsActive(update, candidate, options));
  }
  LOCKSTEP_RETURN_IF_ERROR(candidate.content_check);
  if (!options.force()) LOCKSTEP_RETURN_IF_ERROR(candidate.source_check);
  if (!options.accept_content_change()) LOCKSTEP_RETURN_IF_ERROR(candidate.content_gate);
  return CheckUpserts(candidate, options, UsesUpsertSlots(update, candidate.version));
}

// A table that etcd refuses would block repairs too. The estimate is for two versions of this size
// with all their replicas, so that a version that is admitted can also be replaced.
absl::Status CheckTableSize(const TableUpdate& update, const internal::VersionEntry& version) {
  const uint64_t shard_count =
      std::max(version.segments_size(), update.table.active().segments_size());
  const uint64_t replicas = update.options.placement.replicas;
  const uint64_t node_bytes = update.table.nodes_size() * 2 * kCompressedBytesPerEntry;
  uint64_t entry_count = (3 + (2 * replicas)) * shard_count;
  // An upsert is listed as the next, active and previous one and as a rollback target.
  for (const auto& segment : version.segments()) {
    if (version.upsert()) entry_count += 4 * (1 + segment.deltas_size());
  }
  const uint64_t shard_bytes = entry_count * kCompressedBytesPerEntry / shard_count;
  const uint64_t max_shard_count =
      (kMaxTableBytes - std::min(node_bytes, kMaxTableBytes)) / shard_bytes;
  if (shard_count <= max_shard_count) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "with {} replicas on {} nodes, etcd accepts a routing table of at most {} shards, not {}; "
      "build the version with fewer --shards, or lower --replicas",
      replicas, update.table.nodes_size(), max_shard_count, shard_count));
}

// Makes `version` the one to activate, and predicts its waves. A resident version needs none.
absl::StatusOr<v1::RolloutPlan> StageVersion(TableUpdate& update,
                                             const internal::VersionEntry& version,
                                             const v1::RolloutOptions& options, bool upsert) {
  LOCKSTEP_RETURN_IF_ERROR(CheckFormatSupport(update.reports, version));
  v1::RolloutPlan plan;
  if (!IsSameVersion(version, GetPreviousVersion(update.table, upsert)) &&
      !IsSameVersion(version, update.table.active())) {
    LOCKSTEP_RETURN_IF_ERROR(CheckTableSize(update, version));
    internal::VersionEntry next = version;
    // The target of a rollback has that of its earlier activation.
    next.clear_activation_epoch();
    if (upsert) {
      EndUpsertRetention(update);
      *update.table.mutable_next_upsert() = std::move(next);
    } else {
      // An upsert of the held version replaces it, and so inherits its base for the stale-base
      // check, and the upserts of its source.
      if (IsUpsertOfHeldVersion(update, version)) {
        const internal::VersionEntry& held = GetPendingVersion(update, false);
        next.set_base_manifest_digest(held.base_manifest_digest());
        next.set_source_upsert_count(held.source_upsert_count());
      }
      RetirePreviousVersion(update);
      *update.table.mutable_next() = std::move(next);
    }
    InvalidateFailureReports(update, version);
    LOCKSTEP_ASSIGN_OR_RETURN(plan, PredictStaging(update, upsert));
    if (!options.force())
      LOCKSTEP_RETURN_IF_ERROR(CheckPeakIsCarried(plan, CountSearchThreads(update.reports)));
  } else if (!upsert && IsSameVersion(version, update.table.previous())) {
    // The stored count refers to the version that was active at the earlier admission.
    update.table.mutable_previous()->set_source_upsert_count(version.source_upsert_count());
  }
  plan.set_version(version.name());
  plan.set_shard_count(version.segments_size());
  const ShardsByDigest active = IndexShards(update.table.active());
  plan.set_changed_segment_count(std::ranges::count_if(
      version.segments(), [&](const auto& segment) { return !active.contains(segment.digest()); }));
  return plan;
}

// A rollout of the active version only returns the id of the rollout that activated it.
absl::StatusOr<uint64_t> RepeatRollout(TableUpdate& update, const internal::VersionEntry& version,
                                       const v1::RolloutOptions& options, bool upsert) {
  RecordAcceptedCommand(update, version.name(), upsert);
  // A job that is retried after its activation holds the base of its upsert again.
  if (options.hold() && IsUpsertOfHeldVersion(update, version)) {
    ReplaceHeldRollout(update, version);
    update.table.clear_next();
  }
  if (!IsAwaitingConfirmation(update, version, upsert))
    LOCKSTEP_RETURN_IF_ERROR(CheckNoPendingRollout(update, upsert));
  if (const v1::Rollout* open = FindOpenRollout(update, upsert)) return open->id();
  v1::Rollout& rollout =
      AddRollout(update, update.table.active().name(), options, v1::ROLLOUT_PHASE_ACTIVE, upsert);
  rollout.set_epoch(update.table.epoch());
  return rollout.id();
}

// Gives the pending rollout, which is of the version of `candidate`, the new `options`.
absl::StatusOr<uint64_t> JoinRollout(TableUpdate& update, const Candidate& candidate,
                                     const v1::RolloutOptions& options, bool upsert) {
  v1::Rollout& rollout = *FindPendingRollout(update, upsert);
  // A rollback stays one when `rollout` joins it.
  if (!rollout.rollback()) LOCKSTEP_RETURN_IF_ERROR(CheckUpserts(candidate, options, upsert));
  *rollout.mutable_options() = options;
  if (rollout.rollback()) rollout.mutable_options()->set_discard_upserts(true);
  rollout.clear_reason();
  RecordAcceptedCommand(update, rollout.version(), upsert);
  RecordUpsertComparison(update, rollout, candidate.upserts);
  return rollout.id();
}

// Frequent upserts must not keep a full version from ever being admitted.
absl::Status CheckValidatedEpoch(const TableUpdate& update, const Candidate& candidate,
                                 bool upsert) {
  const bool may_lack_source =
      candidate.version.source_upsert_count() > 0 &&
      (candidate.version.source_upsert_count() >
           update.table.active().upsert_history().upsert_count() ||
       std::ranges::any_of(update.GetState().history(), [&](const v1::Activation& activation) {
         return activation.rollback() && activation.epoch() > candidate.checked_epoch;
       }));
  const uint64_t tolerated_count = upsert || may_lack_source ? 0 : update.table.upsert_count();
  if (candidate.checked_epoch + tolerated_count >= update.table.epoch()) return absl::OkStatus();
  return absl::AbortedError("busy: another version became active during validation");
}

absl::Status CheckPreviousIsIdle(TableUpdate& update, const Candidate& candidate) {
  if (!IsWaitingForIdle(update, candidate)) return absl::OkStatus();
  const internal::VersionEntry& previous = update.table.previous();
  const bool is_upsert_of_previous =
      candidate.version.upsert() && candidate.base_manifest_digest == previous.manifest().digest();
  return absl::AbortedError(fmt::format(
      "busy: the previous version {} (space {}) has been in use within the last {}; {}, or free it "
      "with the retire command",
      previous.name(), previous.space(), FormatDuration(update.options.idle_period),
      is_upsert_of_previous
          ? "return to it with `rollback --past-upserts --discard-upserts`, which undoes the later "
            "upserts until this command is repeated"
          : "move its clients to the active space"));
}

}  // namespace

v1::Rollout& AddRollout(TableUpdate& update, const std::string& version,
                        const v1::RolloutOptions& options, v1::RolloutPhase phase, bool upsert) {
  auto& rollouts = *update.GetMutableState().mutable_rollouts();
  const uint64_t id = rollouts.empty() ? 1 : rollouts.rbegin()->id() + 1;
  if (rollouts.size() >= kRolloutHistorySize) {
    // The status shows the last rollout of each kind.
    const auto oldest = std::ranges::find_if(rollouts, [&](const v1::Rollout& old) {
      return HasEnded(old) && std::ranges::count(rollouts, old.upsert(), &v1::Rollout::upsert) > 1;
    });
    if (oldest != rollouts.end()) rollouts.erase(oldest);
  }
  v1::Rollout& rollout = *rollouts.Add();
  rollout.set_id(id);
  rollout.set_version(version);
  rollout.set_phase(phase);
  rollout.set_upsert(upsert);
  *rollout.mutable_options() = options;
  rollout.set_start_time_ms(update.wall_time_ms);
  return rollout;
}

absl::Status CheckNoPendingRollout(TableUpdate& update, bool upsert) {
  const v1::Rollout* rollout = FindOpenRollout(update, upsert);
  if (rollout == nullptr || rollout->phase() == v1::ROLLOUT_PHASE_ACTIVE) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("busy: the rollout of version {} is not yet active; wait for it or abort it",
                  rollout->version()));
}

absl::Status CheckMayStage(TableUpdate& update, const internal::VersionEntry& version,
                           bool upsert) {
  const std::string& active_digest = update.table.active().manifest().digest();
  const internal::VersionEntry& full = upsert ? GetPendingVersion(update, false) : version;
  const v1::Rollout* full_rollout = FindPendingRollout(update, false);
  if ((!active_digest.empty() && full.base_manifest_digest() == active_digest) ||
      (upsert && full_rollout != nullptr && full_rollout->rollback())) {
    LOCKSTEP_RETURN_IF_ERROR(CheckNoPendingRollout(update, !upsert));
  }
  return IsUpsertOfHeldVersion(update, version) ? absl::OkStatus()
                                                : CheckNoPendingRollout(update, upsert);
}

absl::StatusOr<v1::Rollout*> BeginStaging(TableUpdate& update,
                                          const internal::VersionEntry& version,
                                          const v1::RolloutOptions& options, bool upsert) {
  const bool replaces_held_version = IsUpsertOfHeldVersion(update, version);
  LOCKSTEP_RETURN_IF_ERROR(StageVersion(update, version, options, upsert).status());
  RecordAcceptedCommand(update, version.name(), upsert);
  if (replaces_held_version) ReplaceHeldRollout(update, version);
  ClearUpsertComparison(update, upsert);
  if (v1::Rollout* superseded = FindOpenRollout(update, upsert)) {
    superseded->set_phase(v1::ROLLOUT_PHASE_COMPLETE);
  }
  return &AddRollout(update, version.name(), options, v1::ROLLOUT_PHASE_STAGING, upsert);
}

absl::StatusOr<uint64_t> StartRollout(TableUpdate& update, const Candidate& candidate,
                                      const v1::RolloutOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(CheckOptions(options));
  const bool upsert = UsesUpsertSlots(update, candidate.version);
  if (IsSameVersion(candidate.version, GetPendingVersion(update, upsert))) {
    LOCKSTEP_RETURN_IF_ERROR(CheckValidatedEpoch(update, candidate, upsert));
    return JoinRollout(update, candidate, options, upsert);
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckMayStageCandidate(update, candidate, options, upsert));
  if (IsSameVersion(candidate.version, update.table.active())) {
    return RepeatRollout(update, candidate.version, options, upsert);
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckValidatedEpoch(update, candidate, upsert));
  if (const absl::Status status = CheckContent(update, candidate, options); !status.ok()) {
    // An upsert with a stale base is not staged as an upsert, but is a command of the upserts' job.
    RecordFailedCommand(
        update, candidate.version.name(),
        candidate.version.upsert() && !IsUpsertOfHeldVersion(update, candidate.version));
    v1::Rollout& rollout =
        AddRollout(update, candidate.version.name(), options, v1::ROLLOUT_PHASE_REJECTED, upsert);
    rollout.set_reason(std::string(status.message()));
    return rollout.id();
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckPreviousIsIdle(update, candidate));
  LOCKSTEP_ASSIGN_OR_RETURN(v1::Rollout * rollout,
                            BeginStaging(update, candidate.version, options, upsert));
  RecordUpsertComparison(update, *rollout, candidate.upserts);
  return rollout->id();
}

absl::StatusOr<v1::RolloutPlan> PlanRollout(TableUpdate& update, const Candidate& candidate,
                                            const v1::RolloutOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(CheckOptions(options));
  const bool upsert = UsesUpsertSlots(update, candidate.version);
  if (IsSameVersion(candidate.version, GetPendingVersion(update, upsert))) {
    LOCKSTEP_RETURN_IF_ERROR(JoinRollout(update, candidate, options, upsert).status());
  } else {
    LOCKSTEP_RETURN_IF_ERROR(CheckMayStageCandidate(update, candidate, options, upsert));
    if (!IsSameVersion(candidate.version, update.table.active())) {
      LOCKSTEP_RETURN_IF_ERROR(CheckContent(update, candidate, options));
      LOCKSTEP_RETURN_IF_ERROR(CheckPreviousIsIdle(update, candidate));
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(v1::RolloutPlan plan,
                            StageVersion(update, candidate.version, options, upsert));
  plan.mutable_content_checks()->Add(candidate.content_checks.begin(),
                                     candidate.content_checks.end());
  return plan;
}

bool IsWaitingForIdle(TableUpdate& update, const Candidate& candidate) {
  return update.table.has_previous() && !UsesUpsertSlots(update, candidate.version) &&
         (CheckNoPendingRollout(update).ok() || IsUpsertOfHeldVersion(update, candidate.version)) &&
         !IsSameVersion(candidate.version, update.table.active()) &&
         !IsSameVersion(candidate.version, update.table.previous()) &&
         !IsPreviousVersionIdle(update);
}

}  // namespace lockstep::controller

#include "controller/core/rollout_admission.h"

#include <algorithm>

#include "common/units.h"
#include "controller/core/format_check.h"
#include "controller/core/rollout.h"
#include "controller/core/upserts.h"
#include "controller/core/versions.h"
#include "manifest/format_version.h"

namespace lockstep::controller {
namespace {

constexpr int kRolloutHistorySize = 32;
// etcd's default request limit of 1.5 MiB, less the histories.
constexpr uint64_t kMaxTableBytes = 1'500'000;
// An assignment, or a segment of a version.
constexpr uint64_t kPlainBytesPerEntry = 90;
constexpr uint64_t kCompressedBytesPerEntry = 36;
// 100 years, so that adding it to a time cannot overflow.
constexpr uint64_t kMaxRetainMs = 100ULL * 366 * 24 * 3'600'000;

v1::Rollout& AddRollout(Draft& draft, const std::string& version, const v1::RolloutOptions& options,
                        v1::RolloutPhase phase, bool upsert) {
  auto& rollouts = *draft.GetMutableState().mutable_rollouts();
  const uint64_t id = rollouts.empty() ? 1 : rollouts.rbegin()->id() + 1;
  if (rollouts.size() >= kRolloutHistorySize) {
    rollouts.erase(std::ranges::find_if(rollouts, HasEnded));
  }
  draft.GetMutableState().clear_refused_version();
  v1::Rollout& rollout = *rollouts.Add();
  rollout.set_id(id);
  rollout.set_version(version);
  rollout.set_phase(phase);
  rollout.set_upsert(upsert);
  *rollout.mutable_options() = options;
  rollout.set_start_time_ms(draft.wall_time_ms);
  return rollout;
}

// Returns whether `version` is an upsert of the version that the full rollout holds.
bool IsUpsertOfHeldVersion(Draft& draft, const internal::VersionEntry& version) {
  return version.upsert() && draft.table.has_next() && FindOpenRollout(draft)->options().hold() &&
         version.base_manifest_digest() == draft.table.next().manifest().digest();
}

absl::Status CheckOptions(const v1::RolloutOptions& options) {
  const uint64_t longest_ms = std::max(options.retain_ms(), options.max_retain_ms());
  if (longest_ms <= kMaxRetainMs) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "retain_ms and max_retain_ms must not exceed {}, but one is {}", kMaxRetainMs, longest_ms));
}

absl::Status CheckContent(Draft& draft, const Candidate& candidate,
                          const v1::RolloutOptions& options) {
  const internal::VersionEntry& active = draft.table.active();
  if (IsUpsertOfHeldVersion(draft, candidate.version)) {
    if (!options.hold()) {
      return absl::FailedPreconditionError(fmt::format(
          "version {} is an upsert of the held version {}; use --hold to hold it in its place",
          candidate.version.name(), candidate.base_name));
    }
  } else if (!options.force() && !candidate.base_manifest_digest.empty() &&
             candidate.base_manifest_digest != active.manifest().digest()) {
    return absl::FailedPreconditionError(fmt::format(
        "version {} is {} of base {}, which is not the active version ({}); rebuild it on "
        "the active version or use --force",
        candidate.version.name(), candidate.version.upsert() ? "an upsert" : "a refresh",
        candidate.base_name, draft.table.has_active() ? active.name() : "none"));
  }
  LOCKSTEP_RETURN_IF_ERROR(candidate.content_check);
  return options.accept_content_change() ? absl::OkStatus() : candidate.content_gate;
}

// A table that etcd refuses would block repairs too. The estimate is for two versions of this size
// with all their replicas, so that a version that is admitted can also be replaced.
absl::Status CheckTableSize(const Draft& draft, const internal::VersionEntry& version) {
  const uint64_t shard_count =
      std::max(version.segments_size(), draft.table.active().segments_size());
  const uint64_t replicas = draft.options.placement.replicas;
  // A process that reads a later format also reads a compressed table.
  const bool may_compress =
      std::max(version.format_version(), draft.table.active().format_version()) >
      manifest::kFirstFormatVersion;
  const uint64_t entry_bytes = may_compress ? kCompressedBytesPerEntry : kPlainBytesPerEntry;
  const uint64_t node_bytes = draft.table.nodes_size() * 2 * entry_bytes;
  uint64_t entry_count = (3 + (2 * replicas)) * shard_count;
  // An upsert is listed as the next, active and previous one and as a rollback target.
  for (const auto& segment : version.segments()) {
    if (version.upsert()) entry_count += 4 * (1 + segment.deltas_size());
  }
  const uint64_t shard_bytes = entry_count * entry_bytes / shard_count;
  const uint64_t max_shard_count =
      (kMaxTableBytes - std::min(node_bytes, kMaxTableBytes)) / shard_bytes;
  if (shard_count <= max_shard_count) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "with {} replicas on {} nodes, etcd accepts a routing table of at most {} shards, not {}; "
      "build the version with fewer --shards, or lower --replicas",
      replicas, draft.table.nodes_size(), max_shard_count, shard_count));
}

// Makes `version` the one to activate, and predicts its waves. A resident version needs none.
absl::StatusOr<v1::RolloutPlan> StageVersion(Draft& draft, const internal::VersionEntry& version,
                                             bool upsert) {
  LOCKSTEP_RETURN_IF_ERROR(CheckFormatSupport(draft.reports, version));
  v1::RolloutPlan plan;
  if (!IsSameVersion(version, GetPreviousVersion(draft.table, upsert)) &&
      !IsSameVersion(version, draft.table.active())) {
    LOCKSTEP_RETURN_IF_ERROR(CheckTableSize(draft, version));
    if (upsert) {
      EndUpsertRetention(draft);
      *draft.table.mutable_next_upsert() = version;
    } else {
      RetirePreviousVersion(draft);
      internal::VersionEntry next = version;
      // It replaces the held version, and so depends on that one's base.
      if (IsUpsertOfHeldVersion(draft, version))
        next.set_base_manifest_digest(draft.table.next().base_manifest_digest());
      *draft.table.mutable_next() = std::move(next);
    }
    LOCKSTEP_ASSIGN_OR_RETURN(plan, PredictStaging(draft));
  }
  plan.set_version(version.name());
  plan.set_shard_count(version.segments_size());
  const ShardsByDigest active = IndexShards(draft.table.active());
  plan.set_changed_segment_count(std::ranges::count_if(
      version.segments(), [&](const auto& segment) { return !active.contains(segment.digest()); }));
  return plan;
}

// A rollout of the active version has nothing to do but to follow the one that activated it.
uint64_t RepeatRollout(Draft& draft, const v1::RolloutOptions& options, bool upsert) {
  if (const v1::Rollout* open = FindOpenRollout(draft, upsert)) return open->id();
  v1::Rollout& rollout =
      AddRollout(draft, draft.table.active().name(), options, v1::ROLLOUT_PHASE_ACTIVE, upsert);
  rollout.set_epoch(draft.table.epoch());
  return rollout.id();
}

}  // namespace

absl::Status CheckNoPendingRollout(Draft& draft, bool upsert) {
  const v1::Rollout* rollout = FindOpenRollout(draft, upsert);
  if (rollout == nullptr || rollout->phase() == v1::ROLLOUT_PHASE_ACTIVE) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("busy: the rollout of version {} is not yet active; wait for it or abort it",
                  rollout->version()));
}

absl::Status CheckMayStage(Draft& draft, const internal::VersionEntry& version, bool upsert) {
  const std::string& active_digest = draft.table.active().manifest().digest();
  const internal::VersionEntry& full = upsert ? draft.table.next() : version;
  if (!active_digest.empty() && full.base_manifest_digest() == active_digest) {
    LOCKSTEP_RETURN_IF_ERROR(CheckNoPendingRollout(draft, !upsert));
  }
  return IsUpsertOfHeldVersion(draft, version) ? absl::OkStatus()
                                               : CheckNoPendingRollout(draft, upsert);
}

absl::StatusOr<v1::Rollout*> BeginStaging(Draft& draft, const internal::VersionEntry& version,
                                          const v1::RolloutOptions& options, bool upsert) {
  LOCKSTEP_RETURN_IF_ERROR(StageVersion(draft, version, upsert).status());
  if (v1::Rollout* superseded = FindOpenRollout(draft, upsert)) {
    superseded->set_phase(v1::ROLLOUT_PHASE_COMPLETE);
  }
  return &AddRollout(draft, version.name(), options, v1::ROLLOUT_PHASE_STAGING, upsert);
}

absl::StatusOr<uint64_t> StartRollout(Draft& draft, const Candidate& candidate,
                                      const v1::RolloutOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(CheckOptions(options));
  const bool upsert = UsesUpsertSlots(draft, candidate.version);
  if (IsSameVersion(candidate.version, GetNextVersion(draft.table, upsert))) {
    v1::Rollout& rollout = *FindOpenRollout(draft, upsert);
    *rollout.mutable_options() = options;
    return rollout.id();
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckMayStage(draft, candidate.version, upsert));
  if (IsSameVersion(candidate.version, draft.table.active())) {
    return RepeatRollout(draft, options, upsert);
  }
  // Frequent upserts must not keep a full version from ever being admitted.
  if (candidate.checked_epoch + (upsert ? 0 : draft.table.upsert_count()) < draft.table.epoch()) {
    return absl::AbortedError("busy: another version became active during validation");
  }
  if (const absl::Status status = CheckContent(draft, candidate, options); !status.ok()) {
    v1::Rollout& rollout =
        AddRollout(draft, candidate.version.name(), options, v1::ROLLOUT_PHASE_REJECTED, upsert);
    rollout.set_reason(std::string(status.message()));
    return rollout.id();
  }
  if (IsWaitingForIdle(draft, candidate)) {
    return absl::AbortedError(fmt::format(
        "busy: the previous version {} (space {}) has been in use within the last {}; move its "
        "clients to the active space, or free it with the retire command",
        draft.table.previous().name(), draft.table.previous().space(),
        FormatDuration(draft.options.idle_period)));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::Rollout* rollout,
                            BeginStaging(draft, candidate.version, options, upsert));
  return rollout->id();
}

absl::StatusOr<v1::RolloutPlan> PlanRollout(Draft& draft, const Candidate& candidate,
                                            const v1::RolloutOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(CheckOptions(options));
  const bool upsert = UsesUpsertSlots(draft, candidate.version);
  LOCKSTEP_RETURN_IF_ERROR(CheckMayStage(draft, candidate.version, upsert));
  if (!IsSameVersion(candidate.version, draft.table.active())) {
    LOCKSTEP_RETURN_IF_ERROR(CheckContent(draft, candidate, options));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(v1::RolloutPlan plan, StageVersion(draft, candidate.version, upsert));
  plan.mutable_content_checks()->Add(candidate.content_checks.begin(),
                                     candidate.content_checks.end());
  return plan;
}

bool IsWaitingForIdle(Draft& draft, const Candidate& candidate) {
  return draft.table.has_previous() && !UsesUpsertSlots(draft, candidate.version) &&
         CheckNoPendingRollout(draft).ok() &&
         !IsSameVersion(candidate.version, draft.table.active()) &&
         !IsSameVersion(candidate.version, draft.table.previous()) && !IsPreviousVersionIdle(draft);
}

}  // namespace lockstep::controller

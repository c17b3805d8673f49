#include "controller/core/commands.h"

#include <algorithm>
#include <ranges>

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

absl::Status CheckNoPendingRollout(Draft& draft, bool upsert = false) {
  const v1::Rollout* rollout = FindOpenRollout(draft, upsert);
  if (rollout == nullptr || rollout->phase() == v1::ROLLOUT_PHASE_ACTIVE) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("busy: the rollout of version {} is not yet active; wait for it or abort it",
                  rollout->version()));
}

// Returns whether `version` is an upsert of the version that the full rollout holds.
bool IsUpsertOfHeldVersion(Draft& draft, const internal::VersionEntry& version) {
  return version.upsert() && draft.table.has_next() && FindOpenRollout(draft)->options().hold() &&
         version.base_manifest_digest() == draft.table.next().manifest().digest();
}

// An upsert and a refresh of the same base exclude each other: the later activation would undo the
// earlier one.
absl::Status CheckMayStage(Draft& draft, const internal::VersionEntry& version, bool upsert) {
  const std::string& active_digest = draft.table.active().manifest().digest();
  const internal::VersionEntry& full = upsert ? draft.table.next() : version;
  if (!active_digest.empty() && full.base_manifest_digest() == active_digest) {
    LOCKSTEP_RETURN_IF_ERROR(CheckNoPendingRollout(draft, !upsert));
  }
  return IsUpsertOfHeldVersion(draft, version) ? absl::OkStatus()
                                               : CheckNoPendingRollout(draft, upsert);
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

absl::StatusOr<v1::Rollout*> BeginStaging(Draft& draft, const internal::VersionEntry& version,
                                          const v1::RolloutOptions& options, bool upsert) {
  LOCKSTEP_RETURN_IF_ERROR(StageVersion(draft, version, upsert).status());
  if (v1::Rollout* superseded = FindOpenRollout(draft, upsert)) {
    superseded->set_phase(v1::ROLLOUT_PHASE_COMPLETE);
  }
  return &AddRollout(draft, version.name(), options, v1::ROLLOUT_PHASE_STAGING, upsert);
}

// A rollout of the active version has nothing to do but to follow the one that activated it.
uint64_t RepeatRollout(Draft& draft, const v1::RolloutOptions& options, bool upsert) {
  if (const v1::Rollout* open = FindOpenRollout(draft, upsert)) return open->id();
  v1::Rollout& rollout =
      AddRollout(draft, draft.table.active().name(), options, v1::ROLLOUT_PHASE_ACTIVE, upsert);
  rollout.set_epoch(draft.table.epoch());
  return rollout.id();
}

// Returns the full rollouts that started after the last activated one, latest first.
auto ListRolloutsSinceActivation(const Draft& draft) {
  return draft.GetState().rollouts() | std::views::reverse |
         std::views::filter([](const v1::Rollout& rollout) { return !rollout.upsert(); }) |
         std::views::take_while([](const v1::Rollout& rollout) { return rollout.epoch() == 0; });
}

// Returns the version of the last rollout command if that failed, or nothing. A command with the
// hold option has succeeded by the time that its rollout is aborted.
std::string FindFailedVersion(const Draft& draft) {
  const internal::ControllerState& state = draft.GetState();
  if (!state.refused_version().empty() || state.rollouts().empty()) return state.refused_version();
  const v1::Rollout& last = *state.rollouts().rbegin();
  const bool has_failed = last.phase() == v1::ROLLOUT_PHASE_REJECTED ||
                          (last.phase() == v1::ROLLOUT_PHASE_ABORTED && !last.options().hold());
  return has_failed && !last.rollback() ? last.version() : "";
}

// Returns the rollout that has not been activated, or null.
v1::Rollout* FindPendingRollout(Draft& draft, bool upsert) {
  v1::Rollout* rollout = FindOpenRollout(draft, upsert);
  return rollout != nullptr && rollout->epoch() == 0 ? rollout : nullptr;
}

// Returns the open upsert if it has `version`, and otherwise the open full rollout or null.
v1::Rollout* FindNamedRollout(Draft& draft, const std::string& version) {
  v1::Rollout* upsert = FindOpenRollout(draft, true);
  return upsert != nullptr && upsert->version() == version ? upsert : FindOpenRollout(draft);
}

// Returns the rollout that `command` means without a version name, or null. A pipeline's upsert is
// pending only briefly, so beside a full rollout it counts only if it is held.
absl::StatusOr<v1::Rollout*> FindUnnamedRollout(Draft& draft, std::string_view command) {
  v1::Rollout* full = FindPendingRollout(draft, false);
  v1::Rollout* upsert = FindPendingRollout(draft, true);
  if (upsert == nullptr)
    return FindOpenRollout(draft, full == nullptr && draft.table.upsert_count() > 0);
  if (full == nullptr) return upsert;
  if (!upsert->options().hold()) return full;
  return absl::FailedPreconditionError(
      fmt::format("versions {0} and {1} are both being rolled out; name one: {2} {0}",
                  full->version(), upsert->version(), command));
}

absl::Status CheckIsActive(const Draft& draft, const std::string& version) {
  if (version == draft.table.active().name()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the active version is {}, not {:?}",
                  draft.table.has_active() ? draft.table.active().name() : "none", version));
}

absl::StatusOr<uint64_t> BeginRollback(Draft& draft, bool upsert) {
  const v1::Rollout* pending = FindPendingRollout(draft, upsert);
  if (pending != nullptr && pending->rollback()) return pending->id();
  const internal::ControllerState& state = draft.GetState();
  const internal::VersionEntry version =
      (upsert ? state.upsert_rollback_target() : state.rollback_target()).version();
  LOCKSTEP_RETURN_IF_ERROR(upsert ? CheckMayStage(draft, version, true)
                                  : CheckNoPendingRollout(draft));
  if (!version.has_manifest()) {
    return absl::FailedPreconditionError("no other version has been active before");
  }
  v1::RolloutOptions options;
  options.set_force(true);
  LOCKSTEP_ASSIGN_OR_RETURN(v1::Rollout * rollout, BeginStaging(draft, version, options, upsert));
  rollout->set_rollback(true);
  return rollout->id();
}

absl::StatusOr<google::protobuf::RepeatedPtrField<internal::NodeEntry>::iterator> GetNode(
    Draft& draft, const std::string& name) {
  auto& nodes = *draft.table.mutable_nodes();
  const auto node = std::ranges::find(nodes, name, &internal::NodeEntry::name);
  if (node == nodes.end()) return absl::NotFoundError(fmt::format("no node is named {:?}", name));
  return node;
}

}  // namespace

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

absl::StatusOr<uint64_t> RecordRefusedRollout(Draft& draft, const std::string& version) {
  draft.GetMutableState().set_refused_version(version);
  return 0;
}

absl::StatusOr<uint64_t> ReleaseHold(Draft& draft) {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::Rollout* open, FindUnnamedRollout(draft, "activate"));
  if (open == nullptr) return ReleaseHoldOf(draft, "");
  for (const v1::Rollout& rollout : ListRolloutsSinceActivation(draft)) {
    if (open->options().hold() && rollout.phase() == v1::ROLLOUT_PHASE_ABORTED &&
        rollout.options().hold() && rollout.version() != open->version()) {
      return absl::FailedPreconditionError(fmt::format(
          "version {0} is held in place of version {1}, which was aborted; to activate it, name "
          "it: activate {0}",
          open->version(), rollout.version()));
    }
  }
  return ReleaseHoldOf(draft, open->version());
}

absl::StatusOr<uint64_t> ReleaseHoldOf(Draft& draft, const std::string& version) {
  v1::Rollout* rollout = FindNamedRollout(draft, version);
  if (rollout == nullptr ||
      (rollout->phase() == v1::ROLLOUT_PHASE_ACTIVE && !rollout->options().hold())) {
    return absl::FailedPreconditionError("no rollout is waiting to be activated");
  }
  if (rollout->version() != version) {
    return absl::FailedPreconditionError(
        fmt::format("the held version is {}, not {:?}", rollout->version(), version));
  }
  rollout->mutable_options()->set_hold(false);
  return rollout->id();
}

absl::StatusOr<uint64_t> AbortRollout(Draft& draft) {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::Rollout* rollout, FindUnnamedRollout(draft, "abort"));
  return AbortRolloutOf(draft, rollout == nullptr ? "" : rollout->version());
}

absl::StatusOr<uint64_t> AbortRolloutOf(Draft& draft, const std::string& version) {
  v1::Rollout* rollout = FindNamedRollout(draft, version);
  if (rollout == nullptr || rollout->version() != version) {
    return absl::FailedPreconditionError(
        version.empty() ? "no rollout is in progress"
                        : fmt::format("no rollout of version {:?} is in progress", version));
  }
  if (rollout->epoch() != 0) {
    return absl::FailedPreconditionError(
        fmt::format("version {} is already active; use the rollback command", rollout->version()));
  }
  FailRollout(draft, *rollout, v1::ROLLOUT_PHASE_ABORTED, "aborted by the abort command");
  return rollout->id();
}

absl::StatusOr<uint64_t> StartRollback(Draft& draft) {
  const std::string active = draft.table.active().name();
  const auto& history = draft.GetState().history();
  const bool is_rolled_back = !history.empty() && history.rbegin()->rollback();
  std::string cause;
  if (const std::string failed = FindFailedVersion(draft); !failed.empty()) {
    cause = fmt::format("the rollout of version {} failed and activated nothing", failed);
  } else if (is_rolled_back) {
    for (const v1::Rollout& rollout : draft.GetState().rollouts()) {
      if (rollout.rollback() && rollout.epoch() == draft.table.epoch()) return rollout.id();
    }
    cause = "the last activation was a rollback";
  }
  if (cause.empty() || draft.table.epoch() <= 1) {
    return StartRollbackFrom(draft, active);
  }
  return absl::FailedPreconditionError(
      fmt::format("{0}; to withdraw the active version {1} anyway, name it: rollback --from {1}",
                  cause, active));
}

absl::StatusOr<uint64_t> StartRollbackFrom(Draft& draft, const std::string& withdrawn_version) {
  LOCKSTEP_RETURN_IF_ERROR(CheckIsActive(draft, withdrawn_version));
  return BeginRollback(draft, draft.table.upsert_count() > 0);
}

absl::StatusOr<uint64_t> StartRollbackPastUpserts(Draft& draft,
                                                  const std::string& withdrawn_version) {
  if (!withdrawn_version.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(CheckIsActive(draft, withdrawn_version));
    return BeginRollback(draft, false);
  }
  if (draft.table.upsert_count() == 0) return StartRollback(draft);
  const auto history = draft.GetState().history() | std::views::reverse;
  const auto last_full = std::ranges::find(history, false, &v1::Activation::upsert);
  if (last_full == history.end() || !last_full->rollback()) return BeginRollback(draft, false);
  return absl::FailedPreconditionError(
      fmt::format("the upserts follow a rollback to version {}; to undo that rollback, name the "
                  "active version: "
                  "rollback --past-upserts --from {}",
                  last_full->version(), draft.table.active().name()));
}

absl::StatusOr<uint64_t> RetireNow(Draft& draft) {
  if (draft.table.has_previous()) LOCKSTEP_RETURN_IF_ERROR(CheckNoPendingRollout(draft));
  RetirePreviousVersion(draft);
  EndUpsertRetention(draft);
  for (const bool upsert : {false, true}) {
    const v1::Rollout* rollout = FindOpenRollout(draft, upsert);
    if (rollout != nullptr && rollout->epoch() != 0) return rollout->id();
  }
  return 0;
}

absl::StatusOr<uint64_t> SetNodeDraining(Draft& draft, const std::string& name, bool draining) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto node, GetNode(draft, name));
  node->set_draining(draining);
  const auto remaining_count =
      std::ranges::count(draft.table.nodes(), false, &internal::NodeEntry::draining);
  if (draining && remaining_count < draft.options.placement.min_replicas) {
    return absl::FailedPreconditionError(
        fmt::format("draining node {} would leave {} nodes, fewer than min_replicas={}", name,
                    remaining_count, draft.options.placement.min_replicas));
  }
  return 0;
}

absl::StatusOr<uint64_t> RemoveNode(Draft& draft, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto node, GetNode(draft, name));
  if (!node->suspect()) {
    return absl::FailedPreconditionError(
        fmt::format("node {} is live; drain it and stop it before removing it", name));
  }
  draft.table.mutable_nodes()->erase(node);
  return 0;
}

}  // namespace lockstep::controller

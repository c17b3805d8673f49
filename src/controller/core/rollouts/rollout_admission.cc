#include "controller/core/rollouts/rollout_admission.h"

#include <algorithm>
#include <set>

#include "common/units.h"
#include "controller/core/core.h"
#include "controller/core/nodes/assignments.h"
#include "controller/core/nodes/live_reserve.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/capacity_gate.h"
#include "controller/core/rollouts/lineage.h"
#include "controller/core/rollouts/rollout.h"
#include "controller/core/rollouts/unchanged_commands.h"
#include "controller/core/rollouts/versions.h"
#include "controller/planner/dry_run.h"
#include "version/names.h"

namespace lockstep::controller {
namespace {

constexpr int kRolloutHistorySize = 32;
constexpr size_t kMaxAliasCount = 8;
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

// A query vector selects the alias by its space.
absl::Status CheckAliasMayTake(const TableUpdate& update, const internal::VersionEntry& version) {
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("alias", update.alias_name));
  for (const internal::VersionEntry* other : cluster::ListVersions(update.table)) {
    const std::string_view alias = cluster::GetAliasName(*other);
    if (other->space() != version.space() || alias == update.alias_name) continue;
    return absl::FailedPreconditionError(fmt::format(
        "version {0} is in space {1}, which belongs to alias {2} while version {3} is resident; "
        "use --alias {2}, or build it with another --space",
        version.name(), version.space(), alias, other->name()));
  }
  const std::vector<cluster::Alias> aliases = cluster::ListAliases(update.table);
  if (aliases.size() < kMaxAliasCount ||
      std::ranges::count(aliases, update.alias_name, &cluster::Alias::GetName) > 0) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(fmt::format(
      "a cluster has at most {} aliases; free one with `alias delete`", kMaxAliasCount));
}

absl::Status CheckBaseIsActive(const TableUpdate& update, const Candidate& candidate,
                               const v1::RolloutOptions& options) {
  const internal::VersionEntry& active = update.GetAlias().GetActive();
  if (!options.force() && !candidate.base_manifest_digest.empty() &&
      candidate.base_manifest_digest != active.manifest().digest()) {
    return absl::FailedPreconditionError(fmt::format(
        "version {} is a refresh of base {}, which is not the active version ({}); rebuild it on "
        "the active version or use --force",
        candidate.version.name(), candidate.base_name,
        !update.GetAlias().HasActive()         ? "none"
        : active.name() == candidate.base_name ? "another build of that name"
                                               : active.name()));
  }
  return absl::OkStatus();
}

// Returns whether `version` is active, and its rollout waits for routers to confirm the epoch.
bool IsAwaitingConfirmation(TableUpdate& update, const internal::VersionEntry& version) {
  const v1::Rollout* rollout = FindOpenRollout(update);
  return IsSameVersion(version, update.GetAlias().GetActive()) && rollout != nullptr &&
         rollout->epoch() != 0 && rollout->phase() != v1::ROLLOUT_PHASE_ACTIVE;
}

// Like CheckNoPendingRollout, but a version that no retry can admit is refused for its base.
absl::Status CheckMayStage(TableUpdate& update, const Candidate& candidate,
                           const v1::RolloutOptions& options) {
  if (IsAwaitingConfirmation(update, candidate.version)) return absl::OkStatus();
  absl::Status status = CheckNoPendingRollout(update);
  if (!status.ok() &&
      candidate.base_manifest_digest != GetPendingVersion(update).manifest().digest() &&
      !IsSameVersion(candidate.version, update.GetAlias().GetActive())) {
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

// A table that etcd refuses would block repairs too. The estimate is for two versions of each alias
// with all their replicas, so that a version that is admitted can also be replaced.
absl::Status CheckTableSize(const TableUpdate& update, const internal::VersionEntry& version) {
  uint64_t shard_count =
      std::max(version.segments_size(), update.GetAlias().GetActive().segments_size());
  for (const cluster::Alias& other : cluster::ListAliases(update.table)) {
    if (other.GetName() == update.alias_name) continue;
    shard_count += std::max(other.GetActive().segments_size(), other.GetStaged().segments_size());
  }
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

// Requires a staged version and no previous one. Each node keeps at least `reserve_bytes` free.
absl::StatusOr<v1::RolloutPlan> PredictStaging(const TableUpdate& update,
                                               uint64_t reserve_bytes = 0) {
  Placement placement = ReadPlacement(update, reserve_bytes);
  // A segment that no node can load through the active manifest is tried through the staged one.
  for (SegmentIndex segment = 0; segment < placement.GetSegments().size(); ++segment) {
    if (placement.CountServing(segment) > 0 || !placement.GetSegments()[segment].in_staged)
      continue;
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

// Requires a staged version. Returns the alias's part of the catalog bytes of all aliases.
double ComputeMemoryShare(const TableUpdate& update) {
  const auto get_bytes = [](const cluster::Alias& alias) {
    return std::max(SumIndexBytes(alias.GetActive()), SumIndexBytes(alias.GetStaged()));
  };
  uint64_t total_bytes = 0;
  for (const cluster::Alias& alias : cluster::ListAliases(update.table))
    total_bytes += get_bytes(alias);
  return static_cast<double>(get_bytes(update.GetAlias())) / static_cast<double>(total_bytes);
}

uint64_t CountLoads(const v1::RolloutPlan& plan) {
  uint64_t load_count = 0;
  for (const v1::PlannedWave& wave : plan.waves()) load_count += wave.loaded_replica_count();
  return load_count;
}

// Returns whether half of the present reserve gives a plan with fewer loads than `plan`, and less
// than half a replica more on the fullest node. A limit just below the needs of the shard groups
// admits only irregular placements, which the restoration has to undo.
bool IsHalfReserveBetter(TableUpdate& update, const v1::RolloutPlan& plan) {
  const auto get_peak_bytes = [](const v1::RolloutPlan& rollout) {
    return std::ranges::max(rollout.nodes(), {}, &v1::PlannedNode::peak_index_bytes)
        .peak_index_bytes();
  };
  const uint64_t reserve_bytes = update.GetState().live_reserve_bytes();
  update.GetMutableState().set_live_reserve_bytes(reserve_bytes / 2);
  const absl::StatusOr<v1::RolloutPlan> other = PredictStaging(update);
  update.GetMutableState().set_live_reserve_bytes(reserve_bytes);
  const internal::VersionEntry& staged = update.GetAlias().GetStaged();
  return other.ok() && CountLoads(*other) < CountLoads(plan) &&
         get_peak_bytes(*other) <
             get_peak_bytes(plan) + (SumIndexBytes(staged) / staged.segments_size() / 2);
}

// Leaves as much of the memory that changes need as the rollout allows.
absl::StatusOr<v1::RolloutPlan> ChooseLiveReserve(TableUpdate& update) {
  const uint64_t live_bytes = FindMaxLiveBytes(update);
  update.GetMutableState().clear_live_reserve_bytes();
  absl::StatusOr<v1::RolloutPlan> unreserved_plan = PredictStaging(update);
  // A forced rollout misses the peak in any case, and keeps a reserve that costs no capacity.
  const auto keeps_capacity = [&](const v1::RolloutPlan& plan) {
    return CarriesPeak(plan) || !unreserved_plan.ok() ||
           GetLowestCapacityQps(plan) >= GetLowestCapacityQps(*unreserved_plan);
  };
  const uint64_t full_bytes = ComputeFullLiveReserveBytes(update);
  for (const uint64_t reserve_bytes :
       std::set<uint64_t, std::greater<>>{full_bytes, full_bytes / 2, full_bytes / 4, 0}) {
    update.GetMutableState().set_live_reserve_bytes(reserve_bytes);
    absl::StatusOr<v1::RolloutPlan> plan = PredictStaging(update);
    if (!plan.ok() || !keeps_capacity(*plan)) continue;
    if (unreserved_plan.ok() && CountLoads(*plan) > CountLoads(*unreserved_plan) &&
        IsHalfReserveBetter(update, *plan)) {
      continue;
    }
    if (reserve_bytes == 0 && live_bytes > 0)
      LOCKSTEP_RETURN_IF_ERROR(CheckFitsBesideChanges(update, live_bytes));
    return plan;
  }
  update.GetMutableState().clear_live_reserve_bytes();
  if (unreserved_plan.ok() && live_bytes > 0)
    LOCKSTEP_RETURN_IF_ERROR(CheckFitsBesideChanges(update, live_bytes));
  return unreserved_plan;
}

// Keeps the alias to its share of the memory if that suffices, so that its hold or its previous
// version blocks no other alias. The plan's figures are those of whole nodes.
absl::StatusOr<v1::RolloutPlan> ChooseMemoryReserves(TableUpdate& update) {
  internal::VersionEntry& staged =
      *cluster::FindByAlias(*update.table.mutable_staged_versions(), update.alias_name);
  const double share = ComputeMemoryShare(update);
  staged.set_memory_share(share < 1 ? share : 0);
  absl::StatusOr<v1::RolloutPlan> plan = ChooseLiveReserve(update);
  if (share < 1 && (!plan.ok() || !CarriesPeak(*plan))) {
    staged.clear_memory_share();
    plan = ChooseLiveReserve(update);
  }
  LOCKSTEP_RETURN_IF_ERROR(plan.status());
  const std::vector<uint64_t> other_bytes = CountBytesOfOtherAliases(update);
  for (int index = 0; index < plan->nodes_size(); ++index) {
    v1::PlannedNode& node = *plan->mutable_nodes(index);
    node.set_index_memory_limit_bytes(update.table.nodes(index).index_memory_limit_bytes());
    node.set_index_bytes(node.index_bytes() + other_bytes[index]);
    node.set_peak_index_bytes(node.peak_index_bytes() + other_bytes[index]);
    node.set_final_index_bytes(node.final_index_bytes() + other_bytes[index]);
  }
  return plan;
}

// Makes `version` the one to activate, and predicts its waves. A resident version needs none.
absl::StatusOr<v1::RolloutPlan> StageVersion(TableUpdate& update,
                                             const internal::VersionEntry& version,
                                             const v1::RolloutOptions& options) {
  v1::RolloutPlan plan;
  if (!IsSameVersion(version, update.GetAlias().GetPrevious()) &&
      !IsSameVersion(version, update.GetAlias().GetActive())) {
    LOCKSTEP_RETURN_IF_ERROR(CheckAliasMayTake(update, version));
    LOCKSTEP_RETURN_IF_ERROR(CheckTableSize(update, version));
    RetirePreviousVersion(update);
    internal::VersionEntry staged = version;
    staged.set_alias(update.alias_name);
    // The target of a rollback has that of its earlier activation.
    staged.clear_activation_epoch();
    cluster::SetByAlias(*update.table.mutable_staged_versions(), std::move(staged));
    InvalidateFailureReports(update, version);
    LOCKSTEP_ASSIGN_OR_RETURN(plan, ChooseMemoryReserves(update));
    if (!options.force()) LOCKSTEP_RETURN_IF_ERROR(CheckPeakIsCarried(plan, update));
  }
  plan.set_version(version.name());
  plan.set_shard_count(version.segments_size());
  const ShardsByDigest active = IndexShards(update.GetAlias().GetActive());
  plan.set_changed_segment_count(std::ranges::count_if(
      version.segments(), [&](const auto& segment) { return !active.contains(segment.digest()); }));
  return plan;
}

// A rollout of the active version only returns the id of the rollout that activated it.
uint64_t RepeatRollout(TableUpdate& update, const v1::RolloutOptions& options) {
  RecordUnchangedCommand(update, internal::UnchangedCommand::KIND_ROLLOUT,
                         update.GetAlias().GetActive().name());
  if (const v1::Rollout* open = FindOpenRollout(update)) return open->id();
  v1::Rollout& rollout =
      AddRollout(update, update.GetAlias().GetActive().name(), options, v1::ROLLOUT_PHASE_ACTIVE);
  rollout.set_epoch(update.GetAlias().GetActive().activation_epoch());
  return rollout.id();
}

// Returns whether the rollout of `version` has succeeded before, and a later one has only built on
// it or is not yet active. Its repetition must succeed, because a job withdraws it otherwise.
bool IsSupersededRepetition(TableUpdate& update, const internal::VersionEntry& version) {
  const v1::Rollout* pending = FindPendingRollout(update);
  if (pending != nullptr && pending->rollback()) return false;
  return IsBaseOfActive(update.GetAlias(), version.manifest().digest()) ||
         (pending != nullptr && IsSameVersion(version, update.GetAlias().GetActive()));
}

uint64_t AddUnchangedRollout(TableUpdate& update, const std::string& version,
                             const v1::RolloutOptions& options) {
  const internal::VersionEntry& active = update.GetAlias().GetActive();
  v1::Rollout& rollout = AddRollout(update, version, options, v1::ROLLOUT_PHASE_COMPLETE);
  rollout.set_epoch(active.activation_epoch());
  rollout.set_reason(version == active.name()
                         ? "nothing changed: it is already active"
                         : fmt::format("nothing changed: its refresh {} is active; `rollback --to "
                                       "{}` withdraws the refreshes",
                                       active.name(), version));
  return rollout.id();
}

// Gives the pending rollout the new `options`. A rollback stays one.
uint64_t JoinRollout(TableUpdate& update, const v1::RolloutOptions& options) {
  v1::Rollout& rollout = *FindPendingRollout(update);
  *rollout.mutable_options() = options;
  if (rollout.rollback()) rollout.mutable_options()->set_force(true);
  rollout.clear_reason();
  rollout.clear_release_log_position();
  return rollout.id();
}

absl::Status CheckValidatedEpoch(const TableUpdate& update, const Candidate& candidate) {
  if (candidate.checked_epoch >= update.table.epoch() ||
      IsUnchangedSince(update.GetAlias(), candidate.checked_epoch))
    return absl::OkStatus();
  return absl::AbortedError("busy: another version became active during validation");
}

absl::Status CheckPreviousIsIdle(TableUpdate& update, const Candidate& candidate) {
  if (!IsWaitingForIdle(update, candidate)) return absl::OkStatus();
  const internal::VersionEntry& previous = update.GetAlias().GetPrevious();
  return absl::AbortedError(fmt::format(
      "busy: the previous version {} (space {}) has been in use within the last {}; move its "
      "clients to the active space, or free it with the retire command",
      previous.name(), previous.space(), FormatDuration(update.options.idle_period)));
}

}  // namespace

v1::Rollout& AddRollout(TableUpdate& update, const std::string& version,
                        const v1::RolloutOptions& options, v1::RolloutPhase phase) {
  auto& rollouts = *update.GetMutableState().mutable_rollouts();
  const uint64_t id =
      rollouts.empty() ? 1 : std::ranges::max_element(rollouts, {}, &v1::Rollout::id)->id() + 1;
  // At most one per alias has not ended.
  if (rollouts.size() >= kRolloutHistorySize)
    rollouts.erase(std::ranges::find_if(rollouts, HasEnded));
  v1::Rollout& rollout = *rollouts.Add();
  rollout.set_id(id);
  rollout.set_alias(update.alias_name);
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
  SupersedeRollout(update);
  return &AddRollout(update, version.name(), options, v1::ROLLOUT_PHASE_STAGING);
}

CommandResult StartRollout(TableUpdate& update, const Candidate& candidate,
                           const v1::RolloutOptions& options) {
  update.alias_name = cluster::GetAliasName(candidate.version);
  LOCKSTEP_RETURN_IF_ERROR(CheckOptions(options));
  LOCKSTEP_RETURN_IF_ERROR(CheckAliasMayTake(update, candidate.version));
  if (IsSameVersion(candidate.version, GetPendingVersion(update))) {
    LOCKSTEP_RETURN_IF_ERROR(CheckValidatedEpoch(update, candidate));
    return MakeResponse(JoinRollout(update, options));
  }
  if (IsSupersededRepetition(update, candidate.version))
    return MakeResponse(AddUnchangedRollout(update, candidate.version.name(), options));
  LOCKSTEP_RETURN_IF_ERROR(CheckMayStage(update, candidate, options));
  if (IsSameVersion(candidate.version, update.GetAlias().GetActive()))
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
  update.alias_name = cluster::GetAliasName(candidate.version);
  LOCKSTEP_RETURN_IF_ERROR(CheckOptions(options));
  LOCKSTEP_RETURN_IF_ERROR(CheckAliasMayTake(update, candidate.version));
  if (IsSupersededRepetition(update, candidate.version)) {
    v1::RolloutPlan plan;
    plan.set_version(candidate.version.name());
    plan.set_shard_count(candidate.version.segments_size());
    return plan;
  }
  if (!IsSameVersion(candidate.version, GetPendingVersion(update))) {
    LOCKSTEP_RETURN_IF_ERROR(CheckMayStage(update, candidate, options));
    if (!IsSameVersion(candidate.version, update.GetAlias().GetActive())) {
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
  update.alias_name = cluster::GetAliasName(candidate.version);
  return update.GetAlias().HasPrevious() && CheckNoPendingRollout(update).ok() &&
         !IsSameVersion(candidate.version, update.GetAlias().GetActive()) &&
         !IsSameVersion(candidate.version, update.GetAlias().GetPrevious()) &&
         !IsSupersededRepetition(update, candidate.version) && !IsPreviousVersionIdle(update);
}

}  // namespace lockstep::controller

#include "controller/core/commands.h"

#include <algorithm>
#include <ranges>

#include "cluster/lost_commands.h"
#include "cluster/table.h"
#include "controller/core/command_guards.h"
#include "controller/core/known_routers.h"
#include "controller/core/rollout.h"
#include "controller/core/upserts.h"
#include "controller/core/versions.h"
#include "manifest/upsert_history.h"

namespace lockstep::controller {
namespace {

// Returns the open upsert if it has `version`, and otherwise the open full rollout or null.
v1::Rollout* FindNamedRollout(TableUpdate& update, const std::string& version) {
  v1::Rollout* upsert = FindOpenRollout(update, true);
  return upsert != nullptr && upsert->version() == version ? upsert : FindOpenRollout(update);
}

// Returns the rollout that `command` means without a version name, or null. A pipeline's upsert is
// pending only briefly, so beside a full rollout it counts only if it is held.
absl::StatusOr<v1::Rollout*> FindUnnamedRollout(TableUpdate& update, std::string_view command) {
  v1::Rollout* full = FindPendingRollout(update, false);
  v1::Rollout* upsert = FindPendingRollout(update, true);
  if (upsert == nullptr)
    return FindOpenRollout(update, full == nullptr && update.table.upsert_count() > 0);
  if (full == nullptr) return upsert;
  if (!upsert->options().hold()) return full;
  return absl::FailedPreconditionError(
      fmt::format("versions {0} and {1} are both being rolled out; name one: {2} {0}",
                  full->version(), upsert->version(), command));
}

bool IsAwaitingActivation(const v1::Rollout* rollout) {
  return rollout != nullptr &&
         (rollout->phase() != v1::ROLLOUT_PHASE_ACTIVE || rollout->options().hold());
}

absl::Status MakeNoHoldError() {
  return absl::FailedPreconditionError("no rollout is waiting to be activated");
}

absl::Status CheckIsActive(const TableUpdate& update, const std::string& version) {
  if (version == update.table.active().name()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the active version is {}, not {:?}",
                  update.table.has_active() ? update.table.active().name() : "none", version));
}

// `flags` are those of the command that withdraws the active version regardless.
absl::Status MakeUnnamedRollbackError(const TableUpdate& update, std::string_view cause,
                                      std::string_view flags) {
  return absl::FailedPreconditionError(
      fmt::format("{0}; to withdraw the active version {1} anyway, name it: rollback {2}--from {1}",
                  cause, update.table.active().name(), flags));
}

// In `rollout VERSION || rollback`, the active version is not the one that the caller means.
absl::Status CheckNoFailedRollout(TableUpdate& update, std::string_view flags) {
  const std::string failed = FindFailedVersion(update);
  if (failed.empty() || update.table.epoch() <= 1) return absl::OkStatus();
  return MakeUnnamedRollbackError(
      update, fmt::format("the rollout of version {} failed and activated nothing", failed), flags);
}

// Likewise if `rollout VERSION` has timed out or was interrupted, and its rollout continues. A
// pending rollout of the kind that the rollback withdraws makes the rollback busy instead.
absl::Status CheckNoUnfinishedRollout(TableUpdate& update, bool upsert) {
  const v1::Rollout* pending = FindPendingRollout(update, upsert);
  if (pending == nullptr || pending->rollback() ||
      (pending->options().hold() && pending->phase() == v1::ROLLOUT_PHASE_STAGED)) {
    return absl::OkStatus();
  }
  return MakeUnnamedRollbackError(
      update, fmt::format("the rollout of version {} is not yet active", pending->version()), "");
}

// After a refresh, a full rollback would keep the full build that the caller may mean to withdraw.
absl::Status CheckRollbackLeavesBuild(const TableUpdate& update) {
  const internal::ControllerState& state = update.GetState();
  if (!DoesRollbackKeepBuild(state) ||
      IsSameVersion(state.rollback_target().version(), update.table.active())) {
    return absl::OkStatus();
  }
  const std::string& earlier = state.version_before_build().name();
  return absl::FailedPreconditionError(fmt::format(
      "the rollback target {0} derives from the same full build as the active version {1}; to "
      "return to {0}, name the active version: rollback --past-upserts --from {1}{2}",
      state.rollback_target().version().name(), update.table.active().name(),
      earlier.empty() ? ""
                      : fmt::format("; to withdraw that build: rollout {} --force "
                                    "--accept-content-change --discard-upserts",
                                    earlier)));
}

absl::StatusOr<uint64_t> BeginRollback(TableUpdate& update, bool upsert,
                                       bool discards_upserts = false) {
  const v1::Rollout* pending = FindPendingRollout(update, upsert);
  if (pending != nullptr && pending->rollback()) return pending->id();
  const internal::ControllerState& state = update.GetState();
  const internal::VersionEntry version =
      (upsert ? state.upsert_rollback_target() : state.rollback_target()).version();
  LOCKSTEP_RETURN_IF_ERROR(upsert ? CheckMayStage(update, version, true)
                                  : CheckNoPendingRollout(update));
  if (!version.has_manifest()) {
    return absl::FailedPreconditionError("no other version has been active before");
  }
  if (IsSameVersion(version, update.table.active())) {
    return absl::FailedPreconditionError(fmt::format(
        "the rollback target {} is the active version; use the rollout command to activate another",
        version.name()));
  }
  const std::string withdrawn_upserts =
      manifest::DescribeUpsertsSince(upsert ? version.upsert_history() : state.activated_upserts(),
                                     update.table.active().upsert_history());
  if (!upsert && !withdrawn_upserts.empty() && !discards_upserts) {
    return absl::FailedPreconditionError(fmt::format(
        "a rollback to version {0} would undo {1}; add --past-upserts --discard-upserts to roll "
        "back at once, or "
        "build those changes with `build --base {0} --upsert` and roll that version out with "
        "--force",
        version.name(), withdrawn_upserts));
  }
  if (!upsert) RejectPendingUpsert(update, version.name());
  v1::RolloutOptions options;
  options.set_force(true);
  options.set_discard_upserts(true);
  LOCKSTEP_ASSIGN_OR_RETURN(v1::Rollout * rollout, BeginStaging(update, version, options, upsert));
  rollout->set_rollback(true);
  rollout->set_withdrawn_upserts(withdrawn_upserts);
  // The rollback of an upsert too shows that an operator has acted since a full rollout failed.
  RecordAcceptedCommand(update, version.name(), /*upsert=*/false);
  return rollout->id();
}

absl::StatusOr<google::protobuf::RepeatedPtrField<internal::NodeEntry>::iterator> GetNode(
    TableUpdate& update, const std::string& name) {
  auto& nodes = *update.table.mutable_nodes();
  const auto node = std::ranges::find(nodes, name, &internal::NodeEntry::name);
  if (node == nodes.end()) return absl::NotFoundError(fmt::format("no node is named {:?}", name));
  return node;
}

}  // namespace

absl::StatusOr<uint64_t> RecordRefusedRollout(TableUpdate& update, const std::string& version,
                                              bool upsert) {
  RecordFailedCommand(update, version, upsert);
  return 0;
}

absl::StatusOr<uint64_t> ReleaseHold(TableUpdate& update) {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::Rollout* open, FindUnnamedRollout(update, "activate"));
  if (!IsAwaitingActivation(open)) return MakeNoHoldError();
  const std::string dropped = FindOtherDroppedHold(update, open->version());
  if (!dropped.empty() && open->phase() != v1::ROLLOUT_PHASE_ACTIVE) {
    return absl::FailedPreconditionError(fmt::format(
        "version {0} is being rolled out in place of the held version {1}, which was aborted or "
        "rejected; to activate it, name it: activate {0}",
        open->version(), dropped));
  }
  return ReleaseHoldOf(update, open->version());
}

absl::StatusOr<uint64_t> ReleaseHoldOf(TableUpdate& update, const std::string& version) {
  v1::Rollout* rollout = FindNamedRollout(update, version);
  // A repeated command returns the rollout that has activated the version.
  if (version == update.table.active().name()) {
    for (const v1::Rollout& earlier : update.GetState().rollouts()) {
      if (earlier.version() == version && earlier.epoch() == update.table.epoch())
        return earlier.id();
    }
  }
  if (!IsAwaitingActivation(rollout)) return MakeNoHoldError();
  if (rollout->version() != version) {
    return absl::FailedPreconditionError(
        fmt::format("the held version is {}, not {:?}", rollout->version(), version));
  }
  rollout->mutable_options()->set_hold(false);
  RecordAcceptedCommand(update, version, rollout->upsert());
  return rollout->id();
}

absl::StatusOr<uint64_t> AbortRollout(TableUpdate& update) {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::Rollout* rollout, FindUnnamedRollout(update, "abort"));
  return AbortRolloutOf(update, rollout == nullptr ? "" : rollout->version());
}

absl::StatusOr<uint64_t> AbortRolloutOf(TableUpdate& update, const std::string& version) {
  v1::Rollout* rollout = FindNamedRollout(update, version);
  if (rollout == nullptr || rollout->version() != version) {
    return absl::FailedPreconditionError(
        version.empty() ? "no rollout is in progress"
                        : fmt::format("no rollout of version {:?} is in progress", version));
  }
  if (rollout->epoch() != 0) {
    return absl::FailedPreconditionError(
        fmt::format("version {} is already active; use the rollback command", rollout->version()));
  }
  FailRollout(update, *rollout, v1::ROLLOUT_PHASE_ABORTED, "aborted by the abort command");
  update.GetMutableState().set_abort_table_number(update.table.number());
  return rollout->id();
}

absl::StatusOr<uint64_t> StartRollback(TableUpdate& update) {
  LOCKSTEP_RETURN_IF_ERROR(CheckNoFailedRollout(update, ""));
  const auto& history = update.GetState().history();
  if (history.empty() || !history.rbegin()->rollback()) {
    const bool upsert = update.table.upsert_count() > 0;
    if (update.table.epoch() > 1 && FindPendingRollout(update, upsert) == nullptr)
      LOCKSTEP_RETURN_IF_ERROR(CheckNoUnfinishedRollout(update, !upsert));
    return BeginRollback(update, upsert);
  }
  for (const v1::Rollout& rollout : update.GetState().rollouts()) {
    if (rollout.rollback() && rollout.epoch() == update.table.epoch()) return rollout.id();
  }
  return MakeUnnamedRollbackError(update, "the last activation was a rollback", "");
}

absl::StatusOr<uint64_t> StartRollbackFrom(TableUpdate& update,
                                           const std::string& withdrawn_version) {
  LOCKSTEP_RETURN_IF_ERROR(CheckIsActive(update, withdrawn_version));
  return BeginRollback(update, update.table.upsert_count() > 0);
}

absl::StatusOr<uint64_t> StartRollbackPastUpserts(TableUpdate& update,
                                                  const std::string& withdrawn_version,
                                                  bool discards_upserts) {
  if (!withdrawn_version.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(CheckIsActive(update, withdrawn_version));
    return BeginRollback(update, false, discards_upserts);
  }
  constexpr std::string_view kFlags = "--past-upserts ";
  LOCKSTEP_RETURN_IF_ERROR(CheckNoFailedRollout(update, kFlags));
  // Upserts never displace the last full activation from the history.
  const auto history = update.GetState().history() | std::views::reverse;
  const auto last_full = std::ranges::find(history, false, &v1::Activation::upsert);
  if (last_full == history.end() || !last_full->rollback()) {
    LOCKSTEP_RETURN_IF_ERROR(CheckRollbackLeavesBuild(update));
    return BeginRollback(update, false, discards_upserts);
  }
  // The rollback of a refresh needs a name, so this command is no repetition of it.
  if (!update.GetState().version_before_build().name().empty())
    LOCKSTEP_RETURN_IF_ERROR(CheckRollbackLeavesBuild(update));
  if (update.table.upsert_count() == 0) return StartRollback(update);
  return MakeUnnamedRollbackError(
      update, fmt::format("the upserts follow a rollback to version {}", last_full->version()),
      kFlags);
}

absl::StatusOr<uint64_t> RetireNow(TableUpdate& update) {
  if (update.table.has_previous()) LOCKSTEP_RETURN_IF_ERROR(CheckNoPendingRollout(update));
  RetirePreviousVersion(update);
  EndUpsertRetention(update);
  for (const bool upsert : {false, true}) {
    const v1::Rollout* rollout = FindOpenRollout(update, upsert);
    if (rollout != nullptr && rollout->epoch() != 0) return rollout->id();
  }
  return 0;
}

absl::StatusOr<uint64_t> SetNodeDraining(TableUpdate& update, const std::string& name,
                                         bool draining) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto node, GetNode(update, name));
  node->set_draining(draining);
  cluster::RecordDrainCommand(name, draining, update.wall_time_ms, update.GetMutableState());
  const auto remaining_count =
      std::ranges::count(update.table.nodes(), false, &internal::NodeEntry::draining);
  if (draining && remaining_count < update.options.placement.min_replicas) {
    return absl::FailedPreconditionError(
        fmt::format("draining node {} would leave {} nodes, fewer than min_replicas={}", name,
                    remaining_count, update.options.placement.min_replicas));
  }
  return 0;
}

absl::StatusOr<uint64_t> RemoveNode(TableUpdate& update, const std::string& name) {
  // A router and a node on one host have the same default name.
  const internal::NodeEntry* entry = cluster::FindNode(update.table, name);
  if (RemoveKnownRouter(update, name) && (entry == nullptr || !entry->suspect())) return 0;
  if (entry == nullptr && update.reports.routers.contains(name)) {
    return absl::FailedPreconditionError(
        fmt::format("router {} holds a lease; stop it, and wait for the lease to expire", name));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto node, GetNode(update, name));
  if (!node->suspect()) {
    return absl::FailedPreconditionError(
        fmt::format("node {} is live; drain it and stop it before removing it", name));
  }
  update.table.mutable_nodes()->erase(node);
  cluster::CancelRecordedDrains(name, update.GetMutableState());
  return 0;
}

}  // namespace lockstep::controller

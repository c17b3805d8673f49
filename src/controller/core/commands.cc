#include "controller/core/commands.h"

#include <algorithm>
#include <ranges>

#include "controller/core/rollout.h"
#include "controller/core/upserts.h"
#include "controller/core/versions.h"

namespace lockstep::controller {
namespace {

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

#include "controller/core/leader_checkpoint.h"

#include <algorithm>
#include <ranges>

#include "controller/core/command_guards.h"
#include "controller/core/rollout.h"
#include "controller/core/versions.h"

namespace lockstep::controller {
namespace {

void ReplayRollouts(TableUpdate& update) {
  const internal::ControllerState& state = update.GetState();
  const internal::LeaderCheckpoint& checkpoint = state.leader_checkpoint();
  const uint64_t last_id = state.has_command_guards() ? checkpoint.last_rollout_id() : 0;
  for (const v1::Rollout& rollout : state.rollouts()) {
    if (rollout.id() > last_id) {
      RecordAcceptedCommand(update, rollout.version(), rollout.upsert() && !rollout.rollback());
    } else if (std::ranges::count(checkpoint.pending_rollout_ids(), rollout.id()) == 0) {
      continue;
    }
    const bool is_aborted = rollout.phase() == v1::ROLLOUT_PHASE_ABORTED;
    const bool is_rejected = rollout.phase() == v1::ROLLOUT_PHASE_REJECTED;
    const bool is_held = rollout.options().hold();
    if (!rollout.rollback() && (is_rejected || (is_aborted && !is_held))) {
      RecordFailedCommand(update, rollout.version(), rollout.upsert());
    }
    if (is_held && (is_aborted || is_rejected)) RecordDroppedHold(update, rollout);
    if (rollout.epoch() != 0) ClearDroppedHolds(update, rollout.upsert());
  }
  if (state.refused_version().empty()) return;
  RecordFailedCommand(update, state.refused_version(), /*upsert=*/false);
  update.GetMutableState().clear_refused_version();
}

// The table names only the version that the last full activation replaced.
void ReplayFullActivation(TableUpdate& update) {
  const auto history = update.GetState().history() | std::views::reverse;
  const auto activation = std::ranges::find(history, false, &v1::Activation::upsert);
  if (activation == history.end() ||
      activation->epoch() <= update.GetState().leader_checkpoint().epoch()) {
    return;
  }
  internal::ControllerState& state = update.GetMutableState();
  const internal::VersionEntry& replaced = state.rollback_target().version();
  if (replaced.upsert_history().has_sample()) {
    internal::UpsertLogEntry& log = *state.add_earlier_upsert_logs();
    *log.mutable_blob() = replaced.upsert_history().sample();
    log.set_space(replaced.space());
    log.set_end_time_ms(activation->time_ms());
    // That leader did not record whether the activation discarded these upserts.
    state.mutable_rollback_target()->mutable_included_upserts()->Clear();
    state.add_discarded_log_digests(log.blob().digest());
    *state.add_withdrawn_upsert_logs() = log;
  }
  // It also counted the upserts of a version that returned as part of its build.
  if (std::ranges::count(activation, history.end(), activation->version(),
                         &v1::Activation::version) > 1) {
    state.clear_activated_upserts();
  }
  if (activation->rollback()) return;
  state.clear_version_before_build();
  if (SharesFullBuild(update.table.active(), replaced)) state.mutable_version_before_build();
}

}  // namespace

void ReplayChangesSinceCheckpoint(TableUpdate& update) {
  ReplayRollouts(update);
  ReplayFullActivation(update);
}

void WriteLeaderCheckpoint(TableUpdate& update) {
  const auto& rollouts = update.GetState().rollouts();
  if (rollouts.empty()) return;
  internal::LeaderCheckpoint& checkpoint = *update.GetMutableState().mutable_leader_checkpoint();
  checkpoint.set_epoch(update.table.epoch());
  checkpoint.set_last_rollout_id(rollouts.rbegin()->id());
  checkpoint.clear_pending_rollout_ids();
  for (const v1::Rollout& rollout : rollouts) {
    if (!HasEnded(rollout) && rollout.epoch() == 0)
      checkpoint.add_pending_rollout_ids(rollout.id());
  }
}

}  // namespace lockstep::controller

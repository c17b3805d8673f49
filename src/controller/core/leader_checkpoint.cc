#include "controller/core/leader_checkpoint.h"

#include <algorithm>
#include <ranges>

#include "cluster/lost_commands.h"
#include "cluster/table.h"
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

// That leader compares a version with only a sample of the upserts, and not with the rollback
// target.
void ClearSampledComparisons(TableUpdate& update) {
  const internal::ControllerState& state = update.GetState();
  const internal::LeaderCheckpoint& checkpoint = state.leader_checkpoint();
  const bool has_new_activation =
      !state.history().empty() && state.history().rbegin()->epoch() > checkpoint.epoch();
  for (const bool upsert : {false, true}) {
    v1::Rollout* rollout = FindPendingRollout(update, upsert);
    if (rollout == nullptr) continue;
    const bool is_held = rollout->options().hold() && !rollout->rollback();
    const bool has_new_comparison = !upsert && is_held && state.has_included_upserts() &&
                                    state.included_upserts().SerializeAsString() !=
                                        checkpoint.included_upserts().SerializeAsString();
    if (rollout->id() <= checkpoint.last_rollout_id() && !has_new_activation && !has_new_comparison)
      continue;
    // It did not record which upserts were active when `discard_upserts` was passed.
    if (is_held) rollout->mutable_options()->clear_discard_upserts();
    if (upsert) {
      update.GetMutableState().clear_upsert_included_upserts();
    } else {
      update.GetMutableState().clear_included_upserts();
      update.GetMutableState().set_restores_upserts(true);
      update.GetMutableState().clear_lacking_manifest_digest();
      update.GetMutableState().clear_unverifiable_log_digests();
    }
  }
}

void AddLog(const internal::VersionEntry& version, int64_t end_time_ms,
            google::protobuf::RepeatedPtrField<internal::UpsertLogEntry>& logs) {
  internal::UpsertLogEntry& log = *logs.Add();
  *log.mutable_blob() = version.upsert_history().sample();
  log.set_space(version.space());
  log.set_end_time_ms(end_time_ms);
}

// Returns whether the rollout of `activation` is listed, and had to pass the comparison of upserts.
bool WasComparedWithUpserts(const internal::ControllerState& state,
                            const v1::Activation& activation) {
  const auto rollout = std::ranges::find(state.rollouts(), activation.epoch(), &v1::Rollout::epoch);
  // A repeated command adds a later rollout with the same epoch.
  return rollout != state.rollouts().end() && rollout->start_time_ms() <= activation.time_ms() &&
         !rollout->options().discard_upserts() && !activation.rollback() &&
         !state.has_discarded_upserts();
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
  const internal::VersionEntry& active = update.table.active();
  if (replaced.upsert_history().has_sample()) {
    AddLog(replaced, activation->time_ms(), *state.mutable_earlier_upsert_logs());
    // Even without `discard_upserts`, the activation may have undone changes outside the sample.
    const std::string& digest = replaced.upsert_history().sample().digest();
    state.mutable_rollback_target()->mutable_included_upserts()->Clear();
    state.add_discarded_log_digests(digest);
    auto& sampled_digests = *state.mutable_sampled_log_digests();
    sampled_digests.erase(std::ranges::remove(sampled_digests, digest).begin(),
                          sampled_digests.end());
    if (WasComparedWithUpserts(state, *activation)) {
      state.add_sampled_log_digests(digest);
    } else {
      AddLog(replaced, activation->time_ms(), *state.mutable_withdrawn_upsert_logs());
    }
  }
  // It also counted the upserts of the activated version as part of its build, without comparing
  // them with `replaced`. Only a refresh is known to add none.
  const bool is_refresh = !activation->rollback() && !active.upsert() &&
                          active.base_manifest_digest() == replaced.manifest().digest();
  if (state.activated_upserts().has_sample() && !is_refresh) {
    // It may have withdrawn the same vectors in an earlier attempt at this space.
    if (!activation->rollback() && active.space() != replaced.space() &&
        std::ranges::count(activation, history.end(), active.space(), &v1::Activation::space) > 1) {
      AddLog(active, activation->time_ms(), *state.mutable_withdrawn_upsert_logs());
    }
    state.clear_activated_upserts();
  }
  if (activation->rollback()) return;
  state.clear_version_before_build();
  if (SharesFullBuild(active, replaced)) state.mutable_version_before_build();
}

// That leader keeps the recorded drain of a node that it removes.
void ReplayNodeRemovals(TableUpdate& update) {
  for (const std::string& name : update.GetState().leader_checkpoint().drained_nodes()) {
    if (cluster::FindNode(update.table, name) == nullptr)
      cluster::CancelRecordedDrains(name, update.GetMutableState());
  }
}

void RecordDrainedNodes(TableUpdate& update) {
  internal::ControllerState& state = update.GetMutableState();
  if (state.drain_commands().empty()) return;
  internal::LeaderCheckpoint& checkpoint = *state.mutable_leader_checkpoint();
  checkpoint.clear_drained_nodes();
  for (const internal::NodeEntry& node : update.table.nodes()) {
    if (cluster::HasRecordedDrain(state, node.name())) checkpoint.add_drained_nodes(node.name());
  }
}

}  // namespace

void ReplayChangesSinceCheckpoint(TableUpdate& update) {
  ReplayRollouts(update);
  ClearSampledComparisons(update);
  ReplayFullActivation(update);
  ReplayNodeRemovals(update);
}

void WriteLeaderCheckpoint(TableUpdate& update) {
  RecordDrainedNodes(update);
  const auto& rollouts = update.GetState().rollouts();
  if (rollouts.empty()) return;
  internal::LeaderCheckpoint& checkpoint = *update.GetMutableState().mutable_leader_checkpoint();
  checkpoint.set_epoch(update.table.epoch());
  checkpoint.set_last_rollout_id(rollouts.rbegin()->id());
  checkpoint.clear_included_upserts();
  if (update.GetState().has_included_upserts())
    *checkpoint.mutable_included_upserts() = update.GetState().included_upserts();
  checkpoint.clear_pending_rollout_ids();
  for (const v1::Rollout& rollout : rollouts) {
    if (!HasEnded(rollout) && rollout.epoch() == 0)
      checkpoint.add_pending_rollout_ids(rollout.id());
  }
}

}  // namespace lockstep::controller

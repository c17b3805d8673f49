#include "change_log/takedown_merge.h"

#include <algorithm>

#include "change_log/history.h"
#include "change_log/origin.h"
#include "common/text.h"

namespace lockstep::change_log {
namespace {

// A leader that recorded no TermTime wrote checkpoints without origins, and without the unblocked
// ids. The entries have them; otherwise this sets `lacks_unblocked_ids`.
absl::StatusOr<TakedownLedger> ReadLogLedger(const MergeContext& context,
                                             bool& lacks_unblocked_ids) {
  const internal::LogHistory& history = context.log.GetHistory();
  const uint64_t base_position = context.base_position;
  if (context.log.GetCheckpointPosition() <= base_position ||
      HasTermTime(history, GetPoint(history, base_position + 1).term())) {
    return ReadTakedownLedger(context.log);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto positions, context.store.ListPositions(kCheckpointPrefix));
  const auto later = std::ranges::upper_bound(positions, base_position);
  TakedownLedger ledger;
  LOCKSTEP_ASSIGN_OR_RETURN(
      const bool is_read,
      context.ReadReplacedObjects(history, later == positions.begin() ? 0 : *std::prev(later),
                                  [&](const LogReader& reader) {
                                    LOCKSTEP_ASSIGN_OR_RETURN(ledger, ReadTakedownLedger(reader));
                                    return absl::OkStatus();
                                  }));
  if (is_read) return ledger;
  lacks_unblocked_ids = history.takedown_position() > base_position;
  return ReadTakedownLedger(context.log);
}

}  // namespace

absl::StatusOr<TakedownLedger> MergeTakedowns(const MergeContext& context,
                                              std::vector<std::string>& omissions) {
  const internal::LogHistory& fork_history = context.fork.GetHistory();
  if (fork_history.takedown_position() <= context.base_position) return TakedownLedger();
  bool lacks_unblocked_ids = false;
  LOCKSTEP_ASSIGN_OR_RETURN(const TakedownLedger log, ReadLogLedger(context, lacks_unblocked_ids));
  LOCKSTEP_ASSIGN_OR_RETURN(const TakedownLedger fork, ReadTakedownLedger(context.fork));
  TakedownLedger merged{.origins = fork.origins};
  const auto last_index = static_cast<uint32_t>(merged.origins.size());
  merged.origins.push_back(GetOrigin(fork_history, fork_history.takedown_position(),
                                     context.fork_fold.GetState().time_ms()));
  // A ledger that lacks an id although it has seen its takedown has unblocked it, and evicted it.
  const auto merge_states = [&](const auto& log_states, const auto& fork_states, auto& states) {
    for (const auto& [id, state] : fork_states) {
      const internal::Origin& origin = fork.origins[state.origin_index];
      const auto own = log_states.find(id);
      if (own == log_states.end() ? !KnowsOrigin(context.log.GetHistory(), origin)
                                  : IsEarlier(log.origins[own->second.origin_index], origin)) {
        states[id] = state;
        if (!lacks_unblocked_ids || !state.is_blocked || own != log_states.end()) continue;
        omissions.push_back(fmt::format(
            "any unblock of id {} by an earlier release after position {}, which gc has dropped; "
            "the id is now blocked",
            QuoteText(fmt::to_string(id)), context.base_position));
      }
    }
    // A missing entry may have blocked an id.
    if (!context.missing_positions.empty()) return;
    for (const auto& [id, state] : log_states) {
      if (state.is_blocked && !fork_states.contains(id) &&
          KnowsOrigin(fork_history, log.origins[state.origin_index])) {
        states[id] = {last_index, false};
      }
    }
  };
  merge_states(log.ids, fork.ids, merged.ids);
  merge_states(log.string_ids, fork.string_ids, merged.string_ids);
  return merged;
}

}  // namespace lockstep::change_log

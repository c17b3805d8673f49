#include "controller/admin/blocklist_confirmation.h"

#include <algorithm>

#include "controller/core/takedown_confirmation.h"

namespace lockstep::controller {

absl::Status WaitForTakedown(Leader& leader, uint64_t position, Duration timeout) {
  // A node that a snapshot after the append lacks catches up before it answers.
  LOCKSTEP_RETURN_IF_ERROR(leader.RunStep());
  const auto is_confirmed = [&](const LeaderState& state) {
    return ListUnconfirmedNodes(state.snapshot, position).empty();
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state,
                            leader.WaitForState(timeout, is_confirmed));
  if (is_confirmed(*state)) return absl::OkStatus();
  return MakeUnconfirmedTakedownError(ListUnconfirmedNodes(state->snapshot, position));
}

absl::Status WaitForRemoval(Leader& leader, uint64_t position, Duration timeout) {
  LOCKSTEP_RETURN_IF_ERROR(leader.RunStep());
  const auto is_confirmed = [&](const LeaderState& state) {
    return std::ranges::none_of(
        ListUnconfirmedNodes(state.snapshot, position),
        [&](const std::string& name) { return state.snapshot.reports.nodes.contains(name); });
  };
  return leader.WaitForState(timeout, is_confirmed).status();
}

}  // namespace lockstep::controller

#include "controller/admin/blocklist_confirmation.h"

#include <algorithm>

#include "controller/core/nodes/takedown_confirmation.h"

namespace lockstep::controller {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);

}  // namespace

absl::Status WaitForTakedown(Leader& leader, uint64_t position, Duration timeout) {
  // A node that a snapshot after the append lacks catches up before it answers.
  LOCKSTEP_RETURN_IF_ERROR(leader.RunStep());
  LOCKSTEP_ASSIGN_OR_RETURN(LeaderStatePointer state, leader.GetState());
  const TaskScheduler& scheduler = leader.GetScheduler();
  const TimePoint deadline = scheduler.GetTime() + timeout;
  while (true) {
    // So does one that opens its port after this probe.
    const std::set<std::string> open_addresses =
        leader.ProbeAddresses(ListStoppedAddresses(state->snapshot)).open_addresses;
    const auto list_unconfirmed = [&](const LeaderState& candidate) {
      return ListUnconfirmedNodes(candidate.snapshot, position, open_addresses);
    };
    const auto is_confirmed = [&](const auto& next) { return list_unconfirmed(next).empty(); };
    const Duration wait = std::min(deadline - scheduler.GetTime(), kProbeInterval);
    LOCKSTEP_ASSIGN_OR_RETURN(state, leader.WaitForState(wait, is_confirmed));
    const std::vector<std::string> names = list_unconfirmed(*state);
    if (names.empty()) return absl::OkStatus();
    if (scheduler.GetTime() >= deadline) return MakeUnconfirmedTakedownError(names);
  }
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

#include "controller/admin/blocklist_confirmation.h"

#include "cluster/blocklist/blocklist.h"
#include "cluster/blocklist/blocklist_lag.h"
#include "controller/core/blocklist_confirmations.h"

namespace lockstep::controller {
namespace {

// Outlasts the restart of a process.
constexpr Duration kConfirmationTimeout = std::chrono::seconds(15);
// Covers the delay of the nodes' reports.
constexpr Duration kLiveNodeTimeout = std::chrono::seconds(1);

}  // namespace

absl::StatusOr<v1::UpdateBlocklistResponse> WaitForBlocklistConfirmation(
    Leader& leader, const v1::UpdateBlocklistRequest& request) {
  // A router that is missing from a snapshot after the write registers only with the new list.
  LOCKSTEP_RETURN_IF_ERROR(leader.RunStep());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer first, leader.GetState());
  BlocklistConfirmations confirmations(first->snapshot, request);
  const auto is_confirmed = [&](const LeaderState& state) {
    confirmations.RecordSnapshot(state.snapshot);
    return confirmations.IsComplete();
  };
  const auto wait_for_confirmation = [&]() -> absl::Status {
    LOCKSTEP_RETURN_IF_ERROR(leader.WaitForState(kConfirmationTimeout, is_confirmed).status());
    if (confirmations.IsComplete()) return absl::OkStatus();
    return absl::AbortedError(confirmations.DescribeUnconfirmed());
  };
  LOCKSTEP_RETURN_IF_ERROR(wait_for_confirmation());

  // The nodes' reports name the routers that no leader knows.
  const auto have_nodes_confirmed = [&](const LeaderState& state) {
    confirmations.RecordSnapshot(state.snapshot);
    return !confirmations.AwaitsLiveNodes(state.snapshot);
  };
  LOCKSTEP_RETURN_IF_ERROR(leader.WaitForState(kLiveNodeTimeout, have_nodes_confirmed).status());
  LOCKSTEP_RETURN_IF_ERROR(wait_for_confirmation());

  const auto have_routers_confirmed = [&](const LeaderState& state) {
    confirmations.RecordSnapshot(state.snapshot);
    // No report names the routers that hold replies of a node's previous process.
    const bool may_have_unnamed_router =
        confirmations.AddsIds() && state.node_departure_time &&
        state.snapshot.now < *state.node_departure_time + cluster::kMaxBlocklistLag;
    return !confirmations.ReliesOnNodes() && !may_have_unnamed_router;
  };
  LOCKSTEP_RETURN_IF_ERROR(
      leader.WaitForState(cluster::kMaxBlocklistLag, have_routers_confirmed).status());
  v1::UpdateBlocklistResponse response;
  response.set_blocked_id_count(cluster::CountBlockedItems(*first->snapshot.table));
  return response;
}

}  // namespace lockstep::controller

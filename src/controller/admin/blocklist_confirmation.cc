#include "controller/admin/blocklist_confirmation.h"

#include <ranges>
#include <set>

#include "cluster/blocklist.h"
#include "common/units.h"
#include "controller/core/membership.h"

namespace lockstep::controller {
namespace {

// Outlasts the lease of a router that has stopped.
constexpr Duration kConfirmationTimeout = std::chrono::seconds(15);

}  // namespace

absl::StatusOr<v1::UpdateBlocklistResponse> WaitForBlocklistConfirmation(Leader& leader) {
  // A router that is missing from a snapshot after the write registers only with the new list.
  LOCKSTEP_RETURN_IF_ERROR(leader.RunStep());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer first, leader.GetState());
  const uint64_t table_number = first->snapshot.table->number();
  std::set<std::string> accepted_digests;
  std::set<std::string> confirmed_routers;
  std::vector<std::string> waiting_routers;
  const auto is_confirmed = [&](const LeaderState& state) {
    const internal::RoutingTable& table = *state.snapshot.table;
    accepted_digests.insert(cluster::GetBlocklistDigest(table));
    waiting_routers.clear();
    for (const auto& [name, report] : state.snapshot.reports.routers) {
      if (report->table_number() >= table_number &&
          (accepted_digests.contains(report->blocklist_digest()) ||
           cluster::AppliesBlocklist(*report, table))) {
        confirmed_routers.insert(name);
      } else {
        waiting_routers.push_back(name);
      }
    }
    return waiting_routers.empty();
  };
  LOCKSTEP_RETURN_IF_ERROR(leader.WaitForState(kConfirmationTimeout, is_confirmed).status());
  if (!waiting_routers.empty()) {
    return absl::AbortedError(fmt::format(
        "the change is saved, but these routers have not applied it within {}: {}; see their logs, "
        "and repeat the command to wait again",
        FormatDuration(kConfirmationTimeout), FormatNames(waiting_routers)));
  }
  v1::UpdateBlocklistResponse response;
  response.set_blocked_id_count(cluster::CountBlockedItems(*first->snapshot.table));
  response.set_has_unconfirmed_routers(
      confirmed_routers.empty() ||
      !std::ranges::includes(confirmed_routers,
                             first->snapshot.reports.routers | std::views::keys));
  return response;
}

}  // namespace lockstep::controller

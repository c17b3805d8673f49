#include "controller/admin/write_handler.h"

#include <set>

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr Duration kVisibilityTimeout = 20s;
// After each attempt, the routers that have lost their lease are left out.
constexpr Duration kAttemptTimeout = 1s;
constexpr Duration kRetryInterval = 50ms;

// Asks the routers of `reports` that are not in `confirmed_addresses`, and adds those that confirm.
absl::Status ConfirmPosition(DiagnosticClient& client, const Reports& reports, uint64_t position,
                             std::set<std::string>& confirmed_addresses) {
  std::vector<const internal::RouterReport*> routers;
  std::vector<std::string> addresses;
  for (const auto& [name, router] : reports.routers) {
    if (confirmed_addresses.contains(router->peer_address())) continue;
    routers.push_back(router.get());
    addresses.push_back(router->peer_address());
  }
  const std::vector<absl::Status> statuses =
      client.WaitUntilVisible(addresses, position, kAttemptTimeout);
  absl::Status status;
  for (size_t index = 0; index < routers.size(); ++index) {
    if (statuses[index].ok()) confirmed_addresses.insert(addresses[index]);
    status.Update(AddContext(statuses[index], "router " + routers[index]->name()));
  }
  return status;
}

}  // namespace

absl::Status WaitUntilVisible(Leader& leader, DiagnosticClient& client, uint64_t position,
                              Duration timeout) {
  TaskScheduler& scheduler = leader.GetScheduler();
  const TimePoint deadline = scheduler.GetTime() + timeout;
  std::set<std::string> confirmed_addresses;
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader.GetState());
    // This comes first, because a router cannot register until its nodes have the recorded
    // position.
    absl::Status status =
        ConfirmPosition(client, state->snapshot.reports, position, confirmed_addresses);
    if (status.ok()) {
      const absl::StatusOr<Reports> reports = leader.RecordVisiblePosition(position);
      status = reports.ok() ? ConfirmPosition(client, *reports, position, confirmed_addresses)
                            : reports.status();
    }
    if (status.ok()) return absl::OkStatus();
    if (scheduler.GetTime() >= deadline) {
      return absl::DeadlineExceededError(fmt::format(
          "the write is durable at log position {}, but not yet visible: {}", position, status));
    }
    scheduler.SleepFor(kRetryInterval, {});
  }
}

absl::StatusOr<v1::WriteResponse> AppendWrite(Leader& leader, DiagnosticClient& client,
                                              const v1::WriteRequest& request) {
  const auto writer = leader.GetWriter();
  // Routers resend a write after UNIMPLEMENTED, which says that it was not applied.
  if (absl::IsUnavailable(writer.status()))
    return absl::UnimplementedError(writer.status().message());
  // For writes, ABORTED means that parts are lost.
  if (absl::IsAborted(writer.status())) return absl::UnavailableError(writer.status().message());
  LOCKSTEP_RETURN_IF_ERROR(writer.status());
  // Until then, a running process may hold the write's position, and the previous leader may still
  // store a write of the producer.
  if (const auto state = leader.GetState(); !state.ok() || !(*state)->has_all_commands) {
    return absl::UnimplementedError("the leader is comparing the change log with the processes");
  }
  absl::StatusOr<v1::WriteResponse> response = (*writer)->AppendWrite(request);
  if (!response.ok()) {
    const bool has_term_ended = response.status().code() == (*writer)->GetHealth().code();
    return has_term_ended ? absl::UnavailableError(response.status().message()) : response.status();
  }
  if (request.wait_until_visible() && (!request.has_part() || request.part().is_last())) {
    LOCKSTEP_RETURN_IF_ERROR(
        WaitUntilVisible(leader, client, response->log_position(), kVisibilityTimeout));
  }
  return response;
}

}  // namespace lockstep::controller

// The methods of AdminService that concern the change log.

#include <algorithm>

#include "absl/cleanup/cleanup.h"
#include "controller/admin/admin_service.h"
#include "controller/admin/blocklist_confirmation.h"
#include "controller/admin/log_checks.h"
#include "controller/admin/write_handler.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

// Outlasts the restart of a process.
constexpr Duration kTakedownTimeout = 15s;
// Each waiting call occupies a thread of the admin server, so further ones do not wait for a node
// that has lost its lease.
constexpr int kMaxWaitingTakedownCount = 64;

bool IsMissing(const internal::NodeEntry& node) { return node.suspect() && !node.has_stopped(); }

}  // namespace

absl::Status AdminService::UpdateBlocklist(const rpc::BlockingCall&,
                                           const v1::UpdateBlocklistRequest& request,
                                           v1::UpdateBlocklistResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t position, takedowns_.UpdateBlocklist(request));
  response.set_blocked_id_count(takedowns_.GetBlockedIdCount());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const bool is_excess = ++waiting_takedown_count_ > kMaxWaitingTakedownCount;
  const absl::Cleanup end_wait = [this] { --waiting_takedown_count_; };
  const bool skips_wait =
      is_excess && std::ranges::any_of(state->snapshot.table->nodes(), IsMissing);
  const Duration timeout = skips_wait ? Duration::zero() : kTakedownTimeout;
  if (!request.added_ids().empty() || !request.added_string_ids().empty()) {
    return WaitForTakedown(leader_, position, timeout);
  }
  const TaskScheduler& scheduler = leader_.GetScheduler();
  const TimePoint deadline = scheduler.GetTime() + timeout;
  LOCKSTEP_RETURN_IF_ERROR(WaitForRemoval(leader_, position, timeout));
  if (skips_wait) return absl::OkStatus();
  // Routers also use the nodes that have no lease. A late removal exposes nothing, so it succeeds.
  const absl::Status status = WaitUntilVisible(leader_, monitor_.GetDiagnosticClient(), position,
                                               deadline - scheduler.GetTime());
  return absl::IsDeadlineExceeded(status) ? absl::OkStatus() : status;
}

absl::Status AdminService::ListBlocklist(const rpc::BlockingCall&, const v1::ListBlocklistRequest&,
                                         v1::ListBlocklistResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const cluster::BlocklistPointer blocklist, takedowns_.ReadBlocklist());
  response = blocklist->ListEntries();
  return absl::OkStatus();
}

absl::Status AdminService::GetLogPosition(const rpc::BlockingCall&,
                                          const v1::GetLogPositionRequest&,
                                          v1::GetLogPositionResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, leader_.GetWriter());
  response.set_log_position(writer->GetState()->history().end().position());
  return absl::OkStatus();
}

absl::Status AdminService::CreateSpace(const rpc::BlockingCall&,
                                       const v1::CreateSpaceRequest& request,
                                       v1::CommandResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  absl::Status probe_check = CheckProbesOfVersions(store_, *state->snapshot.table, request);
  const auto add_space = [&](const auto& log, const auto& /*table*/, auto& commands) {
    LOCKSTEP_RETURN_IF_ERROR(AddSpace(request, log, commands));
    return probe_check;
  };
  return RunLogCommand(request.header(), add_space, response);
}

absl::Status AdminService::CreateAttribute(const rpc::BlockingCall&,
                                           const v1::CreateAttributeRequest& request,
                                           v1::CommandResponse& response) {
  return RunLogCommand(request.header(), std::bind_front(AddAttribute, std::cref(request)),
                       response);
}

absl::Status AdminService::TruncateLog(const rpc::BlockingCall&,
                                       const v1::TruncateLogRequest& request,
                                       v1::CommandResponse& response) {
  return RunLogCommand(request.header(), std::bind_front(AddTruncation, request.log_position()),
                       response);
}

absl::Status AdminService::ListMissingVectors(const rpc::BlockingCall&,
                                              const v1::ListMissingVectorsRequest& request,
                                              v1::ListMissingVectorsResponse& response) {
  return monitor_.ListMissingVectors(request, response);
}

absl::Status AdminService::Restore(const rpc::BlockingCall&, const v1::RestoreRequest& request,
                                   v1::RestoreResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(response, leader_.RestoreLog(request));
  return absl::OkStatus();
}

absl::Status AdminService::RunLogCommand(const v1::CommandHeader& header,
                                         const EntryEditor& edit_entry,
                                         v1::CommandResponse& response) {
  const auto keep_table = [](TableUpdate&) { return v1::CommandResponse(); };
  return RunCommand(header, keep_table, response, edit_entry);
}

}  // namespace lockstep::controller

#include "controller/admin/admin_service.h"

#include <algorithm>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "common/memory_headroom.h"
#include "controller/admin/blocklist_confirmation.h"
#include "controller/admin/validation.h"
#include "controller/core/problems.h"
#include "controller/core/status.h"
#include "controller/core/upserts.h"
#include "controller/core/versions.h"
#include "manifest/column_schema.h"
#include "manifest/names.h"
#include "manifest/upsert_history.h"
#include "store/store_lock.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxWaitTimeout = 10s;
constexpr Duration kIdlePollInterval = 50ms;
// Routers report their idle time once per second.
constexpr Duration kIdleReportDelay = 2s;
// Within the deadline that admin.proto asks clients to allow.
constexpr Duration kMaxIdleWait = 40s;

const v1::Rollout* FindRollout(const LeaderState& state, uint64_t id) {
  const auto& rollouts = state.snapshot.table->controller().rollouts();
  const auto position = std::ranges::find(rollouts, id, &v1::Rollout::id);
  return position == rollouts.end() ? nullptr : &*position;
}

bool IsHeldForUpserts(const v1::Rollout& rollout) {
  return rollout.phase() == v1::ROLLOUT_PHASE_STAGED && !rollout.reason().empty();
}

// The refusal is the outcome of its command even if it cannot be recorded.
void RecordRefusal(Leader& leader, const std::string& version, bool is_upsert) {
  const bool is_valid = manifest::ValidateName("version", version).ok();
  const auto command = [&](TableUpdate& update) {
    return RecordRefusedRollout(update, is_valid ? version : "(invalid name)", is_upsert);
  };
  leader.RunInternalCommand("refusal", command).IgnoreError();
}

void RecordCancellation(Leader& leader, const Validation& validation) {
  const auto command = [&](TableUpdate& update) -> absl::StatusOr<uint64_t> {
    RecordCancelledValidations(update, {&validation, 1});
    return 0;
  };
  leader.RunInternalCommand("cancellation", command).IgnoreError();
}

}  // namespace

absl::StatusOr<v1::ClusterStatus> AdminService::DescribeStatus(bool omit_replicas) const {
  const absl::StatusOr<LeaderStatePointer> leader_state = leader_.GetUnverifiedState();
  if (!leader_state.ok()) return monitor_.ExplainError(leader_state.status());
  const LeaderStatePointer& state = *leader_state;
  if (!state->recovery_wait.empty() && !state->is_recovery_overdue) {
    return monitor_.ExplainError(absl::UnavailableError(state->recovery_wait));
  }
  v1::ClusterStatus status =
      DescribeCluster(state->snapshot, options_, state->progress, omit_replicas);
  if (state->recovery_wait.empty()) {
    status.set_leader(server_.name);
  } else {
    AddProblem(
        status, "recovery_blocked", Severity::kCritical,
        fmt::format("this table may be outdated, and nothing changes: {}", state->recovery_wait));
  }
  if (const absl::Status store_status = archive_.GetStoreStatus(); !store_status.ok()) {
    AddProblem(status, "store_error", Severity::kWarning, std::string(store_status.message()));
  }
  monitor_.AddToStatus(*state->snapshot.table, status);
  std::vector<Validation> validations = ListValidations();
  std::erase_if(validations, [&](const Validation& validation) {
    return IsDecided(*state->snapshot.table, validation);
  });
  const bool is_pending =
      status.has_rollout() && status.rollout().phase() < v1::ROLLOUT_PHASE_ACTIVE;
  if (!validations.empty() && !is_pending) {
    v1::Rollout& rollout = *status.mutable_rollout() = {};
    rollout.set_version(validations.front().request.version());
    rollout.set_phase(v1::ROLLOUT_PHASE_VALIDATING);
    rollout.set_upsert(validations.front().is_upsert);
    rollout.set_waiting_for(
        status.has_previous() ? "validation, and the previous version to be idle" : "validation");
  }
  return status;
}

absl::Status AdminService::GetStatus(const rpc::BlockingCall&, const v1::GetStatusRequest& request,
                                     v1::ClusterStatus& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(response, DescribeStatus(request.omit_replicas()));
  return absl::OkStatus();
}

absl::Status AdminService::StartRollout(const rpc::BlockingCall& call,
                                        const v1::StartRolloutRequest& request,
                                        v1::CommandResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  // The entry remains until a failure is in the table, so that a rollback sees one of the two.
  mutex_.Lock();
  const auto entry = rollout_calls_.insert(rollout_calls_.end(), {&call, {request}});
  mutex_.Unlock();
  absl::Cleanup end_validation = [this, entry] {
    const absl::MutexLock lock(&mutex_);
    rollout_calls_.erase(entry);
  };
  const absl::StatusOr<uint64_t> rollout_id = AdmitRollout(call, entry->validation);
  const bool is_upsert = entry->validation.is_upsert;
  // The client repeats the call, unless it was interrupted.
  if (absl::IsUnavailable(rollout_id.status())) {
    if (call.IsCancelled()) RecordCancellation(leader_, {request, true, is_upsert});
    return rollout_id.status();
  }
  monitor_.GetCommandLog().RecordRollout(request.version(), is_upsert, rollout_id.status());
  if (rollout_id.ok()) {
    std::move(end_validation).Invoke();
    LOCKSTEP_RETURN_IF_ERROR(archive_.GetTables().WaitForCommands(state->term));
    response.set_rollout_id(*rollout_id);
  } else {
    RecordRefusal(leader_, request.version(), is_upsert);
  }
  return rollout_id.status();
}

absl::Status AdminService::PlanRollout(const rpc::BlockingCall& call,
                                       const v1::StartRolloutRequest& request,
                                       v1::RolloutPlan& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Candidate candidate, ReadCandidate(request.version()));
  LOCKSTEP_RETURN_IF_ERROR(WaitForIdle(call, request, candidate));
  LOCKSTEP_RETURN_IF_ERROR(leader_.InspectUpdate([&](TableUpdate& update) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(response,
                              controller::PlanRollout(update, candidate, request.options()));
    return absl::OkStatus();
  }));
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  return CheckSegmentsExist(store_, *state->snapshot.table, candidate.version);
}

absl::Status AdminService::WaitForRollout(const rpc::BlockingCall&,
                                          const v1::WaitForRolloutRequest& request,
                                          v1::WaitForRolloutResponse& response) {
  const auto is_decided = [&](const LeaderState& state) {
    const v1::Rollout* rollout = FindRollout(state, request.rollout_id());
    return rollout == nullptr || HasEnded(*rollout) || rollout->phase() >= request.phase() ||
           IsHeldForUpserts(*rollout);
  };
  const Duration timeout = std::min<Duration>(request.timeout_ms() * 1ms, kMaxWaitTimeout);
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state,
                            leader_.WaitForState(timeout, is_decided));
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(*state->snapshot.table));
  const v1::Rollout* rollout = FindRollout(*state, request.rollout_id());
  if (rollout == nullptr) {
    return absl::NotFoundError(
        fmt::format("no recent rollout has rollout_id {}", request.rollout_id()));
  }
  if (IsHeldForUpserts(*rollout) && request.phase() > v1::ROLLOUT_PHASE_STAGED) {
    return absl::FailedPreconditionError(
        fmt::format("version {} is not active: {}", rollout->version(), rollout->reason()));
  }
  *response.mutable_rollout() = DescribeRollout(*rollout, state->progress);
  response.set_reached(rollout->phase() >= request.phase() &&
                       rollout->phase() <= v1::ROLLOUT_PHASE_COMPLETE);
  if (response.reached() && request.phase() >= v1::ROLLOUT_PHASE_ACTIVE &&
      !archive_.GetTables().WaitForEpoch(*state, rollout->epoch(), timeout)) {
    response.set_reached(false);
    response.mutable_rollout()->set_waiting_for("the store to record the activation");
  }
  return absl::OkStatus();
}

absl::Status AdminService::Activate(const rpc::BlockingCall&, const v1::CommandHeader& request,
                                    v1::CommandResponse& response) {
  v1::VersionRequest unnamed;
  *unnamed.mutable_header() = request;
  return RunActivation(unnamed, ReleaseHold, response);
}

absl::Status AdminService::ActivateVersion(const rpc::BlockingCall&,
                                           const v1::VersionRequest& request,
                                           v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return ReleaseHoldOf(update, request.version());
  };
  return RunActivation(request, command, response);
}

absl::Status AdminService::Abort(const rpc::BlockingCall&, const v1::CommandHeader& request,
                                 v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return AbortUnnamedRollout(update, ListValidations());
  };
  return RunAbort(request, command, response);
}

absl::Status AdminService::Rollback(const rpc::BlockingCall&, const v1::CommandHeader& request,
                                    v1::CommandResponse& response) {
  return RunRollback(request, StartRollback, response);
}

absl::Status AdminService::RollbackFromVersion(const rpc::BlockingCall&,
                                               const v1::VersionRequest& request,
                                               v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return StartRollbackFrom(update, request.version());
  };
  return RunRollback(request.header(), command, response);
}

absl::Status AdminService::RollbackPastUpserts(const rpc::BlockingCall&,
                                               const v1::VersionRequest& request,
                                               v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return StartRollbackPastUpserts(update, request.version(), request.discard_upserts());
  };
  return RunRollback(request.header(), command, response);
}

absl::Status AdminService::AbortVersion(const rpc::BlockingCall&, const v1::VersionRequest& request,
                                        v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return AbortValidatingOrPendingRollout(update, ListValidations(), request.version());
  };
  return RunAbort(request.header(), command, response);
}

absl::Status AdminService::Retire(const rpc::BlockingCall&, const v1::CommandHeader& request,
                                  v1::CommandResponse& response) {
  return RunCommand(request, RetireNow, response);
}

absl::Status AdminService::DrainNode(const rpc::BlockingCall&, const v1::NodeRequest& request,
                                     v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return SetNodeDraining(update, request.node(), true);
  };
  return RunCommand(request.header(), command, response);
}

absl::Status AdminService::UndrainNode(const rpc::BlockingCall&, const v1::NodeRequest& request,
                                       v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return SetNodeDraining(update, request.node(), false);
  };
  return RunCommand(request.header(), command, response);
}

absl::Status AdminService::RemoveNode(const rpc::BlockingCall&, const v1::NodeRequest& request,
                                      v1::CommandResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_discarded, leader_.DiscardPeerTable(request.node()));
  if (has_discarded) return absl::OkStatus();
  const auto command = [&](TableUpdate& update) {
    return controller::RemoveNode(update, request.node());
  };
  return RunCommand(request.header(), command, response);
}

absl::Status AdminService::UpdateBlocklist(const rpc::BlockingCall&,
                                           const v1::UpdateBlocklistRequest& request,
                                           v1::UpdateBlocklistResponse& response) {
  for (const std::string& string_id : request.added_string_ids()) {
    LOCKSTEP_RETURN_IF_ERROR(manifest::ValidateStringId(string_id));
  }
  LOCKSTEP_RETURN_IF_ERROR(archive_.UpdateBlocklist(request));
  LOCKSTEP_ASSIGN_OR_RETURN(response, WaitForBlocklistConfirmation(leader_, request));
  return absl::OkStatus();
}

absl::Status AdminService::ListBlocklist(const rpc::BlockingCall&,
                                         const v1::ListBlocklistRequest& /*request*/,
                                         v1::ListBlocklistResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto items, archive_.ReconcileBlocklist());
  response.mutable_ids()->Add(items->ids.begin(), items->ids.end());
  response.mutable_string_ids()->Add(items->string_ids.begin(), items->string_ids.end());
  return absl::OkStatus();
}

absl::Status AdminService::ListReferences(const rpc::BlockingCall&,
                                          const v1::ListReferencesRequest& request,
                                          v1::ListReferencesResponse& response) {
  if (!request.lock_key().empty()) {
    const auto locks = store_.ListObjects(std::string(store::kLockPrefix));
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(locks.status()));
    if (std::ranges::count(*locks, request.lock_key(), &store::ObjectInfo::key) == 0) {
      return absl::FailedPreconditionError(
          fmt::format("the cluster uses another store: {} lacks the lock {:?}", store_.GetUri(),
                      request.lock_key()));
    }
  }
  // Read before the table, so that a version that moves from here to the table is in one of them.
  const std::vector<Validation> validations = ListValidations();
  LOCKSTEP_ASSIGN_OR_RETURN(response, archive_.ListReferences());
  for (const Validation& validation : validations)
    response.add_validating_versions(validation.request.version());
  // Read after the references, so that a log whose version has left them is among the earlier ones.
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  std::vector<internal::UpsertLogEntry> logs = ListUpsertLogs(*state->snapshot.table);
  const auto& withdrawn_logs = state->snapshot.table->controller().withdrawn_upsert_logs();
  logs.insert(logs.end(), withdrawn_logs.begin(), withdrawn_logs.end());
  for (const internal::UpsertLogEntry& log : logs) {
    const auto blobs = manifest::ListLogBlobs(store_, log.blob());
    if (absl::IsDataLoss(blobs.status())) continue;
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(blobs.status()));
    for (const internal::BlobReference& blob : *blobs) response.add_blob_digests(blob.digest());
  }
  return absl::OkStatus();
}

std::vector<Validation> AdminService::ListValidations() const {
  const absl::MutexLock lock(&mutex_);
  std::vector<Validation> validations;
  for (const auto& [call, validation] : rollout_calls_) {
    validations.push_back(validation);
    validations.back().is_cancelled = call->IsCancelled();
  }
  return validations;
}

absl::Status AdminService::RunCommand(const v1::CommandHeader& header,
                                      const CommandFunction& command,
                                      v1::CommandResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t rollout_id,
                            archive_.GetTables().RunCommand(header, command));
  response.set_rollout_id(rollout_id);
  return absl::OkStatus();
}

absl::Status AdminService::RunRollback(const v1::CommandHeader& header,
                                       const CommandFunction& command,
                                       v1::CommandResponse& response) {
  // A cancelled call records its failure only once its reads of the store have ended.
  const auto run_guarded_command = [&](TableUpdate& update) {
    RecordCancelledValidations(update, ListValidations());
    return command(update);
  };
  absl::Status status = RunCommand(header, run_guarded_command, response);
  if (!absl::IsFailedPrecondition(status)) return status;
  internal::RoutingTable table;
  const auto run_compared_command = [&](TableUpdate& update) {
    RecordRollbackComparison(update, table.epoch());
    return run_guarded_command(update);
  };
  bool needs_comparison = false;
  LOCKSTEP_RETURN_IF_ERROR(leader_.InspectUpdate([&](TableUpdate& update) {
    table = update.table;
    needs_comparison = NeedsRollbackComparison(table) && run_compared_command(update).ok();
    return absl::OkStatus();
  }));
  if (!needs_comparison) return status;
  const absl::Status comparison = CheckRollbackIsLossless(store_, table);
  if (comparison.ok()) return RunCommand(header, run_compared_command, response);
  if (absl::IsFailedPrecondition(comparison)) return status;
  return absl::FailedPreconditionError(
      fmt::format("the two versions cannot be compared ({}), so it is assumed that {}", comparison,
                  std::string(status.message())));
}

absl::Status AdminService::RunAbort(const v1::CommandHeader& header, const CommandFunction& command,
                                    v1::CommandResponse& response) {
  LOCKSTEP_RETURN_IF_ERROR(RunCommand(header, command, response));
  const auto is_confirmed = [](const LeaderState& state) {
    const Snapshot& snapshot = state.snapshot;
    return ListUnconfirmedRouters(snapshot.table->controller().abort_table_number(),
                                  snapshot.reports)
        .empty();
  };
  // A router that does not confirm within confirmation_timeout loses its lease.
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state,
                            leader_.WaitForState(kMaxWaitTimeout, is_confirmed));
  // The client repeats the call, which then only waits.
  return is_confirmed(*state) ? absl::OkStatus()
                              : absl::UnavailableError("a router has not confirmed the abort");
}

absl::Status AdminService::RunActivation(const v1::VersionRequest& request,
                                         const CommandFunction& release_hold,
                                         v1::CommandResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  UpsertComparison comparison;
  const v1::Rollout* named = nullptr;
  for (const v1::Rollout& rollout : table.controller().rollouts()) {
    if (rollout.epoch() != 0 || HasEnded(rollout)) continue;
    const bool is_named = request.version().empty() || request.version() == rollout.version();
    if (is_named && (named == nullptr || named->upsert())) named = &rollout;
    if (is_named && !request.discard_upserts() && !MayReplaceUpserts(table, rollout)) {
      comparison = CompareWithUpserts(store_, table, GetTargetVersion(table, rollout.upsert()));
    }
  }
  const auto command = [&](TableUpdate& update) -> absl::StatusOr<uint64_t> {
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t rollout_id, release_hold(update));
    LOCKSTEP_RETURN_IF_ERROR(
        ReleaseUpsertHold(update, rollout_id, comparison, request.discard_upserts()));
    return rollout_id;
  };
  const absl::StatusOr<uint64_t> rollout_id =
      archive_.GetTables().ApplyCommand(request.header(), command);
  if (rollout_id.ok()) {
    response.set_rollout_id(*rollout_id);
    return archive_.GetTables().WaitForCommands(state->term);
  }
  const std::string& version = named != nullptr ? named->version() : request.version();
  if (!absl::IsUnavailable(rollout_id.status()) && !version.empty() &&
      version != table.active().name()) {
    RecordRefusal(leader_, version, named != nullptr && named->upsert());
  }
  return rollout_id.status();
}

absl::StatusOr<uint64_t> AdminService::AdmitRollout(const rpc::BlockingCall& call,
                                                    Validation& validation) {
  const v1::StartRolloutRequest& request = validation.request;
  const auto set_is_upsert = [&](bool is_upsert) {
    const absl::MutexLock lock(&mutex_);
    validation.is_upsert = is_upsert;
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  if (const std::optional<uint64_t> rollout_id = archive_.GetTables().FindRolloutId(
          *state->snapshot.table, request.header().request_id())) {
    const v1::Rollout* rollout = FindRollout(*state, *rollout_id);
    set_is_upsert(rollout != nullptr && rollout->upsert());
    return *rollout_id;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const Candidate candidate,
                            ReadCandidate(request.version(), set_is_upsert));
  LOCKSTEP_RETURN_IF_ERROR(WaitForIdle(call, request, candidate));
  // From here on StartRollout compares the epoch, and tolerates upserts during the validation.
  v1::CommandHeader header = request.header();
  LOCKSTEP_RETURN_IF_ERROR(leader_.InspectUpdate([&](TableUpdate& update) {
    // A client repeats a call that has timed out with the same header, so the upserts may also
    // precede this validation. With discard_upserts, only the epoch protects them.
    const uint64_t first_epoch =
        UsesUpsertSlots(update, candidate.version) || request.options().discard_upserts()
            ? candidate.checked_epoch
            : update.table.epoch() - update.table.upsert_count();
    const uint64_t epoch = header.expected_epoch();
    // An earlier command for this version may have activated it since the client read the epoch.
    const bool is_repetition =
        IsSameVersion(candidate.version, update.table.active()) && epoch < update.table.epoch();
    if (is_repetition || epoch == candidate.checked_epoch ||
        (epoch >= first_epoch && epoch < candidate.checked_epoch))
      header.clear_expected_epoch();
    return absl::OkStatus();
  }));
  return archive_.GetTables().ApplyCommand(
      header, [&](TableUpdate& update) -> absl::StatusOr<uint64_t> {
        // Another leader would not have protected the version from garbage collection.
        LOCKSTEP_RETURN_IF_ERROR(leader_.CheckTerm(state->term));
        return controller::StartRollout(update, candidate, request.options());
      });
}

absl::StatusOr<Candidate> AdminService::ReadCandidate(
    const std::string& version, const std::function<void(bool)>& set_is_upsert) {
  LOCKSTEP_RETURN_IF_ERROR(archive_.RecoverState());
  LOCKSTEP_RETURN_IF_ERROR(archive_.CheckOtherBlocklists());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  // Each call has its own thread, so the next validation may use another arena than this one.
  const absl::Cleanup release_buffers = [] { ReleaseFreeMemory(); };
  return ValidateVersion(store_, *state->snapshot.table, version, set_is_upsert);
}

// Succeeds after the timeout too; the command then reports that the version is in use.
absl::Status AdminService::WaitForIdle(const rpc::BlockingCall& call,
                                       const v1::StartRolloutRequest& request,
                                       const Candidate& candidate) {
  const TimePoint deadline =
      Clock::now() + std::min(options_.idle_period + kIdleReportDelay, kMaxIdleWait);
  while (!call.IsCancelled()) {
    bool is_waiting = false;
    LOCKSTEP_RETURN_IF_ERROR(leader_.InspectUpdate([&](TableUpdate& update) {
      is_waiting = IsWaitingForIdle(update, candidate) && !IsDecided(update.table, {request});
      return absl::OkStatus();
    }));
    if (!is_waiting || Clock::now() >= deadline) return absl::OkStatus();
    std::this_thread::sleep_for(kIdlePollInterval);
  }
  return absl::UnavailableError("the call was cancelled");
}

}  // namespace lockstep::controller

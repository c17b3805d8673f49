#include "controller/admin/admin_service.h"

#include <algorithm>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "change_log/schema/version_fit.h"
#include "common/memory_headroom.h"
#include "controller/admin/log_checks.h"
#include "controller/admin/version_names.h"
#include "controller/core/rollouts/lineage.h"
#include "controller/core/rollouts/versions.h"
#include "controller/core/status/problems.h"
#include "controller/core/status/status.h"
#include "store/store_lock.h"
#include "version/names.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxWaitTimeout = 10s;
constexpr Duration kMaxCountWait = 500ms;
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

CommandResult RecordDrain(TableUpdate& update, const std::string& name, bool is_draining) {
  LOCKSTEP_ASSIGN_OR_RETURN(v1::CommandResponse response,
                            SetNodeDraining(update, name, is_draining));
  update.table.mutable_nodes(cluster::FindNodeIndex(update.table, name))
      ->set_drain_position(update.log.history().end().position() + 1);
  return response;
}

// A validation is the alias's latest rollout, unless another is pending.
void AddValidation(const v1::StartRolloutRequest& request, v1::ClusterStatus& status) {
  const std::string name(cluster::GetAliasName(request));
  if (!version::ValidateName("alias", name).ok()) return;
  v1::AliasStatus* alias = cluster::FindByAlias(*status.mutable_aliases(), name);
  if (alias == nullptr) alias = status.add_aliases();
  alias->set_alias(name);
  if (alias->has_rollout() && alias->rollout().phase() < v1::ROLLOUT_PHASE_ACTIVE) return;
  v1::Rollout& rollout = *alias->mutable_rollout() = {};
  rollout.set_alias(name);
  rollout.set_version(request.version());
  rollout.set_phase(v1::ROLLOUT_PHASE_VALIDATING);
  rollout.set_waiting_for(alias->has_previous() ? "validation, and the previous version to be idle"
                                                : "validation");
}

}  // namespace

absl::StatusOr<v1::ClusterStatus> AdminService::DescribeStatus(bool omit_replicas) const {
  const absl::StatusOr<LeaderStatePointer> leader_state = leader_.GetState();
  if (!leader_state.ok()) return monitor_.ExplainError(leader_state.status());
  const LeaderStatePointer& state = *leader_state;
  LOCKSTEP_ASSIGN_OR_RETURN(const Snapshot snapshot, leader_.GetCurrentSnapshot());
  v1::ClusterStatus status = DescribeCluster(snapshot, options_, state->progress, omit_replicas);
  status.set_leader(server_.name);
  status.set_cluster_name(server_.cluster_name);
  status.set_blocked_id_count(takedowns_.GetBlockedIdCount());
  const std::string health(snapshot.log_health.message());
  if (state->is_blocked && !absl::IsDataLoss(snapshot.log_health)) {
    AddProblem(status, "recovery_blocked", Severity::kCritical,
               fmt::format("this table may be outdated, and nothing changes: {}", health));
  } else if (!state->first_entry_check.ok()) {
    AddProblem(status, "recovery_blocked", Severity::kCritical,
               fmt::format("this table may be outdated, and {}", state->first_entry_check));
  } else if (absl::IsAborted(snapshot.log_health)) {
    AddProblem(status, "store_error", Severity::kWarning,
               fmt::format("writes and commands fail, because {}", health));
  }
  monitor_.AddToStatus(status);
  for (const Validation& validation : ListValidations()) {
    if (!IsDecided(*state->snapshot.table, validation)) AddValidation(validation.request, status);
  }
  CopyDefaultAlias(status);
  return status;
}

absl::Status AdminService::GetStatus(const rpc::BlockingCall&, const v1::GetStatusRequest& request,
                                     v1::ClusterStatus& response) {
  // A new leader reads the blocklist in the background.
  const TimePoint deadline = Clock::now() + kMaxCountWait;
  while (!takedowns_.IsCountCurrent() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kIdlePollInterval);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(response, DescribeStatus(request.omit_replicas()));
  return absl::OkStatus();
}

absl::Status AdminService::StartRollout(const rpc::BlockingCall& call,
                                        const v1::StartRolloutRequest& request,
                                        v1::CommandResponse& response) {
  if (absl::Status status = LogValidationStart({request}); !status.ok())
    return RecordOutcome("rollout", request.version(), status, cluster::GetAliasName(request));
  mutex_.Lock();
  const auto entry = validations_.insert(validations_.end(), {request});
  mutex_.Unlock();
  const absl::Cleanup end_validation = [this, entry] {
    const absl::MutexLock lock(&mutex_);
    validations_.erase(entry);
  };
  return RecordOutcome("rollout", request.version(), AdmitRollout(call, request, response),
                       cluster::GetAliasName(request));
}

absl::Status AdminService::PlanRollout(const rpc::BlockingCall& call,
                                       const v1::StartRolloutRequest& request,
                                       v1::RolloutPlan& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ValidatedVersion version, ReadCandidate(request));
  const Candidate& candidate = version.candidate;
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
    if (rollout == nullptr) return state.has_all_commands;
    return HasEnded(*rollout) || rollout->phase() >= request.phase() ||
           !CheckNotHeldAgain(*rollout).ok();
  };
  const Duration timeout = std::min<Duration>(request.timeout_ms() * 1ms, kMaxWaitTimeout);
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state,
                            leader_.WaitForState(timeout, is_decided));
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(*state->snapshot.table));
  const v1::Rollout* rollout = FindRollout(*state, request.rollout_id());
  if (rollout == nullptr && !state->has_all_commands) {
    response.mutable_rollout()->set_id(request.rollout_id());
    response.mutable_rollout()->set_waiting_for("the change log to be read or restored");
    return absl::OkStatus();
  }
  if (rollout == nullptr) {
    return absl::NotFoundError(
        fmt::format("no recent rollout has rollout_id {}", request.rollout_id()));
  }
  if (request.phase() > v1::ROLLOUT_PHASE_STAGED) {
    LOCKSTEP_RETURN_IF_ERROR(CheckNotHeldAgain(*rollout));
  }
  *response.mutable_rollout() = DescribeRollout(*rollout, state->progress);
  response.set_reached(rollout->phase() >= request.phase() &&
                       rollout->phase() <= v1::ROLLOUT_PHASE_COMPLETE);
  return absl::OkStatus();
}

absl::Status AdminService::Activate(const rpc::BlockingCall&, const v1::CommandHeader&,
                                    v1::CommandResponse&) {
  return RefuseUnnamedCommand("activate");
}

absl::Status AdminService::Abort(const rpc::BlockingCall&, const v1::CommandHeader&,
                                 v1::CommandResponse&) {
  return RefuseUnnamedCommand("abort");
}

absl::Status AdminService::Rollback(const rpc::BlockingCall&, const v1::CommandHeader&,
                                    v1::CommandResponse&) {
  return RefuseUnnamedCommand("rollback");
}

absl::Status AdminService::RollbackPastUpserts(const rpc::BlockingCall&, const v1::VersionRequest&,
                                               v1::CommandResponse&) {
  return RefuseUnnamedCommand("rollback");
}

absl::Status AdminService::ActivateVersion(const rpc::BlockingCall&,
                                           const v1::VersionRequest& request,
                                           v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) { return ReleaseHold(update, request); };
  return RecordOutcome("activate", request.version(),
                       RunActivation(request.header(), command, response));
}

absl::Status AdminService::RollbackFromVersion(const rpc::BlockingCall&,
                                               const v1::VersionRequest& request,
                                               v1::CommandResponse& response) {
  return RecordOutcome("rollback", request.version(),
                       RunRollback(request, RollbackDirection::kFrom, response));
}

absl::Status AdminService::RollbackToVersion(const rpc::BlockingCall&,
                                             const v1::VersionRequest& request,
                                             v1::CommandResponse& response) {
  return RecordOutcome("rollback", request.version(),
                       RunRollback(request, RollbackDirection::kTo, response));
}

absl::Status AdminService::AbortVersion(const rpc::BlockingCall&, const v1::VersionRequest& request,
                                        v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return AbortRollout(update, ListValidations(), request.version());
  };
  LOCKSTEP_RETURN_IF_ERROR(RunCommand(request.header(), command, response));
  return WaitForAbort();
}

absl::Status AdminService::Retire(const rpc::BlockingCall& call, const v1::CommandHeader& request,
                                  v1::CommandResponse& response) {
  v1::AliasRequest alias_request;
  *alias_request.mutable_header() = request;
  return RetirePreviousVersion(call, alias_request, response);
}

absl::Status AdminService::RetirePreviousVersion(const rpc::BlockingCall&,
                                                 const v1::AliasRequest& request,
                                                 v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) -> CommandResult {
    LOCKSTEP_RETURN_IF_ERROR(SelectAlias(update, cluster::GetAliasName(request)));
    if (!IsUnchangedSince(update.GetAlias(), request.header().expected_epoch()))
      LOCKSTEP_RETURN_IF_ERROR(CheckCommandHeader(update.table, request.header()));
    return RetireNow(update);
  };
  v1::CommandHeader header = request.header();
  header.clear_expected_epoch();
  return RunCommand(header, command, response);
}

absl::Status AdminService::DeleteAlias(const rpc::BlockingCall&, const v1::AliasRequest& request,
                                       v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return controller::DeleteAlias(update, request.alias(), ListValidations());
  };
  LOCKSTEP_RETURN_IF_ERROR(RunCommand(request.header(), command, response));
  return WaitForAbort();
}

absl::Status AdminService::DrainNode(const rpc::BlockingCall&, const v1::NodeRequest& request,
                                     v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return RecordDrain(update, request.node(), true);
  };
  return RunCommand(request.header(), command, response);
}

absl::Status AdminService::UndrainNode(const rpc::BlockingCall&, const v1::NodeRequest& request,
                                       v1::CommandResponse& response) {
  const auto command = [&](TableUpdate& update) {
    return RecordDrain(update, request.node(), false);
  };
  return RunCommand(request.header(), command, response);
}

absl::Status AdminService::RemoveNode(const rpc::BlockingCall&, const v1::NodeRequest& request,
                                      v1::CommandResponse& response) {
  // A controller may have the name of a node on its host.
  const bool was_controller = monitor_.GetDependencies().RemoveController(request.node());
  const auto command = [&](TableUpdate& update) {
    CommandResult result = controller::RemoveNode(update, request.node());
    return was_controller && !result.ok() ? MakeResponse(0) : result;
  };
  return RunCommand(request.header(), command, response);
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
  // The append proves leadership, and follows every earlier one whose outcome is unknown.
  v1::CommandHeader header;
  header.set_request_id(fmt::format("references-{:016x}", leader_.GetScheduler().DrawRandomBits()));
  internal::RoutingTable table;
  const auto copy_table = [&](const auto& /*log*/, const auto& current_table, auto& /*commands*/) {
    table = current_table;
    return absl::OkStatus();
  };
  v1::CommandResponse command_response;
  LOCKSTEP_RETURN_IF_ERROR(RunLogCommand(header, copy_table, command_response));
  // The collector refuses to run if a version is missing. Nothing can replace a rollback target.
  auto& targets = *table.mutable_controller()->mutable_rollback_targets();
  const auto is_lost = [&](const auto& target) { return IsVersionLost(store_, target.version()); };
  targets.erase(std::remove_if(targets.begin(), targets.end(), is_lost), targets.end());
  response = ListStoreReferences(table);
  for (const Validation& validation : validations) {
    response.add_validating_versions(validation.request.version());
  }
  return absl::OkStatus();
}

std::vector<Validation> AdminService::ListValidations() const {
  const absl::MutexLock lock(&mutex_);
  return {validations_.begin(), validations_.end()};
}

absl::Status AdminService::RunCommand(const v1::CommandHeader& header,
                                      const CommandFunction& command, v1::CommandResponse& response,
                                      const EntryEditor& edit_entry) {
  LOCKSTEP_ASSIGN_OR_RETURN(response, leader_.RunCommand(header, command, edit_entry));
  return absl::OkStatus();
}

absl::Status AdminService::RunActivation(const v1::CommandHeader& header,
                                         const CommandFunction& command,
                                         v1::CommandResponse& response) {
  const auto writer = leader_.GetWriter();
  absl::Status replay_check;
  if (writer.ok() && (*writer)->GetState()->schema().unfit_start_position() > 0) {
    internal::VersionEntry version;
    v1::Rollout rollout;
    LOCKSTEP_RETURN_IF_ERROR(leader_.InspectUpdate([&](TableUpdate& update) {
      const CommandResult result = command(update);
      const v1::Rollout* pending = FindPendingRollout(update);
      if (result.ok() && pending != nullptr && pending->id() == result->rollout_id()) {
        version = GetPendingVersion(update);
        rollout = *pending;
      }
      return absl::OkStatus();
    }));
    if (rollout.id() != 0) replay_check = CheckChangesFit(**writer, version, rollout);
  }
  // A repeated request gets its first response.
  const auto checked_command = [&](TableUpdate& update) -> CommandResult {
    LOCKSTEP_RETURN_IF_ERROR(replay_check);
    return command(update);
  };
  return RunCommand(header, checked_command, response);
}

absl::Status AdminService::RecordOutcome(const std::string& command, const std::string& version,
                                         absl::Status status, std::string_view alias) {
  const absl::StatusOr<LeaderStatePointer> state = leader_.GetState();
  // The client repeats such a call, unless it was interrupted.
  if (!state.ok() || absl::IsUnavailable(status)) return status;
  const internal::RoutingTable& table = *(*state)->snapshot.table;
  monitor_.GetCommandLog().RecordOutcome(
      command, version,
      alias.empty() ? FindAliasOfVersion(table, version) : cluster::Alias(table, alias), status);
  return status;
}

absl::Status AdminService::RefuseUnnamedCommand(const std::string& command) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  return MakeUnnamedCommandError(*state->snapshot.table, command);
}

absl::Status AdminService::RunRollback(const v1::VersionRequest& request,
                                       RollbackDirection direction, v1::CommandResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  absl::StatusOr<internal::VersionEntry> stored = internal::VersionEntry();
  if (const std::optional<internal::VersionReference> target =
          FindUnlistedRollbackTarget(*state->snapshot.table, request.version(), direction)) {
    stored = ReadRollbackTarget(store_, *state->snapshot.log, *target);
  }
  // A repeated request gets its first response, even if the target cannot be read.
  const auto command = [&](TableUpdate& update) -> absl::StatusOr<v1::CommandResponse> {
    if (const cluster::Alias alias = FindAliasOfVersion(update.table, request.version());
        direction == RollbackDirection::kFrom && (IsInActiveLineage(alias, request.version()) ||
                                                  alias.GetStaged().name() == request.version())) {
      LOCKSTEP_RETURN_IF_ERROR(
          monitor_.GetCommandLog().CheckRollbackAlias(request.version(), alias));
    }
    LOCKSTEP_RETURN_IF_ERROR(stored.status());
    LOCKSTEP_ASSIGN_OR_RETURN(
        v1::CommandResponse result,
        direction == RollbackDirection::kTo
            ? StartRollbackTo(update, request.version(), *stored)
            : StartRollbackFrom(update, ListValidations(), request.version(), *stored));
    if (v1::Rollout* rollout = FindPendingRollout(update);
        rollout != nullptr && rollout->id() == result.rollout_id()) {
      if (request.drop_unfit_changes()) rollout->mutable_options()->set_drop_unfit_changes(true);
      LOCKSTEP_RETURN_IF_ERROR(CheckPendingVersionFits(update));
    }
    return result;
  };
  LOCKSTEP_RETURN_IF_ERROR(RunActivation(request.header(), command, response));
  return response.rollout_id() == 0 ? WaitForAbort() : absl::OkStatus();
}

absl::Status AdminService::WaitForAbort() {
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

absl::Status AdminService::LogValidationStart(const Validation& validation) {
  LOCKSTEP_RETURN_IF_ERROR(leader_.WaitForWriter().status());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  if (!NeedsStartRecord(*state->snapshot.table, validation)) return absl::OkStatus();
  v1::CommandHeader header;
  header.set_request_id(fmt::format("validation-{:016x}", leader_.GetScheduler().DrawRandomBits()));
  const auto command = [&](TableUpdate& update) {
    RecordValidationStart(update, validation);
    return MakeResponse(0);
  };
  return leader_.RunCommand(header, command).status();
}

absl::Status AdminService::AdmitRollout(const rpc::BlockingCall& call,
                                        const v1::StartRolloutRequest& request,
                                        v1::CommandResponse& response) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, leader_.WaitForWriter());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  if (IsDecided(*state->snapshot.table, {request}) ||
      writer->FindReceipt(MakeReceipt(request.header()).request_hash())) {
    const auto fail = [](TableUpdate&) { return absl::UnavailableError("the leader has changed"); };
    return RunCommand(request.header(), fail, response);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ValidatedVersion version, ReadCandidate(request));
  const Candidate& candidate = version.candidate;
  LOCKSTEP_RETURN_IF_ERROR(WaitForIdle(call, request, candidate));
  // From here on StartRollout compares the epoch.
  v1::CommandHeader header = request.header();
  LOCKSTEP_RETURN_IF_ERROR(leader_.InspectUpdate([&](TableUpdate& update) {
    const uint64_t epoch = header.expected_epoch();
    // An earlier command for this version may have activated it since the client read the epoch.
    const cluster::Alias alias(update.table, candidate.version.alias());
    const bool is_repetition =
        IsSameVersion(candidate.version, alias.GetActive()) && epoch < update.table.epoch();
    if (is_repetition || epoch == candidate.checked_epoch || IsUnchangedSince(alias, epoch))
      header.clear_expected_epoch();
    return absl::OkStatus();
  }));
  const auto command = [&](TableUpdate& update) -> absl::StatusOr<v1::CommandResponse> {
    // Another leader would not have protected the version from garbage collection.
    LOCKSTEP_RETURN_IF_ERROR(leader_.CheckTerm(state->term));
    if (const auto id = AbortIfWithdrawn(update, {request})) return MakeResponse(*id);
    if (!version.is_repetition) {
      LOCKSTEP_RETURN_IF_ERROR(
          change_log::CheckVersionFits(update.log.schema(), candidate.version));
    }
    return controller::StartRollout(update, candidate, request.options());
  };
  if (version.is_repetition) return RunCommand(header, command, response);
  // A rejected version must not define its space.
  const auto admit_version = [&](const internal::LogState& log, const internal::RoutingTable& table,
                                 internal::LogCommands& commands) {
    const std::string& digest = candidate.version.manifest().digest();
    const bool is_admitted = cluster::ContainsManifest(table.staged_versions(), digest) ||
                             cluster::ContainsManifest(table.active_versions(), digest);
    return is_admitted ? AdmitVersion(version.stored.manifest, version.source_digest,
                                      version.inherited_positions, log, commands)
                       : absl::OkStatus();
  };
  return RunCommand(header, command, response, admit_version);
}

absl::StatusOr<ValidatedVersion> AdminService::ReadCandidate(
    const v1::StartRolloutRequest& request) {
  const std::string_view alias_name = cluster::GetAliasName(request);
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("alias", alias_name));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, leader_.WaitForWriter());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  // Each call has its own thread, so the next validation may use another arena than this one.
  const absl::Cleanup release_buffers = [] { ReleaseFreeMemory(); };
  return ValidateVersion(store_, *writer, {*state->snapshot.table, alias_name}, request.version());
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

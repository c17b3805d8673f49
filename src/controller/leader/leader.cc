#include "controller/leader/leader.h"

#include <spdlog/spdlog.h>

#include <set>

#include "change_log/origin.h"
#include "cluster/etcd/keys.h"
#include "cluster/etcd/table_codec.h"
#include "common/metrics.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/status/log_state.h"
#include "controller/leader/alias_merge.h"
#include "controller/telemetry.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

// The resolution of the core's timers.
constexpr Duration kTickInterval = 100ms;
// Below the time after which a node asks a router for a newer table.
constexpr Duration kMaxCopyDelay = 150ms;
constexpr Duration kMirrorTimeout = 3s;
// The longest time for which the store delays a step, and the start of a term's decisions.
constexpr Duration kMaxAppendStall = 1s;
constexpr Duration kMaxOpenStall = 8s;
// How long a command waits for the store.
constexpr Duration kCommandTimeout = 10s;
// Longer than the interval at which the leader retries the store.
constexpr Duration kStoreReturnTimeout = 3s;
// How long a term waits for a process that keeps its lease, and neither answers nor reports.
constexpr Duration kSilentProcessTimeout = 10s;
constexpr Duration kTermPollInterval = 20ms;
// Between the tables that are appended only because nodes have joined.
constexpr Duration kNodeLogInterval = 5s;

bool HasReport(const auto& reports, const auto& entry) {
  const auto found = reports.find(entry.first);
  return found != reports.end() && found->second == entry.second;
}

// A backup of etcd has reports too, so only a new one counts.
bool HasHeardFromAnyProcess(const LogTerm& log_term, const decltype(Reports::nodes)& first_reports,
                            const Snapshot& snapshot) {
  // A starting node reports before it has read its copy of the log.
  return log_term.has_reached_process ||
         std::ranges::any_of(snapshot.reports.nodes, [&](const auto& entry) {
           return !HasReport(first_reports, entry) && entry.second->log().end().position() > 0;
         });
}

// Returns whether the processes have had the chance to show a loss in the store: one of them at
// least, and each that holds a lease.
bool HasHeardFromProcesses(const LogTerm& log_term, const decltype(Reports::nodes)& first_reports,
                           const Snapshot& snapshot, TimePoint start_time) {
  const auto has_any_report = [&](const auto& reports, const auto& entries) {
    return std::ranges::any_of(entries,
                               [&](const auto& entry) { return HasReport(reports, entry); });
  };
  if (snapshot.now < start_time + kSilentProcessTimeout &&
      (has_any_report(snapshot.reports.nodes, log_term.unconfirmed_reports.nodes) ||
       has_any_report(snapshot.reports.routers, log_term.unconfirmed_reports.routers))) {
    return false;
  }
  return HasHeardFromAnyProcess(log_term, first_reports, snapshot);
}

// A command that is a term's first entry would fork a restored log. It proceeds if all processes
// have stopped, since commands must work without a server, but not while the only ones that
// may be running are silent.
absl::Status CheckNoSilentProcess(const LogTerm& log_term, bool has_heard_from_processes) {
  if (has_heard_from_processes || log_term.silent_process_names.empty()) return absl::OkStatus();
  return absl::AbortedError(fmt::format(
      "nothing changes, because {} may hold entries that the store has lost, and has not answered "
      "the new leader; resume, reconnect or start a server",
      log_term.silent_process_names.front()));
}

// etcd serves its watchers in no particular order, and an activation waits only for the routers. In
// a large cluster the nodes therefore get it with the next table, which follows the confirmation.
bool ShouldReachRoutersFirst(const EtcdView& view, const internal::RoutingTable& table) {
  const auto is_server = [&](const auto& router) {
    return cluster::FindNode(table, router.first) != nullptr;
  };
  return table.epoch() != view.table->epoch() && cluster::GetSpreadPeriod(table) > Duration() &&
         !view.router_lease_ids.empty() && std::ranges::none_of(view.router_lease_ids, is_server);
}

void DescribeLeader(const LeaderOptions& options, internal::RoutingTable& table) {
  table.set_cluster_name(options.log.cluster_name);
  table.set_leader_address(options.log_address);
  table.set_min_replica_count(options.core.placement.min_replicas);
}

absl::Status MapHealth(const absl::Status& status) {
  if (!absl::IsDataLoss(status)) return status;
  return absl::FailedPreconditionError(status.message());
}

}  // namespace

absl::Status CheckClusterExists(const internal::RoutingTable& table) {
  if (table.number() > 0) return absl::OkStatus();
  return absl::UnavailableError("no node has joined the cluster yet");
}

absl::Status MapAppendError(const absl::Status& status) {
  // The next term reads the log again, and then gives the cause.
  if (absl::IsAborted(status) || absl::IsDataLoss(status)) {
    return absl::UnavailableError(status.message());
  }
  return MapStoreError(status);
}

Leader::Leader(cluster::Coordinator& coordinator, store::Store& store, LeaderOptions options)
    : coordinator_(coordinator),
      scheduler_(coordinator.GetScheduler()),
      options_(std::move(options)),
      mirror_(coordinator),
      election_(coordinator, mirror_, options_.name, options_.log.cluster_name,
                options_.step_timeout),
      log_(coordinator, mirror_, store, options_.log,
           [this] { return election_.IsElected(mirror_.GetLeader()); }),
      task_(scheduler_.StartTask("leader", std::bind_front(&Leader::RunLoop, this))) {}

absl::StatusOr<LeaderStatePointer> Leader::GetState() const {
  return WaitForState(0s, [](const LeaderState&) { return true; });
}

absl::StatusOr<LeaderStatePointer> Leader::WaitForState(
    Duration timeout, const std::function<bool(const LeaderState&)>& predicate) const {
  const absl::MutexLock lock(&state_mutex_);
  state_changed_->WaitUntil(state_mutex_, scheduler_.GetTime() + timeout, {},
                            [&]() ABSL_SHARED_LOCKS_REQUIRED(state_mutex_) {
                              return state_ == nullptr || predicate(*state_);
                            });
  if (!election_.IsElected(mirror_.GetLeader())) return MakeStandbyError();
  if (state_ == nullptr) return wait_.ok() ? MakeStandbyError() : wait_;
  return state_;
}

absl::StatusOr<Snapshot> Leader::GetCurrentSnapshot() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, GetState());
  Snapshot snapshot = state->snapshot;
  if (const auto writer = GetWriter(); writer.ok()) {
    snapshot.log = (*writer)->GetState();
    snapshot.memory_refusal = (*writer)->GetMemoryRefusal();
    snapshot.checkpoint_damage = (*writer)->GetCheckpointDamage();
  }
  return snapshot;
}

absl::Status Leader::CheckTerm(int64_t term) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, GetState());
  return state->term == term ? absl::OkStatus() : absl::UnavailableError("the leader has changed");
}

absl::StatusOr<std::shared_ptr<change_log::LogWriter>> Leader::GetWriter() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, GetState());
  const LogTermPointer log_term = log_.GetTerm();
  if (log_term != nullptr) LOCKSTEP_RETURN_IF_ERROR(MapHealth(log_term->status));
  // The writer has its memory limits once a step has used it.
  if (log_term == nullptr || log_term->id != state->term || !state->has_writer) {
    return absl::UnavailableError("the leader is reading the change log");
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(*state->snapshot.table));
  return log_term->writer;
}

absl::StatusOr<std::shared_ptr<change_log::LogWriter>> Leader::WaitForWriter() const {
  const TimePoint deadline = scheduler_.GetTime() + kStoreReturnTimeout;
  while (true) {
    auto writer = GetWriter();
    absl::Status status = writer.ok() ? MapAppendError((*writer)->GetHealth()) : writer.status();
    if (status.ok()) status = CheckFirstEntry();
    if (status.ok()) return writer;
    if (!absl::IsAborted(status) || scheduler_.GetTime() >= deadline) return status;
    scheduler_.SleepFor(kTermPollInterval, {});
  }
}

absl::Status Leader::CheckFirstEntry() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, GetState());
  return state->first_entry_check;
}

absl::Status Leader::CheckFirstEntry(const Step& step) const {
  return CheckNoSilentProcess(
      *step.log_term,
      log_.HasAppended() ||
          HasHeardFromAnyProcess(*step.log_term, term_->first_reports, step.snapshot));
}

absl::StatusOr<v1::CommandResponse> Leader::RunCommand(const v1::CommandHeader& header,
                                                       const CommandFunction& command,
                                                       const EntryEditor& edit_entry) {
  const TimePoint deadline = scheduler_.GetTime() + kCommandTimeout;
  bool has_appended = false;
  do {
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<v1::CommandResponse> response,
                              TryCommand(header, command, edit_entry, has_appended));
    if (response) return *std::move(response);
    scheduler_.SleepFor(kTickInterval, {});
  } while (scheduler_.GetTime() < deadline);
  if (!has_appended) LOCKSTEP_RETURN_IF_ERROR(CheckFirstEntry());
  return absl::AbortedError(
      has_appended ? "the store is unavailable; the command may take effect when it returns"
                   : "the store is unavailable, so the command changed nothing");
}

absl::StatusOr<std::optional<v1::CommandResponse>> Leader::TryCommand(
    const v1::CommandHeader& header, const CommandFunction& command, const EntryEditor& edit_entry,
    bool& has_appended) {
  const TaskMutexLock lock(&step_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(Step step, BeginStep());
  const absl::Status& health = step.snapshot.log_health;
  if (absl::IsAborted(health) || absl::IsUnavailable(health)) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(MapHealth(health));
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(*step.snapshot.table));
  if (!CheckFirstEntry(step).ok()) return std::nullopt;
  // The table has the whole responses of the latest commands.
  if (FindAppliedCommand(*step.snapshot.table, header.request_id()) == nullptr) {
    if (const auto id = step.log_term->writer->FindReceipt(MakeReceipt(header).request_hash())) {
      v1::CommandResponse response;
      response.set_rollout_id(*id);
      return response;
    }
  }
  const bool is_new = FindAppliedCommand(*step.snapshot.table, header.request_id()) == nullptr;
  LOCKSTEP_ASSIGN_OR_RETURN(Decision decision,
                            term_->core.ApplyCommand(step.snapshot, header, command));
  v1::CommandResponse response = decision.response;
  if (decision.table && (is_new || decision.must_be_logged)) {
    internal::LogCommands commands;
    if (is_new) *commands.add_receipts() = MakeReceipt(header, response.rollout_id());
    if (is_new && edit_entry) {
      LOCKSTEP_RETURN_IF_ERROR(edit_entry(*step.snapshot.log, *decision.table, commands));
    }
    has_appended = true;
    if (!AppendTable(step, std::move(commands), *decision.table)) return std::nullopt;
  }
  LOCKSTEP_RETURN_IF_ERROR(FinishStep(std::move(step), std::move(decision)));
  return response;
}

absl::Status Leader::InspectUpdate(const std::function<absl::Status(TableUpdate&)>& inspect) {
  const TaskMutexLock lock(&step_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const Step step, BeginStep());
  TableUpdate update = term_->core.BeginUpdate(step.snapshot);
  return inspect(update);
}

absl::StatusOr<Reports> Leader::RecordVisiblePosition(uint64_t position) {
  const auto read_log = [this]() -> absl::StatusOr<std::shared_ptr<const internal::LogState>> {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto writer, GetWriter());
    return writer->GetState();
  };
  LOCKSTEP_ASSIGN_OR_RETURN(EtcdView view, visible_point_writer_.RaisePoint(position, read_log));
  std::set<int64_t> registered_lease_ids;
  for (const auto& [name, lease_id] : view.router_lease_ids) registered_lease_ids.insert(lease_id);
  for (const auto& [key, router] : view.joining_routers) {
    if (!registered_lease_ids.contains(router.lease_id)) view.reports.routers[key] = router.report;
  }
  return SelectValidReports(std::move(view.reports), *view.table);
}

absl::StatusOr<uint64_t> Leader::RecordRestart(const internal::RestartedNode& node) {
  const TaskMutexLock lock(&step_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const Step step, BeginStep());
  internal::RoutingTable table = *step.snapshot.table;
  if (!controller::RecordRestart(step.snapshot.reports, node, table)) {
    return absl::UnavailableError(fmt::format("the table lists no stopped node {:?}", node.name()));
  }
  table.set_number(table.number() + 1);
  LOCKSTEP_RETURN_IF_ERROR(CommitTable(step.view, table));
  // Every node that the table awaits has the takedowns that have succeeded.
  return 0;
}

absl::StatusOr<v1::RestoreResponse> Leader::RestoreLog(const v1::RestoreRequest& request) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, GetState());
  LOCKSTEP_RETURN_IF_ERROR(CheckCommandHeader(*state->snapshot.table, request.header()));
  LOCKSTEP_ASSIGN_OR_RETURN(v1::RestoreResponse response, log_.RestoreLog(request));
  const TimePoint deadline = scheduler_.GetTime() + kCommandTimeout;
  absl::Status status = GetWriter().status();
  while (absl::IsUnavailable(status) && scheduler_.GetTime() < deadline) {
    scheduler_.SleepFor(kTermPollInterval, {});
    status = GetWriter().status();
  }
  // The restore is durable, even if a slow store delays the new term.
  if (absl::IsFailedPrecondition(status)) return status;
  return response;
}

void Leader::RunLoop(const std::stop_token& stop_token) {
  absl::Status last_status;
  while (!stop_token.stop_requested()) {
    const int64_t revision = mirror_.GetRevision();
    const Duration start_cpu_time = scheduler_.GetTaskCpuTime();
    const absl::Status status = RunStep();
    if (!status.ok() && status != last_status) spdlog::info("{}", status);
    last_status = status;
    // Reports of a large cluster arrive continuously. The pause batches them and admits commands.
    scheduler_.SleepFor(std::min(scheduler_.GetTaskCpuTime() - start_cpu_time, kTickInterval),
                        stop_token);
    scheduler_.SleepFor(write_pacer_.GetDelay(scheduler_.GetTime()), stop_token);
    mirror_.WaitForRevision(revision + 1, kTickInterval, stop_token);
  }
}

absl::Status Leader::RunStep() {
  const TaskMutexLock lock(&step_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(Step step, BeginStep());
  const TimePoint start_time = scheduler_.GetTime();
  Decision decision = term_->core.ComputeDecision(step.snapshot);
  static prometheus::Histogram& duration = GetLatencyHistogram(
      "lockstep_controller_decision_seconds", "Time to compute one decision, planning included.");
  duration.Observe(ToSeconds(scheduler_.GetTime() - start_time));
  const internal::RoutingTable& current = *step.snapshot.table;
  const bool is_log_writable = step.snapshot.log_health.ok() && CheckFirstEntry(step).ok();
  replaced_node_remover_.RemoveStoppedNodes(current, decision.table);
  // The first table fixes the cluster id.
  if (current.number() == 0 && (step.snapshot.reports.nodes.empty() || !is_log_writable)) {
    decision.table.reset();
  }
  const internal::RoutingTable& next = decision.table ? *decision.table : current;
  if (is_log_writable && (ShouldLogPlacement(step) ||
                          (log_.HasAppended() && HasUnloggedStop(next, term_->logged->table)))) {
    if (!decision.table) decision.table.emplace(current).set_number(current.number() + 1);
    decision.must_be_logged = true;
  }
  if (decision.table && (decision.must_be_logged || current.number() == 0) &&
      !(is_log_writable && AppendTable(step, {}, *decision.table))) {
    decision.table.reset();
  }
  return FinishStep(std::move(step), std::move(decision));
}

absl::Status Leader::MakeStandbyError() const {
  if (election_.IsStalled()) {
    return absl::UnavailableError(
        fmt::format("controller {} hangs in a step; restart it", options_.name));
  }
  if (const absl::Status status =
          cluster::CheckClusterName(*mirror_.GetView().table, options_.log.cluster_name);
      !status.ok()) {
    return absl::UnavailableError(status.message());
  }
  // Without a quorum, the mirror keeps the last leader although that may be dead.
  if (!election_.HasLease()) {
    return absl::UnavailableError(fmt::format(
        "controller {} knows no leader: it cannot renew a lease, so etcd may have no quorum",
        options_.name));
  }
  const std::string leader = mirror_.GetLeader().value;
  return absl::UnavailableError(
      leader.empty() || leader == options_.name
          ? fmt::format("controller {} knows no leader; etcd may be unavailable", options_.name)
          : fmt::format("controller {} is a standby; the leader is {}", options_.name, leader));
}

absl::StatusOr<Leader::Step> Leader::BeginStep() {
  election_.RecordProgress();
  LOCKSTEP_ASSIGN_OR_RETURN(EtcdView view, ReadLeaderView());
  Step step{.view = std::move(view), .log_term = log_.GetTerm()};
  if (step.log_term->id != term_->id) return BeginStep();
  Snapshot& snapshot = step.snapshot;
  snapshot.table = step.view.table;
  snapshot.now = scheduler_.GetTime();
  snapshot.wall_time_ms = scheduler_.GetWallTimeMs();
  if (const auto& writer = step.log_term->writer) {
    // Read before the state, which then has the outcome of every append that is not pending.
    const bool is_appending = log_.IsAppending();
    snapshot.log = writer->GetState();
    snapshot.log_health = writer->GetHealth();
    snapshot.is_write_waiting_for_memory = writer->IsWriteWaitingForMemory();
    if (IsTermOutdated(step)) {
      log_.BeginTerm();
      return BeginStep();
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const bool has_refilled, RefillEtcd(step));
    if (has_refilled) return BeginStep();
    snapshot.log_health = MapStoreError(snapshot.log_health);
    if (is_appending) snapshot.log_health.Update(absl::UnavailableError("an append is pending"));
    if (snapshot.log->table_position() == 0) {
      snapshot.table = std::make_shared<const internal::RoutingTable>(term_->logged->table);
    }
  } else {
    snapshot.log = step.log_term->opened_state;
    snapshot.log_health = step.log_term->status;
    LOCKSTEP_RETURN_IF_ERROR(CheckEtcdTable(step));
  }
  snapshot.reports = SelectValidReports(std::move(step.view.reports), *snapshot.table);
  return step;
}

absl::StatusOr<EtcdView> Leader::ReadLeaderView() {
  const bool caught_up =
      !term_ || mirror_.WaitForRevision(term_->written_revision, kMirrorTimeout, {});
  EtcdView view = mirror_.GetView();
  if (!caught_up || !election_.IsElected(view.leader)) {
    term_.reset();
    log_.EndTerm();
    PublishState(nullptr);
    return MakeStandbyError();
  }
  const bool is_elected_again = !term_ || term_->leader_revision != view.leader.revision;
  if (is_elected_again) spdlog::info("elected leader at table {}", view.table->number());
  // A backup of etcd includes the leader's key and its lease.
  if (is_elected_again || view.table->number() < term_->table_number) log_.BeginTerm();
  if (const LogTermPointer log_term = log_.GetTerm(); !term_ || term_->id != log_term->id) {
    // A copy of the table that the same leader has deferred is still due.
    const std::optional<TimePoint> copy_time = term_ ? term_->copy_time : std::nullopt;
    term_.emplace(Term{.id = log_term->id,
                       .leader_revision = view.leader.revision,
                       .start_time = scheduler_.GetTime(),
                       .core = Core(options_.core),
                       .copy_time = copy_time,
                       .first_reports = view.reports.nodes});
    PublishState(nullptr, absl::UnavailableError("the leader is reading the change log"));
  }
  term_->table_number = view.table->number();
  return view;
}

bool Leader::IsTermOutdated(const Step& step) const {
  const Snapshot& snapshot = step.snapshot;
  if (absl::IsAborted(snapshot.log_health) || absl::IsDataLoss(snapshot.log_health)) {
    spdlog::warn("reading the change log again: {}", snapshot.log_health);
    return true;
  }
  if (!term_->logged) return false;
  const uint64_t number = std::max(step.view.table->number(), term_->logged->table.number());
  return std::ranges::any_of(ListHoldings(step.view), [&](const Holding& holding) {
    return ProvesLoss(holding, *snapshot.log, number) ||
           (BelongsToLog(holding, *snapshot.log) && holding.table_number > number);
  });
}

absl::StatusOr<bool> Leader::RefillEtcd(const Step& step) {
  const internal::LogState& log = *step.snapshot.log;
  const internal::RoutingTable& current = *step.view.table;
  if (!term_->logged || term_->logged->table.log_point().position() != log.table_position()) {
    LOCKSTEP_ASSIGN_OR_RETURN(term_->logged, ParseLoggedTable(log));
    term_->logged_time = step.snapshot.now;
  }
  if (log.table_position() == 0) return false;
  if (IncludesLoggedTable(current, *term_->logged) &&
      current.number() >= step.log_term->highest_table_number) {
    if (current.leader_address() == options_.log_address &&
        current.min_replica_count() == options_.core.placement.min_replicas) {
      return false;
    }
    internal::RoutingTable table = current;
    table.set_number(current.number() + 1);
    LOCKSTEP_RETURN_IF_ERROR(CommitTable(step.view, table));
    return true;
  }
  // This term has appended the table, and a loss of etcd's data would have begun another term.
  if (log.table_position() > step.log_term->opened_state->history().end().position() &&
      current.number() >= step.log_term->highest_table_number) {
    if (std::optional<internal::RoutingTable> table = MakeDelayedTable(*term_->logged, current)) {
      LOCKSTEP_RETURN_IF_ERROR(CommitTable(step.view, *table));
      RecordTableChange(current, *table);
      return true;
    }
  }
  std::vector<cluster::TablePointer> copies = step.log_term->tables;
  copies.push_back(step.view.table);
  internal::RoutingTable table =
      MakeRefillTable(*term_->logged, copies, step.log_term->highest_table_number);
  // etcd has lost the visible point too, and no write after the end of the log can be visible.
  LOCKSTEP_RETURN_IF_ERROR(CommitTable(step.view, table, &log.history().end()));
  spdlog::warn("etcd was behind the log: adopted epoch {} of cluster {} in place of epoch {}",
               table.epoch(), table.cluster_id(), current.epoch());
  ++unpublished_refill_count_;
  return true;
}

absl::Status Leader::CheckEtcdTable(const Step& step) {
  const LogTerm& log_term = *step.log_term;
  absl::Status status = log_term.status;
  if (absl::IsUnavailable(status)) {
    if (step.snapshot.now < term_->start_time + kMaxOpenStall) {
      PublishState(nullptr, status);
      return status;
    }
    status =
        absl::AbortedError(log_.IsRestoring() ? "a restore is copying entries to the store"
                                              : "the store is unavailable: it does not respond");
  }
  const internal::RoutingTable& current = *step.view.table;
  const auto is_ahead = [&](const Holding& holding) {
    return holding.cluster_id == current.cluster_id() && holding.table_number > current.number();
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedTable logged, ParseLoggedTable(*log_term.opened_state));
  const bool is_log_ahead =
      logged.table.cluster_id() == current.cluster_id() && logged.table.number() > current.number();
  if (!current.cluster_name().empty() && !absl::IsFailedPrecondition(status) && !is_log_ahead &&
      current.number() >= log_term.highest_table_number &&
      std::ranges::none_of(ListHoldings(step.view), is_ahead)) {
    return absl::OkStatus();
  }
  Snapshot snapshot = step.snapshot;
  if (is_log_ahead) snapshot.table = std::make_shared<internal::RoutingTable>(logged.table);
  for (const cluster::TablePointer& table : log_term.tables) {
    if (table->number() > snapshot.table->number()) snapshot.table = table;
  }
  snapshot.reports = SelectValidReports(step.view.reports, *snapshot.table);
  snapshot.log_health = status;
  PublishState(std::make_shared<LeaderState>(
      LeaderState{.term = term_->id, .snapshot = std::move(snapshot), .is_blocked = true}));
  return MapHealth(status);
}

bool Leader::AppendTable(const Step& step, internal::LogCommands commands,
                         internal::RoutingTable& table) {
  DescribeLeader(options_, table);
  const internal::LogState& log = *step.snapshot.log;
  internal::Origin origin =
      change_log::GetOrigin(log.history(), log.history().end().position(), log.time_ms());
  origin.set_position(origin.position() + 1);
  // The first entry of a term is later than a lost rest of the term before it.
  if (log.history().end().term() == step.log_term->opened_state->history().end().term())
    origin.set_order_time_ms(std::max(step.snapshot.wall_time_ms, log.time_ms() + 1));
  commands.set_changes_versions(RecordRolloutPositions(*step.snapshot.table, origin,
                                                       /*is_command=*/!commands.receipts().empty(),
                                                       table));
  table.set_base_number(step.snapshot.table->number());
  commands.set_table(table.SerializeAsString());
  const std::optional<internal::LogPoint> point =
      log_.AppendCommands(*step.log_term, std::move(commands), kMaxAppendStall);
  if (point) *table.mutable_log_point() = *point;
  return point.has_value();
}

bool Leader::ShouldLogPlacement(const Step& step) const {
  const internal::RoutingTable& logged_table = term_->logged->table;
  if (logged_table.number() == 0) return false;
  // The first entry of a term excludes earlier writers. It would fork a restored log.
  if (!log_.HasAppended()) {
    return HasHeardFromProcesses(*step.log_term, term_->first_reports, step.snapshot,
                                 term_->start_time);
  }
  // After a loss of etcd, the log's table tells the leader whom to ask, and takedowns whom to
  // await.
  if (step.snapshot.now < term_->logged_time + kNodeLogInterval) return false;
  std::set<std::pair<std::string_view, std::string_view>> logged_nodes;
  for (const internal::NodeEntry& node : logged_table.nodes()) {
    logged_nodes.emplace(node.name(), node.grpc_address());
  }
  return std::ranges::any_of(step.snapshot.table->nodes(), [&](const internal::NodeEntry& node) {
    return !logged_nodes.contains({node.name(), node.grpc_address()});
  });
}

absl::Status Leader::FinishStep(Step step, Decision decision) {
  if (decision.table) {
    LOCKSTEP_RETURN_IF_ERROR(CommitTable(step.view, *decision.table));
    RecordTableChange(*step.snapshot.table, *decision.table);
    step.snapshot.table = std::make_shared<internal::RoutingTable>(*std::move(decision.table));
  } else if (term_->copy_time && scheduler_.GetTime() >= *term_->copy_time) {
    LOCKSTEP_RETURN_IF_ERROR(WriteEntries(
        step.view, {{cluster::kTableCopyKey, cluster::EncodeTable(*step.view.table).copy}}));
    term_->copy_time.reset();
  }
  const bool has_writer = step.log_term->writer != nullptr;
  if (has_writer) {
    step.log_term->writer->SetClusterMemory(DescribeClusterMemory(step.snapshot));
    step.log_term->writer->SetWriteRefusal(CheckMemoryForWrites(step.snapshot));
    step.snapshot.log = step.log_term->writer->GetState();
  }
  const bool has_appended = has_writer && log_.HasAppended();
  term_->has_heard_from_processes |=
      has_appended &&
      HasHeardFromProcesses(*step.log_term, term_->first_reports, step.snapshot, term_->start_time);
  const bool has_all_commands = has_appended && term_->has_heard_from_processes;
  const absl::Status first_entry_check = CheckFirstEntry(step);
  PublishState(std::make_shared<LeaderState>(term_->id, std::move(step.snapshot),
                                             std::move(decision.progress), has_writer,
                                             has_all_commands, first_entry_check));
  for (; unpublished_refill_count_ > 0; --unpublished_refill_count_) {
    GetCounter("lockstep_controller_adopted_tables_total", "Tables that etcd got from the log.")
        .Increment();
  }
  for (const std::string& router : decision.expired_routers) {
    spdlog::warn("router {} has not confirmed the epoch; revoking its lease", router);
    GetCounter("lockstep_controller_revoked_leases_total", "Router leases revoked.").Increment();
    LOCKSTEP_RETURN_IF_ERROR(coordinator_.RevokeLease(step.view.router_lease_ids.at(router)));
  }
  return absl::OkStatus();
}

absl::Status Leader::CommitTable(const EtcdView& view, internal::RoutingTable& table,
                                 const internal::LogPoint* visible_point) {
  DescribeLeader(options_, table);
  cluster::EncodedTable encoded = cluster::EncodeTable(table);
  // A mirror takes the revision from the first entry, so that must be the table.
  std::vector<cluster::EtcdEntry> entries = {{cluster::kTableKey, std::move(encoded.value)},
                                             {cluster::kTableCopyKey, std::move(encoded.copy)}};
  const bool defers_copy = ShouldReachRoutersFirst(view, table);
  if (defers_copy) {
    entries.pop_back();
    // Set before the write, because that may be applied even if it returns an error.
    term_->copy_time = scheduler_.GetTime() + kMaxCopyDelay;
  }
  if (visible_point != nullptr) {
    entries.push_back({cluster::kVisiblePointKey, visible_point->SerializeAsString()});
  }
  LOCKSTEP_RETURN_IF_ERROR(WriteEntries(view, entries));
  if (!defers_copy) term_->copy_time.reset();
  write_pacer_.RecordWrite(table.ByteSizeLong(),
                           (defers_copy ? 0 : table.nodes_size()) + view.router_lease_ids.size(),
                           scheduler_.GetTime());
  return absl::OkStatus();
}

absl::Status Leader::WriteEntries(const EtcdView& view,
                                  const std::vector<cluster::EtcdEntry>& entries) {
  const absl::StatusOr<int64_t> revision = coordinator_.PutAllIf(
      {{cluster::kLeaderKey, view.leader.revision}, {cluster::kTableKey, view.table_revision}},
      entries);
  if (!revision.ok()) {
    return absl::UnavailableError(fmt::format("cannot write the table: {}", revision.status()));
  }
  // The mirror would pass for current although it lacks this write.
  if (*revision <= view.revision) {
    return absl::UnavailableError(fmt::format("etcd was restored: its revision fell from {} to {}",
                                              view.revision, *revision));
  }
  term_->written_revision = *revision;
  return absl::OkStatus();
}

void Leader::PublishState(LeaderStatePointer state, absl::Status wait) {
  const absl::MutexLock lock(&state_mutex_);
  state_ = std::move(state);
  wait_ = std::move(wait);
  state_changed_->NotifyAll();
}

}  // namespace lockstep::controller

#include "controller/leader/table_archive.h"

#include <spdlog/spdlog.h>

#include <tuple>

#include "cluster/blocklist/record_log.h"
#include "cluster/cluster_identity.h"
#include "common/backoff.h"
#include "common/units.h"
#include "controller/leader/blocklist_archive.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using cluster::RecordLog;

constexpr Duration kPollInterval = 200ms;
// The store can be restored without any event in etcd.
constexpr Duration kReadInterval = 5s;
// Within the clients' deadline of 60 s. It is long, because a repetition under a new request id is
// refused if the command has taken effect.
constexpr Duration kSaveTimeout = 45s;
// Bounds the routing table.
constexpr int kMaxCommandHashCount = 64;

// The other changes of a table follow from the reports again after a recovery.
bool HasUnsavedChanges(const internal::RoutingTable& table, const internal::RoutingTable& saved) {
  const auto summarize = [](const internal::RoutingTable& candidate) {
    const internal::ControllerState& state = candidate.controller();
    // FindLostCluster needs the nodes that have joined.
    return std::tuple(candidate.epoch(), state.command_count(), state.recovery_count(),
                      candidate.has_next(), candidate.has_next_upsert(),
                      candidate.epoch() > 0 ? candidate.nodes_size() : 0);
  };
  return summarize(table) != summarize(saved);
}

void RecordCommand(const std::string& request_id, internal::ControllerState& state) {
  state.set_command_count(state.command_count() + 1);
  auto& hashes = *state.mutable_command_hashes();
  hashes.Add(static_cast<uint32_t>(std::hash<std::string>()(request_id)));
  if (hashes.size() > kMaxCommandHashCount) hashes.erase(hashes.begin());
}

internal::CommandReceipts ListReceipts(const internal::RoutingTable& table) {
  internal::CommandReceipts receipts;
  for (const internal::AppliedCommand& command : table.controller().applied_commands()) {
    AppendReceipt(command.request_id(), command.rollout_id(), receipts);
  }
  return receipts;
}

// The processes that the table lists may still run, if the store is a copy. They must get neither
// a table nor a query, so only a process that registers in this etcd has an address.
void DetachProcesses(internal::RoutingTable& table) {
  for (internal::NodeEntry& node : *table.mutable_nodes()) {
    node.set_suspect(true);
    node.clear_query_address();
    node.clear_grpc_address();
    for (internal::Assignment& assignment : *node.mutable_assignments()) {
      assignment.set_routable(false);
    }
  }
  table.mutable_controller()->clear_routers();
}

bool IsSuccessorInEtcd(const internal::RoutingTable& stored, const Snapshot& snapshot) {
  const auto node_count =
      std::ranges::count_if(snapshot.reports.foreign_nodes, [&](const auto& entry) {
        return entry.second->cluster_id() == cluster::GetClusterIdentity(stored);
      });
  return stored.controller().recovery_count() > snapshot.table->controller().recovery_count() &&
         node_count > std::ssize(snapshot.reports.nodes);
}

}  // namespace

TableArchive::TableArchive(Leader& leader, store::Store& store, std::string recovered_cluster_id,
                           ClusterOrigin origin)
    : leader_(leader),
      store_(store),
      recovered_cluster_id_(std::move(recovered_cluster_id)),
      origin_(std::move(origin)),
      task_(scheduler_.StartTask("table-archive", std::bind_front(&TableArchive::RunLoop, this))) {}

absl::StatusOr<LeaderStatePointer> TableArchive::GetRecoveredState() {
  LOCKSTEP_ASSIGN_OR_RETURN(LeaderStatePointer state, leader_.GetState());
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(*state->snapshot.table));
  if (!GetProgress().HasRead(*state)) {
    const TaskMutexLock lock(&store_mutex_);
    LOCKSTEP_RETURN_IF_ERROR(ReadStore(*state));
  }
  if (MustContinueCluster(*state)) return ContinueCluster(*state);
  return state;
}

absl::Status TableArchive::CheckStoreOwnership() {
  const TaskMutexLock lock(&store_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  next_read_time_ = TimePoint();
  LOCKSTEP_RETURN_IF_ERROR(ReadStore(*state));
  const cluster::TablePointer& table = state->snapshot.table;
  if (GetProgress().saved_table->controller().recovery_count() ==
      table->controller().recovery_count()) {
    return absl::OkStatus();
  }
  return SaveTable(table);
}

absl::Status TableArchive::CheckNoLostCluster() {
  LOCKSTEP_ASSIGN_OR_RETURN(LeaderStatePointer state, leader_.GetState());
  if (MustContinueCluster(*state)) LOCKSTEP_RETURN_IF_ERROR(GetRecoveredState().status());
  const TimePoint deadline = state->term_start_time + TableRecovery::kPeerTimeout;
  while (true) {
    LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(*state->snapshot.table));
    LOCKSTEP_ASSIGN_OR_RETURN(
        std::optional<LostCluster> lost,
        FindLostCluster(store_, state->snapshot, origin_, probe_.ListRunningClusters()));
    if (!lost) return has_resumed_cluster_.exchange(false) ? WaitForActivation() : absl::OkStatus();
    if (!lost->refusal.ok()) {
      const auto check_shutdown = [&] {
        return is_shutting_down_ ? absl::UnavailableError("the leader is stopping")
                                 : leader_.CheckTerm(state->term);
      };
      LOCKSTEP_ASSIGN_OR_RETURN(
          const bool has_probed,
          probe_.ProbeOnce(lost->table.cluster_id(), state->term, check_shutdown));
      if (has_probed) {
        LOCKSTEP_ASSIGN_OR_RETURN(state, leader_.GetState());
        continue;
      }
    }
    if (lost->is_resumable) {
      has_resumed_cluster_ = true;
      LOCKSTEP_RETURN_IF_ERROR(OfferClusterTable(*state, std::move(lost->table)));
      return absl::UnavailableError(lost->description);
    }
    if (scheduler_.GetTime() >= deadline) return lost->refusal;
    // UNAVAILABLE would count against the time for which the client looks for a leader.
    const int node_count = state->snapshot.table->nodes_size();
    const auto has_changed = [&](const LeaderState& current) {
      const internal::RoutingTable& table = *current.snapshot.table;
      return is_shutting_down_ || table.epoch() > 0 || table.nodes_size() != node_count;
    };
    LOCKSTEP_ASSIGN_OR_RETURN(state,
                              leader_.WaitForState(deadline - scheduler_.GetTime(), has_changed));
    if (is_shutting_down_) return absl::UnavailableError("the leader is stopping");
  }
}

absl::Status TableArchive::WaitForActivation() const {
  const auto is_unconfirmed = [](const v1::Rollout& rollout) {
    return rollout.epoch() > 0 && rollout.phase() == v1::ROLLOUT_PHASE_STAGED;
  };
  const auto is_finished = [&](const LeaderState& state) {
    return is_shutting_down_ ||
           std::ranges::none_of(state.snapshot.table->controller().rollouts(), is_unconfirmed);
  };
  return leader_.WaitForState(TableRecovery::kPeerTimeout, is_finished).status();
}

absl::StatusOr<uint64_t> TableArchive::RunCommand(const v1::CommandHeader& header,
                                                  const CommandFunction& command) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t rollout_id, ApplyCommand(header, command));
  LOCKSTEP_RETURN_IF_ERROR(WaitForCommands(state->term));
  return rollout_id;
}

absl::StatusOr<uint64_t> TableArchive::ApplyCommand(const v1::CommandHeader& header,
                                                    const CommandFunction& command) {
  LOCKSTEP_RETURN_IF_ERROR(CheckNoLostCluster());
  if (const auto rollout_id = receipts_.FindRolloutId(header.request_id())) return *rollout_id;
  return leader_.RunCommand(header, [&](TableUpdate& update) {
    RecordCommand(header.request_id(), update.GetMutableState());
    return command(update);
  });
}

absl::Status TableArchive::WaitForCommands(int64_t term) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const uint64_t command_count = state->snapshot.table->controller().command_count();
  for (const TimePoint deadline = scheduler_.GetTime() + kSaveTimeout;
       scheduler_.GetTime() < deadline;) {
    if (is_shutting_down_) return absl::UnavailableError("the leader is stopping");
    // The table of another term may lack the commands.
    LOCKSTEP_RETURN_IF_ERROR(leader_.CheckTerm(term));
    if (WaitUntilSaved(*state, 0, command_count, kPollInterval)) return absl::OkStatus();
  }
  const absl::Status store_status = GetStoreStatus();
  return absl::AbortedError(fmt::format(
      "the command takes effect, but the store has not recorded it within {} ({}), so a loss of "
      "etcd could undo it; it is saved when the store returns, and needs no repetition",
      FormatDuration(kSaveTimeout),
      store_status.ok() ? "no response" : std::string(store_status.message())));
}

std::optional<uint64_t> TableArchive::FindRolloutId(const internal::RoutingTable& table,
                                                    const std::string& request_id) const {
  if (const auto* applied = FindAppliedCommand(table, request_id)) return applied->rollout_id();
  return receipts_.FindRolloutId(request_id);
}

bool TableArchive::WaitForEpoch(const LeaderState& state, uint64_t epoch, Duration timeout) const {
  return WaitUntilSaved(state, epoch, 0, timeout);
}

absl::Status TableArchive::GetStoreStatus() const {
  const absl::MutexLock lock(&mutex_);
  return store_status_;
}

void TableArchive::RunLoop(const std::stop_token& stop_token) {
  Backoff backoff(100ms, 1s);
  while (!stop_token.stop_requested()) {
    const Progress progress = GetProgress();
    const auto has_work = [&](const LeaderState& state) {
      const internal::RoutingTable& table = *state.snapshot.table;
      return !table.cluster_id().empty() &&
             (!progress.HasRead(state) ||
              (state.recovery_wait.empty() && HasUnsavedChanges(table, *progress.saved_table)));
    };
    leader_.WaitForUnverifiedState(kPollInterval, has_work).IgnoreError();
    const absl::Status status = Synchronize();
    // That is the leader's error, which the next term or the end of its recovery clears.
    const absl::Status store_status = absl::IsUnavailable(status) ? absl::OkStatus() : status;
    {
      const absl::MutexLock lock(&mutex_);
      if (!store_status.ok() && status != store_status_) spdlog::warn("saved table: {}", status);
      store_status_ = store_status;
    }
    if (store_status.ok()) backoff.Reset();
    if (!status.ok())
      scheduler_.SleepFor(store_status.ok() ? 10ms : backoff.TakeDelay(), stop_token);
  }
}

absl::Status TableArchive::Synchronize() {
  const TaskMutexLock lock(&store_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetUnverifiedState());
  const cluster::TablePointer& table = state->snapshot.table;
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(*table));
  LOCKSTEP_RETURN_IF_ERROR(ReadStore(*state));
  if (!state->recovery_wait.empty()) return absl::OkStatus();
  if (table->epoch() > 0) has_seen_epoch_ = true;
  if (MustContinueCluster(*state)) return ContinueCluster(*state);
  if (table->epoch() > 0 && !has_saved_endpoints_) {
    LOCKSTEP_RETURN_IF_ERROR(SaveClusterOrigin(store_, table->cluster_id(), origin_));
    has_saved_endpoints_ = true;
  }
  if (HasUnsavedChanges(*table, *GetProgress().saved_table)) return SaveTable(table);
  return table->epoch() > 0 ? probe_.AnswerProbe(table->cluster_id()) : absl::OkStatus();
}

absl::Status TableArchive::ReadStore(const LeaderState& state) {
  const bool has_read = GetProgress().HasRead(state);
  if (has_read && scheduler_.GetTime() < next_read_time_) return absl::OkStatus();
  // `receipts_` is about to be replaced, perhaps for a state that is outdated.
  if (!has_read) SetProgress({});
  const internal::RoutingTable& table = *state.snapshot.table;
  const RecordLog log = RecordLog::OpenTableLog(store_, table.cluster_id());
  StoredTable stored{.cluster_id = cluster::GetClusterIdentity(table)};
  const auto read_latest = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(store_mutex_) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(stored.min_table_number, log.FindLatestSequence());
    if (has_read && stored.min_table_number == latest_sequence_) return absl::OkStatus();
    if (!has_read) LOCKSTEP_RETURN_IF_ERROR(receipts_.LoadReceipts(table.cluster_id()));
    if (stored.min_table_number == 0) return absl::OkStatus();
    return log.ReadRecord(stored.min_table_number, stored.table);
  };
  stored.status = MapStoreError(read_latest());
  const uint64_t sequence = stored.min_table_number;
  if (stored.status.ok() && has_read && sequence == latest_sequence_) {
    next_read_time_ = scheduler_.GetTime() + kReadInterval;
    return absl::OkStatus();
  }

  const bool is_foreign =
      stored.table.number() > 0 && cluster::GetClusterIdentity(stored.table) != stored.cluster_id;
  if (is_foreign && IsSuccessorInEtcd(stored.table, state.snapshot)) {
    stored.cluster_id = cluster::GetClusterIdentity(stored.table);
    stored.is_successor = true;
    LOCKSTEP_RETURN_IF_ERROR(leader_.OfferStoredTable(state.term, std::move(stored)));
    return absl::UnavailableError("etcd holds a backup from before the cluster's recovery");
  }
  if (is_foreign &&
      stored.table.controller().recovery_count() >= table.controller().recovery_count()) {
    stored.status = absl::FailedPreconditionError(fmt::format(
        "a cluster that was started with --recover-cluster-id {0} has written to this store; stop "
        "one of the two, and if this one remains, delete {1}{0}/, which has the other's blocklist",
        table.cluster_id(), store::kControlPrefix));
  }
  if (!stored.status.ok() || is_foreign) stored.table.Clear();
  // Nodes and routers hold the table too, so the next record may supersede a corrupt one.
  const absl::Status status = absl::IsDataLoss(stored.status) ? absl::OkStatus() : stored.status;
  if (absl::IsDataLoss(stored.status)) spdlog::error("saved table: {}", stored.status);
  if (!status.ok()) {
    stored.min_table_number = 0;
  } else if (sequence == table.number() &&
             stored.table.SerializeAsString() != table.SerializeAsString()) {
    ++stored.min_table_number;
  }
  const auto saved_table = std::make_shared<const internal::RoutingTable>(stored.table);
  receipts_.AddReceipts(ListReceipts(*saved_table));
  LOCKSTEP_RETURN_IF_ERROR(leader_.OfferStoredTable(state.term, std::move(stored)));
  LOCKSTEP_RETURN_IF_ERROR(status);
  latest_sequence_ = sequence;
  has_saved_endpoints_ = false;
  next_read_time_ = scheduler_.GetTime() + kReadInterval;
  SetProgress({state.term, cluster::GetClusterIdentity(table), saved_table});
  return absl::OkStatus();
}

absl::Status TableArchive::SaveTable(const cluster::TablePointer& table) {
  const internal::CommandReceipts receipts = ListReceipts(*table);
  const auto is_in_table = [&](uint64_t hash) {
    return std::ranges::count(receipts.request_hashes(), hash) > 0;
  };
  absl::Status status;
  if (!std::ranges::all_of(receipts_.ListUnsavedReceipts().request_hashes(), is_in_table)) {
    status = receipts_.SaveReceipts();
  }
  if (status.ok()) {
    status =
        RecordLog::OpenTableLog(store_, table->cluster_id()).AppendRecord(table->number(), *table);
  }
  if (!status.ok()) {
    // The write may have succeeded all the same.
    next_read_time_ = TimePoint();
    return absl::IsAlreadyExists(status) ? absl::UnavailableError(status.message())
                                         : MapStoreError(status);
  }
  latest_sequence_ = table->number();
  receipts_.AddReceipts(receipts);
  Progress progress = GetProgress();
  progress.saved_table = table;
  SetProgress(std::move(progress));
  return absl::OkStatus();
}

bool TableArchive::MustContinueCluster(const LeaderState& state) const {
  return !recovered_cluster_id_.empty() && !has_seen_epoch_ && state.snapshot.table->epoch() == 0;
}

absl::Status TableArchive::ContinueCluster(const LeaderState& state) {
  internal::RoutingTable table;
  const absl::Status status =
      RecordLog::OpenTableLog(store_, recovered_cluster_id_).ReadLatest(table);
  if (absl::IsDataLoss(status)) {
    return absl::DataLossError(fmt::format(
        "--recover-cluster-id: {}; delete it to continue from the table before it", status));
  }
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  if (table.epoch() == 0) {
    return absl::NotFoundError(
        fmt::format("--recover-cluster-id: store {} has no valid table of {}", store_.GetUri(),
                    recovered_cluster_id_));
  }
  // The flag may be left from the last recovery, whose nodes then get time to refill etcd.
  if (table.controller().recovery_count() > 0 &&
      state.snapshot.now < state.term_start_time + TableRecovery::kPeerTimeout) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<LostCluster> lost,
                              FindLostCluster(store_, state.snapshot, origin_, {}));
    if (lost && lost->has_missing_nodes) return absl::UnavailableError(lost->description);
  }
  DetachProcesses(table);
  internal::ControllerState& controller = *table.mutable_controller();
  controller.set_recovery_count(controller.recovery_count() + 1);
  controller.set_recovery_id(fmt::format("{:016x}", scheduler_.DrawRandomBits()));
  LOCKSTEP_RETURN_IF_ERROR(OfferClusterTable(state, std::move(table)));
  return absl::UnavailableError("the leader is recovering the cluster from the store");
}

absl::Status TableArchive::OfferClusterTable(const LeaderState& state,
                                             internal::RoutingTable table) {
  StoredTable stored{.cluster_id = cluster::GetClusterIdentity(table),
                     .min_table_number = table.number()};
  stored.table = std::move(table);
  return leader_.OfferStoredTable(state.term, std::move(stored));
}

bool TableArchive::WaitUntilSaved(const LeaderState& state, uint64_t epoch, uint64_t command_count,
                                  Duration timeout) const {
  const absl::MutexLock lock(&mutex_);
  return progress_changed_->WaitUntil(
      mutex_, scheduler_.GetTime() + timeout, {}, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
        const internal::RoutingTable& saved = *progress_.saved_table;
        return progress_.HasRead(state) && saved.epoch() >= epoch &&
               saved.controller().command_count() >= command_count;
      });
}

TableArchive::Progress TableArchive::GetProgress() const {
  const absl::MutexLock lock(&mutex_);
  return progress_;
}

void TableArchive::SetProgress(Progress progress) {
  const absl::MutexLock lock(&mutex_);
  progress_ = std::move(progress);
  progress_changed_->NotifyAll();
}

}  // namespace lockstep::controller

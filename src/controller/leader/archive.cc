#include "controller/leader/archive.h"

#include <spdlog/spdlog.h>

#include "cluster/blocklist/record_log.h"
#include "common/backoff.h"
#include "controller/core/status.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
// The store can be restored, or written by a deposed leader, without any event in etcd.
constexpr Duration kReconcileInterval = 5s;

}  // namespace

Archive::Archive(Leader& leader, store::Store& store, ArchiveOptions options)
    : leader_(leader),
      store_(store),
      options_(std::move(options)),
      blocklist_(leader, store, options_.max_inline_blocklist_bytes),
      task_(scheduler_.StartTask("archive", std::bind_front(&Archive::RunLoop, this))) {}

absl::Status Archive::RecoverState() {
  const TaskMutexLock lock(&update_mutex_);
  LOCKSTEP_RETURN_IF_ERROR(RecoverTable());
  if (!has_reconciled_blocklist_) LOCKSTEP_RETURN_IF_ERROR(blocklist_.ReconcileList().status());
  has_reconciled_blocklist_ = true;
  return absl::OkStatus();
}

absl::Status Archive::RecoverTable() {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(table));
  const std::pair key(state->term, table.cluster_id());
  if (key == recovered_term_and_cluster_) return absl::OkStatus();

  const bool continues_other = table.epoch() == 0 && !options_.recovered_cluster_id.empty();
  internal::RoutingTable saved;
  const absl::Status status =
      cluster::RecordLog::OpenTableLog(
          store_, continues_other ? options_.recovered_cluster_id : table.cluster_id())
          .ReadLatest(saved);
  // Nodes and routers hold the table too, so a corrupt copy must not block rollouts.
  if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  if (continues_other && saved.epoch() == 0) {
    return absl::NotFoundError(
        fmt::format("--recover-cluster-id: store {} has no valid table of {}", store_.GetUri(),
                    options_.recovered_cluster_id));
  }
  if (status.ok()) LOCKSTEP_RETURN_IF_ERROR(leader_.OfferTable(std::move(saved)));
  has_reconciled_blocklist_ = false;
  if (options_.inherits_other_blocklists && !options_.ignores_other_blocklists) {
    LOCKSTEP_RETURN_IF_ERROR(blocklist_.InheritLists());
  }
  recovered_term_and_cluster_ = key;
  return absl::OkStatus();
}

absl::Status Archive::UpdateBlocklist(const v1::UpdateBlocklistRequest& request) {
  const TaskMutexLock lock(&update_mutex_);
  LOCKSTEP_RETURN_IF_ERROR(RecoverTable());
  return blocklist_.UpdateList(request);
}

absl::StatusOr<std::shared_ptr<const cluster::BlockedItems>> Archive::ReconcileBlocklist() {
  const TaskMutexLock lock(&update_mutex_);
  LOCKSTEP_RETURN_IF_ERROR(RecoverTable());
  return blocklist_.ReconcileList();
}

absl::StatusOr<v1::ListReferencesResponse> Archive::ListReferences() {
  // An interrupted update's blob is referenced only once its record is in the table.
  LOCKSTEP_RETURN_IF_ERROR(ReconcileBlocklist().status());
  v1::ListReferencesResponse response;
  // The write proves leadership, and makes any earlier write whose outcome is unknown fail.
  LOCKSTEP_RETURN_IF_ERROR(leader_.RunInternalCommand("references", [&](const TableUpdate& update) {
    response = ListStoreReferences(update.table);
    return 0;
  }));
  return response;
}

absl::Status Archive::CheckOtherBlocklists() {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  if (table.epoch() > 0 || options_.inherits_other_blocklists ||
      options_.ignores_other_blocklists) {
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto records, ReadOtherBlocklists(store_, table.cluster_id()));
  if (records.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "this cluster is new, and the store holds the blocklist of cluster {0}; restart the "
      "controllers with --recover-cluster-id {0} to continue that cluster, with "
      "--inherit-other-blocklists to block the same items, or with --ignore-other-blocklists to "
      "serve them",
      records.begin()->first));
}

absl::Status Archive::GetStoreStatus() const {
  const absl::MutexLock lock(&status_mutex_);
  return AddContext(store_status_, "the control state in the store is not current");
}

void Archive::RunLoop(const std::stop_token& stop_token) {
  uint64_t saved_epoch = 0;
  TimePoint reconcile_time;
  Backoff backoff(500ms, 2s);
  const auto has_new_epoch = [&](const LeaderState& state) {
    return state.snapshot.table->epoch() != saved_epoch;
  };
  while (!stop_token.stop_requested()) {
    const absl::StatusOr<LeaderStatePointer> state =
        leader_.WaitForState(kPollInterval, has_new_epoch);
    if (!state.ok() || !CheckClusterExists(*(*state)->snapshot.table).ok()) {
      scheduler_.SleepFor(kPollInterval, stop_token);
      continue;
    }
    const internal::RoutingTable& table = *(*state)->snapshot.table;
    absl::Status status = has_new_epoch(**state) ? SaveTable(table) : absl::OkStatus();
    if (status.ok()) saved_epoch = table.epoch();
    status.Update(RecoverState());
    if (status.ok() && scheduler_.GetTime() >= reconcile_time) {
      status = ReconcileBlocklist().status();
      if (status.ok()) reconcile_time = scheduler_.GetTime() + kReconcileInterval;
    }
    {
      const absl::MutexLock lock(&status_mutex_);
      if (!status.ok() && status != store_status_) spdlog::warn("control state: {}", status);
      store_status_ = status;
    }
    if (status.ok()) {
      backoff.Reset();
    } else {
      scheduler_.SleepFor(backoff.TakeDelay(), stop_token);
    }
  }
}

absl::Status Archive::SaveTable(const internal::RoutingTable& table) {
  if (table.epoch() == 0) return absl::OkStatus();
  const absl::Status status = cluster::RecordLog::OpenTableLog(store_, table.cluster_id())
                                  .AppendRecord(table.epoch(), table);
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

}  // namespace lockstep::controller

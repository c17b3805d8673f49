#include "cluster/blocklist/blocklist_follower.h"

#include <spdlog/spdlog.h>

#include "cluster/blocklist/lost_takedowns.h"
#include "cluster/blocklist/record_log.h"
#include "cluster/cluster_identity.h"
#include "common/metrics.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;
using internal::RoutingTable;

// A node that is cut off has an older list than the store, so a slow store gets this long.
constexpr Duration kStoreTimeout = 5s;
// Several attempts of ReadPeerList.
constexpr Duration kPeerTimeout = 2s;

RoutingTable MakeList(const RoutingTable& table, const internal::BlocklistRecord& record) {
  RoutingTable list;
  list.set_cluster_id(GetClusterIdentity(table));
  SetBlocklistRecord(record, list);
  list.set_blocklist_content(FindInlineBlob(table, record.blob()).value_or(""));
  return list;
}

bool IsNewerList(const RoutingTable& candidate, const RoutingTable& list) {
  return candidate.cluster_id() == list.cluster_id() &&
         candidate.controller().blocklist_sequence() > list.controller().blocklist_sequence();
}

void KeepNewerList(const RoutingTable& candidate, RoutingTable& list) {
  if (IsNewerList(candidate, list)) list = candidate;
}

RoutingTable MakeLossReport(RoutingTable held_list, const internal::BlocklistDelta& lost) {
  held_list.clear_blocklist();
  held_list.clear_blocklist_content();
  *held_list.mutable_blocklist_delta() = lost;
  return held_list;
}

// Fails with ABORTED if `record` is of a history that a restore has lost, and the store's record
// `sequence` has a change from after the restore.
absl::Status CheckIncludesStoredList(const internal::BlocklistRecord& record, const RecordLog& log,
                                     uint64_t sequence) {
  internal::BlocklistRecord stored;
  const absl::Status status = log.ReadRecord(sequence, stored);
  if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(status);
  if (!LacksLatestChange(record.history(), stored.history())) return absl::OkStatus();
  return absl::AbortedError(fmt::format(
      "the table's blocklist {} lacks the change {} of the store's", record.sequence(), sequence));
}

}  // namespace

BlocklistFollower::BlocklistFollower(BlocklistSources sources, Callback on_blocklist)
    : sources_(std::move(sources)),
      on_blocklist_(std::move(on_blocklist)),
      list_loader_(MakeHandler(list_loader_, &BlocklistFollower::ApplyNewestList, {50ms, 400ms}),
                   scheduler_),
      store_reader_(MakeHandler(store_reader_, &BlocklistFollower::ReadStoredList, {500ms, 2s}),
                    scheduler_),
      peer_reader_(MakeHandler(peer_reader_, &BlocklistFollower::ReadPeerList, {20ms, 500ms}),
                   scheduler_) {}

void BlocklistFollower::FollowTable(TablePointer table) {
  const absl::MutexLock lock(&mutex_);
  if (table_ == nullptr || GetClusterIdentity(*table_) != GetClusterIdentity(*table)) {
    reference_list_.reset();
    has_store_list_ = false;
    peer_time_ = scheduler_.GetTime() + kStoreTimeout;
    verification_deadline_ = peer_time_ + kPeerTimeout;
  }
  if (!has_store_list_) store_reader_.SubmitValue(table);
  if (!reference_list_) peer_reader_.SubmitValue(table);
  table_ = table;
  list_loader_.SubmitValue(std::move(table));
}

absl::StatusOr<RoutingTable> BlocklistFollower::GetVerifiedList() const {
  const absl::MutexLock lock(&mutex_);
  if (verified_list_) return *verified_list_;
  return absl::UnavailableError("the process has not verified its blocklist");
}

bool BlocklistFollower::IsVerificationPending() const {
  const absl::MutexLock lock(&mutex_);
  return !verified_list_ && scheduler_.GetTime() < verification_deadline_;
}

BlocklistFollower::Worker::Handler BlocklistFollower::MakeHandler(Worker& worker, Step step,
                                                                  Backoff backoff) {
  return [this, &worker, step, backoff = std::make_shared<Backoff>(backoff)](
             const TablePointer& table, const std::stop_token& stop_token) {
    if (stop_token.stop_requested()) return;
    if ((this->*step)(*table).ok()) return backoff->Reset();
    if (scheduler_.SleepFor(backoff->TakeDelay(), stop_token)) worker.RetryValue(table);
  };
}

absl::Status BlocklistFollower::ApplyNewestList(const RoutingTable& table) {
  RoutingTable list = MakeList(table, GetBlocklistRecord(table));
  absl::ReleasableMutexLock reference_lock(&mutex_);
  bool is_verified = reference_list_ && reference_list_->cluster_id() == list.cluster_id();
  if (is_verified) KeepNewerList(*reference_list_, list);
  reference_lock.Release();
  const TableStorage& storage = sources_.saved_list;
  if (storage.load_table != nullptr && !saved_list_) {
    saved_list_ = storage.load_table().value_or(RoutingTable());
  }
  const bool is_saved_newer = saved_list_ && IsNewerList(*saved_list_, list);
  // Before the verification, it is normal for the table to be older than the saved list.
  if (is_saved_newer && !is_verified) list = *saved_list_;

  absl::StatusOr<BlocklistPointer> blocklist = LoadList(list, table);
  const internal::BlocklistDelta lost =
      blocklist.ok() ? FindLostTakedowns(**blocklist, table) : internal::BlocklistDelta();
  RoutingTable report;
  if (saved_list_ && (lost.ByteSizeLong() > 0 || (is_saved_newer && is_verified))) {
    if (blocklist.ok()) report = MakeLossReport(*saved_list_, lost);
    // Unless its own list includes the table's, a router relies on the nodes that apply that one.
    is_verified &=
        is_saved_newer && !LacksLatestChange(saved_list_->controller().blocklist_history(),
                                             list.controller().blocklist_history());
    list = *saved_list_;
    blocklist = LoadList(list, table);
  }
  if (!blocklist.ok()) {
    spdlog::warn("cannot load the blocklist: {}", blocklist.status());
    GetCounter("lockstep_failed_blocklist_loads_total", "Blocklist loads that will be retried.")
        .Increment();
    return blocklist.status();
  }
  if (saved_list_ && list.controller().blocklist_sequence() > 0 &&
      list.SerializeAsString() != saved_list_->SerializeAsString()) {
    saved_list_ = list;
    saver_.SaveNow(std::make_shared<const RoutingTable>(list));
  }
  {
    const absl::MutexLock lock(&mutex_);
    verified_list_ = is_verified ? std::optional(std::move(list)) : std::nullopt;
  }
  if (*blocklist != blocklist_ || is_verified != is_verified_) {
    blocklist_ = *blocklist;
    is_verified_ = is_verified;
    on_blocklist_(blocklist_, is_verified_);
  }
  return ReportLostTakedowns(report);
}

internal::BlocklistDelta BlocklistFollower::FindLostTakedowns(const Blocklist& current,
                                                              const RoutingTable& table) {
  if (!saved_list_ || saved_list_->cluster_id() != current.GetClusterId() ||
      GetBlocklistDigest(*saved_list_) == current.GetDigest() ||
      !MustIncludeEntries(current.GetRecord(), GetBlocklistRecord(*saved_list_))) {
    return {};
  }
  // After a long absence, `gc` and the cache may both have deleted the blobs.
  const absl::StatusOr<BlocklistPointer> held = LoadList(*saved_list_, table);
  if (held.ok()) return ListMissingEntries(current, **held);
  spdlog::warn("cannot compare the saved blocklist with the cluster's: {}", held.status());
  return {};
}

absl::Status BlocklistFollower::ReportLostTakedowns(const RoutingTable& report) {
  const bool has_loss = !report.cluster_id().empty();
  if (!has_loss && !has_reported_loss_) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(sources_.report_lost_takedowns(report.SerializeAsString()));
  if (!std::exchange(has_reported_loss_, has_loss)) {
    spdlog::warn(
        "the cluster's blocklist lacks changes of the saved one; waiting for the leader to merge "
        "them");
  }
  return absl::OkStatus();
}

absl::StatusOr<BlocklistPointer> BlocklistFollower::LoadList(const RoutingTable& list,
                                                             const RoutingTable& table) {
  const internal::BlocklistRecord record = GetBlocklistRecord(list);
  if (blocklist_ && blocklist_->GetClusterId() == list.cluster_id() &&
      blocklist_->GetRecord().SerializeAsString() == record.SerializeAsString()) {
    return blocklist_;
  }
  const auto read_blob = [&](const internal::BlobReference& blob) -> absl::StatusOr<std::string> {
    if (std::optional<std::string> content = FindInlineBlob(list, blob)) return *content;
    return sources_.load_blob(blob, table);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(BlockedItems items, ReadBlocklistBlobs(record, read_blob));
  return std::make_shared<const Blocklist>(ApplyBlocklistChanges(std::move(items), record.delta()),
                                           record, list.cluster_id());
}

// A record that is corrupt, or whose blob is lost, verifies nothing until the leader supersedes it.
absl::Status BlocklistFollower::ReadStoredList(const RoutingTable& table) {
  const RecordLog log = RecordLog::OpenBlocklistLog(sources_.store, table.cluster_id());
  internal::BlocklistRecord record = GetBlocklistRecord(table);
  const absl::StatusOr<uint64_t> sequence = log.FindLatestSequence();
  absl::Status status = sequence.ok() && *sequence > record.sequence()
                            ? log.ReadRecord(*sequence, record)
                            : sequence.status();
  const bool is_store_older =
      sequence.ok() && *sequence > 0 && *sequence <= table.controller().blocklist_sequence();
  bool is_behind = false;
  // After the list, because a recovered cluster writes its table first.
  if (status.ok()) {
    status = CheckStoredTable(table);
    if (status.ok() && is_store_older) status = CheckIncludesStoredList(record, log, *sequence);
    is_behind = absl::IsAborted(status);
  }
  if (status.ok()) {
    AddReferenceList(MakeList(table, record));
  } else {
    spdlog::warn("cannot compare the blocklist with the one in the store: {}", status);
  }
  const absl::MutexLock lock(&mutex_);
  if (GetClusterIdentity(*table_) == GetClusterIdentity(table)) {
    has_store_list_ = status.ok();
    // A node's list says nothing about the epoch, and may be of the same lost history.
    peer_time_ = is_behind ? TimePoint::max() : TimePoint();
    verification_deadline_ = std::min(verification_deadline_, scheduler_.GetTime() + kPeerTimeout);
  }
  return status;
}

absl::Status BlocklistFollower::CheckStoredTable(const RoutingTable& table) const {
  RoutingTable stored;
  const absl::Status status =
      RecordLog::OpenTableLog(sources_.store, table.cluster_id()).ReadLatest(stored);
  // The leader supersedes a corrupt record.
  if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(status);
  const absl::MutexLock lock(&mutex_);
  if (!status.ok() || stored.number() == 0 ||
      stored.controller().recovery_count() < table_->controller().recovery_count()) {
    return absl::OkStatus();
  }
  if (GetClusterIdentity(stored) != GetClusterIdentity(*table_)) {
    return absl::FailedPreconditionError(fmt::format(
        "a cluster that was started with --recover-cluster-id {} has written to this store",
        table.cluster_id()));
  }
  if (stored.epoch() <= table_->epoch()) return absl::OkStatus();
  return absl::AbortedError(fmt::format("the store has epoch {}, and this process only epoch {}",
                                        stored.epoch(), table_->epoch()));
}

absl::Status BlocklistFollower::ReadPeerList(const RoutingTable& table) {
  {
    const absl::MutexLock lock(&mutex_);
    if (reference_list_ || table.nodes().empty()) return absl::OkStatus();
    if (scheduler_.GetTime() < peer_time_) return absl::UnavailableError("the store may answer");
  }
  const internal::NodeEntry& peer = table.nodes(scheduler_.DrawRandomBits() % table.nodes_size());
  LOCKSTEP_ASSIGN_OR_RETURN(const RoutingTable list, sources_.fetch_peer_list(peer.grpc_address()));
  if (list.cluster_id() != GetClusterIdentity(table))
    return absl::UnavailableError("another cluster");
  AddReferenceList(list);
  return absl::OkStatus();
}

void BlocklistFollower::AddReferenceList(const RoutingTable& list) {
  const absl::MutexLock lock(&mutex_);
  if (list.cluster_id() != GetClusterIdentity(*table_)) return;
  if (!reference_list_) reference_list_ = list;
  KeepNewerList(list, *reference_list_);
  list_loader_.SubmitValue(table_);
}

}  // namespace lockstep::cluster

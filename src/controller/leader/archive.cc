#include "controller/leader/archive.h"

#include <spdlog/spdlog.h>

#include "common/backoff.h"
#include "common/digest.h"
#include "controller/core/status.h"
#include "manifest/manifest.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 100ms;
// The store can be restored, or written by a deposed leader, without any event in etcd.
constexpr Duration kReconcileInterval = 5s;

// `gc` deletes a version's name before it learns that a rollout of that version has just started,
// and may die before it has written the name again.
absl::Status RestoreVersionNames(const Leader& leader, store::Store& store) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader.GetState());
  const v1::ListReferencesResponse references = ListStoreReferences(*state->snapshot.table);
  for (int index = 0; index < references.versions_size(); ++index) {
    const std::string key = manifest::GetVersionKey(references.versions(index));
    const std::string& digest = references.blob_digests(index);
    if (!IsDigest(digest) || !absl::IsNotFound(store.GetObjectInfo(key).status())) continue;
    const absl::StatusOr<std::string> bytes =
        store::ReadWholeObject(store, store::GetBlobKey(digest), manifest::kMaxManifestBytes);
    if (!bytes.ok() || ComputeDigest(*bytes) != digest) continue;
    spdlog::warn("restoring {}, because the cluster uses that version", key);
    const absl::Status status = store.PutObject(key, *bytes, store::PutMode::kIfAbsent);
    if (!absl::IsAlreadyExists(status)) LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  }
  return absl::OkStatus();
}

}  // namespace

Archive::Archive(Leader& leader, store::Store& store, ArchiveOptions options)
    : leader_(leader),
      store_(store),
      options_(std::move(options)),
      blocklist_(leader, store, options_.max_inline_blocklist_bytes),
      task_(scheduler_.StartTask("archive", std::bind_front(&Archive::RunLoop, this))) {}

absl::Status Archive::RecoverState() {
  const TaskMutexLock lock(&update_mutex_);
  LOCKSTEP_RETURN_IF_ERROR(PrepareBlocklist());
  if (!has_reconciled_blocklist_) LOCKSTEP_RETURN_IF_ERROR(blocklist_.ReconcileList().status());
  has_reconciled_blocklist_ = true;
  return absl::OkStatus();
}

absl::Status Archive::PrepareBlocklist() {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, tables_.GetRecoveredState());
  const internal::RoutingTable& table = *state->snapshot.table;
  const std::pair key(state->term, table.cluster_id());
  if (key == recovered_term_and_cluster_) return absl::OkStatus();
  has_reconciled_blocklist_ = false;
  for (const std::string& cluster_id : table.controller().replaced_cluster_ids()) {
    LOCKSTEP_RETURN_IF_ERROR(MergeReplacedCluster(cluster_id));
  }
  if (options_.inherits_other_blocklists && !options_.ignores_other_blocklists) {
    LOCKSTEP_RETURN_IF_ERROR(blocklist_.InheritLists());
  }
  recovered_term_and_cluster_ = key;
  return absl::OkStatus();
}

absl::Status Archive::MergeReplacedCluster(const std::string& cluster_id) {
  LOCKSTEP_RETURN_IF_ERROR(blocklist_.ReplayEarlyUpdates(cluster_id));
  // `gc` refuses a store with the state of two clusters.
  const auto objects = store_.ListObjects(fmt::format("{}{}/", store::kControlPrefix, cluster_id));
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(objects.status()));
  for (const store::ObjectInfo& object : *objects) {
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(store_.DeleteObject(object.key)));
  }
  return leader_.RunInternalCommand("merge", [&](TableUpdate& update) {
    auto& ids = *update.GetMutableState().mutable_replaced_cluster_ids();
    ids.erase(std::remove(ids.begin(), ids.end(), cluster_id), ids.end());
    return 0;
  });
}

absl::Status Archive::UpdateBlocklist(const v1::UpdateBlocklistRequest& request) {
  LOCKSTEP_RETURN_IF_ERROR(tables_.CheckNoLostCluster());
  const TaskMutexLock lock(&update_mutex_);
  // A replacement is the remedy for a lost list.
  const absl::Status status = PrepareBlocklist();
  if (!absl::IsDataLoss(status) || !(request.replace() || request.replace_without_unblocking())) {
    LOCKSTEP_RETURN_IF_ERROR(status);
  }
  LOCKSTEP_RETURN_IF_ERROR(tables_.CheckStoreOwnership());
  return blocklist_.UpdateList(request);
}

absl::StatusOr<std::shared_ptr<const cluster::BlockedItems>> Archive::ReconcileBlocklist() {
  const TaskMutexLock lock(&update_mutex_);
  LOCKSTEP_RETURN_IF_ERROR(PrepareBlocklist());
  LOCKSTEP_RETURN_IF_ERROR(tables_.CheckStoreOwnership());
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
  // A rollout must not be validated against a cluster that stands in for a lost one.
  LOCKSTEP_RETURN_IF_ERROR(tables_.CheckNoLostCluster());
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
  absl::Status status = tables_.GetStoreStatus();
  const absl::MutexLock lock(&status_mutex_);
  status.Update(store_status_);
  return AddContext(status, "the control state in the store is not current");
}

void Archive::RunLoop(const std::stop_token& stop_token) {
  TimePoint reconcile_time;
  Backoff backoff(500ms, 2s);
  while (scheduler_.SleepFor(kPollInterval, stop_token)) {
    absl::Status status = RecoverState();
    if (status.ok() && scheduler_.GetTime() >= reconcile_time) {
      status = ReconcileBlocklist().status();
      if (status.ok()) {
        const TaskMutexLock lock(&update_mutex_);
        status = blocklist_.MergeLostTakedowns();
      }
      if (status.ok()) status = RestoreVersionNames(leader_, store_);
      if (status.ok()) reconcile_time = scheduler_.GetTime() + kReconcileInterval;
    }
    // This controller does not lead, or the cluster does not exist yet.
    if (absl::IsUnavailable(status)) status = absl::OkStatus();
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

}  // namespace lockstep::controller

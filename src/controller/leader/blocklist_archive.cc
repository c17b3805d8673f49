#include "controller/leader/blocklist_archive.h"

#include <spdlog/spdlog.h>

#include <filesystem>
#include <set>

#include "cluster/blocklist/lost_takedowns.h"
#include "cluster/blocklist/record_log.h"
#include "cluster/cluster_identity.h"

namespace lockstep::controller {
namespace {

using cluster::BlockedItems;
using cluster::RecordLog;

// The receipts in a record, beyond which they move to the ReceiptLog.
constexpr int kMaxRecordReceiptCount = 64;
constexpr uint64_t kMaxEarlyUpdateBytes = uint64_t{1} << 31;
constexpr const char* kInheritanceRequestId = "inherit-blocklists";

v1::UpdateBlocklistRequest MakeInternalRequest(const std::string& request_id) {
  v1::UpdateBlocklistRequest request;
  request.mutable_header()->set_request_id(request_id);
  return request;
}

v1::UpdateBlocklistRequest MakeRecoveryRequest(uint64_t sequence) {
  return MakeInternalRequest(fmt::format("recover-blocklist-{}", sequence));
}

// A cluster without an epoch may be the result of an empty etcd, and be replaced by the cluster
// that etcd has lost. Its updates are therefore kept below this prefix, by sequence number.
std::string GetEarlyUpdatePrefix(const std::string& cluster_id) {
  return fmt::format("{}{}/early-updates/", store::kControlPrefix, cluster_id);
}

// A truncated file, or one that predates another takedown, would end takedowns.
absl::Status CheckKeepsBlockedIds(const BlockedItems& current,
                                  const v1::UpdateBlocklistRequest& request) {
  v1::UpdateBlocklistRequest kept;
  *kept.mutable_removed_ids() = request.added_ids();
  *kept.mutable_removed_string_ids() = request.added_string_ids();
  cluster::ExpandRemovals(kept);
  const size_t unblocked_count = cluster::ApplyBlocklistChanges(current, kept).CountEntries();
  if (unblocked_count == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "`replace` would unblock {} of the {} blocked ids; check the input, or use --allow-unblock",
      unblocked_count, current.CountEntries()));
}

absl::Status ExplainLoss(const absl::Status& status) {
  if (!absl::IsDataLoss(status)) return status;
  return absl::DataLossError(fmt::format(
      "neither the store nor a node or router has the blocklist ({}); restore it in the store, or "
      "give the whole list to `blocklist replace`",
      status));
}

absl::Status RestoreBlob(store::Store& store, const std::string& digest,
                         const std::string& content) {
  spdlog::warn("restoring blob {} of the blocklist in the store", digest);
  return store::PutBlob(store, content).status();
}

}  // namespace

absl::StatusOr<std::shared_ptr<const BlockedItems>> BlocklistArchive::ReconcileList() {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const absl::StatusOr<ListPointer> list = ReconcileWith(*state);
  LOCKSTEP_RETURN_IF_ERROR(ExplainLoss(list.status()));
  return std::shared_ptr<const BlockedItems>(*list, &(*list)->items);
}

absl::Status BlocklistArchive::UpdateList(v1::UpdateBlocklistRequest request) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  if (request.replace_without_unblocking() &&
      (request.replace() || request.removed_ids_size() + request.removed_string_ids_size() > 0)) {
    return absl::InvalidArgumentError(
        "replace_without_unblocking excludes replace, removed_ids and removed_string_ids");
  }
  const std::string& request_id = request.header().request_id();
  if (FindAppliedCommand(table, request_id) != nullptr) return absl::OkStatus();
  absl::StatusOr<ListPointer> list = ReconcileWith(*state);
  if (!absl::IsDataLoss(list.status())) LOCKSTEP_RETURN_IF_ERROR(list.status());
  if (receipts_.FindRolloutId(request_id)) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(CheckCommandHeader(table, request.header()));
  const bool replaces = request.replace() || request.replace_without_unblocking();
  if (replaces && absl::IsDataLoss(list.status())) {
    // The loss may be only that of a later record in the store.
    const absl::StatusOr<ListPointer> served = LoadList(*state, cluster::GetBlocklistRecord(table));
    if (!absl::IsDataLoss(served.status())) LOCKSTEP_RETURN_IF_ERROR(served.status());
    if (served.ok() && request.replace_without_unblocking()) {
      LOCKSTEP_RETURN_IF_ERROR(CheckKeepsBlockedIds((*served)->items, request));
    }
    const auto sequence =
        RecordLog::OpenBlocklistLog(store_, table.cluster_id()).FindLatestSequence();
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(sequence.status()));
    internal::BlocklistRecord record;
    record.set_sequence(std::max(*sequence, table.controller().blocklist_sequence()));
    record.set_removal_count(table.blocklist_removal_count() + 1);
    *record.mutable_history() = table.controller().blocklist_history();
    list = std::make_shared<const LoadedList>(record);
  }
  LOCKSTEP_RETURN_IF_ERROR(ExplainLoss(list.status()));
  if (request.replace_without_unblocking()) {
    LOCKSTEP_RETURN_IF_ERROR(CheckKeepsBlockedIds((*list)->items, request));
  }
  cluster::ExpandRemovals(request);
  BlockedItems items =
      cluster::ApplyBlocklistChanges(replaces ? BlockedItems() : (*list)->items, request);
  // The epoch was checked above. Once the record is in the store, the change cannot be refused.
  request.mutable_header()->clear_expected_epoch();
  return WriteList(*state, **list, std::move(items), request).status();
}

absl::Status BlocklistArchive::InheritLists() {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  if (table.epoch() > 0 || FindAppliedCommand(table, kInheritanceRequestId) != nullptr) {
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ListPointer own_list, ReconcileWith(*state));
  if (receipts_.FindRolloutId(kInheritanceRequestId)) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto records, ReadOtherBlocklists(store_, table.cluster_id()));
  if (records.empty()) return absl::OkStatus();
  internal::BlocklistDelta inherited;
  for (const auto& [cluster_id, record] : records) {
    const absl::StatusOr<ListPointer> list = LoadList(*state, record);
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(list.status(), fmt::format("cannot inherit the blocklist of cluster {0} (to "
                                              "discard it, delete {1}{0}/ from the store)",
                                              cluster_id, store::kControlPrefix)));
    const BlockedItems& items = (*list)->items;
    inherited.mutable_added_ids()->Add(items.ids.begin(), items.ids.end());
    inherited.mutable_added_string_ids()->Add(items.string_ids.begin(), items.string_ids.end());
  }
  BlockedItems items = cluster::ApplyBlocklistChanges(own_list->items, inherited);
  spdlog::warn("inheriting {} blocked ids from {} other clusters in the store",
               items.CountEntries() - own_list->items.CountEntries(), records.size());
  return WriteList(*state, *own_list, std::move(items), MakeInternalRequest(kInheritanceRequestId))
      .status();
}

absl::Status BlocklistArchive::ReplayEarlyUpdates(const std::string& replaced_cluster_id) {
  const auto objects = store_.ListObjects(GetEarlyUpdatePrefix(replaced_cluster_id));
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(objects.status()));
  for (const store::ObjectInfo& object : *objects) {
    const auto bytes = store::ReadWholeObject(store_, object.key, kMaxEarlyUpdateBytes);
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(bytes.status()));
    v1::UpdateBlocklistRequest request;
    const bool is_valid = request.ParseFromString(*bytes);
    request.clear_replace();
    request.clear_replace_without_unblocking();
    LOCKSTEP_RETURN_IF_ERROR(AddContext(
        is_valid ? UpdateList(std::move(request)) : absl::DataLossError("it is corrupt"),
        fmt::format(
            "cannot apply the blocklist update {} (to discard it, delete it from the store)",
            object.key)));
  }
  return absl::OkStatus();
}

absl::Status BlocklistArchive::MergeLostTakedowns() {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reports, leader_.ReadLostTakedowns());
  for (const internal::RoutingTable& report : reports) {
    LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
    if (report.cluster_id() != cluster::GetClusterIdentity(*state->snapshot.table)) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const ListPointer list, ReconcileWith(*state));
    const internal::BlocklistRecord held = cluster::GetBlocklistRecord(report);
    if (!cluster::MustIncludeEntries(list->record, held)) continue;
    BlockedItems items = cluster::ApplyBlocklistChanges(list->items, held.delta());
    if (items == list->items && list->record.sequence() >= held.sequence()) continue;
    spdlog::warn("restoring {} blocked ids that etcd and the store have lost",
                 items.CountEntries() - list->items.CountEntries());
    // The process accepts only a successor of its own list.
    LoadedList previous = *list;
    previous.record.set_sequence(std::max(list->record.sequence(), held.sequence()));
    previous.record.set_removal_count(std::max(list->record.removal_count(), held.removal_count()));
    if (held.delta().ByteSizeLong() < cluster::kMaxLostTakedownBytes) {
      cluster::MergeBlocklistHistory(held.history(), *previous.record.mutable_history());
    }
    const auto request =
        MakeInternalRequest(fmt::format("lost-takedowns-{}", previous.record.sequence() + 1));
    LOCKSTEP_RETURN_IF_ERROR(WriteList(*state, previous, std::move(items), request).status());
  }
  return absl::OkStatus();
}

absl::Status BlocklistArchive::ReadReceipts(const LeaderState& state, uint64_t sequence) {
  const std::string& cluster_id = state.snapshot.table->cluster_id();
  if (const std::pair key(state.term, cluster_id); key != receipts_term_and_cluster_) {
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(receipts_.LoadReceipts(cluster_id)));
    receipts_term_and_cluster_ = key;
    receipts_sequence_ = 0;
  }
  if (sequence <= receipts_sequence_) return absl::OkStatus();
  internal::BlocklistRecord record;
  const absl::Status status =
      RecordLog::OpenBlocklistLog(store_, cluster_id).ReadRecord(sequence, record);
  // The table has the same list and the latest request ids.
  if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  receipts_.AddReceipts(record.receipts());
  receipts_sequence_ = sequence;
  return absl::OkStatus();
}

absl::StatusOr<BlocklistArchive::ListPointer> BlocklistArchive::ReconcileWith(
    const LeaderState& state) {
  const internal::BlocklistRecord current = cluster::GetBlocklistRecord(*state.snapshot.table);
  const RecordLog log = RecordLog::OpenBlocklistLog(store_, state.snapshot.table->cluster_id());
  const absl::StatusOr<uint64_t> sequence = log.FindLatestSequence();
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(sequence.status()));
  LOCKSTEP_RETURN_IF_ERROR(ReadReceipts(state, *sequence <= current.sequence() ? *sequence : 0));
  if (*sequence <= current.sequence()) {
    LOCKSTEP_ASSIGN_OR_RETURN(ListPointer list, LoadList(state, current));
    if (*sequence < current.sequence()) LOCKSTEP_RETURN_IF_ERROR(AppendRecord(state, current, {}));
    return list;
  }

  // A table that names an unreadable list would stop every process that restarts. Nor may such a
  // record be discarded: if the table comes from a backup, the change was acknowledged.
  internal::BlocklistRecord stored;
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(log.ReadRecord(*sequence, stored)));
  stored.clear_receipts();
  LOCKSTEP_ASSIGN_OR_RETURN(ListPointer list, LoadList(state, stored));
  LOCKSTEP_RETURN_IF_ERROR(CommitList(state, *list, MakeRecoveryRequest(*sequence).header()));
  LOCKSTEP_RETURN_IF_ERROR(ReadReceipts(state, *sequence));
  return list;
}

absl::StatusOr<BlocklistArchive::ListPointer> BlocklistArchive::LoadList(
    const LeaderState& state, const internal::BlocklistRecord& record) {
  std::set<std::string> digests;
  for (const internal::BlobReference& blob : cluster::ListBlocklistBlobs(record)) {
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(CacheOrRestoreBlob(state, blob)));
    digests.insert(blob.digest());
  }
  std::erase_if(cached_blobs_, [&](const auto& entry) { return !digests.contains(entry.first); });
  if (cached_list_ != nullptr &&
      cached_list_->record.SerializeAsString() == record.SerializeAsString()) {
    return cached_list_;
  }
  const auto read_blob = [&](const internal::BlobReference& blob) {
    return cached_blobs_.at(blob.digest());
  };
  LOCKSTEP_ASSIGN_OR_RETURN(BlockedItems base, cluster::ReadBlocklistBlobs(record, read_blob));
  BlockedItems items = cluster::ApplyBlocklistChanges(base, record.delta());
  cached_list_ = std::make_shared<const LoadedList>(record, std::move(base), std::move(items));
  return cached_list_;
}

absl::Status BlocklistArchive::CacheOrRestoreBlob(const LeaderState& state,
                                                  const internal::BlobReference& blob) {
  const std::string& digest = blob.digest();
  if (const auto cached = cached_blobs_.find(digest); cached != cached_blobs_.end()) {
    const auto object = store_.GetObjectInfo(store::GetBlobKey(digest));
    if (!absl::IsNotFound(object.status())) LOCKSTEP_RETURN_IF_ERROR(object.status());
    if (object.ok() && object->size_bytes == blob.size_bytes()) return absl::OkStatus();
    return RestoreBlob(store_, digest, cached->second);
  }
  absl::StatusOr<std::string> stored = store::ReadBlob(store_, blob);
  if (stored.ok()) cached_blobs_[digest] = std::move(*stored);
  if (!absl::IsDataLoss(stored.status())) return stored.status();
  std::optional<std::string> content = cluster::FindInlineBlob(*state.snapshot.table, blob);
  if (!content) content = leader_.FetchPeerBlob(state.snapshot, blob);
  if (!content) return stored.status();
  LOCKSTEP_RETURN_IF_ERROR(RestoreBlob(store_, digest, *content));
  cached_blobs_[digest] = *std::move(content);
  return absl::OkStatus();
}

absl::StatusOr<BlocklistArchive::ListPointer> BlocklistArchive::WriteList(
    const LeaderState& state, const LoadedList& previous, BlockedItems items,
    const v1::UpdateBlocklistRequest& request) {
  if (items.CountEntries() > cluster::kMaxBlockedIdCount) {
    return absl::ResourceExhaustedError(
        fmt::format("the blocklist would have {} ids; the limit is {}", items.CountEntries(),
                    cluster::kMaxBlockedIdCount));
  }
  // A deposed leader must not edit its successor's record. After this check, the unique sequence
  // number rejects its write.
  LOCKSTEP_RETURN_IF_ERROR(leader_.CheckTerm(state.term));
  cluster::EncodedBlocklist encoded =
      cluster::EncodeBlocklist(items, previous.record, previous.base, max_inline_bytes_);
  const bool removes_entries = !std::ranges::includes(items.ids, previous.items.ids) ||
                               !std::ranges::includes(items.string_ids, previous.items.string_ids);
  encoded.record.set_sequence(previous.record.sequence() + 1);
  encoded.record.set_removal_count(previous.record.removal_count() + (removes_entries ? 1 : 0));
  if (std::exchange(written_term_, state.term) != state.term) {
    TaskScheduler& scheduler = leader_.GetScheduler();
    term_id_ = cluster::MakeTermId(previous.record.history(), scheduler.GetWallTimeMs(),
                                   scheduler.DrawRandomBits());
  }
  *encoded.record.mutable_history() = previous.record.history();
  cluster::RecordBlocklistChange(term_id_, encoded.record.sequence(),
                                 *encoded.record.mutable_history());
  for (std::string& content : encoded.new_blobs) {
    const absl::StatusOr<internal::BlobReference> blob = store::PutBlob(store_, content);
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(blob.status()));
    cached_blobs_[blob->digest()] = std::move(content);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ListPointer list, LoadList(state, encoded.record));
  const internal::RoutingTable& table = *state.snapshot.table;
  const int changed_id_count = request.added_ids_size() + request.added_string_ids_size() +
                               request.removed_ids_size() + request.removed_string_ids_size();
  if (table.epoch() == 0 && changed_id_count > 0) {
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(store_.PutObject(
        fmt::format("{}{:020}", GetEarlyUpdatePrefix(table.cluster_id()), list->record.sequence()),
        request.SerializeAsString(), store::PutMode::kReplace)));
  }
  internal::CommandReceipts receipts;
  AppendReceipt(request.header().request_id(), 0, receipts);
  LOCKSTEP_RETURN_IF_ERROR(AppendRecord(state, list->record, receipts));
  LOCKSTEP_RETURN_IF_ERROR(CommitList(state, *list, request.header()));
  receipts_.AddReceipts(receipts);
  receipts_sequence_ = list->record.sequence();
  return list;
}

absl::Status BlocklistArchive::AppendRecord(const LeaderState& state,
                                            internal::BlocklistRecord record,
                                            const internal::CommandReceipts& new_receipts) {
  if (receipts_.ListUnsavedReceipts().request_hashes_size() >= kMaxRecordReceiptCount) {
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(receipts_.SaveReceipts()));
  }
  *record.mutable_receipts() = receipts_.ListUnsavedReceipts();
  record.mutable_receipts()->MergeFrom(new_receipts);
  const absl::Status status =
      RecordLog::OpenBlocklistLog(store_, state.snapshot.table->cluster_id())
          .AppendRecord(record.sequence(), record);
  if (absl::IsAlreadyExists(status)) {
    return absl::UnavailableError("another controller has changed the blocklist");
  }
  return MapStoreError(status);
}

absl::Status BlocklistArchive::CommitList(const LeaderState& state, const LoadedList& list,
                                          const v1::CommandHeader& header) {
  const auto apply_record = [&](TableUpdate& update) -> absl::StatusOr<uint64_t> {
    if (update.table.cluster_id() != state.snapshot.table->cluster_id() ||
        update.GetState().blocklist_sequence() >= list.record.sequence()) {
      return absl::UnavailableError("the controller has recovered a newer table");
    }
    cluster::SetBlocklistRecord(list.record, update.table);
    if (list.record.blob().size_bytes() <= max_inline_bytes_) {
      update.table.set_blocklist_content(cluster::SerializeBlockedIds(list.base.ids));
    }
    return 0;
  };
  return leader_.RunCommand(header, apply_record).status();
}

absl::StatusOr<std::set<std::string>> ListOtherClusters(store::Store& store,
                                                        const std::string& cluster_id,
                                                        const std::string& log_name) {
  const auto objects = store.ListObjects(std::string(store::kControlPrefix));
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(objects.status()));
  std::set<std::string> cluster_ids;
  for (const store::ObjectInfo& object : *objects) {
    const std::filesystem::path directory = std::filesystem::path(object.key).parent_path();
    if (directory.filename() == log_name) cluster_ids.insert(directory.parent_path().filename());
  }
  cluster_ids.erase(cluster_id);
  return cluster_ids;
}

absl::StatusOr<std::map<std::string, internal::BlocklistRecord>> ReadOtherBlocklists(
    store::Store& store, const std::string& cluster_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto other_ids,
                            ListOtherClusters(store, cluster_id, "blocklist"));
  std::map<std::string, internal::BlocklistRecord> records;
  for (const std::string& other_id : other_ids) {
    LOCKSTEP_RETURN_IF_ERROR(
        MapStoreError(RecordLog::OpenBlocklistLog(store, other_id).ReadLatest(records[other_id])));
  }
  std::erase_if(
      records, [](const auto& entry) { return cluster::GetBlocklistDigest(entry.second).empty(); });
  return records;
}

absl::Status MapStoreError(const absl::Status& status) {
  if (!absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status)) return status;
  return absl::AbortedError(fmt::format("the store is unavailable: {}", status));
}

}  // namespace lockstep::controller

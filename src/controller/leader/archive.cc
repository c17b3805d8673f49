#include "controller/leader/archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "cluster/blocklist.h"
#include "common/process.h"
#include "controller/core/commands.h"
#include "controller/leader/record_log.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
constexpr Duration kRetryDelay = 2s;

RecordLog OpenTableLog(store::Store& store, const std::string& cluster_id) {
  return {store, fmt::format("{}{}/tables/", store::kControlPrefix, cluster_id)};
}

RecordLog OpenBlocklistLog(store::Store& store, const std::string& cluster_id) {
  return {store, fmt::format("{}{}/blocklist/", store::kControlPrefix, cluster_id)};
}

std::vector<uint64_t> EditIds(std::vector<uint64_t> ids,
                              const v1::UpdateBlocklistRequest& request) {
  ids.insert(ids.end(), request.added_ids().begin(), request.added_ids().end());
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  std::vector<uint64_t> removed(request.removed_ids().begin(), request.removed_ids().end());
  std::ranges::sort(removed);
  std::erase_if(ids, [&](uint64_t id) { return std::ranges::binary_search(removed, id); });
  return ids;
}

absl::Status CommitBlocklist(Leader& leader, const std::string& cluster_id,
                             const std::string& request_id,
                             const internal::BlocklistRecord& record) {
  v1::CommandHeader header;
  header.set_request_id(request_id);
  const auto apply_record = [&](Draft& draft) -> absl::StatusOr<uint64_t> {
    if (draft.table.cluster_id() != cluster_id) {
      return absl::UnavailableError("the controller has recovered another cluster's table");
    }
    ApplyBlocklist(draft, record);
    return 0;
  };
  return leader.RunCommand(header, apply_record).status();
}

}  // namespace

Archive::Archive(Leader& leader, store::Store& store, ArchiveOptions options)
    : leader_(leader),
      store_(store),
      options_(std::move(options)),
      thread_([this](const std::stop_token& stop_token) { RunLoop(stop_token); }) {}

absl::Status Archive::RecoverState() {
  const std::scoped_lock lock(update_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  LOCKSTEP_RETURN_IF_ERROR(CheckClusterExists(table));
  const std::pair key(state->term, table.cluster_id());
  if (key == recovered_term_and_cluster_) return absl::OkStatus();

  const bool continues_other = table.epoch() == 0 && !options_.recovered_cluster_id.empty();
  internal::RoutingTable saved;
  const absl::Status status =
      OpenTableLog(store_, continues_other ? options_.recovered_cluster_id : table.cluster_id())
          .ReadLatest(saved);
  // Nodes and routers hold the table too, so a corrupt copy must not block rollouts.
  if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  if (continues_other && saved.epoch() == 0) {
    return absl::NotFoundError(
        fmt::format("--recover-cluster-id: store {} has no valid table of {}", store_.GetUri(),
                    options_.recovered_cluster_id));
  }
  if (status.ok()) LOCKSTEP_RETURN_IF_ERROR(leader_.OfferTable(std::move(saved)));
  LOCKSTEP_RETURN_IF_ERROR(RecoverBlocklist());
  if (options_.inherits_other_blocklists && !options_.ignores_other_blocklists) {
    LOCKSTEP_RETURN_IF_ERROR(InheritBlocklists());
  }
  recovered_term_and_cluster_ = key;
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> Archive::UpdateBlocklist(const v1::UpdateBlocklistRequest& request) {
  LOCKSTEP_RETURN_IF_ERROR(RecoverState());
  const std::scoped_lock lock(update_mutex_);
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  if (FindAppliedCommand(table, request.header().request_id()) != nullptr) {
    return table.blocklist().size_bytes() / sizeof(uint64_t);
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckCommandHeader(table, request.header()));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::BlocklistRecord record, ReadBlocklistRecord(table));
  // A deposed leader must not edit its successor's record. From here on, the sequence number
  // fences.
  LOCKSTEP_RETURN_IF_ERROR(leader_.CheckTerm(state->term));
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<uint64_t> ids, ReadIds(record));
  ids = EditIds(std::move(ids), request);
  LOCKSTEP_RETURN_IF_ERROR(WriteBlocklist(table.cluster_id(), request.header().request_id(),
                                          record.sequence() + 1, ids));
  return ids.size();
}

absl::StatusOr<std::vector<uint64_t>> Archive::ListBlockedIds() {
  LOCKSTEP_RETURN_IF_ERROR(RecoverState());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  internal::BlocklistRecord record;
  const internal::RoutingTable& table = *state->snapshot.table;
  if (table.has_blocklist()) *record.mutable_blob() = table.blocklist();
  return ReadIds(record);
}

absl::Status Archive::CheckOtherBlocklists() {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  if (table.epoch() > 0 || options_.inherits_other_blocklists ||
      options_.ignores_other_blocklists) {
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto records, ReadOtherBlocklists(table.cluster_id()));
  if (records.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "this cluster is new, and the store holds the blocklist of cluster {0}; restart the "
      "controllers with --recover-cluster-id {0} to continue that cluster, with "
      "--inherit-other-blocklists to block the same items, or with --ignore-other-blocklists to "
      "serve them",
      records.begin()->first));
}

absl::Status Archive::GetStoreStatus() const {
  const std::scoped_lock lock(status_mutex_);
  return AddContext(store_status_, "the control state in the store is not current");
}

void Archive::RunLoop(const std::stop_token& stop_token) {
  SetThreadName("archive");
  uint64_t saved_epoch = 0;
  const auto has_new_epoch = [&](const LeaderState& state) {
    return state.snapshot.table->epoch() != saved_epoch;
  };
  while (!stop_token.stop_requested()) {
    const absl::StatusOr<LeaderStatePointer> state =
        leader_.WaitForState(kPollInterval, has_new_epoch);
    if (!state.ok() || !CheckClusterExists(*(*state)->snapshot.table).ok()) {
      SleepFor(kPollInterval, stop_token);
      continue;
    }
    const internal::RoutingTable& table = *(*state)->snapshot.table;
    absl::Status status = has_new_epoch(**state) ? SaveTable(table) : absl::OkStatus();
    if (status.ok()) saved_epoch = table.epoch();
    status.Update(RecoverState());
    {
      const std::scoped_lock lock(status_mutex_);
      if (!status.ok() && status != store_status_) spdlog::warn("control state: {}", status);
      store_status_ = status;
    }
    if (!status.ok()) SleepFor(kRetryDelay, stop_token);
  }
}

absl::Status Archive::SaveTable(const internal::RoutingTable& table) {
  if (table.epoch() == 0) return absl::OkStatus();
  const absl::Status status =
      OpenTableLog(store_, table.cluster_id()).AppendRecord(table.epoch(), table);
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

absl::Status Archive::RecoverBlocklist() {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::BlocklistRecord record, ReadBlocklistRecord(table));

  if (record.sequence() == table.controller().blocklist_sequence()) return absl::OkStatus();
  return CommitBlocklist(leader_, table.cluster_id(),
                         fmt::format("recover-blocklist-{}", record.sequence()), record);
}

absl::Status Archive::InheritBlocklists() {
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer state, leader_.GetState());
  const internal::RoutingTable& table = *state->snapshot.table;
  if (table.epoch() > 0 || table.controller().blocklist_sequence() > 0) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto records, ReadOtherBlocklists(table.cluster_id()));
  if (records.empty()) return absl::OkStatus();
  std::set<uint64_t> inherited_ids;
  for (const auto& [cluster_id, record] : records) {
    const absl::StatusOr<std::vector<uint64_t>> ids = ReadIds(record);
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(ids.status(), fmt::format("cannot inherit the blocklist of cluster {0} (to "
                                             "discard it, delete {1}{0}/ from the store)",
                                             cluster_id, store::kControlPrefix)));
    inherited_ids.insert(ids->begin(), ids->end());
  }
  spdlog::warn("inheriting {} blocked ids from {} other clusters in the store",
               inherited_ids.size(), records.size());
  return WriteBlocklist(table.cluster_id(), "inherit-blocklists", 1,
                        {inherited_ids.begin(), inherited_ids.end()});
}

absl::Status Archive::WriteBlocklist(const std::string& cluster_id, const std::string& request_id,
                                     uint64_t sequence, const std::vector<uint64_t>& ids) {
  if (ids.size() > cluster::kMaxBlockedIdCount) {
    return absl::ResourceExhaustedError(
        fmt::format("the blocklist would have {} ids; the limit is {}", ids.size(),
                    cluster::kMaxBlockedIdCount));
  }
  internal::BlocklistRecord record;
  record.set_sequence(sequence);
  if (!ids.empty()) {
    const auto blob = store::PutBlob(store_, cluster::SerializeBlockedIds(ids));
    LOCKSTEP_RETURN_IF_ERROR(MapStoreError(blob.status()));
    *record.mutable_blob() = *blob;
  }
  const absl::Status status = OpenBlocklistLog(store_, cluster_id).AppendRecord(sequence, record);
  if (absl::IsAlreadyExists(status)) {
    return absl::UnavailableError("another controller has changed the blocklist");
  }
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
  return CommitBlocklist(leader_, cluster_id, request_id, record);
}

absl::StatusOr<std::map<std::string, internal::BlocklistRecord>> Archive::ReadOtherBlocklists(
    const std::string& cluster_id) {
  const auto objects = store_.ListObjects(std::string(store::kControlPrefix));
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(objects.status()));
  std::map<std::string, internal::BlocklistRecord> records;
  for (const store::ObjectInfo& object : *objects) {
    const std::filesystem::path directory = std::filesystem::path(object.key).parent_path();
    const std::string other_id = directory.parent_path().filename();
    if (directory.filename() != "blocklist" || other_id == cluster_id || records.contains(other_id))
      continue;
    LOCKSTEP_RETURN_IF_ERROR(
        MapStoreError(OpenBlocklistLog(store_, other_id).ReadLatest(records[other_id])));
  }
  std::erase_if(records, [](const auto& entry) { return !entry.second.has_blob(); });
  return records;
}

// The store is ahead of the table after an interrupted update, and behind it after a restore.
absl::StatusOr<internal::BlocklistRecord> Archive::ReadBlocklistRecord(
    const internal::RoutingTable& table) {
  internal::BlocklistRecord record;
  LOCKSTEP_RETURN_IF_ERROR(
      MapStoreError(OpenBlocklistLog(store_, table.cluster_id()).ReadLatest(record)));
  if (record.sequence() > table.controller().blocklist_sequence()) return record;
  record.set_sequence(table.controller().blocklist_sequence());
  record.clear_blob();
  if (table.has_blocklist()) *record.mutable_blob() = table.blocklist();
  return record;
}

absl::StatusOr<std::vector<uint64_t>> Archive::ReadIds(const internal::BlocklistRecord& record) {
  if (!record.has_blob()) return std::vector<uint64_t>();
  const absl::StatusOr<std::string> bytes = store::ReadBlob(store_, record.blob());
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(AddContext(bytes.status(), "blocklist")));
  return cluster::ParseBlockedIds(*bytes);
}

absl::Status MapStoreError(const absl::Status& status) {
  if (!absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status)) return status;
  return absl::AbortedError(fmt::format("the store is unavailable: {}", status));
}

}  // namespace lockstep::controller

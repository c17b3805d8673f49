#include "cluster/blocklist_follower.h"

#include <spdlog/spdlog.h>

#include "cluster/loaded_manifest.h"
#include "cluster/record_log.h"
#include "cluster/table_file.h"
#include "common/file.h"
#include "common/metrics.h"

namespace lockstep::cluster {
namespace {

using namespace std::chrono_literals;

// A router must start during a store outage, so it waits no longer than this for the store's
// record.
constexpr Duration kStoreTimeout = 5s;

}  // namespace

BlocklistSources MakeBlocklistSources(BlobCache& cache, std::string own_name,
                                      const std::filesystem::path& data_directory) {
  auto load_blob = [&cache, own_name = std::move(own_name)](
                       const internal::BlobReference& blob,
                       const internal::RoutingTable& table) -> absl::StatusOr<std::string> {
    // Peers learn of a change at the same time, and one that is paused would delay a takedown,
    // so they are asked only when the store fails.
    BlobRequest request{.blob = blob};
    absl::StatusOr<LoadedBlob> loaded = cache.LoadBlob(request);
    if (!loaded.ok()) {
      request.peer_addresses = ChoosePeers(table, own_name);
      loaded = cache.LoadBlob(request);
    }
    LOCKSTEP_RETURN_IF_ERROR(loaded.status());
    return std::string(loaded->buffer.GetStringView());
  };
  BlocklistSources sources{
      GetThreadScheduler(), cache.GetStore(), std::move(load_blob), {}, &cache.GetBlocklists()};
  if (data_directory.empty()) return sources;
  const std::filesystem::path list_directory = data_directory / "blocklist";
  auto save_list = [list_directory](const internal::RoutingTable& list) {
    LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(list_directory));
    return SaveTable(list_directory, list);
  };
  sources.saved_list = {std::bind_front(LoadSavedTable, list_directory), std::move(save_list)};
  return sources;
}

BlocklistFollower::BlocklistFollower(BlocklistSources sources, Role role, Callback on_blocklist)
    : sources_(std::move(sources)),
      role_(role),
      on_blocklist_(std::move(on_blocklist)),
      list_loader_(
          [this](const TablePointer& table, const std::stop_token& stop_token) {
            if (stop_token.stop_requested()) return;
            const absl::Status status = ApplyTable(*table, stop_token);
            if (status.ok()) return list_backoff_.Reset();
            spdlog::warn("cannot load the blocklist: {}", status);
            GetCounter("lockstep_failed_blocklist_loads_total",
                       "Blocklist loads that will be retried.")
                .Increment();
            if (scheduler_.SleepFor(list_backoff_.TakeDelay(), stop_token)) {
              list_loader_.RetryValue(table);
            }
          },
          scheduler_),
      store_reader_(
          [this](const TablePointer& table, const std::stop_token& stop_token) {
            if (stop_token.stop_requested()) return;
            const absl::Status status = ReadStoredRecord(*table);
            if (status.ok()) return store_backoff_.Reset();
            spdlog::warn("cannot compare the blocklist with the one in the store: {}", status);
            if (scheduler_.SleepFor(store_backoff_.TakeDelay(), stop_token)) {
              store_reader_.RetryValue(table);
            }
          },
          scheduler_) {}

void BlocklistFollower::FollowTable(TablePointer table) {
  const absl::MutexLock lock(&mutex_);
  if (role_ == Role::kRouter &&
      (table_ == nullptr || table_->cluster_id() != table->cluster_id())) {
    stored_record_.reset();
    store_deadline_ = scheduler_.GetTime() + kStoreTimeout;
    store_reader_.SubmitValue(table);
  }
  if (role_ == Role::kNode && applied_record_ &&
      applied_record_->removal_count() != table->blocklist_removal_count()) {
    applied_record_.reset();
    on_blocklist_(std::make_shared<const Blocklist>());
  }
  table_ = table;
  list_loader_.SubmitValue(std::move(table));
}

absl::Status BlocklistFollower::ApplyTable(const internal::RoutingTable& table,
                                           const std::stop_token& stop_token) {
  internal::BlocklistRecord record = GetBlocklistRecord(table);
  {
    const absl::MutexLock lock(&mutex_);
    const auto is_store_read = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
      return store_deadline_ == TimePoint();
    };
    store_read_->WaitUntil(mutex_, store_deadline_, stop_token, is_store_read);
    if (stop_token.stop_requested()) return absl::OkStatus();
    if (stored_record_ && stored_record_->sequence() > record.sequence()) record = *stored_record_;
  }
  internal::RoutingTable list;
  list.set_cluster_id(table.cluster_id());
  SetBlocklistRecord(record, list);
  list.set_blocklist_content(FindInlineBlob(table, record.blob()).value_or(""));
  if (sources_.saved_list.save_table != nullptr) list = KeepNewestList(std::move(list));
  record = GetBlocklistRecord(list);
  {
    const absl::MutexLock lock(&mutex_);
    if (applied_record_ && applied_record_->SerializeAsString() == record.SerializeAsString()) {
      return absl::OkStatus();
    }
  }
  const auto load_list = [&] { return LoadList(list, table); };
  LOCKSTEP_ASSIGN_OR_RETURN(
      std::shared_ptr<const Blocklist> blocklist,
      sources_.shared_lists == nullptr
          ? load_list()
          : sources_.shared_lists->FindOrLoad(record.SerializeAsString(), load_list));

  const absl::MutexLock lock(&mutex_);
  if (role_ == Role::kNode && record.removal_count() != table_->blocklist_removal_count()) {
    return absl::OkStatus();
  }
  applied_record_ = record;
  on_blocklist_(std::move(blocklist));
  return absl::OkStatus();
}

internal::RoutingTable BlocklistFollower::KeepNewestList(internal::RoutingTable list) {
  if (!saved_list_)
    saved_list_ = sources_.saved_list.load_table().value_or(internal::RoutingTable());
  if (saved_list_->cluster_id() == list.cluster_id() &&
      saved_list_->controller().blocklist_sequence() > list.controller().blocklist_sequence()) {
    return *saved_list_;
  }
  if (list.controller().blocklist_sequence() > 0 &&
      list.SerializeAsString() != saved_list_->SerializeAsString()) {
    saved_list_ = list;
    // A full disk must not keep a takedown from applying.
    if (const absl::Status status = sources_.saved_list.save_table(list); !status.ok()) {
      spdlog::warn("cannot save the blocklist: {}", status);
    }
  }
  return list;
}

absl::Status BlocklistFollower::ReadStoredRecord(const internal::RoutingTable& table) {
  internal::BlocklistRecord record;
  absl::Status status =
      RecordLog::OpenBlocklistLog(sources_.store, table.cluster_id()).ReadLatest(record);
  if (status.ok() && record.sequence() > table.controller().blocklist_sequence()) {
    status = LoadBlobs(record, table, table).status();
  }
  const absl::MutexLock lock(&mutex_);
  if (table_->cluster_id() != table.cluster_id()) return absl::OkStatus();
  store_deadline_ = TimePoint();
  store_read_->NotifyAll();
  // A corrupt record is not retried: the leader discards or restores it.
  if (!status.ok()) return absl::IsDataLoss(status) ? absl::OkStatus() : status;
  stored_record_ = std::move(record);
  list_loader_.SubmitValue(table_);
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<const Blocklist>> BlocklistFollower::LoadList(
    const internal::RoutingTable& list, const internal::RoutingTable& table) {
  const internal::BlocklistRecord record = GetBlocklistRecord(list);
  LOCKSTEP_ASSIGN_OR_RETURN(BlockedItems items, LoadBlobs(record, list, table));
  items = ApplyBlocklistChanges(std::move(items), record.delta());
  auto blocklist = std::make_shared<Blocklist>();
  blocklist->record = record;
  blocklist->digest = GetBlocklistDigest(record);
  blocklist->ids = std::move(items.ids);
  blocklist->string_ids = std::move(items.string_ids);
  if (!blocklist->ids.empty()) blocklist->id_set.emplace(blocklist->ids);
  return blocklist;
}

absl::StatusOr<BlockedItems> BlocklistFollower::LoadBlobs(const internal::BlocklistRecord& record,
                                                          const internal::RoutingTable& list,
                                                          const internal::RoutingTable& table) {
  return ReadBlocklistBlobs(
      record, [&](const internal::BlobReference& blob) -> absl::StatusOr<std::string> {
        if (std::optional<std::string> content = FindInlineBlob(list, blob)) return *content;
        return sources_.load_blob(blob, table);
      });
}

}  // namespace lockstep::cluster

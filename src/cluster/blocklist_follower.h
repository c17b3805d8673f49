#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "absl/synchronization/mutex.h"
#include "cluster/blob_cache.h"
#include "cluster/blocklist.h"
#include "cluster/latest_value_worker.h"
#include "cluster/member.h"
#include "cluster/table.h"
#include "common/backoff.h"
#include "common/time.h"

namespace lockstep::cluster {

struct BlocklistSources {
  TaskScheduler& scheduler;
  store::Store& store;
  // Returns the verified content of a blob that `table` or a later record names.
  std::function<absl::StatusOr<std::string>(const internal::BlobReference&,
                                            const internal::RoutingTable& table)>
      load_blob;
  // Where a router keeps its newest list, as a table that has only the blocklist's fields. Unset
  // for a node.
  TableStorage saved_list;
  // Shares the lists with the other followers of the process. May be null.
  SharedValues<Blocklist>* shared_lists = nullptr;
};

// Loads blobs through `cache`, from the store or else from nodes other than `own_name`. A router
// needs `data_directory`.
BlocklistSources MakeBlocklistSources(BlobCache& cache, std::string own_name,
                                      const std::filesystem::path& data_directory = {});

// Loads the blocklist that the newest table names, in its own task, and retries until it has it.
// Thread-safe.
class BlocklistFollower {
 public:
  using Callback = std::function<void(std::shared_ptr<const Blocklist>)>;

  // A router removes the blocked ids that a node returns, so the router's list is the one that must
  // be complete, and the node's is the one that must not hide an unblocked id.
  enum class Role : uint8_t {
    // Gets an empty list from the table that unblocks an id until the new list is loaded.
    kNode,
    // Gets the newest of the table's list, the store's, and any that it has had before, also across
    // a restart. They differ after a restore of etcd.
    kRouter,
  };

  // `on_blocklist` is called for the first table, even if that has no blocklist, and after each
  // change. Calls do not overlap. A process must not answer queries before the first call.
  BlocklistFollower(BlocklistSources sources, Role role, Callback on_blocklist);

  // Does no I/O.
  void FollowTable(TablePointer table) ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  absl::Status ApplyTable(const internal::RoutingTable& table, const std::stop_token& stop_token)
      ABSL_LOCKS_EXCLUDED(mutex_);
  // Returns the newer of `list` and the saved list, and saves it.
  internal::RoutingTable KeepNewestList(internal::RoutingTable list);
  absl::Status ReadStoredRecord(const internal::RoutingTable& table) ABSL_LOCKS_EXCLUDED(mutex_);
  absl::StatusOr<std::shared_ptr<const Blocklist>> LoadList(const internal::RoutingTable& list,
                                                            const internal::RoutingTable& table);
  // Takes a blob from `list` if that carries it, and otherwise from the store or the nodes of
  // `table`.
  absl::StatusOr<BlockedItems> LoadBlobs(const internal::BlocklistRecord& record,
                                         const internal::RoutingTable& list,
                                         const internal::RoutingTable& table);

  const BlocklistSources sources_;
  TaskScheduler& scheduler_ = sources_.scheduler;
  const Role role_;
  const Callback on_blocklist_;

  // Held during `on_blocklist_`.
  absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> store_read_ = scheduler_.CreateCondition();
  TablePointer table_ ABSL_GUARDED_BY(mutex_);
  // What the last call of `on_blocklist_` applied, unless that was a node's interim empty list.
  std::optional<internal::BlocklistRecord> applied_record_ ABSL_GUARDED_BY(mutex_);
  // The store's record for the cluster of `table_`, once it has been read.
  std::optional<internal::BlocklistRecord> stored_record_ ABSL_GUARDED_BY(mutex_);
  // Until then, the first list waits for that read. Reset when the read ends.
  TimePoint store_deadline_ ABSL_GUARDED_BY(mutex_);

  // Each is used by one of the workers below.
  std::optional<internal::RoutingTable> saved_list_;
  Backoff list_backoff_{std::chrono::milliseconds(50), std::chrono::milliseconds(400)};
  Backoff store_backoff_{std::chrono::milliseconds(500), std::chrono::seconds(2)};

  LatestValueWorker<TablePointer> list_loader_;
  LatestValueWorker<TablePointer> store_reader_;
};

}  // namespace lockstep::cluster

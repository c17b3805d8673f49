#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "absl/synchronization/mutex.h"
#include "cluster/blob_cache.h"
#include "cluster/blocklist.h"
#include "cluster/latest_value_worker.h"
#include "cluster/table.h"
#include "common/time.h"

namespace lockstep::cluster {

// Loads the blocklist that the newest table names, on its own thread, and retries until it has it.
// Thread-safe.
class BlocklistFollower {
 public:
  using Callback = std::function<void(std::shared_ptr<const Blocklist>)>;

  // A router removes the blocked ids that a node returns, so the router's list is the one that must
  // be complete, and the node's is the one that must not hide an unblocked id.
  enum class Role : uint8_t {
    // Gets an empty list from the table that unblocks an id until the new list is loaded.
    kNode,
    // Gets the store's list if that is newer than the first table's, as after a restore of etcd.
    kRouter,
  };

  // `on_blocklist` is called for the first table, even if that has no blocklist, and after each
  // change. Calls do not overlap. A process must not answer queries before the first call.
  BlocklistFollower(BlobCache& cache, Role role, std::string own_name, Callback on_blocklist);

  // Does no I/O.
  void FollowTable(TablePointer table) ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  absl::Status ApplyTable(const internal::RoutingTable& table) ABSL_LOCKS_EXCLUDED(mutex_);
  absl::Status ReadStoredRecord(const internal::RoutingTable& table) ABSL_LOCKS_EXCLUDED(mutex_);
  absl::StatusOr<BlockedItems> LoadBlobs(const internal::BlocklistRecord& record,
                                         const internal::RoutingTable& table);

  BlobCache& cache_;
  const Role role_;
  const std::string own_name_;
  const Callback on_blocklist_;

  // Held during `on_blocklist_`.
  absl::Mutex mutex_;
  TablePointer table_ ABSL_GUARDED_BY(mutex_);
  // What the last call of `on_blocklist_` applied, unless that was a node's interim empty list.
  std::optional<internal::BlocklistRecord> applied_record_ ABSL_GUARDED_BY(mutex_);
  // The store's record for the cluster of `table_`, once it has been read.
  std::optional<internal::BlocklistRecord> stored_record_ ABSL_GUARDED_BY(mutex_);
  // Until then, the first list waits for that read. Reset when the read ends.
  TimePoint store_deadline_ ABSL_GUARDED_BY(mutex_);

  LatestValueWorker<TablePointer> list_loader_;
  LatestValueWorker<TablePointer> store_reader_;
};

}  // namespace lockstep::cluster

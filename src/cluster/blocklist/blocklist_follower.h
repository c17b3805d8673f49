#pragma once

#include <functional>
#include <optional>

#include "absl/synchronization/mutex.h"
#include "cluster/blocklist/blocklist.h"
#include "cluster/latest_value_worker.h"
#include "cluster/membership/member.h"
#include "cluster/membership/table_saver.h"
#include "common/backoff.h"
#include "store/store.h"

namespace lockstep::cluster {

// A "list" here is a table that has only the fields of the blocklist, and the cluster's identity as
// its cluster id.
struct BlocklistSources {
  TaskScheduler& scheduler;
  store::Store& store;
  // Returns the verified content of a blob, from the store or the nodes of `table`.
  std::function<absl::StatusOr<std::string>(const internal::BlobReference&,
                                            const internal::RoutingTable& table)>
      load_blob;
  // Calls BlocklistFollower::GetVerifiedList in the process at `peer_address`.
  std::function<absl::StatusOr<internal::RoutingTable>(const std::string& peer_address)>
      fetch_peer_list;
  // Where the process keeps its newest list. May be unset, together with the next field.
  TableStorage saved_list;
  // Publishes a value of kLostTakedownsKeyPrefix without blocking. It is repeated after an error.
  std::function<absl::Status(std::string report)> report_lost_takedowns;
};

// Loads the newest of the table's blocklist, the store's and the saved one, which differ after a
// restore. It keeps the saved list while the newest one has lost takedowns; see lost_takedowns.h.
// It uses its own tasks, and retries until it has the list.
//
// etcd and every data directory may have been restored from a backup while the process was stopped.
// So a list is verified only once the process has compared it with the store's or, if the store
// fails, with that of a node which has verified its own. Thread-safe.
class BlocklistFollower {
 public:
  using Callback = std::function<void(BlocklistPointer, bool is_verified)>;

  // `on_blocklist` is called for the first table, even if that has no blocklist, and after each
  // change. Calls do not overlap. A node needs a list to answer queries, and a router a verified
  // one.
  BlocklistFollower(BlocklistSources sources, Callback on_blocklist);

  // Does no I/O.
  void FollowTable(TablePointer table) ABSL_LOCKS_EXCLUDED(mutex_);
  // Returns the list of the last call of `on_blocklist`, or UNAVAILABLE if that was not verified.
  absl::StatusOr<internal::RoutingTable> GetVerifiedList() const ABSL_LOCKS_EXCLUDED(mutex_);
  // Returns whether the list is unverified, and the store or the nodes have had too little time to
  // answer.
  bool IsVerificationPending() const ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  using Worker = LatestValueWorker<TablePointer>;
  using Step = absl::Status (BlocklistFollower::*)(const internal::RoutingTable&);

  // Returns a handler for `worker` that repeats `step` until it succeeds.
  Worker::Handler MakeHandler(Worker& worker, Step step, Backoff backoff);
  absl::Status ApplyNewestList(const internal::RoutingTable& table);
  absl::StatusOr<BlocklistPointer> LoadList(const internal::RoutingTable& list,
                                            const internal::RoutingTable& table);
  // Returns the entries of the saved list that `current` should have and lacks.
  internal::BlocklistDelta FindLostTakedowns(const Blocklist& current,
                                             const internal::RoutingTable& table);
  // An empty `report` withdraws the last one.
  absl::Status ReportLostTakedowns(const internal::RoutingTable& report);
  absl::Status ReadStoredList(const internal::RoutingTable& table);
  // Fails with ABORTED while the store has a later activation than the process, which must not
  // answer then, and with FAILED_PRECONDITION if a cluster that continues this one writes the
  // store's list.
  absl::Status CheckStoredTable(const internal::RoutingTable& table) const
      ABSL_LOCKS_EXCLUDED(mutex_);
  // Has no effect before `peer_time_`, or once there is a reference list.
  absl::Status ReadPeerList(const internal::RoutingTable& table);
  void AddReferenceList(const internal::RoutingTable& list) ABSL_LOCKS_EXCLUDED(mutex_);

  const BlocklistSources sources_;
  TaskScheduler& scheduler_ = sources_.scheduler;
  const Callback on_blocklist_;

  mutable absl::Mutex mutex_;
  TablePointer table_ ABSL_GUARDED_BY(mutex_);
  // The newest list that the store or a peer has returned for the cluster of `table_`.
  std::optional<internal::RoutingTable> reference_list_ ABSL_GUARDED_BY(mutex_);
  std::optional<internal::RoutingTable> verified_list_ ABSL_GUARDED_BY(mutex_);
  // When the first read of the store has failed or timed out. Never while the store has a later
  // epoch.
  TimePoint peer_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint verification_deadline_ ABSL_GUARDED_BY(mutex_);
  bool has_store_list_ ABSL_GUARDED_BY(mutex_) = false;

  // Used by `list_loader_` only.
  std::optional<internal::RoutingTable> saved_list_;
  BlocklistPointer blocklist_;
  bool is_verified_ = false;
  bool has_reported_loss_ = false;

  TableSaver saver_{scheduler_, sources_.saved_list.save_table};
  Worker list_loader_;
  Worker store_reader_;
  Worker peer_reader_;
};

}  // namespace lockstep::cluster

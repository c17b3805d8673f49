#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "cluster/cluster_identity.h"
#include "controller/leader/leader.h"
#include "controller/leader/liveness_probe.h"
#include "controller/leader/lost_cluster.h"
#include "controller/leader/receipt_log.h"
#include "store/store.h"

namespace lockstep::controller {

// Saves the table below control/<cluster id>/tables/, under its number, after each command,
// activation and rejection. It gives the leader the latest saved table at the start of each term,
// and whenever that changes. Thread-safe.
class TableArchive {
 public:
  // `leader` and `store` must outlive the archive. Unless `recovered_cluster_id` is empty, a
  // cluster that has never activated a version continues that one.
  TableArchive(Leader& leader, store::Store& store, std::string recovered_cluster_id,
               ClusterOrigin origin);

  // Returns the leader's state, once that includes what the store has. May read the store.
  absl::StatusOr<LeaderStatePointer> GetRecoveredState();
  // Reads the store, and fails if a cluster that continues this one has written to it. The two
  // would share one log of blocklists. On success, the store's table has this cluster's identity
  // or none, so that another cluster can make the same check.
  absl::Status CheckStoreOwnership();
  // Precedes each command. Fails if the cluster only stands in for one that etcd has lost, and
  // resumes that one if it can; see LostCluster. Blocks for up to TableRecovery::kPeerTimeout, in
  // which the missing nodes may register, and for a LivenessProbe.
  absl::Status CheckNoLostCluster();

  // ApplyCommand, and then WaitForCommands.
  absl::StatusOr<uint64_t> RunCommand(const v1::CommandHeader& header,
                                      const CommandFunction& command);
  // Like Leader::RunCommand, for the command of a client.
  absl::StatusOr<uint64_t> ApplyCommand(const v1::CommandHeader& header,
                                        const CommandFunction& command);
  // Returns once the store has the commands that have been applied in `term`. Fails with ABORTED
  // after a timeout.
  absl::Status WaitForCommands(int64_t term) const;
  // Makes WaitForCommands fail with UNAVAILABLE from now on.
  void BeginShutdown() { is_shutting_down_ = true; }
  // Returns nothing unless the command with `request_id` has been applied.
  std::optional<uint64_t> FindRolloutId(const internal::RoutingTable& table,
                                        const std::string& request_id) const;
  // Returns whether the store has `epoch` of the cluster of `state` within `timeout`.
  bool WaitForEpoch(const LeaderState& state, uint64_t epoch, Duration timeout) const;

  // Returns the error of the last background read or save.
  absl::Status GetStoreStatus() const;

 private:
  struct Progress {
    // The term and the cluster identity for which the store has been read.
    int64_t term = 0;
    std::string cluster_id;
    // Empty if the store has no usable table.
    cluster::TablePointer saved_table = std::make_shared<const internal::RoutingTable>();

    bool HasRead(const LeaderState& state) const {
      return term == state.term && cluster_id == cluster::GetClusterIdentity(*state.snapshot.table);
    }
  };

  void RunLoop(const std::stop_token& stop_token);
  absl::Status Synchronize();
  absl::Status ReadStore(const LeaderState& state) ABSL_EXCLUSIVE_LOCKS_REQUIRED(store_mutex_);
  absl::Status SaveTable(const cluster::TablePointer& table)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(store_mutex_);
  bool MustContinueCluster(const LeaderState& state) const;
  // Never returns OK: on success the leader starts a new term.
  absl::Status ContinueCluster(const LeaderState& state);
  // Starts a term whose recovery considers `table`, which is of another cluster than `state`.
  absl::Status OfferClusterTable(const LeaderState& state, internal::RoutingTable table);
  bool WaitUntilSaved(const LeaderState& state, uint64_t epoch, uint64_t command_count,
                      Duration timeout) const;
  // The store's table is saved before the routers confirm its epoch, so a resumed cluster is busy
  // until they have done so again. Succeeds after TableRecovery::kPeerTimeout too.
  absl::Status WaitForActivation() const;
  Progress GetProgress() const;
  void SetProgress(Progress progress);

  Leader& leader_;
  TaskScheduler& scheduler_ = leader_.GetScheduler();
  store::Store& store_;
  const std::string recovered_cluster_id_;
  const ClusterOrigin origin_;
  LivenessProbe probe_{store_, scheduler_};
  std::atomic<bool> is_shutting_down_ = false;
  std::atomic<bool> has_resumed_cluster_ = false;
  // Ends the effect of `recovered_cluster_id_`.
  std::atomic<bool> has_seen_epoch_ = false;

  // Held during store I/O.
  TaskMutex store_mutex_{scheduler_};
  ReceiptLog receipts_{store_, "table-receipts"};
  uint64_t latest_sequence_ ABSL_GUARDED_BY(store_mutex_) = 0;
  TimePoint next_read_time_ ABSL_GUARDED_BY(store_mutex_);
  bool has_saved_endpoints_ ABSL_GUARDED_BY(store_mutex_) = false;

  mutable absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> progress_changed_ = scheduler_.CreateCondition();
  Progress progress_ ABSL_GUARDED_BY(mutex_);
  absl::Status store_status_ ABSL_GUARDED_BY(mutex_);

  const std::unique_ptr<Task> task_;
};

}  // namespace lockstep::controller

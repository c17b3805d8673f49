#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "controller/core/core.h"
#include "controller/leader/election.h"
#include "controller/leader/etcd_mirror.h"
#include "controller/leader/table_recovery.h"
#include "controller/leader/write_pacer.h"

namespace lockstep::controller {

// The outcome of the leader's latest decision. Its table is committed, unless it is unverified.
struct LeaderState {
  // Differs between any two periods of leadership, and after each loss of etcd's writes.
  int64_t term = 0;
  Snapshot snapshot;
  Progress progress;
  TimePoint term_start_time;
  // When this term last saw a node lose its report or restart.
  std::optional<TimePoint> node_departure_time;
  // Set in an unverified state: what the TableRecovery of this term waits for.
  std::string recovery_wait;
  bool is_recovery_overdue = false;
};
using LeaderStatePointer = std::shared_ptr<const LeaderState>;

// Fails with UNAVAILABLE until a node has joined. Before that, an empty etcd may be one that has
// lost the cluster's state.
absl::Status CheckClusterExists(const internal::RoutingTable& table);

// Runs the core on every change in etcd while this controller is elected, and commits its
// decisions. Each term starts with a TableRecovery. Every method fails with UNAVAILABLE on a
// standby, during that recovery, or if etcd does not confirm a write. Thread-safe.
class Leader {
 public:
  // Far above a decision for the largest cluster, and the timeouts of the calls in one step.
  static constexpr Duration kStepTimeout = std::chrono::seconds(30);

  // `coordinator` must outlive the leader. `name` identifies this controller. It does not lead
  // while a decision or a command has lasted longer than `step_timeout`.
  Leader(cluster::Coordinator& coordinator, std::string name, const CoreOptions& options,
         Duration step_timeout = kStepTimeout);

  TaskScheduler& GetScheduler() const { return scheduler_; }

  absl::StatusOr<LeaderStatePointer> GetState() const;
  // Returns the state once `predicate` holds for it, or when `timeout` has passed.
  absl::StatusOr<LeaderStatePointer> WaitForState(
      Duration timeout, const std::function<bool(const LeaderState&)>& predicate) const;

  // Both succeed during the recovery too. The second also waits for this controller's election.
  absl::StatusOr<LeaderStatePointer> GetUnverifiedState() const;
  absl::StatusOr<LeaderStatePointer> WaitForUnverifiedState(
      Duration timeout, const std::function<bool(const LeaderState&)>& predicate) const;

  // Fails unless this controller has led without interruption since it had a state of `term`.
  absl::Status CheckTerm(int64_t term) const;

  // Returns the rollout id once the command is durable in etcd.
  absl::StatusOr<uint64_t> RunCommand(const v1::CommandHeader& header,
                                      const CommandFunction& command);
  // Like RunCommand, for a command that no client repeats. `purpose` starts its request id.
  absl::Status RunInternalCommand(std::string_view purpose, const CommandFunction& command);
  // Calls `inspect` with an update that is then discarded.
  absl::Status InspectUpdate(const std::function<absl::Status(TableUpdate&)>& inspect);
  // Gives the recovery of `term` what the store has. If that has ended and `stored` is ahead of
  // etcd, starts a new term with it. Fails unless `term` is the current one afterwards.
  absl::Status OfferStoredTable(int64_t term, StoredTable stored);
  // See TableRecovery::DiscardPeerTable.
  absl::StatusOr<bool> DiscardPeerTable(const std::string& name);

  // Makes a decision now. The state afterwards reflects every write of this leader.
  absl::Status RunStep();
  // Returns the verified content of `blob` if a node or a router has it.
  std::optional<std::string> FetchPeerBlob(const Snapshot& snapshot,
                                           const internal::BlobReference& blob) const;

  // Returns the values below cluster::kLostTakedownsKeyPrefix.
  absl::StatusOr<std::vector<internal::RoutingTable>> ReadLostTakedowns() const;

  // Returns whether etcd has been read.
  bool IsInitialized() const { return mirror_.GetRevision() > 0; }

 private:
  struct Term {
    int64_t id;
    int64_t leader_revision;
    TimePoint start_time;
    Core core;
    // Unset once it has ended. No decision precedes that.
    std::optional<TableRecovery> recovery;
    // Of etcd's table at the last step.
    uint64_t table_number = 0;
    // Decisions wait until the mirror has reached the term's last write.
    int64_t written_revision = 0;
    // Set while the copy of the table is behind: when to write it.
    std::optional<TimePoint> copy_time;
    // Of the last decision.
    decltype(Reports::nodes) node_reports;
    std::optional<TimePoint> node_departure_time;
  };
  struct Step {
    EtcdView view;
    Snapshot snapshot;
  };

  void RunLoop(const std::stop_token& stop_token);
  absl::Status MakeStandbyError() const;

  absl::StatusOr<Step> BeginStep() ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  absl::StatusOr<EtcdView> ReadLeaderView() ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  void BeginTerm(const EtcdView& view) ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Fails until the recovery has ended.
  absl::Status AdvanceRecovery(const EtcdView& view) ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  void PublishRecovery(const EtcdView& view, std::string wait)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  absl::Status FinishStep(Step step, Decision decision) ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Writes if this controller still leads and the table is still that of `view`.
  absl::Status WriteEntries(const EtcdView& view, const std::vector<cluster::EtcdEntry>& entries)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  absl::Status CommitTable(const EtcdView& view, const internal::RoutingTable& table)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  void PublishState(LeaderStatePointer state);

  cluster::Coordinator& coordinator_;
  TaskScheduler& scheduler_;
  const std::string name_;
  const CoreOptions options_;
  EtcdMirror mirror_;
  Election election_;

  TaskMutex step_mutex_{scheduler_};
  std::optional<Term> term_ ABSL_GUARDED_BY(step_mutex_);
  int64_t term_count_ ABSL_GUARDED_BY(step_mutex_) = 0;

  mutable absl::Mutex state_mutex_;
  const std::unique_ptr<TaskCondition> state_changed_ = scheduler_.CreateCondition();
  LeaderStatePointer state_ ABSL_GUARDED_BY(state_mutex_);

  WritePacer write_pacer_;
  const std::unique_ptr<Task> task_;
};

}  // namespace lockstep::controller

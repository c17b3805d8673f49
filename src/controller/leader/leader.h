#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "controller/core/core.h"
#include "controller/leader/election.h"
#include "controller/leader/etcd_mirror.h"
#include "controller/leader/leader_log.h"
#include "controller/leader/replaced_nodes.h"
#include "controller/leader/visible_point_writer.h"
#include "controller/leader/write_pacer.h"

namespace lockstep::controller {

struct LeaderOptions {
  // Identifies this controller.
  std::string name;
  // The host:port of its LogService.
  std::string log_address;
  CoreOptions core;
  LeaderLogOptions log;
  AddressProber probe_addresses = [](const std::set<std::string>&) { return ProbeResult(); };
  // The controller does not lead while a decision or a command has lasted longer. The default is
  // far above a decision for the largest cluster, and the timeouts of the calls in one step.
  Duration step_timeout = std::chrono::seconds(30);
};

// The outcome of the leader's latest decision.
struct LeaderState {
  // Differs between any two periods of leadership, and after each loss of etcd's or the store's
  // writes.
  int64_t term = 0;
  // Unless `log_health` is OK, changes fail with it.
  Snapshot snapshot;
  Progress progress;
  // The log was open at this decision.
  bool has_writer = false;
  // The term has appended, so the table lacks no command that a restore could recover.
  bool has_all_commands = false;
  // ABORTED while a command would be the term's first entry, and a process may hold its position.
  absl::Status first_entry_check;
  // etcd's table is behind, and the log cannot replace it. No decision is made, and the snapshot
  // has the newest known table.
  bool is_blocked = false;
};
using LeaderStatePointer = std::shared_ptr<const LeaderState>;

// Adds what a command appends besides its table.
using EntryEditor = std::function<absl::Status(const internal::LogState& log,
                                               const internal::RoutingTable& next_table,
                                               internal::LogCommands& commands)>;

// Fails with UNAVAILABLE until a node has joined.
absl::Status CheckClusterExists(const internal::RoutingTable& table);

// Turns an error of a LogWriter into that of a command.
absl::Status MapAppendError(const absl::Status& status);

// Runs the core on every change in etcd while this controller is elected, and commits its
// decisions. Commands and activations are in the log before etcd gets them. Every method fails with
// UNAVAILABLE on a standby, at the start of a term, or if etcd does not confirm a write.
// Thread-safe.
class Leader {
 public:
  // `coordinator` and `store` must outlive the leader.
  Leader(cluster::Coordinator& coordinator, store::Store& store, LeaderOptions options);

  TaskScheduler& GetScheduler() const { return scheduler_; }

  absl::StatusOr<LeaderStatePointer> GetState() const;
  // Returns the state once `predicate` holds for it, or when `timeout` has passed.
  absl::StatusOr<LeaderStatePointer> WaitForState(
      Duration timeout, const std::function<bool(const LeaderState&)>& predicate) const;

  // Returns the state's snapshot, with the log as it is now.
  absl::StatusOr<Snapshot> GetCurrentSnapshot() const;

  // Fails unless this controller has led without interruption since it had a state of `term`.
  absl::Status CheckTerm(int64_t term) const;
  // Fails with ABORTED if the store has been unavailable since the start of the term, and with
  // FAILED_PRECONDITION until a restore. The writer's errors need MapAppendError.
  absl::StatusOr<std::shared_ptr<change_log::LogWriter>> GetWriter() const;
  // Also fails with ABORTED during an outage, after it has waited briefly for the store to return.
  absl::StatusOr<std::shared_ptr<change_log::LogWriter>> WaitForWriter() const;

  // Returns once the command is in the log and in etcd. Fails with ABORTED during a store outage.
  absl::StatusOr<v1::CommandResponse> RunCommand(const v1::CommandHeader& header,
                                                 const CommandFunction& command,
                                                 const EntryEditor& edit_entry = nullptr);
  // Calls `inspect` with an update that is then discarded.
  absl::Status InspectUpdate(const std::function<absl::Status(TableUpdate&)>& inspect);
  // Records in etcd that the write at `position` is visible. Each router that registers later
  // answers with it. Returns the reports, which list the routers that have begun to register.
  absl::StatusOr<Reports> RecordVisiblePosition(uint64_t position);
  // Implements RejoinService.
  absl::StatusOr<uint64_t> RecordRestart(const internal::RestartedNode& node);
  // Implements AdminService.Restore.
  absl::StatusOr<v1::RestoreResponse> RestoreLog(const v1::RestoreRequest& request);

  ProbeResult ProbeAddresses(const std::set<std::string>& addresses) const {
    return options_.probe_addresses(addresses);
  }

  // Makes a decision now. The state afterwards reflects every write of this leader.
  absl::Status RunStep();

  // Returns whether etcd has been read.
  bool IsInitialized() const { return mirror_.GetRevision() > 0; }

 private:
  struct Term {
    // That of the LogTerm.
    int64_t id;
    int64_t leader_revision;
    TimePoint start_time;
    Core core;
    // Of etcd's table at the last step.
    uint64_t table_number = 0;
    // Decisions wait until the mirror has reached the term's last write.
    int64_t written_revision = 0;
    // Set while the copy of the table is behind: when to write it.
    std::optional<TimePoint> copy_time;
    // The nodes' reports at the start of the term.
    decltype(Reports::nodes) first_reports;
    // Stays true when the reports that showed it expire.
    bool has_heard_from_processes = false;
    // The log's last table, once etcd's has been compared with it.
    std::optional<LoggedTable> logged;
    TimePoint logged_time;
  };
  struct Step {
    EtcdView view;
    LogTermPointer log_term;
    Snapshot snapshot;
  };

  void RunLoop(const std::stop_token& stop_token);
  absl::Status MakeStandbyError() const;

  // Returns nothing while the log cannot take the command, or has yet to confirm it.
  absl::StatusOr<std::optional<v1::CommandResponse>> TryCommand(const v1::CommandHeader& header,
                                                                const CommandFunction& command,
                                                                const EntryEditor& edit_entry,
                                                                bool& has_appended);
  absl::StatusOr<Step> BeginStep() ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  absl::StatusOr<EtcdView> ReadLeaderView() ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Returns whether the log must be read and compared with the processes again.
  bool IsTermOutdated(const Step& step) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Returns whether it has written a table.
  absl::StatusOr<bool> RefillEtcd(const Step& step) ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Return LeaderState.first_entry_check, of the last decision and of `step`.
  absl::Status CheckFirstEntry() const;
  absl::Status CheckFirstEntry(const Step& step) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Fails unless the placement can continue from etcd's table although the log is not open.
  absl::Status CheckEtcdTable(const Step& step) ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Sets `table.log_point`. Returns false if the append is still pending.
  bool AppendTable(const Step& step, internal::LogCommands commands, internal::RoutingTable& table)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  bool ShouldLogPlacement(const Step& step) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  absl::Status FinishStep(Step step, Decision decision) ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Writes if this controller still leads and the table is still that of `view`.
  absl::Status WriteEntries(const EtcdView& view, const std::vector<cluster::EtcdEntry>& entries)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  // Sets the fields that describe this leader. Writes `visible_point` too, unless it is null.
  absl::Status CommitTable(const EtcdView& view, internal::RoutingTable& table,
                           const internal::LogPoint* visible_point = nullptr)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(step_mutex_);
  void PublishState(LeaderStatePointer state, absl::Status wait = absl::OkStatus());

  cluster::Coordinator& coordinator_;
  TaskScheduler& scheduler_;
  const LeaderOptions options_;
  EtcdMirror mirror_;
  Election election_;
  LeaderLog log_;
  ReplacedNodeRemover replaced_node_remover_{scheduler_, options_.probe_addresses};
  VisiblePointWriter visible_point_writer_{coordinator_, mirror_};

  TaskMutex step_mutex_{scheduler_};
  std::optional<Term> term_ ABSL_GUARDED_BY(step_mutex_);
  // The metric counts a refill once the status shows its table in place of a stale copy.
  int unpublished_refill_count_ ABSL_GUARDED_BY(step_mutex_) = 0;

  mutable absl::Mutex state_mutex_;
  const std::unique_ptr<TaskCondition> state_changed_ = scheduler_.CreateCondition();
  LeaderStatePointer state_ ABSL_GUARDED_BY(state_mutex_);
  // Why an elected controller has no state.
  absl::Status wait_ ABSL_GUARDED_BY(state_mutex_);

  WritePacer write_pacer_;
  const std::unique_ptr<Task> task_;
};

}  // namespace lockstep::controller

#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "change_log/writer/log_writer.h"
#include "controller/leader/process_survey.h"
#include "controller/leader/table_refill.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

struct LeaderLogOptions {
  std::string cluster_name = "default";
  LogConnector connect;
  // If set, it must succeed before the first entry of a new log.
  std::function<absl::Status()> check_new_store;
};

// What the leader knows of the log in one term. Immutable.
struct LogTerm {
  int64_t id = 0;
  // OK once `writer` is set. UNAVAILABLE while the log is being opened, and ABORTED while the store
  // fails. DATA_LOSS until a restore, and FAILED_PRECONDITION for the wrong store or etcd.
  absl::Status status = absl::UnavailableError("the leader is reading the change log");
  std::shared_ptr<change_log::LogWriter> writer;
  // As of the last attempt to open the log. Never null.
  change_log::StatePointer opened_state = std::make_shared<const internal::LogState>();
  // The processes' copies of the table, and the highest table number that any has shown.
  std::vector<cluster::TablePointer> tables;
  uint64_t highest_table_number = 0;
  bool has_reached_process = false;
  // Those of the processes that held a lease, and did not answer the survey in time.
  Reports unconfirmed_reports;
  // Of all processes that neither answered the survey nor refused its connection.
  std::vector<std::string> silent_process_names;
};
using LogTermPointer = std::shared_ptr<const LogTerm>;

// Opens the log for each term of a leader, appends its tables, and restores the log. All of that
// runs outside the leader's steps, so that a store that hangs stops no repair. Thread-safe.
class LeaderLog {
 public:
  // The references must outlive this object.
  LeaderLog(cluster::Coordinator& coordinator, const EtcdMirror& mirror, store::Store& store,
            LeaderLogOptions options, std::function<bool()> is_elected);
  ~LeaderLog();

  // Both drop the current writer, and do not block.
  void BeginTerm();
  void EndTerm();
  // Null between terms.
  LogTermPointer GetTerm() const;

  // Starts to append `commands`, and returns the entry's point if it is durable within `timeout`.
  // Requires !IsAppending().
  std::optional<internal::LogPoint> AppendCommands(const LogTerm& term,
                                                   internal::LogCommands commands,
                                                   Duration timeout);
  // Returns whether an append of this term may yet take effect.
  bool IsAppending() const;
  // Until this is true, the writer confirms no end of the log to followers.
  bool HasAppended() const;

  // Implements AdminService.Restore, and begins a new term.
  absl::StatusOr<v1::RestoreResponse> RestoreLog(const v1::RestoreRequest& request);
  bool IsRestoring() const { return is_restoring_; }

 private:
  void RunLoop(const std::stop_token& stop_token);
  void ReplaceTerm(bool has_next) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Requires a term. Returns whether it may not append, because only silent processes were found.
  bool AwaitsSilentProcess() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  // Repeats the survey of such a term, and begins a new one if every process refuses connections.
  void RestartTermIfProcessesStopped(const LogTerm& term);
  void RecordLoss(const LogTerm& term);
  void RunAppend(const LogTerm& term, internal::LogCommands commands,
                 const std::stop_token& stop_token);
  // Fills `term`, and returns its status.
  absl::Status OpenLog(TimePoint start_time, LogTerm& term)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(open_mutex_);
  absl::Status CheckNoLoss(std::span<const Holding> holdings, const internal::LogState& log)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(open_mutex_);
  void WaitForLeaseExpiry(const Survey& survey);
  absl::StatusOr<v1::RestoreResponse> MergeSurvey(const v1::RestoreRequest& request,
                                                  const Survey& survey,
                                                  const internal::LogState& log)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(open_mutex_);

  cluster::Coordinator& coordinator_;
  TaskScheduler& scheduler_ = coordinator_.GetScheduler();
  const EtcdMirror& mirror_;
  const LeaderLogOptions options_;
  const std::function<bool()> is_elected_;
  // For a writer that confirms nothing to followers.
  const change_log::LogWriterOptions writer_options_;

  mutable absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> changed_ = scheduler_.CreateCondition();
  int64_t term_count_ ABSL_GUARDED_BY(mutex_) = 0;
  LogTermPointer term_ ABSL_GUARDED_BY(mutex_);
  // `task_` destroys their writers, which may block.
  std::vector<LogTermPointer> ended_terms_ ABSL_GUARDED_BY(mutex_);
  std::optional<internal::LogCommands> queued_commands_ ABSL_GUARDED_BY(mutex_);
  bool has_appended_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_appending_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<internal::LogPoint> appended_point_ ABSL_GUARDED_BY(mutex_);

  // Held while the log is being opened or restored.
  TaskMutex open_mutex_{scheduler_};
  // The proofs of a loss, by holder. They remain when the holder stops.
  std::map<std::string, Holding> lost_holdings_ ABSL_GUARDED_BY(open_mutex_);
  // The writer that noticed the loss. It holds its latest entries.
  std::shared_ptr<change_log::LogWriter> lost_writer_ ABSL_GUARDED_BY(open_mutex_);

  // By request id. A receipt in the log lacks the number of recovered entries.
  std::map<std::string, v1::RestoreResponse> restore_responses_ ABSL_GUARDED_BY(open_mutex_);
  // Has the omissions of a restore that failed after a merge.
  v1::RestoreResponse unreported_restore_ ABSL_GUARDED_BY(open_mutex_);

  std::atomic<bool> is_restoring_ = false;

  std::unique_ptr<Task> task_;
};

// Returns the receipt that lets a repeated request get its first response.
internal::CommandReceipt MakeReceipt(const v1::CommandHeader& header, uint64_t rollout_id = 0);

// Turns the UNAVAILABLE of a store into ABORTED, because clients take UNAVAILABLE for a standby.
absl::Status MapStoreError(const absl::Status& status);

}  // namespace lockstep::controller

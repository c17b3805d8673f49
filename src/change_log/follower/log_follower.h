#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "change_log/entry.h"
#include "change_log/log_source.h"
#include "common/task_scheduler.h"
#include "lockstep/internal/reports.pb.h"
#include "lockstep/internal/table.pb.h"
#include "store/store.h"

namespace lockstep::change_log {

// At `time`, the log ended at `position`.
struct Confirmation {
  uint64_t position = 0;
  TimePoint time;
  // The leader had long been waiting for the store to take the next entry.
  bool is_append_delayed = false;
};

struct FollowerStatus {
  // Of the entries that the subscriber has received.
  internal::LogHistory history;
  // Since the follower's start, it has reached an end of the log that the leader, the store or a
  // caught-up node confirmed, and has had a table of that log's epoch. Before that, its disk or
  // etcd may be old, and the process answers nothing.
  bool is_caught_up = false;
  // The follower holds entries whose positions others have taken. The process answers nothing.
  bool is_diverged = false;
  // Recent ones, ascending in both fields.
  std::vector<Confirmation> confirmations;
  uint64_t disk_bytes = 0;
  // As in LogReport.
  std::optional<internal::LogPoint> damaged_end;

  bool CanAnswer() const { return is_caught_up && !is_diverged; }
  // Returns the last time at which the log is known to have had no entry after `position`.
  std::optional<TimePoint> FindConfirmationTime(uint64_t position) const;
  // Returns until when the leader counts as waiting for the store, by the last confirmation.
  TimePoint GetAppendDelayEnd() const;
  internal::LogReport MakeReport() const;
};
using FollowerStatusPointer = std::shared_ptr<const FollowerStatus>;

using TakedownReader = std::function<absl::Status(const TakedownVisitor&)>;

// The follower calls these on its own tasks, one at a time, and starts with a reset.
class LogSubscriber {
 public:
  virtual ~LogSubscriber() = default;

  // The next entry follows `history.end`, and not the previous call: the follower has started, has
  // skipped to a checkpoint, or has dropped a merged fork. Item state that was built from earlier
  // calls is valid only if `history` contains its position; ReplayChanges supplies the rest.
  virtual void ResetLog(const internal::LogHistory& /*history*/) {}
  // Precedes ResetLog with the takedowns that build its blocklist from an empty one. Returning an
  // error of `read_takedowns` cancels the reset.
  virtual absl::Status LoadBlocklist(const internal::LogHistory& /*history*/,
                                     const TakedownReader& /*read_takedowns*/) {
    return absl::OkStatus();
  }
  virtual void ApplyEntry(const EntryPointer& /*entry*/) {}
  // Follows each group of the calls above, and each confirmation: several times a second.
  virtual void UpdateLogStatus(const FollowerStatusPointer& /*status*/) {}
};

struct LogFollowerOptions {
  TaskScheduler& scheduler;
  store::Store& store;
  // Holds the process's copy of the newest checkpoint and of recent entries.
  store::Store& local_store;
  std::string cluster_name;
  // Of the process's node; empty for a router.
  std::string node_name;
  std::function<std::shared_ptr<LogSource>(const std::string& address)> connect;
};

// Follows the log through a tree of nodes whose root is the leader, and otherwise through any node
// or the store. It keeps a copy on disk, and serves it to other followers. Thread-safe.
class LogFollower : public LogSource {
 public:
  // Does not block. `subscriber` must outlive StopFollowing.
  static std::shared_ptr<LogFollower> Start(LogFollowerOptions options, LogSubscriber& subscriber);

  // Takes the addresses of the leader and the nodes from `table`. Does no I/O.
  virtual void FollowTable(std::shared_ptr<const internal::RoutingTable> table) = 0;
  // The follower does not become caught up before `position`.
  virtual void RequirePosition(uint64_t position) = 0;
  // On return, the subscriber gets no further call.
  virtual void StopFollowing() = 0;

  // Never null.
  virtual FollowerStatusPointer GetStatus() const = 0;

  // Visits the changes after `position`, up to at least the last entry that the subscriber had been
  // given, or was being given, at the call. Reads memory, else the local disk, the store or a node.
  // If `position` is not below the follower's end, visits nothing and returns that end. It may be
  // called from a method of the subscriber.
  virtual absl::StatusOr<ReplayResult> ReplayChanges(uint64_t position,
                                                     const ChangeVisitor& visitor) = 0;
};

}  // namespace lockstep::change_log

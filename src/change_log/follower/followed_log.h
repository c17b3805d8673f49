#pragma once

#include <atomic>
#include <optional>
#include <span>

#include "change_log/follower/log_tail.h"

namespace lockstep::change_log {

// What a follower has given its subscriber. Its tasks offer what their sources return, in any order
// and with repetitions. Thread-safe.
class FollowedLog {
 public:
  FollowedLog(TaskScheduler& scheduler, LogTail& tail, LogSubscriber& subscriber,
              std::function<uint64_t()> get_disk_bytes)
      : tail_(tail),
        subscriber_(subscriber),
        get_disk_bytes_(std::move(get_disk_bytes)),
        subscriber_mutex_(scheduler) {}

  FollowerStatusPointer GetStatus() const;

  // Continues at the end of the reader's log, unless the follower has moved from `expected_end`.
  absl::Status ResetLog(const LogReader& reader, const internal::LogPoint& expected_end);
  // Skips the entries that the follower has. Fails with DATA_LOSS at one that does not follow.
  absl::Status AppendEntries(std::span<const EntryPointer> entries);
  // The follower has reached the end. Only the leader and the store are authorities, and end a
  // divergence.
  void ConfirmEnd(Confirmation confirmation, bool is_authority);
  void MarkDiverged();
  // The process's disk has entries up to `end` beyond a damaged one. It counts as diverged from a
  // log that lacks them.
  void SetDamagedEnd(const internal::LogPoint& end);
  // Of the process's routing table. It takes effect with the next confirmation.
  void SetTable(uint64_t epoch, const internal::LogPoint& log_point);
  void RequirePosition(uint64_t position) { required_position_ = position; }

 private:
  // Returns whether the table has the epoch of `history`, and comes from an entry of it.
  bool MatchesTable(const internal::LogHistory& history) const;
  void SetDiverged() ABSL_EXCLUSIVE_LOCKS_REQUIRED(subscriber_mutex_);
  void PublishStatus() ABSL_EXCLUSIVE_LOCKS_REQUIRED(subscriber_mutex_);

  LogTail& tail_;
  LogSubscriber& subscriber_;
  const std::function<uint64_t()> get_disk_bytes_;

  std::atomic<uint64_t> required_position_ = 0;
  TaskMutex subscriber_mutex_;
  internal::LogPoint damaged_end_ ABSL_GUARDED_BY(subscriber_mutex_);
  FollowerStatus next_status_ ABSL_GUARDED_BY(subscriber_mutex_);
  mutable absl::Mutex mutex_;
  uint64_t table_epoch_ ABSL_GUARDED_BY(mutex_) = 0;
  internal::LogPoint table_point_ ABSL_GUARDED_BY(mutex_);
  FollowerStatusPointer status_ ABSL_GUARDED_BY(mutex_) = std::make_shared<FollowerStatus>();
};

}  // namespace lockstep::change_log

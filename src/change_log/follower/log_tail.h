#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "absl/synchronization/mutex.h"
#include "change_log/follower/log_follower.h"
#include "change_log/storage/log_store.h"

namespace lockstep::change_log {

// The history of a process's log with its newest entries in memory. It answers ReadLog for the
// leader and for followers. Thread-safe.
class LogTail {
 public:
  // `backing` has the objects that are not in memory. `is_leader`, if set, returns whether the last
  // entry is the end of the log at this moment.
  LogTail(TaskScheduler& scheduler, LogStore backing, std::function<bool()> is_leader = nullptr)
      : scheduler_(scheduler), backing_(std::move(backing)), is_leader_(std::move(is_leader)) {}

  // Drops the entries and the confirmation. The log was read from `checkpoint_position` on.
  void ResetHistory(internal::LogHistory history, uint64_t checkpoint_position = 0);
  // Continues `log`, which `backing` has. Its last entries stay in memory, because no follower may
  // have them yet, and the store may still lose them.
  void ResetToStoredLog(const StoredLog& log);
  // Fails like AdvanceHistory.
  absl::Status AppendEntry(const EntryPointer& entry);
  // `backing` has this checkpoint and the entries from there to `saved_position`.
  void SetBackedRange(uint64_t checkpoint_position, uint64_t saved_position);
  // Sets the checkpoint to read from other sources while `backing` lags. A reset, and an entry that
  // announces a checkpoint, replace it.
  void SetRemoteCheckpointPosition(uint64_t position);
  // Unset while the process has not caught up.
  void SetConfirmation(std::optional<Confirmation> confirmation);
  // For the leader: when it began to store the next entry, or TimePoint::max() if it stores none.
  void SetAppendStartTime(TimePoint time);

  internal::LogHistory GetHistory() const;
  // Returns once the log no longer ends at `end`.
  void WaitForChange(const internal::LogPoint& end, TimePoint deadline,
                     const std::stop_token& stop_token) const;
  // Returns a reader of the current history that tries memory, `backing` and then `fallbacks`. It
  // needs no checkpoint for the changes after `position` if those are in memory.
  LogReader MakeReader(uint64_t position, std::vector<ObjectSource> fallbacks = {}) const;
  // Returns a reader of the current history that starts at the remote checkpoint, and tries memory
  // and then `sources`.
  LogReader MakeRemoteReader(std::vector<ObjectSource> sources) const;
  // Returns the entries in memory. The tail must outlive the result.
  EntryCache MakeCache() const { return std::bind_front(&LogTail::FindEntry, this); }

  absl::StatusOr<internal::ReadLogResponse> ReadLog(const internal::ReadLogRequest& request,
                                                    const std::stop_token& stop_token) const;

 private:
  struct HeldEntry {
    EntryPointer entry;
    uint64_t memory_bytes = 0;
  };

  void HoldEntry(const EntryPointer& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  EntryPointer FindEntry(uint64_t position) const;
  absl::StatusOr<internal::ReadLogResponse> ReadObject(
      const internal::ReadLogRequest& request) const;
  // Returns whether memory has every entry after `position`.
  bool HasEntriesAfter(uint64_t position) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  uint64_t GetCheckpointPosition() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  void DropOldEntries() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  TaskScheduler& scheduler_;
  const LogStore backing_;
  const std::function<bool()> is_leader_;

  mutable absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> changed_ = scheduler_.CreateCondition();
  internal::LogHistory history_ ABSL_GUARDED_BY(mutex_);
  // By position.
  std::map<uint64_t, HeldEntry> entries_ ABSL_GUARDED_BY(mutex_);
  uint64_t entry_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t checkpoint_position_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t remote_checkpoint_position_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t saved_position_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<Confirmation> confirmation_ ABSL_GUARDED_BY(mutex_);
  TimePoint append_start_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::max();
};

}  // namespace lockstep::change_log

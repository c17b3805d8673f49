#pragma once

#include <atomic>
#include <cstdint>

#include "change_log/storage/log_store.h"

namespace lockstep::change_log {

// A follower's copy of the log on its own disk: one checkpoint, and the entries after it. With it
// the process restarts without the store, and can give a restored store what that has lost. One
// task calls LoadCopy, DiscardCopy and SaveEntries; the other methods are thread-safe.
class LogMirror {
 public:
  LogMirror(TaskScheduler& scheduler, store::Store& local_store, const std::string& cluster_name)
      : local_store_(local_store), store_(scheduler, local_store, cluster_name) {}

  // Returns a reader of the intact start of the copy, after replacing its damaged objects by those
  // of `remote_store`. Call it first.
  LogReader LoadCopy(const LogStore& remote_store);
  // The next SaveEntries starts from nothing.
  void DiscardCopy() { is_valid_ = false; }
  // Makes the copy that of `reader`. It skips to the reader's checkpoint, unless the entries before
  // that are in memory.
  absl::Status SaveEntries(const LogReader& reader, const std::stop_token& stop_token);
  // Replaces saved entries by the reader's checkpoint, if that is newer and they reach it. That can
  // take long, and SaveEntries continues meanwhile. Also repairs the current checkpoint, if a read
  // has found it damaged.
  absl::Status ReplaceEntries(const LogReader& reader);

  // Returns the result of DescribeDamagedCopy, or null. While there is one, the copy is not
  // changed. It ends once SaveEntries gets a log that has or has merged its entries.
  std::shared_ptr<const internal::ReadLogResponse> GetDamagedCopy() const;

  const LogStore& GetStore() const { return store_; }
  uint64_t GetCheckpointPosition() const { return checkpoint_position_; }
  internal::LogPoint GetEnd() const;
  uint64_t GetSizeBytes() const { return size_bytes_; }

 private:
  void SetEnd(const internal::LogPoint& end);
  void SetDamagedCopy(std::optional<internal::ReadLogResponse> copy);
  absl::Status RepairObject(const StoredHistory& log, const LogStore& remote_store) const;
  absl::Status DeleteCopy();
  absl::Status MoveToCheckpoint(const LogReader& reader)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(deletion_mutex_);
  absl::Status MeasureCopy();

  store::Store& local_store_;
  const LogStore store_;
  bool is_valid_ = false;
  // Held by each step that deletes objects.
  TaskMutex deletion_mutex_{store_.GetScheduler()};
  // The checkpoint needs a repair.
  bool is_damaged_ ABSL_GUARDED_BY(deletion_mutex_) = false;
  std::atomic<uint64_t> checkpoint_position_ = 0;
  std::atomic<uint64_t> size_bytes_ = 0;
  mutable absl::Mutex end_mutex_;
  internal::LogPoint end_ ABSL_GUARDED_BY(end_mutex_);
  std::shared_ptr<const internal::ReadLogResponse> damaged_copy_ ABSL_GUARDED_BY(end_mutex_);
};

}  // namespace lockstep::change_log

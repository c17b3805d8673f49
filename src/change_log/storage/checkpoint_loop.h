#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "change_log/storage/log_store.h"

namespace lockstep::change_log {

// What a CheckpointLoop needs from the writer of the log.
class CheckpointedLog {
 public:
  virtual ~CheckpointedLog() = default;

  // Returns the result of LogFold::StartCheckpoint once a checkpoint is due, or nothing at
  // `deadline`. With `is_required`, one is due whatever the number of new entries.
  virtual std::optional<internal::LogCheckpoint> WaitForCheckpoint(
      bool is_required, TimePoint deadline, const std::stop_token& stop_token) = 0;
  // Fails if the store may have lost an entry that the writer has appended.
  virtual absl::Status CheckStoredEntries() = 0;
  // Ends the writer if the store has lost one of the entries after `checkpoint_position`.
  virtual void CheckForGap(uint64_t checkpoint_position) = 0;
  virtual void AnnounceCheckpoint(uint64_t position, const std::stop_token& stop_token) = 0;
};

// The leader's task that writes checkpoints. It repairs a damaged one from the copies of other
// processes, or replaces it by one from an older checkpoint. The references must outlive it.
class CheckpointLoop {
 public:
  // `list_copies` may be null.
  CheckpointLoop(TaskScheduler& scheduler, const LogStore& store, CheckpointedLog& log,
                 EntryCache cache, SourceLister list_copies)
      : scheduler_(scheduler),
        store_(store),
        log_(log),
        cache_(std::move(cache)),
        list_copies_(std::move(list_copies)) {}

  // The log has `history`, and starts at `checkpoint`.
  void Start(internal::LogCheckpoint checkpoint, const internal::LogHistory& history);
  void Stop() { task_.reset(); }

  // See LogWriter::GetCheckpointDamage. Thread-safe.
  absl::Status GetDamage() const;

 private:
  void RunLoop(const std::stop_token& stop_token);
  // Records whether `previous_` is damaged, and fails if it is.
  absl::Status CheckPrevious();
  // Returns `previous_` if it can be repaired, and otherwise the newest intact checkpoint.
  absl::StatusOr<internal::LogCheckpoint> RepairPrevious(const LogReader& reader) const;
  absl::Status WriteNextCheckpoint(internal::LogCheckpoint started,
                                   const std::stop_token& stop_token);

  TaskScheduler& scheduler_;
  const LogStore& store_;
  CheckpointedLog& log_;
  const EntryCache cache_;
  const SourceLister list_copies_;
  // The base of the next checkpoint.
  internal::LogCheckpoint previous_;
  // The log has announced a checkpoint that is not intact in the store.
  bool is_required_ = false;

  mutable absl::Mutex mutex_;
  absl::Status damage_ ABSL_GUARDED_BY(mutex_);

  std::unique_ptr<Task> task_;
};

}  // namespace lockstep::change_log

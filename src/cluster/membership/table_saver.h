#pragma once

#include <functional>
#include <memory>

#include "cluster/table.h"
#include "common/status.h"
#include "common/task_scheduler.h"

namespace lockstep::cluster {

// Writes the last submitted table in its own task, and retries until a write succeeds, so that a
// disk that is full or hangs delays no table for long. Destruction attempts the pending write.
// Thread-safe.
class TableSaver {
 public:
  using SaveFunction = std::function<absl::Status(const internal::RoutingTable&)>;

  // `scheduler` must outlive the saver.
  TableSaver(TaskScheduler& scheduler, SaveFunction save_table);

  // Returns once a write of `table` has ended, or the write in progress has lasted 1 s.
  void SaveNow(TablePointer table);
  // Does not block.
  void SaveLater(TablePointer table, Duration delay);

 private:
  void SubmitTable(TablePointer table, TimePoint due_time) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunLoop(const std::stop_token& stop_token);

  TaskScheduler& scheduler_;
  const SaveFunction save_table_;

  absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> changed_ = scheduler_.CreateCondition();
  TablePointer pending_table_ ABSL_GUARDED_BY(mutex_);
  TimePoint due_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::max();
  uint64_t submitted_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The value of `submitted_count_` at the start of the last write that has ended.
  uint64_t attempted_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // Of the write in progress, if any.
  TimePoint write_start_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::max();
  TimePoint write_end_time_ ABSL_GUARDED_BY(mutex_);

  const std::unique_ptr<Task> task_;
};

}  // namespace lockstep::cluster

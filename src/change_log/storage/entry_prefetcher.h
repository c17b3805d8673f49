#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "change_log/entry.h"
#include "common/task_scheduler.h"

namespace lockstep::change_log {

// Reads ascending entries ahead of their use, in bounded memory: a large entry is read only when it
// is requested. Not thread-safe.
class EntryPrefetcher {
 public:
  // Is called concurrently. Fails with OUT_OF_RANGE if the entry is larger than `max_size_bytes`.
  using ReadFunction =
      std::function<absl::StatusOr<EntryPointer>(uint64_t position, uint64_t max_size_bytes)>;

  EntryPrefetcher(TaskScheduler& scheduler, ReadFunction read_entry, uint64_t last_position)
      : scheduler_(scheduler), read_entry_(std::move(read_entry)), last_position_(last_position) {}

  // `position` is above that of the previous call, and at most `last_position`.
  absl::StatusOr<EntryPointer> ReadEntry(uint64_t position);

 private:
  // Reads the positions that are congruent to its index. Its task lasts as long as the prefetcher.
  struct Worker {
    absl::Mutex mutex;
    std::unique_ptr<TaskCondition> changed;
    uint64_t position ABSL_GUARDED_BY(mutex) = 0;
    std::optional<absl::StatusOr<EntryPointer>> result ABSL_GUARDED_BY(mutex);
    std::unique_ptr<Task> task;
  };

  void StartRead(uint64_t position);
  void RunWorker(Worker& worker, const std::stop_token& stop_token) const;
  absl::StatusOr<EntryPointer> WaitForResult(uint64_t position);

  TaskScheduler& scheduler_;
  const ReadFunction read_entry_;
  const uint64_t last_position_;
  uint64_t last_started_position_ = 0;
  std::array<Worker, 32> workers_;
};

}  // namespace lockstep::change_log

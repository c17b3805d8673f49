#include "change_log/storage/concurrent_calls.h"

#include <algorithm>
#include <vector>

namespace lockstep::change_log {

absl::Status CallConcurrently(TaskScheduler& scheduler, size_t count,
                              absl::FunctionRef<absl::Status(size_t index)> function,
                              size_t max_task_count) {
  std::vector<absl::Status> statuses(std::min(count, max_task_count));
  const auto call_function = [&](size_t first_index, const std::stop_token&) {
    for (size_t i = first_index; i < count && statuses[first_index].ok(); i += max_task_count) {
      statuses[first_index] = function(i);
    }
  };
  std::vector<std::unique_ptr<Task>> tasks;
  for (size_t i = 1; i < statuses.size(); ++i) {
    tasks.push_back(scheduler.StartTask("log-io", std::bind_front(call_function, i)));
  }
  call_function(0, {});
  tasks.clear();
  for (const absl::Status& status : statuses) LOCKSTEP_RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

}  // namespace lockstep::change_log

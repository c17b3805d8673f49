#pragma once

#include <cstddef>

#include "absl/functional/function_ref.h"
#include "common/status.h"
#include "common/task_scheduler.h"

namespace lockstep::change_log {

// Calls `function` with each index below `count`, on enough tasks to hide the latency of a store.
// A task ends at its first error, and one such error is returned.
absl::Status CallConcurrently(TaskScheduler& scheduler, size_t count,
                              absl::FunctionRef<absl::Status(size_t index)> function,
                              size_t max_task_count = 16);

}  // namespace lockstep::change_log

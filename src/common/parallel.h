#pragma once

#include <cstddef>
#include <functional>
#include <limits>

#include "common/status.h"

namespace lockstep {

// Runs `task` for the indexes below `count` on the oneTBB threads, at most `max_concurrency` at a
// time. Starts no task after an error, and returns the error of the lowest index, so that the
// result does not depend on timing.
absl::Status RunInParallel(size_t count, const std::function<absl::Status(size_t index)>& task,
                           size_t max_concurrency = std::numeric_limits<size_t>::max());

// Like RunInParallel, on `thread_count` threads of its own, for tasks that wait for the network.
absl::Status RunOnThreads(size_t count, const std::function<absl::Status(size_t index)>& task,
                          size_t thread_count);

}  // namespace lockstep

#include "common/parallel.h"

#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/partitioner.h>
#include <oneapi/tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <vector>

namespace lockstep {

absl::Status RunInParallel(size_t count, const std::function<absl::Status(size_t index)>& task,
                           size_t max_concurrency) {
  std::vector<absl::Status> statuses(count);
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&](size_t /*worker*/) {
    for (size_t index = next_index++; index < count; index = next_index++) {
      // Without isolation, a thread that waits inside a task could start another worker on top of
      // it, and the first task would hold its memory until that worker ran out of indexes.
      statuses[index] = tbb::this_task_arena::isolate([&] { return task(index); });
      if (!statuses[index].ok()) next_index = count;
    }
  };
  const size_t worker_count = std::min<size_t>(std::max<size_t>(max_concurrency, 1),
                                               tbb::this_task_arena::max_concurrency());
  tbb::parallel_for(size_t{0}, worker_count, run_tasks, tbb::simple_partitioner());
  for (const absl::Status& status : statuses) LOCKSTEP_RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

}  // namespace lockstep

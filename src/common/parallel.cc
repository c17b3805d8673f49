#include "common/parallel.h"

#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/partitioner.h>
#include <oneapi/tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace lockstep {
namespace {

// `run_workers` calls its argument concurrently, and returns when all calls have.
absl::Status RunTasks(size_t count, const std::function<absl::Status(size_t index)>& task,
                      const std::function<void(const std::function<void()>&)>& run_workers) {
  std::vector<absl::Status> statuses(count);
  std::atomic<size_t> next_index = 0;
  run_workers([&] {
    for (size_t index = next_index++; index < count; index = next_index++) {
      statuses[index] = task(index);
      if (!statuses[index].ok()) next_index = count;
    }
  });
  for (const absl::Status& status : statuses) LOCKSTEP_RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

}  // namespace

absl::Status RunInParallel(size_t count, const std::function<absl::Status(size_t index)>& task,
                           size_t max_concurrency) {
  // Without isolation, a thread that waits inside a task could start another worker on top of
  // it, and the first task would hold its memory until that worker ran out of indexes.
  const auto run_isolated = [&](size_t index) {
    return tbb::this_task_arena::isolate([&] { return task(index); });
  };
  const size_t worker_count = std::min<size_t>(std::max<size_t>(max_concurrency, 1),
                                               tbb::this_task_arena::max_concurrency());
  return RunTasks(count, run_isolated, [&](const std::function<void()>& run_worker) {
    tbb::parallel_for(
        size_t{0}, worker_count, [&](size_t /*worker*/) { run_worker(); },
        tbb::simple_partitioner());
  });
}

absl::Status RunOnThreads(size_t count, const std::function<absl::Status(size_t index)>& task,
                          size_t thread_count) {
  return RunTasks(count, task, [&](const std::function<void()>& run_worker) {
    std::vector<std::jthread> threads;
    for (size_t started = 1; started < std::min(count, thread_count); ++started)
      threads.emplace_back(run_worker);
    run_worker();
  });
}

}  // namespace lockstep

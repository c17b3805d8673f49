#include "node/serving/scheduling/search_scheduler.h"

#include <algorithm>

#include "common/process.h"

namespace lockstep::node {
namespace {

using namespace std::chrono_literals;

// For this long after an ordinary sub-query, bulk work takes half of the threads. Priority alone
// does not protect a CPU quota or the memory bandwidth.
constexpr Duration kSharingHoldTime = 1s;

// An event loop has the kernel's default slice, which is shorter, so it preempts a search at once.
void InitializeOrdinaryThread() {
  SetThreadName("search");
  SetThreadScheduling({.time_slice = 5ms});
}

// It gets a quarter of a contended core, so that bulk work still meets its deadlines.
void InitializeBulkThread() {
  SetThreadName("search-bulk");
  SetThreadScheduling({.nice_increment = 5, .time_slice = 10ms});
}

// The cost of an exact search is that of its shards, whatever the request.
bool HasCostLimit(const SearchTask& task) {
  return !task.GetSearchTraits().scans_all_rows && !task.query.has_item_query();
}

}  // namespace

SearchScheduler::SearchScheduler(size_t thread_count, const FaultInjector& faults,
                                 CircularScan::Callback on_finished)
    : thread_count_(thread_count),
      on_finished_(std::move(on_finished)),
      // Unbound, the kernel queues two threads on one core while others are idle. See
      // journal/circular-scan.md.
      ordinary_scan_({thread_count, InitializeOrdinaryThread,
                      std::bind_front(&SearchScheduler::DeliverOrdinaryTasks, this),
                      /*binds_cores=*/true},
                     faults),
      bulk_scan_({thread_count, InitializeBulkThread, on_finished_}, faults) {}

void SearchScheduler::SubmitTasks(std::vector<TaskPointer>& tasks, TimePoint now) {
  std::vector<TaskPointer> ordinary_tasks;
  std::vector<TaskPointer> bulk_tasks;
  for (TaskPointer& task : tasks) {
    if (task->IsFinished()) continue;
    const bool is_ordinary = !task->query.is_bulk() && !task->is_costly;
    task->max_cost =
        is_ordinary && HasCostLimit(*task)
            ? GetCostLimit(*task).GetMaxCost(task->target->shards.size()) * task->CountVectors()
            : UINT64_MAX;
    std::vector<TaskPointer>& scan_tasks = is_ordinary ? ordinary_tasks : bulk_tasks;
    scan_tasks.reserve(tasks.size());
    scan_tasks.push_back(std::move(task));
  }
  if (!ordinary_tasks.empty()) {
    last_ordinary_time_ = now;
    ordinary_scan_.SubmitTasks(ordinary_tasks, now);
    std::ranges::move(ordinary_tasks, std::back_inserter(tasks));
  }
  if (!bulk_tasks.empty()) {
    const bool is_shared = now < last_ordinary_time_.load() + kSharingHoldTime;
    bulk_scan_.LimitThreadCount(is_shared ? thread_count_ / 2 : thread_count_);
    bulk_scan_.SubmitTasks(bulk_tasks, now);
    std::ranges::move(bulk_tasks, std::back_inserter(tasks));
  }
  std::erase(tasks, nullptr);
}

CostLimit& SearchScheduler::GetCostLimit(const SearchTask& task) {
  return cost_limits_.GetLimit(task.target->version->loaded->manifest.space());
}

void SearchScheduler::DeliverOrdinaryTasks(std::vector<TaskPointer> tasks) {
  for (const TaskPointer& task : tasks) {
    task->is_costly = !task->IsFinished();
    if (!HasCostLimit(*task) || (!task->is_costly && task->code != internal::SUB_REPLY_CODE_OK))
      continue;
    const uint64_t cost =
        task->is_costly ? task->cost : task->result.GetCost() + task->GetHitCost();
    GetCostLimit(*task).RecordSearch({.cost = cost / task->CountVectors(),
                                      .shard_count = task->target->shards.size(),
                                      .hit_limit = std::max(task->query.k(), task->query.limit()),
                                      .has_filter = task->query.has_filter()});
  }
  on_finished_(std::move(tasks));
}

}  // namespace lockstep::node

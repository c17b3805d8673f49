#include "node/serving/search_pool.h"

#include <unistd.h>

#include <algorithm>

#include "absl/memory/memory.h"
#include "common/process.h"

namespace lockstep::node {
namespace {

// A smaller part would take less time than the wake-up of its thread.
constexpr uint64_t kMinPartScanBytes = 1 << 20;
constexpr size_t kMaxQueuedBytes = 256 << 20;
// A quarter of a contended core: ordinary threads preempt bulk work, which still meets its
// deadlines.
constexpr int kBulkNiceIncrement = 5;
// For this long after an ordinary sub-query, bulk work takes half of the threads. Priority alone
// does not protect a CPU quota or the memory bandwidth.
constexpr Duration kSharingHoldTime = std::chrono::seconds(1);

// A batch that one thread searches is answered as a whole, so its size is limited by time once it
// shares most of its reads.
size_t LimitBatchSize(size_t batch_size, const AdmissionControl& admission) {
  constexpr Duration kMaxBatchTime = std::chrono::milliseconds(6);
  constexpr size_t kEfficientBatchSize = 16;
  const size_t timely_size = kMaxBatchTime / std::max(admission.EstimateTaskTime(), Duration(1));
  return std::clamp<size_t>(batch_size, 1, std::max(timely_size, kEfficientBatchSize));
}

size_t GetTaskBytes(const SearchTask& task) { return task.query.ByteSizeLong(); }

// Divides the shards of `tasks` into at most `max_part_count` masks of about equal work.
std::vector<std::vector<bool>> SplitShards(std::span<const TaskPointer> tasks,
                                           size_t max_part_count) {
  const size_t shard_count = tasks.front()->version->replicas.size();
  std::vector<std::pair<uint64_t, uint32_t>> shard_loads(shard_count);
  uint64_t scan_bytes = 0;
  for (const TaskPointer& task : tasks) {
    scan_bytes += CountScanBytes(*task);
    for (const uint32_t shard : task->query.shards()) {
      shard_loads[shard].first += 1 + task->snapshot->shards[shard]->stored_row_count;
      shard_loads[shard].second = shard;
    }
  }
  std::erase_if(shard_loads, [](const auto& load) { return load.first == 0; });
  const size_t part_count =
      std::min({max_part_count, shard_loads.size(), 1 + scan_bytes / kMinPartScanBytes});
  std::ranges::sort(shard_loads, std::greater());
  std::vector masks(part_count, std::vector<bool>(shard_count));
  std::vector<uint64_t> part_loads(part_count);
  for (const auto& [load, shard] : shard_loads) {
    const auto lightest = std::ranges::min_element(part_loads);
    *lightest += load;
    masks[lightest - part_loads.begin()][shard] = true;
  }
  return masks;
}

}  // namespace

struct SearchPool::Batch {
  std::vector<TaskPointer> tasks;
  // The number of tasks per part.
  double task_share = 0;
  TimePoint start_time;
  size_t part_count = 0;
  // Also guards the tasks' outcomes.
  absl::Mutex mutex;
  size_t finished_part_count ABSL_GUARDED_BY(mutex) = 0;
};

SearchPool::SearchPool(size_t thread_count, const FaultInjector& faults,
                       const Callback& on_finished)
    : SearchPool(thread_count, faults, on_finished,
                 absl::WrapUnique(new SearchPool(thread_count, faults, on_finished, nullptr))) {}

SearchPool::SearchPool(size_t thread_count, const FaultInjector& faults, Callback on_finished,
                       std::unique_ptr<SearchPool> bulk_pool)
    : thread_count_(thread_count),
      faults_(faults),
      on_finished_(std::move(on_finished)),
      bulk_pool_(std::move(bulk_pool)),
      admission_(thread_count) {
  for (size_t i = 0; i < thread_count; ++i) threads_.emplace_back([this] { RunThread(); });
}

SearchPool::~SearchPool() {
  {
    const absl::MutexLock lock(&mutex_);
    stopping_ = true;
  }
  work_available_.SignalAll();
}

void SearchPool::SubmitTasks(std::vector<TaskPointer>& tasks, TimePoint now) {
  const auto is_ordinary = [](const TaskPointer& task) { return !task->query.is_bulk(); };
  const auto bulk_begin = std::ranges::all_of(tasks, is_ordinary)
                              ? tasks.end()
                              : std::ranges::stable_partition(tasks, is_ordinary).begin();
  EnqueueTasks({tasks.begin(), bulk_begin}, now);
  bulk_pool_->EnqueueTasks({bulk_begin, tasks.end()}, now);
  std::erase(tasks, nullptr);
}

void SearchPool::EnqueueTasks(std::span<TaskPointer> tasks, TimePoint now) {
  if (tasks.empty()) return;
  {
    const absl::MutexLock lock(&mutex_);
    if (!bulk_pool_) {
      const TimePoint use_time = tasks.front()->version->loaded->last_ordinary_use_time;
      const bool is_shared = now < use_time + kSharingHoldTime;
      max_busy_thread_count_ = is_shared ? std::max<size_t>(1, thread_count_ / 2) : thread_count_;
    }
    for (TaskPointer& task : tasks) {
      const size_t min_length = task->version->loaded->GetSearchTraits().min_queue_length;
      if (queued_bytes_ < kMaxQueuedBytes &&
          admission_.AdmitTask(queue_.size(), min_length, task->deadline - now, now)) {
        queued_bytes_ += GetTaskBytes(*task);
        queue_.push_back(std::move(task));
      } else {
        task->code = internal::SUB_REPLY_CODE_OVERLOADED;
      }
    }
    UpdateQueueDelay(now);
  }
  work_available_.Signal();
}

// Measured, because an estimate from a few slow searches would make the routers shed queries.
void SearchPool::UpdateQueueDelay(TimePoint now) {
  const TimePoint oldest_time = queue_.empty() ? now : std::min(now, queue_.front()->receive_time);
  queue_delay_.store(now - oldest_time, std::memory_order_relaxed);
}

bool SearchPool::HasRunnableWork() const {
  return busy_thread_count_ < max_busy_thread_count_ && !(parts_.empty() && queue_.empty());
}

void SearchPool::RunThread() {
  SetThreadName(bulk_pool_ ? "search" : "search-bulk");
  if (!bulk_pool_) std::ignore = nice(kBulkNiceIncrement);
  TaskSearcher searcher(faults_);
  const absl::MutexLock lock(&mutex_);
  while (true) {
    while (!stopping_ && !HasRunnableWork()) work_available_.Wait(&mutex_);
    if (stopping_) return;
    ++busy_thread_count_;
    const TimePoint start_time = Clock::now();
    std::vector<TaskPointer> abandoned_tasks;
    if (parts_.empty()) abandoned_tasks = FormBatch(start_time);
    Part part;
    if (!parts_.empty()) {
      part = std::move(parts_.front());
      parts_.pop_front();
    }
    const bool work_remains = HasRunnableWork();
    mutex_.Unlock();
    // Each thread wakes at most one other, so that no more threads wake than there are parts to
    // search.
    if (work_remains) work_available_.Signal();
    if (!abandoned_tasks.empty()) on_finished_(std::move(abandoned_tasks));
    if (part.batch) SearchPart(part, searcher);
    const Duration busy_time = Clock::now() - start_time;
    mutex_.Lock();
    --busy_thread_count_;
    if (part.batch) admission_.RecordSearch(part.batch->task_share, busy_time);
  }
}

std::vector<TaskPointer> SearchPool::FormBatch(TimePoint now) {
  const LoadedVersion* version = queue_.front()->version->loaded.get();
  const manifest::SearchTraits traits = version->GetSearchTraits();
  const bool is_split = traits.scans_all_rows;
  const size_t max_batch_size =
      is_split ? traits.max_batch_size
               : std::min(traits.max_batch_size,
                          LimitBatchSize(queue_.size() / thread_count_, admission_));
  auto batch = std::make_shared<Batch>();
  std::vector<TaskPointer> abandoned_tasks;
  auto scan_end = queue_.begin();
  for (; scan_end != queue_.end() && batch->tasks.size() < max_batch_size; ++scan_end) {
    TaskPointer& task = *scan_end;
    if (task->version->loaded.get() != version) continue;
    queued_bytes_ -= GetTaskBytes(*task);
    (FinishIfAbandoned(*task, now) ? abandoned_tasks : batch->tasks).push_back(std::move(task));
  }
  queue_.erase(std::remove(queue_.begin(), scan_end, nullptr), scan_end);
  UpdateQueueDelay(now);
  if (batch->tasks.empty()) return abandoned_tasks;
  batch_counter_.Increment();
  task_counter_.Increment(batch->tasks.size());

  // Splitting adds work, because parts share no score threshold, so waiting batches reduce the
  // number of parts.
  const size_t max_part_count = is_split ? thread_count_ / (1 + queue_.size() / max_batch_size) : 1;
  std::vector<std::vector<bool>> masks(1);
  if (max_part_count > 1) masks = SplitShards(batch->tasks, max_part_count);
  batch->start_time = now;
  batch->part_count = masks.size();
  batch->task_share = static_cast<double>(batch->tasks.size()) / masks.size();
  for (std::vector<bool>& mask : masks) parts_.push_back({batch, std::move(mask)});
  return abandoned_tasks;
}

void SearchPool::SearchPart(const Part& part, TaskSearcher& searcher) {
  Batch& batch = *part.batch;
  auto results = searcher.SearchTasks(batch.tasks, part.shard_mask);
  {
    const absl::MutexLock lock(&batch.mutex);
    for (size_t i = 0; i < results.size(); ++i) MergeResult(std::move(results[i]), *batch.tasks[i]);
    if (++batch.finished_part_count < batch.part_count) return;
  }
  RecordSearchTimes(batch.tasks, batch.start_time, Clock::now());
  on_finished_(std::move(batch.tasks));
}

}  // namespace lockstep::node

#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "common/metrics.h"
#include "node/core/admission_control.h"
#include "node/serving/search_task.h"

namespace lockstep::node {

// The threads that run long searches, and the short ones for which a connection's own thread had no
// time. A thread takes what has accumulated as one batch and never waits for more. An exact batch
// is split by segment among the threads, so that it reads each segment once.
//
// Bulk sub-queries have their own queue and threads, which the kernel runs at a lower priority. An
// ordinary sub-query therefore never waits for a bulk batch, and is never shed for one.
// Thread-safe.
class SearchPool {
 public:
  // Receives finished tasks, and those that stopped at their scan budget, on a pool thread.
  using Callback = std::function<void(std::vector<TaskPointer>)>;

  SearchPool(size_t thread_count, const FaultInjector& faults, const Callback& on_finished);
  // Discards the queued tasks.
  ~SearchPool();

  // Takes the admitted tasks out of `tasks`. Those that remain are finished as OVERLOADED.
  void SubmitTasks(std::vector<TaskPointer>& tasks, TimePoint now);

  // The age of the oldest queued ordinary task when the queue last changed.
  Duration GetQueueDelay() const { return queue_delay_.load(std::memory_order_relaxed); }

  bool HasBacklog() const { return GetQueueDelay() > Duration::zero(); }

 private:
  struct Batch;
  struct Part {
    std::shared_ptr<Batch> batch;
    // Empty for all shards.
    std::vector<bool> shard_mask;
  };

  // The pool for bulk tasks has no `bulk_pool`.
  SearchPool(size_t thread_count, const FaultInjector& faults, Callback on_finished,
             std::unique_ptr<SearchPool> bulk_pool);

  void EnqueueTasks(std::span<TaskPointer> tasks, TimePoint now);
  void UpdateQueueDelay(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns whether there is work that one more thread may take.
  bool HasRunnableWork() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  void RunThread();
  // Moves a batch from `queue_` to `parts_`, and returns the abandoned tasks.
  std::vector<TaskPointer> FormBatch(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SearchPart(const Part& part, TaskSearcher& searcher);

  const size_t thread_count_;
  const FaultInjector& faults_;
  const Callback on_finished_;
  const std::unique_ptr<SearchPool> bulk_pool_;
  std::atomic<Duration> queue_delay_{};
  prometheus::Counter& batch_counter_ =
      GetCounter("lockstep_node_pool_batches_total", "Batches that the search pool ran.");
  prometheus::Counter& task_counter_ = GetCounter("lockstep_node_pool_sub_queries_total",
                                                  "Sub-queries in the search pool's batches.");

  absl::Mutex mutex_;
  absl::CondVar work_available_;
  AdmissionControl admission_ ABSL_GUARDED_BY(mutex_);
  std::deque<TaskPointer> queue_ ABSL_GUARDED_BY(mutex_);
  size_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::deque<Part> parts_ ABSL_GUARDED_BY(mutex_);
  size_t busy_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // Below `thread_count_` only in the bulk pool, while ordinary sub-queries arrive.
  size_t max_busy_thread_count_ ABSL_GUARDED_BY(mutex_) = thread_count_;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_;
};

}  // namespace lockstep::node

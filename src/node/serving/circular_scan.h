#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "node/core/admission_control.h"
#include "node/fault_injector.h"
#include "node/serving/search_task.h"

namespace lockstep::node {

// Sums since the start of a scan.
struct ScanTotals {
  Duration cpu_time{};
  double step_seconds = 0;
  // The same with each step weighted by the number of tasks in the scan.
  double task_seconds = 0;
};

// Runs searches on a set of threads, so that concurrent ones share the reads of the index. The
// threads sweep over the partitions with one cursor. The tasks of one submission form a cohort,
// which joins at the cursor and leaves after one revolution. A thread takes one short step at a
// time, and waits for no other thread.
//
// Only as many threads run as keep a revolution within kRevolutionTime. More threads would lower
// the latency a little, but share fewer reads, and so occupy every core at a fraction of the
// capacity. See journal/circular-scan.md. Thread-safe.
class CircularScan {
 public:
  static constexpr Duration kRevolutionTime = std::chrono::milliseconds(3);
  // Further cohorts queue. More searches per revolution would hardly lower the cost of each.
  static constexpr Duration kMaxRevolutionTime = std::chrono::milliseconds(8);
  static constexpr size_t kMaxCohortSize = 1024;

  // Receives, on a search thread, the tasks of a cohort that have finished or whose next pass would
  // exceed their `max_cost`. Tasks that need another pass follow in a later call.
  using Callback = std::function<void(std::vector<TaskPointer>)>;

  struct Options {
    size_t thread_count = 1;
    // Runs first on each thread.
    std::function<void()> initialize_thread;
    Callback on_finished;
  };

  // `faults` outlives the scan.
  CircularScan(Options options, const FaultInjector& faults);
  // Discards the unfinished tasks.
  ~CircularScan();

  // Takes the admitted `tasks`, and leaves nulls. The others are finished as OVERLOADED.
  void SubmitTasks(std::span<TaskPointer> tasks, TimePoint now);

  void LimitThreadCount(size_t thread_count);

  ScanTotals GetTotals();

  // How long the oldest cohort that could not join had waited when the queue last changed.
  Duration GetQueueDelay() const { return queue_delay_.load(std::memory_order_relaxed); }

 private:
  enum class Phase : uint8_t { kStart, kScan, kFinish };
  struct Cohort;
  struct Step;
  struct IdleThread;

  void RunThread();
  size_t GetMaxActiveCount(const SearchTask& task) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  void ActivateCohorts(TimePoint now, size_t min_cohort_count = 0)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  TimePoint GetOverdueTime() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  size_t CountNeededThreads(TimePoint now) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  // Returns false if there is no step, or if enough threads are running.
  bool TakeStep(TimePoint now, Step& step) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool TakeTaskStep(Phase phase, size_t step_count, Step& step)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool TakeScanStep(size_t step_count, Step& step) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunStep(Step& step, index::SearchScratch& scratch) const;
  // Returns the tasks for the callback.
  std::vector<TaskPointer> CompleteStep(const Step& step, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::vector<TaskPointer> StartPass(Cohort& cohort, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void WakeThread(TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void WaitForWork(IdleThread& thread, TimePoint now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Options options_;
  const FaultInjector& faults_;
  std::atomic<Duration> queue_delay_{};

  absl::Mutex mutex_;
  AdmissionControl admission_ ABSL_GUARDED_BY(mutex_);
  std::list<Cohort> queued_cohorts_ ABSL_GUARDED_BY(mutex_);
  size_t queued_task_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // In the order of their `pass_start_time`.
  std::list<Cohort> active_cohorts_ ABSL_GUARDED_BY(mutex_);
  size_t active_task_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The next partition.
  size_t cursor_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::unique_ptr<index::QuerySearch>> free_searches_ ABSL_GUARDED_BY(mutex_);
  // Of the steps since the last call of AdmissionControl::RecordSearch.
  Duration unrecorded_time_ ABSL_GUARDED_BY(mutex_){};
  ScanTotals totals_ ABSL_GUARDED_BY(mutex_);
  size_t max_thread_count_ ABSL_GUARDED_BY(mutex_) = options_.thread_count;
  size_t running_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t waking_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // The last has the warmest caches, and wakes first.
  std::deque<IdleThread*> idle_threads_ ABSL_GUARDED_BY(mutex_);
  // An idle thread wakes at GetOverdueTime, in case the running ones are stalled or in long steps.
  bool has_timer_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_;
};

}  // namespace lockstep::node

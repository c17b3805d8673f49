#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <span>
#include <vector>

#include "common/spinning_mutex.h"
#include "node/core/admission_control.h"
#include "node/core/cost_limit.h"
#include "node/fault_injector.h"
#include "node/serving/scheduling/core_binding.h"
#include "node/serving/search/search_task.h"

namespace lockstep::node {

// Sums since the start of a scan.
struct ScanTotals {
  // Of all threads: on a core, and waiting for one.
  Duration cpu_time{};
  Duration run_queue_time{};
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
  // Applies to the second half of the threads, since a busy node gains more from sharing.
  static constexpr Duration kBusyRevolutionTime = std::chrono::milliseconds(6);
  // Further cohorts queue, and routers shed load by that delay. While a scan of `ivf` lists is
  // small, they join instead, up to twice this time, which is as fast and shares more reads. The
  // time that they add to a revolution is reported as queue time.
  static constexpr Duration kMaxRevolutionTime = std::chrono::milliseconds(8);
  static constexpr size_t kMaxCohortSize = 1024;

  // Receives, on a search thread, the tasks of a cohort that have finished or whose next pass would
  // exceed the limit that ScanCosts derives from their `max_cost`. Tasks that need another pass
  // follow in a later call.
  using Callback = std::function<void(std::vector<TaskPointer>)>;

  struct Options {
    size_t thread_count = 1;
    // Runs first on each thread.
    std::function<void()> initialize_thread;
    Callback on_finished;
    // Each thread has cores of its own. One that loses its core during a step, for which all
    // cohorts may wait, gets those of a thread that has no step.
    bool binds_cores = false;
  };

  // `faults` outlives the scan.
  CircularScan(Options options, const FaultInjector& faults);
  // Discards the unfinished tasks.
  ~CircularScan();

  // Takes the admitted `tasks`, and leaves nulls. The others are finished as OVERLOADED.
  void SubmitTasks(std::span<TaskPointer> tasks, TimePoint now);

  void LimitThreadCount(size_t thread_count);

  ScanTotals GetTotals();

  // The queue time of the oldest queued and the oldest active cohort when the queue last changed.
  Duration GetQueueDelay() const { return queue_delay_.load(std::memory_order_relaxed); }

 private:
  enum class Phase : uint8_t { kStart, kScan, kFinish };
  struct Cohort;
  struct Step;
  struct Thread;

  void RunThread(Thread& thread);
  bool IsStallCheckDue(TimePoint now) const;
  // Returns a thread that is in a late step and not on a core, or null.
  Thread* FindStalledThread(TimePoint now);
  void SwapCores(Thread& thread, Thread& stalled_thread, TimePoint now);
  size_t GetMaxActiveCount(const SearchTask& task) const;
  void ActivateCohorts(TimePoint now, size_t min_cohort_count = 0);
  TimePoint GetOverdueTime() const;
  size_t CountNeededThreads(TimePoint now) const;
  // Returns false if there is no step, or if enough threads are running.
  bool TakeStep(TimePoint now, Step& step);
  bool TakeTaskStep(Phase phase, size_t step_count, Step& step);
  bool TakeScanStep(size_t step_count, Step& step);
  void RunStep(Step& step, index::SearchScratch& scratch) const;
  // Returns the tasks for the callback.
  std::vector<TaskPointer> CompleteStep(const Step& step, TimePoint now);
  std::vector<TaskPointer> StartPass(Cohort& cohort, TimePoint now);
  // The caller wakes the result, unless it is null, after releasing the mutex.
  Thread* ChooseThreadToWake(TimePoint now);
  void WaitForWork(Thread& thread, TimePoint now);

  const Options options_;
  const FaultInjector& faults_;
  std::atomic<Duration> queue_delay_{};
  CoreBinding core_binding_;

  // Guards all members below. The private methods require it, except RunThread and RunStep.
  SpinningMutex mutex_;
  AdmissionControl admission_;
  std::list<Cohort> queued_cohorts_;
  size_t queued_task_count_ = 0;
  size_t queued_bytes_ = 0;
  // In the order of their `pass_start_time`.
  std::list<Cohort> active_cohorts_;
  size_t active_task_count_ = 0;
  ScanCosts active_costs_;
  // The next partition.
  size_t cursor_ = 0;
  std::vector<std::unique_ptr<index::QuerySearch>> free_searches_;
  // Of the steps since the last call of AdmissionControl::RecordSearch.
  Duration unrecorded_time_{};
  ScanTotals totals_;
  size_t max_thread_count_ = options_.thread_count;
  size_t running_thread_count_ = 0;
  size_t waking_thread_count_ = 0;
  TimePoint last_wake_time_;
  TimePoint last_stall_check_time_;
  // The last has the warmest caches, and wakes first.
  std::deque<Thread*> idle_threads_;
  // An idle thread wakes at GetOverdueTime, in case the running ones are stalled or in long steps.
  bool has_timer_ = false;
  bool is_stopping_ = false;
  std::vector<Thread> threads_;
};

}  // namespace lockstep::node

#include "node/serving/scheduling/circular_scan.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <condition_variable>
#include <fstream>
#include <thread>
#include <utility>

#include "node/serving/search/search_steps.h"

namespace lockstep::node {
namespace {

// Once a pass has lasted this long, the estimate of its time was wrong, and all threads run.
constexpr Duration kOverdueTime = CircularScan::kBusyRevolutionTime * 3 / 2;
// A thread is late if its wake-up or its step has lasted this long.
constexpr Duration kLateTime = std::chrono::milliseconds(1);
constexpr Duration kStallCheckInterval = kLateTime / 2;
// A thread follows a change of the process's affinity mask after at most this time.
constexpr Duration kRebindInterval = std::chrono::seconds(1);
// Fewer steps per phase take the mutex less often, and more balance the threads better.
constexpr size_t kStepsPerThread = 6;
// A step starts or finishes up to 8 short searches, which together take this long.
constexpr Duration kMinStepSearchTime = std::chrono::microseconds(400);
// A revolution may be as long as it takes to keep the shared reads at this inverse share of it.
constexpr int kMinWorkPerReadTime = 10;
constexpr double kReadBytesPerSecond = 5e9;
// A smaller frame is never split.
constexpr size_t kMinSplitCohortSize = 32;
// More searches per revolution would hardly lower the cost of each.
constexpr size_t kFullBatchSize = 256;
constexpr size_t kMaxQueuedBytes = 256 << 20;
constexpr size_t kMaxActiveTaskCount = 2 * CircularScan::kMaxCohortSize;
constexpr size_t kMaxFreeSearchCount = 512;

Duration ReadCpuTime(std::thread& thread) {
  clockid_t clock{};
  timespec time{};
  if (pthread_getcpuclockid(thread.native_handle(), &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Also true while the hypervisor has paused that core, from which the kernel cannot move it.
bool IsOnCore(std::thread& thread) {
  const Duration cpu_time = ReadCpuTime(thread);
  return ReadCpuTime(thread) != cpu_time;
}

// Zero if the kernel omits it.
Duration ReadRunQueueTime(pid_t thread_id) {
  int64_t cpu_nanoseconds = 0;
  int64_t run_queue_nanoseconds = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread_id)) >> cpu_nanoseconds >>
      run_queue_nanoseconds;
  return std::chrono::nanoseconds(run_queue_nanoseconds);
}

// Of one thread, for the rows that every search of `task.target` reads.
Duration EstimateReadTime(const SearchTask& task) {
  if (!task.GetSearchTraits().scans_all_rows) return {};
  double size_bytes = 0;
  for (const index::Segment* segment : task.target->segments) {
    size_bytes += segment->GetRowCount() * segment->GetSchema().dimension *
                  index::GetValueSizeBytes(segment->GetVectorType());
  }
  return FromSeconds(size_bytes / kReadBytesPerSecond);
}

uint64_t GetPartitionBit(size_t partition) { return uint64_t{1} << partition; }

// Returns the first partition of `mask` at or after `cursor`, circularly. `mask` is not 0.
size_t FindNextPartition(uint64_t mask, size_t cursor) {
  static_assert(index::kPartitionCount == 64);
  return (cursor + std::countr_zero(std::rotr(mask, static_cast<int>(cursor)))) % 64;
}

}  // namespace

// A thread reads `tasks` and `batch` without the mutex while it has a step of the cohort.
struct CircularScan::Cohort {
  bool HasStep() const {
    return phase == Phase::kScan ? untaken_mask != 0 : taken_task_count < tasks.size();
  }

  // The part of the time since `start_time` that counts as queue time.
  Duration GetQueueTime(TimePoint start_time, TimePoint now) const {
    return FromSeconds(queue_fraction * ToSeconds(std::max(now - start_time, Duration())));
  }

  // Those of the current phase.
  std::vector<TaskPointer> tasks;
  ScanBatch batch;
  ScanCosts costs;
  // They wait for the end of the first pass, so that one frame has all replies.
  std::vector<TaskPointer> finished_tasks;
  size_t size_bytes = 0;
  // The share of the scan's tasks that exceeded GetMaxActiveCount when the cohort joined.
  double queue_fraction = 0;
  TimePoint pass_start_time;
  Phase phase = Phase::kStart;
  size_t taken_task_count = 0;
  uint64_t pass_mask = 0;
  uint64_t untaken_mask = 0;
  size_t running_step_count = 0;
};

struct CircularScan::Step {
  struct Part {
    Cohort* cohort = nullptr;
    uint64_t partition_mask = 0;
  };

  Phase phase = Phase::kStart;
  // One, unless the phase is kScan.
  std::vector<Part> parts;
  std::span<TaskPointer> tasks;
  ScanBatch batch;
};

struct CircularScan::Thread {
  void Wake() {
    std::unique_lock lock(signal_mutex);
    has_signal = true;
    lock.unlock();
    condition.notify_one();
  }
  void WaitUntil(TimePoint deadline) {
    std::unique_lock lock(signal_mutex);
    if (deadline == TimePoint::max()) {
      condition.wait(lock, [this] { return has_signal; });
    } else {
      condition.wait_until(lock, deadline, [this] { return has_signal; });
    }
    has_signal = false;
  }

  // Its own mutex lets each thread wake independently of the others.
  std::mutex signal_mutex;
  std::condition_variable condition;
  bool has_signal = false;
  // These are guarded by the mutex of the scan. While `is_waking`, the thread counts in
  // `waking_thread_count_`.
  bool is_waking = false;
  TimePoint wake_time;
  // The maximum if it has no step.
  TimePoint step_late_time = TimePoint::max();
  // It has woken late, or has taken the cores of a stalled thread, so it is the last to be woken.
  bool has_contended_cores = false;
  std::atomic<pid_t> id = 0;
  std::thread handle;
};

CircularScan::CircularScan(Options options, const FaultInjector& faults)
    : options_(std::move(options)),
      faults_(faults),
      core_binding_(options_.thread_count),
      admission_(options_.thread_count),
      threads_(options_.thread_count) {
  for (Thread& thread : threads_)
    thread.handle = std::thread([this, &thread] { RunThread(thread); });
}

CircularScan::~CircularScan() {
  mutex_.lock();
  is_stopping_ = true;
  mutex_.unlock();
  for (Thread& thread : threads_) thread.Wake();
  for (Thread& thread : threads_) thread.handle.join();
}

void CircularScan::LimitThreadCount(size_t thread_count) {
  const std::scoped_lock lock(mutex_);
  max_thread_count_ = std::clamp<size_t>(thread_count, 1, options_.thread_count);
}

ScanTotals CircularScan::GetTotals() {
  std::unique_lock lock(mutex_);
  ScanTotals totals = totals_;
  lock.unlock();
  for (Thread& thread : threads_) {
    totals.cpu_time += ReadCpuTime(thread.handle);
    totals.run_queue_time += ReadRunQueueTime(thread.id);
  }
  return totals;
}

void CircularScan::SubmitTasks(std::span<TaskPointer> tasks, TimePoint now) {
  if (tasks.empty()) return;
  std::unique_lock lock(mutex_);
  const size_t max_cohort_size = std::max(kMinSplitCohortSize, GetMaxActiveCount(*tasks.front()));
  const size_t min_queue_length = tasks.front()->GetSearchTraits().min_queue_length;
  Cohort* cohort = nullptr;
  for (TaskPointer& task : tasks) {
    if (queued_bytes_ >= kMaxQueuedBytes ||
        !admission_.AdmitTask(queued_task_count_, min_queue_length, task->deadline - now, now)) {
      task->code = internal::SUB_REPLY_CODE_OVERLOADED;
      continue;
    }
    if (cohort == nullptr || cohort->tasks.size() == max_cohort_size) {
      cohort = &queued_cohorts_.emplace_back();
      cohort->tasks.reserve(std::min(max_cohort_size, tasks.size()));
    }
    const size_t size_bytes = task->query.ByteSizeLong();
    cohort->size_bytes += size_bytes;
    queued_bytes_ += size_bytes;
    ++queued_task_count_;
    cohort->tasks.push_back(std::move(task));
  }
  ActivateCohorts(now);
  Thread* const idle_thread = ChooseThreadToWake(now);
  lock.unlock();
  if (idle_thread != nullptr) idle_thread->Wake();
}

size_t CircularScan::GetMaxActiveCount(const SearchTask& task) const {
  const Duration max_work = std::max<Duration>(kMaxRevolutionTime * max_thread_count_,
                                               kMinWorkPerReadTime * EstimateReadTime(task));
  return std::clamp<size_t>(max_work / std::max(admission_.EstimateTaskTime(), Duration(1)), 1,
                            kMaxCohortSize);
}

void CircularScan::ActivateCohorts(TimePoint now, size_t min_cohort_count) {
  for (size_t count = 0; !queued_cohorts_.empty(); ++count) {
    const SearchTask& first_task = *queued_cohorts_.front().tasks.front();
    const size_t max_count = GetMaxActiveCount(first_task);
    const size_t extended_count =
        first_task.GetSearchTraits().scans_all_rows
            ? max_count
            : std::max(max_count, std::min(2 * max_count, kFullBatchSize));
    if (count >= min_cohort_count && active_task_count_ >= extended_count) break;
    active_cohorts_.splice(active_cohorts_.end(), queued_cohorts_, queued_cohorts_.begin());
    Cohort& cohort = active_cohorts_.back();
    cohort.pass_start_time = now;
    cohort.queue_fraction = 1 - static_cast<double>(max_count) /
                                    std::clamp(active_task_count_, max_count, extended_count);
    queued_bytes_ -= cohort.size_bytes;
    queued_task_count_ -= cohort.tasks.size();
    active_task_count_ += cohort.tasks.size();
  }
  // Measured, because an estimate from a few slow searches would make the routers shed queries.
  const TimePoint oldest_time =
      queued_cohorts_.empty() ? now : queued_cohorts_.front().tasks.front()->receive_time;
  Duration delay = std::max(now - oldest_time, Duration());
  if (!active_cohorts_.empty())
    delay += active_cohorts_.front().GetQueueTime(active_cohorts_.front().pass_start_time, now);
  queue_delay_.store(delay, std::memory_order_relaxed);
}

TimePoint CircularScan::GetOverdueTime() const {
  return active_cohorts_.empty() ? TimePoint::max()
                                 : active_cohorts_.front().pass_start_time + kOverdueTime;
}

size_t CircularScan::CountNeededThreads(TimePoint now) const {
  const Duration task_time = admission_.EstimateTaskTime();
  if (task_time == Duration() || !queued_cohorts_.empty() || now >= GetOverdueTime()) {
    return max_thread_count_;
  }
  const Duration work = task_time * active_task_count_;
  const size_t count = std::min<size_t>((max_thread_count_ + 1) / 2, 1 + work / kRevolutionTime);
  return std::clamp<size_t>(1 + work / kBusyRevolutionTime, count, max_thread_count_);
}

void CircularScan::RunThread(Thread& thread) {
  thread.id = gettid();
  if (options_.initialize_thread) options_.initialize_thread();
  index::SearchScratch scratch;
  Step step;
  TimePoint bind_time = options_.binds_cores ? TimePoint() : TimePoint::max();
  const std::scoped_lock lock(mutex_);
  for (TimePoint now = Clock::now(); !is_stopping_;) {
    if (now >= bind_time) {
      mutex_.unlock();
      core_binding_.BindThread(&thread - threads_.data());
      mutex_.lock();
      now = Clock::now();
      bind_time = now + kRebindInterval;
      continue;
    }
    if (Thread* const stalled_thread = FindStalledThread(now)) {
      SwapCores(thread, *stalled_thread, now);
      now = Clock::now();
      continue;
    }
    if (!TakeStep(now, step)) {
      WaitForWork(thread, now);
      now = Clock::now();
      continue;
    }
    ++running_thread_count_;
    thread.step_late_time = now + kLateTime;
    thread.has_contended_cores = false;
    Thread* const idle_thread = ChooseThreadToWake(now);
    mutex_.unlock();
    if (idle_thread != nullptr) idle_thread->Wake();
    const TimePoint start_time = Clock::now();
    RunStep(step, scratch);
    now = Clock::now();
    mutex_.lock();
    unrecorded_time_ += now - start_time;
    totals_.step_seconds += ToSeconds(now - start_time);
    totals_.task_seconds += ToSeconds(now - start_time) * active_task_count_;
    if (std::vector<TaskPointer> tasks = CompleteStep(step, now); !tasks.empty()) {
      mutex_.unlock();
      // Other threads may have started tasks of the cohort while this one waited for the mutex.
      now = Clock::now();
      for (const TaskPointer& task : tasks) task->end_time = now;
      options_.on_finished(std::move(tasks));
      mutex_.lock();
    }
    --running_thread_count_;
    thread.step_late_time = TimePoint::max();
  }
}

bool CircularScan::IsStallCheckDue(TimePoint now) const {
  return options_.binds_cores && now >= last_stall_check_time_ + kStallCheckInterval;
}

CircularScan::Thread* CircularScan::FindStalledThread(TimePoint now) {
  if (!IsStallCheckDue(now)) return nullptr;
  last_stall_check_time_ = now;
  Thread* stalled_thread = nullptr;
  for (Thread& thread : threads_) {
    const TimePoint max_time = stalled_thread != nullptr ? stalled_thread->step_late_time : now;
    if (thread.step_late_time < max_time && !IsOnCore(thread.handle)) stalled_thread = &thread;
  }
  return stalled_thread;
}

void CircularScan::SwapCores(Thread& thread, Thread& stalled_thread, TimePoint now) {
  stalled_thread.step_late_time = now + kLateTime;
  Thread* const idle_thread = ChooseThreadToWake(now);
  mutex_.unlock();
  if (idle_thread != nullptr) idle_thread->Wake();
  core_binding_.SwapCores(&thread - threads_.data(), &stalled_thread - threads_.data(),
                          stalled_thread.id);
  mutex_.lock();
  thread.has_contended_cores = true;
}

bool CircularScan::TakeStep(TimePoint now, Step& step) {
  const size_t thread_count = CountNeededThreads(now);
  if (running_thread_count_ >= thread_count) return false;
  step.parts.clear();
  const size_t step_count = kStepsPerThread * thread_count;
  // Starts precede scans, so that a new cohort shares as many of them as possible.
  if (TakeTaskStep(Phase::kFinish, step_count, step) ||
      TakeTaskStep(Phase::kStart, step_count, step) || TakeScanStep(step_count, step)) {
    return true;
  }
  // All active cohorts wait for running steps, perhaps of a stalled thread.
  if (queued_cohorts_.empty() || active_task_count_ >= kMaxActiveTaskCount) return false;
  ActivateCohorts(now, /*min_cohort_count=*/1);
  return TakeTaskStep(Phase::kStart, step_count, step);
}

bool CircularScan::TakeTaskStep(Phase phase, size_t step_count, Step& step) {
  const auto cohort = std::ranges::find_if(active_cohorts_, [&](const Cohort& candidate) {
    return candidate.phase == phase && candidate.HasStep();
  });
  if (cohort == active_cohorts_.end()) return false;
  const auto untaken_tasks = std::span(cohort->tasks).subspan(cohort->taken_task_count);
  step.phase = phase;
  step.parts.push_back({&*cohort});
  const size_t short_task_count =
      kMinStepSearchTime / std::max(admission_.EstimateTaskTime(), kMinStepSearchTime / 8);
  step.tasks = untaken_tasks.first(std::min(
      untaken_tasks.size(), std::max(short_task_count, 1 + cohort->tasks.size() / step_count)));
  cohort->taken_task_count += step.tasks.size();
  ++cohort->running_step_count;
  for (const TaskPointer& task : step.tasks) {
    if (task->search != nullptr || free_searches_.empty()) continue;
    task->search = std::move(free_searches_.back());
    free_searches_.pop_back();
  }
  return true;
}

bool CircularScan::TakeScanStep(size_t step_count, Step& step) {
  uint64_t pass_mask = 0;
  uint64_t untaken_mask = 0;
  for (const Cohort& cohort : active_cohorts_) {
    pass_mask |= cohort.pass_mask;
    untaken_mask |= cohort.untaken_mask;
  }
  uint64_t step_mask = 0;
  for (size_t count = std::max<size_t>(1, std::popcount(pass_mask) / step_count);
       count > 0 && step_mask != untaken_mask; --count) {
    const size_t partition = FindNextPartition(untaken_mask & ~step_mask, cursor_);
    step_mask |= GetPartitionBit(partition);
    cursor_ = (partition + 1) % index::kPartitionCount;
  }
  step.phase = Phase::kScan;
  for (Cohort& cohort : active_cohorts_) {
    if ((cohort.untaken_mask & step_mask) == 0) continue;
    step.parts.push_back({&cohort, cohort.untaken_mask & step_mask});
    cohort.untaken_mask &= ~step_mask;
    ++cohort.running_step_count;
  }
  return step_mask != 0;
}

void CircularScan::RunStep(Step& step, index::SearchScratch& scratch) const {
  if (step.phase != Phase::kScan) {
    const TimePoint now = Clock::now();
    for (const TaskPointer& task : step.tasks) {
      if (FinishIfAbandoned(*task, now)) continue;
      if (step.phase == Phase::kFinish) {
        FinishTaskPass(*task, scratch);
      } else if (task->start_time == TimePoint()) {
        task->start_time = now;
        StartTaskSearch(*task, faults_, scratch);
      }
    }
    return;
  }
  uint64_t step_mask = 0;
  for (const Step::Part& part : step.parts) step_mask |= part.partition_mask;
  for (; step_mask != 0; step_mask &= step_mask - 1) {
    const size_t partition = std::countr_zero(step_mask);
    step.batch.Clear();
    for (const auto& [cohort, partition_mask] : step.parts) {
      // The kFinish steps drop cancelled tasks, so their passes may stay incomplete.
      if ((partition_mask & GetPartitionBit(partition)) != 0 &&
          !std::ranges::all_of(cohort->tasks,
                               [](const auto& task) { return task->cancelled.load(); })) {
        step.batch.AddBatch(cohort->batch);
      }
    }
    step.batch.ScanPartition(partition, scratch);
  }
}

std::vector<TaskPointer> CircularScan::CompleteStep(const Step& step, TimePoint now) {
  if (step.phase == Phase::kScan) {
    for (const auto& [cohort, partition_mask] : step.parts) {
      if (--cohort->running_step_count == 0 && !cohort->HasStep()) cohort->phase = Phase::kFinish;
    }
    return {};
  }
  for (const TaskPointer& task : step.tasks) {
    if (task->IsFinished() && task->search && free_searches_.size() < kMaxFreeSearchCount) {
      free_searches_.push_back(std::move(task->search));
    }
  }
  Cohort& cohort = *step.parts.front().cohort;
  if (--cohort.running_step_count > 0 || cohort.HasStep()) return {};
  return StartPass(cohort, now);
}

std::vector<TaskPointer> CircularScan::StartPass(Cohort& cohort, TimePoint now) {
  std::vector<TaskPointer> leaving_tasks;
  cohort.pass_mask = 0;
  active_costs_.SubtractCosts(std::exchange(cohort.costs, {}));
  for (TaskPointer& task : cohort.tasks) {
    if (task->IsFinished()) {
      cohort.finished_tasks.push_back(std::move(task));
    } else if (!cohort.costs.AdmitSearch(task->cost, task->max_cost, active_costs_,
                                         max_thread_count_)) {
      leaving_tasks.push_back(std::move(task));
    } else {
      cohort.pass_mask |= task->search->GetPartitionMask();
    }
  }
  active_costs_.AddCosts(cohort.costs);
  std::erase(cohort.tasks, nullptr);
  const auto position =
      std::ranges::find(active_cohorts_, &cohort, [](const Cohort& other) { return &other; });
  if (cohort.phase == Phase::kFinish || cohort.tasks.empty()) {
    // A task that was dropped unsearched would lower the estimate of the time per task.
    const auto answered_count =
        std::ranges::count(cohort.finished_tasks, internal::SUB_REPLY_CODE_OK, &SearchTask::code);
    if (answered_count > 0)
      admission_.RecordSearch(answered_count, std::exchange(unrecorded_time_, {}));
    for (const TaskPointer& task : cohort.finished_tasks) {
      if (task->start_time != TimePoint())
        task->start_time += cohort.GetQueueTime(task->start_time, now);
    }
    std::ranges::move(leaving_tasks, std::back_inserter(cohort.finished_tasks));
    leaving_tasks = std::exchange(cohort.finished_tasks, {});
    cohort.pass_start_time = now;
    active_cohorts_.splice(active_cohorts_.end(), active_cohorts_, position);
  }
  cohort.batch.Clear();
  cohort.batch.AddTasks(cohort.tasks);
  cohort.untaken_mask = cohort.pass_mask;
  cohort.taken_task_count = 0;
  cohort.phase = cohort.pass_mask != 0 ? Phase::kScan : Phase::kFinish;
  if (cohort.tasks.empty()) active_cohorts_.erase(position);
  active_task_count_ -= leaving_tasks.size();
  ActivateCohorts(now);
  return leaving_tasks;
}

// One is enough, because each step that a thread takes may wake another.
CircularScan::Thread* CircularScan::ChooseThreadToWake(TimePoint now) {
  if (idle_threads_.empty() ||
      (queued_cohorts_.empty() && std::ranges::none_of(active_cohorts_, &Cohort::HasStep))) {
    return nullptr;
  }
  const size_t waking_count = now < last_wake_time_ + kLateTime ? waking_thread_count_ : 0;
  const size_t awake_count = running_thread_count_ + waking_count;
  // A timer cannot help a lone cohort whose own step is late.
  const bool may_wait_for_others =
      active_cohorts_.size() > 1 || active_cohorts_.front().running_step_count == 0;
  const bool needs_timer =
      may_wait_for_others && !has_timer_ && waking_count == 0 && awake_count < max_thread_count_;
  const bool needs_stall_check = waking_count == 0 && IsStallCheckDue(now) &&
                                 std::ranges::any_of(threads_, [&](const Thread& other) {
                                   return other.step_late_time < now;
                                 });
  if (awake_count >= CountNeededThreads(now) && !needs_timer && !needs_stall_check) return nullptr;
  Thread* const thread = idle_threads_.back();
  idle_threads_.pop_back();
  ++waking_thread_count_;
  thread->is_waking = true;
  thread->wake_time = last_wake_time_ = now;
  return thread;
}

void CircularScan::WaitForWork(Thread& thread, TimePoint now) {
  const bool is_contended = std::exchange(thread.has_contended_cores, false);
  const TimePoint deadline =
      has_timer_ || now >= GetOverdueTime() ? TimePoint::max() : GetOverdueTime();
  const bool holds_timer = deadline != TimePoint::max();
  has_timer_ |= holds_timer;
  idle_threads_.insert(holds_timer || is_contended ? idle_threads_.begin() : idle_threads_.end(),
                       &thread);
  mutex_.unlock();
  thread.WaitUntil(deadline);
  mutex_.lock();
  if (holds_timer) has_timer_ = false;
  if (std::exchange(thread.is_waking, false)) {
    --waking_thread_count_;
    thread.has_contended_cores = Clock::now() >= thread.wake_time + kLateTime;
  } else {
    std::erase(idle_threads_, &thread);
  }
}

}  // namespace lockstep::node

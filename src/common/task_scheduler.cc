#include "common/task_scheduler.h"

#include <thread>

#include "absl/random/random.h"
#include "common/process.h"
#include "common/stoppable_condition.h"

namespace lockstep {
namespace {

class ThreadTask final : public Task {
 public:
  ThreadTask(std::string name, TaskScheduler::TaskFunction function)
      : thread_([name = std::move(name),
                 function = std::move(function)](const std::stop_token& stop_token) {
          SetThreadName(name);
          function(stop_token);
        }) {}

 private:
  std::jthread thread_;
};

class ThreadCondition final : public TaskCondition {
 public:
  void NotifyAll() override { condition_.NotifyAll(); }

  bool WaitUntil(absl::Mutex& mutex, TimePoint deadline, const std::stop_token& stop_token,
                 absl::FunctionRef<bool()> predicate) override
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    return condition_.WaitUntil(mutex, stop_token, deadline, predicate);
  }

 private:
  StoppableCondition condition_;
};

class ThreadScheduler final : public TaskScheduler {
 public:
  TimePoint GetTime() const override { return Clock::now(); }
  int64_t GetWallTimeMs() const override {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  }
  Duration GetTaskCpuTime() override { return GetThreadCpuTime(); }
  uint64_t DrawRandomBits() override { return absl::Uniform<uint64_t>(absl::BitGen()); }

  std::unique_ptr<Task> StartTask(const std::string& name, TaskFunction function) override {
    return std::make_unique<ThreadTask>(name, std::move(function));
  }
  std::unique_ptr<TaskCondition> CreateCondition() override {
    return std::make_unique<ThreadCondition>();
  }
  bool SleepFor(Duration duration, const std::stop_token& stop_token) override {
    return lockstep::SleepFor(duration, stop_token);
  }
};

}  // namespace

TaskScheduler& GetThreadScheduler() {
  static TaskScheduler* const kScheduler = new ThreadScheduler();
  return *kScheduler;
}

void TaskMutex::Lock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  const absl::MutexLock lock(&mutex_);
  const uint64_t ticket = next_ticket_++;
  released_->WaitUntil(mutex_, TimePoint::max(), {}, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return current_ticket_ == ticket;
  });
}

void TaskMutex::Unlock() ABSL_NO_THREAD_SAFETY_ANALYSIS {
  const absl::MutexLock lock(&mutex_);
  ++current_ticket_;
  released_->NotifyAll();
}

}  // namespace lockstep

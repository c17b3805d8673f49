#include "simulation/tasks/incarnation.h"

#include <optional>

#include "simulation/tasks/fiber.h"

namespace lockstep::simulation {
namespace {

using namespace std::chrono_literals;

// Tasks take no simulated time, but the leader paces itself by the CPU time that it measures.
constexpr Duration kCpuTimePerMeasurement = 5ms;

}  // namespace

struct Incarnation::TaskState {
  std::optional<Fiber> fiber;
  std::stop_source stop_source;
  // Counts the resumptions, so that the timer of an earlier wait has no effect.
  uint64_t wait_number = 0;
  Event wake_joiner;
};

class Incarnation::FiberTask final : public Task {
 public:
  FiberTask(Incarnation& incarnation, std::shared_ptr<TaskState> state)
      : incarnation_(incarnation), state_(std::move(state)) {}

  ~FiberTask() override {
    state_->stop_source.request_stop();
    if (state_->fiber->HasFinished()) return;
    state_->wake_joiner = incarnation_.MakeWakeEvent();
    incarnation_.SuspendTask(TimePoint::max(), {});
  }

 private:
  Incarnation& incarnation_;
  const std::shared_ptr<TaskState> state_;
};

class Incarnation::FiberCondition final : public TaskCondition {
 public:
  explicit FiberCondition(Incarnation& incarnation) : incarnation_(incarnation) {}

  void NotifyAll() override {
    for (const Event& wake : std::exchange(wake_events_, {})) wake();
  }

  bool WaitUntil(absl::Mutex& mutex, TimePoint deadline, const std::stop_token& stop_token,
                 absl::FunctionRef<bool()> predicate) override ABSL_NO_THREAD_SAFETY_ANALYSIS {
    while (!predicate()) {
      if (stop_token.stop_requested() || incarnation_.GetTime() >= deadline) return false;
      wake_events_.push_back(incarnation_.MakeWakeEvent());
      mutex.Unlock();
      incarnation_.SuspendTask(deadline, stop_token);
      mutex.Lock();
    }
    return true;
  }

 private:
  Incarnation& incarnation_;
  std::vector<Event> wake_events_;
};

void Incarnation::StartMainTask(TaskFunction function) {
  main_stop_source_ = CreateTask(std::move(function))->stop_source;
}

void Incarnation::Crash() {
  is_alive_ = false;
  SetPaused(false);
  main_stop_source_.request_stop();
}

void Incarnation::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) return;
  for (const Event& wake : std::exchange(deferred_wake_events_, {})) wake();
}

int64_t Incarnation::GetWallTimeMs() const { return GetTime().time_since_epoch() / 1ms; }

Duration Incarnation::GetTaskCpuTime() { return cpu_time_ += kCpuTimePerMeasurement; }

std::unique_ptr<Task> Incarnation::StartTask(const std::string& /*name*/, TaskFunction function) {
  return std::make_unique<FiberTask>(*this, CreateTask(std::move(function)));
}

std::unique_ptr<TaskCondition> Incarnation::CreateCondition() {
  return std::make_unique<FiberCondition>(*this);
}

bool Incarnation::SleepFor(Duration duration, const std::stop_token& stop_token) {
  if (duration > Duration::zero()) SuspendTask(GetTime() + duration, stop_token);
  return !stop_token.stop_requested();
}

std::shared_ptr<Incarnation::TaskState> Incarnation::CreateTask(TaskFunction function) {
  auto task = std::make_shared<TaskState>();
  // The fiber's function keeps the task and this object alive until it returns.
  task->fiber.emplace([self = shared_from_this(), task, function = std::move(function)] {
    function(task->stop_source.get_token());
    if (task->wake_joiner) std::exchange(task->wake_joiner, {})();
  });
  ScheduleResumption(task, task->wait_number, {});
  return task;
}

Event Incarnation::MakeWakeEvent() {
  return [this, task = running_task_, wait_number = running_task_->wait_number] {
    ScheduleResumption(task, wait_number, {});
  };
}

void Incarnation::SuspendTask(TimePoint deadline, const std::stop_token& stop_token) {
  if (deadline != TimePoint::max()) {
    ScheduleResumption(running_task_, running_task_->wait_number, deadline - GetTime());
  }
  const std::stop_callback wake_on_stop(stop_token, MakeWakeEvent());
  running_task_->fiber->Suspend();
}

void Incarnation::ScheduleResumption(const std::shared_ptr<TaskState>& task, uint64_t wait_number,
                                     Duration delay) {
  if (task->wait_number != wait_number) return;
  scheduler_.ScheduleTaskEvent(delay, [this, self = shared_from_this(), task, wait_number] {
    if (task->wait_number != wait_number) return;
    if (is_paused_) {
      deferred_wake_events_.emplace_back([=, this] { ScheduleResumption(task, wait_number, {}); });
      return;
    }
    ++task->wait_number;
    running_task_ = task;
    task->fiber->Resume();
    running_task_.reset();
  });
}

}  // namespace lockstep::simulation

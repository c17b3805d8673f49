#pragma once

#include <memory>
#include <vector>

#include "common/task_scheduler.h"
#include "simulation/tasks/scheduler.h"

namespace lockstep::simulation {

// One run of a process, from its start to its crash. Its tasks are fibers that the scheduler's
// events resume. After the crash they go on until they have unwound, so whatever they can affect
// must check IsAlive.
class Incarnation final : public TaskScheduler, public std::enable_shared_from_this<Incarnation> {
 public:
  explicit Incarnation(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Starts the task that owns all others. Crash stops its token.
  void StartMainTask(TaskFunction function);
  void Crash();
  void SetPaused(bool is_paused);
  bool IsAlive() const { return is_alive_; }

  TimePoint GetTime() const override { return scheduler_.GetTime(); }
  int64_t GetWallTimeMs() const override;
  Duration GetTaskCpuTime() override;
  uint64_t DrawRandomBits() override { return scheduler_.DrawIndex(UINT64_MAX); }
  std::unique_ptr<Task> StartTask(const std::string& name, TaskFunction function) override;
  std::unique_ptr<TaskCondition> CreateCondition() override;
  bool SleepFor(Duration duration, const std::stop_token& stop_token) override;

 private:
  struct TaskState;
  class FiberTask;
  class FiberCondition;

  std::shared_ptr<TaskState> CreateTask(TaskFunction function);
  // Returns an event that ends the next suspension of the running task, and no later one.
  Event MakeWakeEvent();
  // Returns at `deadline`, after a stop, or after an event from MakeWakeEvent.
  void SuspendTask(TimePoint deadline, const std::stop_token& stop_token);
  void ScheduleResumption(const std::shared_ptr<TaskState>& task, uint64_t wait_number,
                          Duration delay);

  Scheduler& scheduler_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  Duration cpu_time_{};
  std::stop_source main_stop_source_;
  std::shared_ptr<TaskState> running_task_;
  std::vector<Event> deferred_wake_events_;
};

}  // namespace lockstep::simulation

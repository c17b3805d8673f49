// Time, randomness and concurrency as an interface, so that blocking code runs both on threads and
// in a deterministic simulation.

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "absl/functional/function_ref.h"
#include "absl/synchronization/mutex.h"
#include "common/time.h"

namespace lockstep {

// A function that runs concurrently. Destruction stops its token and waits for it to return.
class Task {
 public:
  virtual ~Task() = default;
};

// A StoppableCondition for the tasks of one scheduler. Thread-safe.
class TaskCondition {
 public:
  virtual ~TaskCondition() = default;

  virtual void NotifyAll() = 0;
  // Releases `mutex` until `predicate` holds, `deadline` passes or `stop_token` is stopped. Returns
  // the last result of `predicate`, which is called with `mutex` held.
  virtual bool WaitUntil(absl::Mutex& mutex, TimePoint deadline, const std::stop_token& stop_token,
                         absl::FunctionRef<bool()> predicate)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) = 0;
};

// Code on a scheduler blocks only in its calls, and holds no absl::Mutex during them. Thread-safe.
class TaskScheduler {
 public:
  using TaskFunction = std::function<void(const std::stop_token&)>;

  virtual ~TaskScheduler() = default;

  virtual TimePoint GetTime() const = 0;
  // Since the Unix epoch.
  virtual int64_t GetWallTimeMs() const = 0;
  virtual Duration GetTaskCpuTime() = 0;
  virtual uint64_t DrawRandomBits() = 0;

  // `name` appears in profiles.
  virtual std::unique_ptr<Task> StartTask(const std::string& name, TaskFunction function) = 0;
  virtual std::unique_ptr<TaskCondition> CreateCondition() = 0;
  // Returns false if `stop_token` was stopped before `duration` passed.
  virtual bool SleepFor(Duration duration, const std::stop_token& stop_token) = 0;
};

// Runs each task on its own thread, on the system's clocks.
TaskScheduler& GetThreadScheduler();

// A mutex that a task may hold while it blocks.
class ABSL_LOCKABLE TaskMutex {
 public:
  explicit TaskMutex(TaskScheduler& scheduler) : released_(scheduler.CreateCondition()) {}

  void Lock() ABSL_EXCLUSIVE_LOCK_FUNCTION();
  void Unlock() ABSL_UNLOCK_FUNCTION();

 private:
  absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> released_;
  // Tasks get the lock in the order of their tickets.
  uint64_t next_ticket_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t current_ticket_ ABSL_GUARDED_BY(mutex_) = 0;
};

class ABSL_SCOPED_LOCKABLE TaskMutexLock {
 public:
  explicit TaskMutexLock(TaskMutex* mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) {
    mutex_->Lock();
  }
  TaskMutexLock(const TaskMutexLock&) = delete;
  TaskMutexLock& operator=(const TaskMutexLock&) = delete;
  ~TaskMutexLock() ABSL_UNLOCK_FUNCTION() { mutex_->Unlock(); }

 private:
  TaskMutex* const mutex_;
};

}  // namespace lockstep

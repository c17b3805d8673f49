#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "common/task_scheduler.h"

namespace lockstep::cluster {

// Calls a handler in its own task with the most recently submitted value. Values that arrive
// while the handler runs replace each other. Destruction handles the pending value, with a stopped
// token, and joins the task. Thread-safe.
template <typename Value>
class LatestValueWorker {
 public:
  using Handler = std::function<void(const Value&, const std::stop_token&)>;

  explicit LatestValueWorker(Handler handler, TaskScheduler& scheduler = GetThreadScheduler())
      : submitted_(scheduler.CreateCondition()),
        task_(scheduler.StartTask(
            "follower", [this, handler = std::move(handler)](const std::stop_token& stop_token) {
              while (const std::optional<Value> value = WaitForValue(stop_token)) {
                handler(*value, stop_token);
              }
            })) {}

  void SubmitValue(Value value) {
    const absl::MutexLock lock(&mutex_);
    pending_ = std::move(value);
    submitted_->NotifyAll();
  }

  // Submits `value` again unless a newer one is pending. Only the handler may call it.
  void RetryValue(const Value& value) {
    const absl::MutexLock lock(&mutex_);
    if (!pending_) pending_ = value;
  }

 private:
  std::optional<Value> WaitForValue(const std::stop_token& stop_token) {
    const absl::MutexLock lock(&mutex_);
    submitted_->WaitUntil(mutex_, TimePoint::max(), stop_token,
                          [this]()
                              ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return pending_.has_value(); });
    return std::exchange(pending_, std::nullopt);
  }

  absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> submitted_;
  std::optional<Value> pending_ ABSL_GUARDED_BY(mutex_);
  const std::unique_ptr<Task> task_;
};

}  // namespace lockstep::cluster

#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

namespace lockstep::cluster {

// Calls a handler on its own thread with the most recently submitted value. Values that arrive
// while the handler runs replace each other. Destruction handles the pending value, with a stopped
// token, and joins the thread. Thread-safe.
template <typename Value>
class LatestValueWorker {
 public:
  using Handler = std::function<void(const Value&, const std::stop_token&)>;

  explicit LatestValueWorker(Handler handler)
      : thread_([this, handler = std::move(handler)](const std::stop_token& stop_token) {
          while (const std::optional<Value> value = WaitForValue(stop_token)) {
            handler(*value, stop_token);
          }
        }) {}

  void SubmitValue(Value value) {
    const std::scoped_lock lock(mutex_);
    pending_ = std::move(value);
    submitted_.notify_one();
  }

  // Submits `value` again unless a newer one is pending.
  void RetryValue(const Value& value) {
    const std::scoped_lock lock(mutex_);
    if (!pending_) pending_ = value;
  }

 private:
  std::optional<Value> WaitForValue(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    submitted_.wait(lock, stop_token, [this] { return pending_.has_value(); });
    return std::exchange(pending_, std::nullopt);
  }

  std::mutex mutex_;
  std::condition_variable_any submitted_;
  std::optional<Value> pending_;
  std::jthread thread_;
};

}  // namespace lockstep::cluster

// Simulated time and randomness. Nothing in this module is thread-safe.

#pragma once

#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/time.h"

namespace lockstep::simulation {

using Event = std::function<void()>;

// Runs events in the order of their time. Equal seeds give equal runs.
class Scheduler {
 public:
  Scheduler(uint64_t seed, bool traces) : random_(seed), traces_(traces) {}

  TimePoint GetTime() const { return now_; }
  double GetElapsedSeconds() const { return ToSeconds(now_ - kStartTime); }
  void ScheduleEvent(Duration delay, Event event) {
    if (!is_finishing_) events_.emplace(now_ + delay, Entry{std::move(event), false});
  }
  // For an event that resumes a task, and that FinishTasks therefore still runs.
  void ScheduleTaskEvent(Duration delay, Event event) {
    events_.emplace(now_ + delay, Entry{std::move(event), true});
  }
  // Drops all other events, and returns when no task is left. Every process must have crashed.
  void FinishTasks();
  // Returns false if `condition` does not hold within `timeout`.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);

  bool DrawChance(double probability) { return std::bernoulli_distribution(probability)(random_); }
  size_t DrawIndex(size_t count) { return random_() % count; }
  // Uniform in the logarithm, so that both short and long delays are common.
  Duration DrawDuration(Duration shortest, Duration longest);

  template <typename... Arguments>
  void TraceEvent(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!traces_) return;
    fmt::print("{:9.3f} {}\n", GetElapsedSeconds(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Entry {
    Event event;
    bool resumes_task = false;
  };

  static constexpr TimePoint kStartTime{std::chrono::hours(1)};

  std::mt19937_64 random_;
  bool traces_;
  TimePoint now_ = kStartTime;
  std::multimap<TimePoint, Entry> events_;
  bool is_finishing_ = false;
};

}  // namespace lockstep::simulation

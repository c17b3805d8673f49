// Simulated time, randomness and processes. Nothing in this module is thread-safe.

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
    events_.emplace(now_ + delay, std::move(event));
  }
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
  static constexpr TimePoint kStartTime{std::chrono::hours(1)};

  std::mt19937_64 random_;
  bool traces_;
  TimePoint now_ = kStartTime;
  std::multimap<TimePoint, Event> events_;
};

// Something that can crash, pause, and lose its connection to etcd.
class Process {
 public:
  Process(Scheduler& scheduler, std::string name) : scheduler_(scheduler), name_(std::move(name)) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  virtual ~Process() = default;

  const std::string& GetName() const { return name_; }
  bool IsAlive() const { return alive_; }
  bool IsRunning() const { return alive_ && !paused_; }

  void StartProcess();
  void CrashProcess(bool loses_disk);
  void SetPaused(bool paused);
  // The event is dropped if the process crashes first, and deferred while it is paused.
  void PostEvent(Duration delay, Event event);
  // Runs `event` now and then after each `interval`, until the process crashes.
  void RepeatEvent(Duration interval, const Event& event);

  bool is_cut_off = false;
  // Added to the delay of the watch events from etcd.
  Duration watch_lag{};

 protected:
  virtual void HandleStart() = 0;
  virtual void HandleCrash(bool loses_disk) = 0;
  Scheduler& GetScheduler() const { return scheduler_; }

 private:
  Scheduler& scheduler_;
  const std::string name_;
  bool alive_ = false;
  bool paused_ = false;
  uint64_t incarnation_ = 0;
  std::vector<Event> deferred_events_;
};

}  // namespace lockstep::simulation

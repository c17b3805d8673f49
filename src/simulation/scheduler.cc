#include "simulation/scheduler.h"

#include <cmath>

namespace lockstep::simulation {

bool Scheduler::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > deadline) {
      now_ = deadline;
      return false;
    }
    const auto entry = events_.extract(events_.begin());
    now_ = entry.key();
    entry.mapped()();
  }
  return true;
}

Duration Scheduler::DrawDuration(Duration shortest, Duration longest) {
  const double fraction = std::uniform_real_distribution()(random_);
  return FromSeconds(ToSeconds(shortest) *
                     std::pow(ToSeconds(longest) / ToSeconds(shortest), fraction));
}

void Process::StartProcess() {
  if (std::exchange(alive_, true)) return;
  HandleStart();
}

void Process::CrashProcess(bool loses_disk) {
  if (!std::exchange(alive_, false)) return;
  ++incarnation_;
  paused_ = false;
  deferred_events_.clear();
  HandleCrash(loses_disk);
}

void Process::SetPaused(bool paused) {
  paused_ = paused && alive_;
  if (paused_) return;
  for (Event& event : std::exchange(deferred_events_, {})) PostEvent({}, std::move(event));
}

void Process::PostEvent(Duration delay, Event event) {
  if (!alive_) return;
  scheduler_.ScheduleEvent(delay, [this, incarnation = incarnation_, event = std::move(event)] {
    if (incarnation != incarnation_) return;
    if (paused_) {
      deferred_events_.push_back(event);
    } else {
      event();
    }
  });
}

void Process::RepeatEvent(Duration interval, const Event& event) {
  event();
  PostEvent(interval, [this, interval, event] { RepeatEvent(interval, event); });
}

}  // namespace lockstep::simulation

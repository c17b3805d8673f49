#include "simulation/tasks/scheduler.h"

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
    entry.mapped().event();
  }
  return true;
}

Duration Scheduler::DrawDuration(Duration shortest, Duration longest) {
  const double fraction = std::uniform_real_distribution()(random_);
  return FromSeconds(ToSeconds(shortest) *
                     std::pow(ToSeconds(longest) / ToSeconds(shortest), fraction));
}

void Scheduler::FinishTasks() {
  is_finishing_ = true;
  std::erase_if(events_, [](const auto& entry) { return !entry.second.resumes_task; });
  LOCKSTEP_CHECK(RunUntil([this] { return events_.empty(); }, std::chrono::hours(2)));
}

}  // namespace lockstep::simulation

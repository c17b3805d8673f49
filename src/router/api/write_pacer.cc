#include "router/api/write_pacer.h"

#include <algorithm>

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

// Half of the promised second.
constexpr Duration kTargetVisibilityDelay = 500ms;
constexpr Duration kLeadIncrement = 1ms;
constexpr Duration kSampleInterval = 10ms;
constexpr size_t kMaxSampleCount = 256;
// Of one write, and of all writes after the last progress.
constexpr Duration kMaxWait = 5s;

}  // namespace

void WritePacer::RecordAcknowledgement(uint64_t log_position, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  RemoveVisibleWrites();
  if (!pending_writes_.empty() &&
      (now - pending_writes_.back().acknowledgement_time < kSampleInterval ||
       log_position <= pending_writes_.back().watch->position ||
       pending_writes_.size() == kMaxSampleCount)) {
    return;
  }
  const auto watch = std::make_shared<PositionWatch>(log_position, /*is_lower_bound=*/false);
  pending_writes_.push_back({watch, now});
  watch_position_(watch);
}

bool WritePacer::DelaysWrite(TimePoint arrival_time, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  RemoveVisibleWrites();
  if (pending_writes_.empty()) return false;
  const TimePoint oldest_time = pending_writes_.front().acknowledgement_time;
  return oldest_time <= arrival_time - lead_ &&
         now < std::min(arrival_time, std::max(oldest_time, progress_time_)) + kMaxWait;
}

void WritePacer::RemoveVisibleWrites() {
  for (; !pending_writes_.empty(); pending_writes_.pop_front()) {
    const auto& [watch, acknowledgement_time] = pending_writes_.front();
    if (!watch->visibility.HasBeenNotified()) return;
    progress_time_ = watch->visibility_time;
    lead_ = progress_time_ - acknowledgement_time > kTargetVisibilityDelay
                ? lead_ / 2
                : std::min(lead_ + kLeadIncrement, kMaxLead);
  }
}

}  // namespace lockstep::router

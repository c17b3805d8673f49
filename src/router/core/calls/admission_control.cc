#include "router/core/calls/admission_control.h"

#include <algorithm>
#include <utility>

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

// Enough to keep every node busy although their queues differ.
constexpr Duration kTargetDelay = 10ms;
// The queue delay from which the limit applies. Below it, a burst is answered sooner in the order
// of its arrival, because the limit makes its oldest calls wait for its end.
constexpr Duration kLimitThreshold = 25ms;
// The limit starts at this `congested_time_`. One group of queries adds at most the step, so a
// single stall cannot start it.
constexpr Duration kMaxCongestedTime = 20ms;
constexpr Duration kMaxCongestedStep = 4ms;
// With 1, the limit would reach the target delay in one latency, and overshoot.
constexpr double kLimitGain = 0.5;
constexpr Duration kLimitHoldTime = 200ms;
// Longer than the gaps between shed calls under a slight overload, in which a new backlog would
// form and be answered late.
constexpr Duration kOverloadHoldTime = 750ms;
// The deferral while shedding. It lets a load just below the capacity recover.
constexpr Duration kOverloadDeferral = 3 * kTargetDelay;
// A shorter backlog comes from a burst or a stall.
constexpr Duration kLastingBacklogAge = 500ms;
constexpr Duration kDeferralCheckInterval = 5ms;
// Above the target. It keeps the measurements current, and moves threads that share nodes toward
// equal shares.
constexpr double kSpareInFlightCount = 1;

}  // namespace

void AdmissionControl::RecordCompletion(const CompletedQuery& query, size_t in_flight_count,
                                        TimePoint now) {
  // The next batch of long searches must be able to form while the current one runs.
  const Duration target_delay = std::max(kTargetDelay, query.search_time);
  const Duration step = std::min(kMaxCongestedStep, now - std::exchange(completion_time_, now));
  const bool is_congested = query.queue_delay > std::max(kLimitThreshold, target_delay);
  congested_time_ =
      std::clamp(congested_time_ + (is_congested ? step : -step), Duration(), kMaxCongestedTime);

  // By Little's law, this fraction of the queries in flight is the queue beyond the target.
  const double excess = ToSeconds(query.queue_delay - target_delay) /
                        ToSeconds(std::max({query.latency, query.queue_delay, target_delay}));
  if (now < limit_end_) {
    // The limit already allows for the queue that earlier queries met.
    if (excess > 0 && now - query.latency < limit_start_) return;
    in_flight_limit_ += kLimitGain * (kSpareInFlightCount / in_flight_limit_ - excess);
  } else if (is_congested && congested_time_ == kMaxCongestedTime) {
    in_flight_limit_ = kSpareInFlightCount + static_cast<double>(in_flight_count) * (1 - excess);
    limit_start_ = now;
    limit_end_ = now + kLimitHoldTime;
  }
}

bool AdmissionControl::HasCapacity(size_t in_flight_count, TimePoint now) {
  if (now >= limit_end_ || static_cast<double>(in_flight_count) < in_flight_limit_) return true;
  limit_end_ = now + kLimitHoldTime;
  return false;
}

void AdmissionControl::DeferCall(std::list<PinnedCall>& calls, TimePoint now) {
  if (deferred_calls_.empty() && !IsOverloaded(now)) backlog_start_ = now;
  deferred_calls_.splice(deferred_calls_.end(), calls, std::prev(calls.end()));
  check_time_ = std::min(check_time_, now + kDeferralCheckInterval);
}

PinnedCall& AdmissionControl::ResumeNewestCall(std::list<PinnedCall>& calls) {
  calls.splice(calls.end(), deferred_calls_, std::prev(deferred_calls_.end()));
  return calls.back();
}

std::list<PinnedCall> AdmissionControl::TakeExpiredCalls(TimePoint now) {
  std::list<PinnedCall> expired_calls;
  if (now < check_time_) return expired_calls;
  const Duration backlog_age = now - backlog_start_;
  for (auto next = deferred_calls_.begin(); next != deferred_calls_.end();) {
    const PinnedCall& pinned = *next++;
    const TimePoint arrival_time = pinned.call.arrival_time;
    const Duration max_deferral = GetMaxDeferral(pinned.call);
    const Duration lasting_age =
        std::min(overload_latency_, std::max(kLastingBacklogAge, max_deferral));
    if (backlog_age >= lasting_age &&
        now - arrival_time >= std::min(lasting_age, kOverloadDeferral)) {
      overload_end_ = now + kOverloadHoldTime;
    } else if (now - arrival_time < max_deferral) {
      continue;
    }
    expired_calls.splice(expired_calls.end(), deferred_calls_, pinned.position);
  }
  check_time_ = deferred_calls_.empty() ? TimePoint::max() : now + kDeferralCheckInterval;
  return expired_calls;
}

absl::Status AdmissionControl::MakeOverloadError() const {
  return absl::ResourceExhaustedError(
      "the cluster is overloaded: this router thread receives more queries than are answered");
}

}  // namespace lockstep::router

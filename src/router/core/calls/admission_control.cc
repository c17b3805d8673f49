#include "router/core/calls/admission_control.h"

#include <algorithm>

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

// An interval ends when it has both the minimum duration and count, or the maximum duration.
constexpr Duration kMinInterval = 10ms;
constexpr int64_t kMinIntervalQueryCount = 16;
constexpr Duration kMaxInterval = 100ms;
constexpr double kThroughputSmoothingSeconds = 0.1;
// Enough to keep every node busy although their queues differ.
constexpr Duration kTargetDelay = 10ms;
// Below this fraction of the target, the cores have time to spare. Calls that arrive in groups
// exceed a limit that is made for their mean, so it is then doubled, and left to expire.
constexpr int kIdleDelayDivisor = 5;
// The mean queue delay from which the limit applies. Below it, a burst is answered sooner in the
// order of its arrival, because the limit makes its oldest calls wait for its end.
constexpr Duration kLimitThreshold = 25ms;
constexpr Duration kLimitHoldTime = 200ms;
// Longer than the gaps between shed calls under a slight overload, in which a new backlog would
// form and be answered late.
constexpr Duration kOverloadHoldTime = 750ms;
// The deferral while shedding, in target delays. It lets a load just below the capacity recover.
constexpr int kOverloadDeferralFactor = 3;
// A shorter backlog comes from a burst or a stall.
constexpr Duration kLastingBacklogAge = 500ms;
constexpr Duration kDeferralCheckInterval = 5ms;
// Added to the limit. It keeps the measurements current, and moves threads that share nodes toward
// equal shares.
constexpr double kSpareInFlightCount = 4;

}  // namespace

void AdmissionControl::RecordCompletion(const CompletedQuery& query, TimePoint now) {
  ++interval_.query_count;
  interval_.queue_delay_sum += query.queue_delay;
  if (query.is_answered) {
    ++interval_.success_count;
    interval_.service_time_sum += std::max(query.search_time, query.latency - query.queue_delay);
    interval_.search_time_sum += query.search_time;
  }
  const Duration elapsed = now - interval_.start;
  if (elapsed < (interval_.query_count < kMinIntervalQueryCount ? kMaxInterval : kMinInterval)) {
    return;
  }

  const double seconds = ToSeconds(elapsed);
  const double rate = static_cast<double>(interval_.success_count) / seconds;
  measured_seconds_ = std::min(measured_seconds_, kThroughputSmoothingSeconds) + seconds;
  successes_per_second_ += (rate - successes_per_second_) * seconds / measured_seconds_;
  service_time_ = interval_.service_time_sum / std::max<int64_t>(1, interval_.success_count);
  search_time_ = interval_.search_time_sum / std::max<int64_t>(1, interval_.success_count);
  const Duration queue_delay = interval_.queue_delay_sum / interval_.query_count;
  if (queue_delay > std::max(kLimitThreshold, search_time_)) {
    limit_end_ = std::max(limit_end_, now + kLimitHoldTime);
  }
  has_idle_capacity_ = queue_delay < kTargetDelay / kIdleDelayDivisor;
  interval_ = {.start = now};
}

// The next batch of long searches must be able to form while the current one runs.
Duration AdmissionControl::GetTargetDelay() const { return std::max(kTargetDelay, search_time_); }

bool AdmissionControl::HasCapacity(size_t in_flight_count, TimePoint now) {
  if (now >= limit_end_) return true;
  const double limit =
      kSpareInFlightCount + successes_per_second_ * ToSeconds(service_time_ + GetTargetDelay());
  if (static_cast<double>(in_flight_count) < (has_idle_capacity_ ? 2 : 1) * limit) return true;
  if (!has_idle_capacity_) limit_end_ = std::max(limit_end_, now + kLimitHoldTime);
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
  const Duration short_deferral = kOverloadDeferralFactor * GetTargetDelay();
  for (auto next = deferred_calls_.begin(); next != deferred_calls_.end();) {
    const PinnedCall& pinned = *next++;
    const TimePoint arrival_time = pinned.call.arrival_time;
    const Duration max_deferral = GetMaxDeferral(pinned.call);
    const Duration lasting_age =
        std::min(overload_latency_, std::max(kLastingBacklogAge, max_deferral));
    if (backlog_age >= lasting_age && now - arrival_time >= std::min(lasting_age, short_deferral)) {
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
      fmt::format("the cluster is overloaded: it answers {:.0f} queries per second of this router "
                  "thread, which receives more",
                  successes_per_second_));
}

}  // namespace lockstep::router

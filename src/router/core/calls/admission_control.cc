#include "router/core/calls/admission_control.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

// Enough to keep every node busy although their queues differ.
constexpr Duration kTargetDelay = 10ms;
// The target delay without an excess of arrivals is this part of a call's maximum deferral, which
// is below the delay at which nodes refuse.
constexpr double kToleratedDeferralFraction = 0.4;
constexpr Duration kMaxToleratedDelay = 200ms;
// Beyond this NodeQueue::standing_time, the tolerated delay halves in each kToleranceHalfLife.
constexpr Duration kMaxTransientQueueTime = 1s;
constexpr Duration kToleranceHalfLife = 125ms;
// Enough half-lives to reduce kMaxToleratedDelay to kTargetDelay.
constexpr Duration kMaxStandingTime = kMaxTransientQueueTime + 5 * kToleranceHalfLife;
// The weight of the time with a drained queue. A queue stands if it is drained for less than
// 1 / (1 + kDrainedTimeWeight) of the time.
constexpr int kDrainedTimeWeight = 20;
// While the limit binds, a queue is drained at this delay.
constexpr Duration kDrainedDelay = 2ms;
// A longer gap between the replies of a node is a stall or idle time.
constexpr Duration kMaxStandingStep = 50ms;
// Beyond this NodeQueue::standing_time, the shortest recent timeout bounds the tolerated delay.
constexpr Duration kMaxStallRecoveryTime = 400ms;
constexpr Duration kMinDeferralHoldTime = 1s;
// The time constant of the counts.
constexpr Duration kCountDecayTime = 500ms;
// From this excess of arrivals, relative to the completions, only kTargetDelay is tolerated.
constexpr double kClearExcessRatio = 0.3;
// Overloaded nodes keep answering. A gap between completions that exceeds both this time and this
// multiple of the mean gap is a stall.
constexpr Duration kMinStallTime = 20ms;
constexpr double kMinStallGapRatio = 10;
// Bounds the extrapolation from a query that few others preceded.
constexpr double kMaxQueueGrowth = 4;
// The queue delay from which the limit applies. Below it, a burst is answered sooner in the order
// of its arrival, because the limit makes its oldest calls wait for its end.
constexpr Duration kLimitThreshold = 25ms;
// The limit starts at this `congested_time_`. One group of queries adds at most the step or its
// search time, so a single stall cannot start it.
constexpr Duration kMaxCongestedTime = 20ms;
constexpr Duration kMaxCongestedStep = 4ms;
// With 1, the limit would reach the target delay in one latency, and overshoot.
constexpr double kLimitGain = 0.5;
// Calls that arrived together start together once the first fits. A limit that split groups would
// multiply the frames, since the parts complete apart and admit smaller parts.
constexpr double kMaxGroupSize = 32;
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

void AdmissionControl::DecayCounts(TimePoint now) {
  if (now <= decay_time_) return;
  const double factor =
      std::exp(-ToSeconds(now - std::exchange(decay_time_, now)) / ToSeconds(kCountDecayTime));
  arrival_count_ *= factor;
  completion_count_ *= factor;
}

void AdmissionControl::RecordArrival(size_t query_count, TimePoint now) {
  DecayCounts(now);
  const Duration gap = now - completion_time_;
  const bool is_stalled = gap > kMinStallTime && ToSeconds(gap) * completion_count_ >
                                                     kMinStallGapRatio * ToSeconds(kCountDecayTime);
  if (!is_stalled) arrival_count_ += static_cast<double>(query_count);
}

double AdmissionControl::GetOverloadLevel() const {
  return std::min(1.0, (arrival_count_ / completion_count_ - 1) / kClearExcessRatio);
}

void AdmissionControl::RecordNodeQueue(NodeIndex node, Duration queue_delay, Duration search_time,
                                       TimePoint now) {
  if (node >= node_queues_.size()) node_queues_.resize(node + 1);
  NodeQueue& queue = node_queues_[node];
  const Duration gap = std::min(now - std::exchange(queue.sample_time, now), kMaxStandingTime);
  // A binding limit holds the queue below kLimitThreshold, although it is not drained.
  const bool is_binding = IsOverloaded(now) || !deferred_calls_.empty();
  if (queue_delay > (is_binding ? kDrainedDelay : std::max(kLimitThreshold, search_time))) {
    queue.standing_time += std::min(gap, kMaxStandingStep);
  } else {
    queue.standing_time -= kDrainedTimeWeight * gap;
  }
  queue.standing_time = std::clamp(queue.standing_time, Duration(), kMaxStandingTime);
}

Duration AdmissionControl::GetToleratedDelay(const CompletedQuery& query) const {
  const Duration standing_time = query.slowest_node < node_queues_.size()
                                     ? node_queues_[query.slowest_node].standing_time
                                     : Duration();
  // All calls share the queue, so the shortest timeout bounds it. That must not apply to a stall,
  // which no limit shortens: one client's short timeout would get the calls of others shed.
  const Duration max_deferral =
      standing_time > kMaxStallRecoveryTime ? min_deferral_ : query.max_deferral;
  const double half_life_count = std::max(
      0.0, ToSeconds(standing_time - kMaxTransientQueueTime) / ToSeconds(kToleranceHalfLife));
  return std::min({FromSeconds(kToleratedDeferralFraction * ToSeconds(max_deferral)),
                   FromSeconds(std::exp2(-half_life_count) * ToSeconds(kMaxToleratedDelay)),
                   overload_latency_});
}

Duration AdmissionControl::GetTargetDelay(const CompletedQuery& query) const {
  const Duration tolerated_delay = GetToleratedDelay(query);
  // The next batch of long searches must be able to form while the current one runs.
  return std::max({kTargetDelay, query.search_time,
                   FromSeconds((1 - GetOverloadLevel()) * ToSeconds(tolerated_delay))});
}

void AdmissionControl::RecordCompletion(const CompletedQuery& query, size_t in_flight_count,
                                        TimePoint now) {
  DecayCounts(now);
  arrival_count_ = std::max(arrival_count_, ++completion_count_);
  if (query.max_deferral <= min_deferral_ || now >= min_deferral_end_) {
    min_deferral_ = query.max_deferral;
    min_deferral_end_ = now + kMinDeferralHoldTime;
  }
  const bool is_limited = now < limit_end_;
  const Duration target_delay = GetTargetDelay(query);
  // A completed query shows the queue of one latency ago. In an overload without a limit, that has
  // since grown like the queries in flight.
  const double growth = std::clamp(
      static_cast<double>(in_flight_count) / static_cast<double>(query.preceding_query_count + 1),
      1.0, kMaxQueueGrowth);
  const Duration queue_delay = FromSeconds(
      ToSeconds(query.queue_delay) * (is_limited ? 1 : std::lerp(1, growth, GetOverloadLevel())));
  const Duration latency = query.latency + queue_delay - query.queue_delay;

  const Duration step = std::min(std::max(kMaxCongestedStep, query.search_time),
                                 now - std::exchange(completion_time_, now));
  const bool is_congested = queue_delay > std::max(kLimitThreshold, target_delay);
  congested_time_ =
      std::clamp(congested_time_ + (is_congested ? step : -step), Duration(), kMaxCongestedTime);

  // By Little's law, this fraction of the queries in flight is the queue beyond the target.
  const double excess = ToSeconds(queue_delay - target_delay) /
                        ToSeconds(std::max({latency, queue_delay, target_delay}));
  if (is_limited) {
    // The limit already allows for the queue that earlier queries met.
    if (excess > 0 && now - query.latency < limit_start_) return;
    in_flight_limit_ += kLimitGain * (kSpareInFlightCount / in_flight_limit_ - excess);
  } else if (is_congested && congested_time_ == kMaxCongestedTime) {
    in_flight_limit_ = kSpareInFlightCount + static_cast<double>(in_flight_count) * (1 - excess);
    limit_start_ = now;
    limit_end_ = now + kLimitHoldTime;
  }
}

bool AdmissionControl::HasCapacity(TimePoint wait_start, size_t in_flight_count,
                                   size_t unsent_count, TimePoint now) {
  if (now >= limit_end_ || static_cast<double>(in_flight_count) < in_flight_limit_) {
    group_wait_start_ = wait_start;
    return true;
  }
  // A group that takes longer than the target delay would itself be a long queue.
  const double max_group_size = std::min(
      kMaxGroupSize, completion_count_ * ToSeconds(kTargetDelay) / ToSeconds(kCountDecayTime));
  if (wait_start == group_wait_start_ && unsent_count > 0 &&
      static_cast<double>(unsent_count + 1) <= max_group_size) {
    return true;
  }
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

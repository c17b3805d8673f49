#include "router/core/admission_control.h"

#include <algorithm>

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

// An interval ends when it has both the minimum duration and count, or the maximum duration.
constexpr Duration kMinInterval = 10ms;
constexpr int64_t kMinIntervalQueryCount = 16;
constexpr Duration kMaxInterval = 100ms;
constexpr Duration kMaxMeasurementAge = 1s;
constexpr double kThroughputSmoothingSeconds = 0.1;
// Enough to keep every node busy although their queues differ.
constexpr Duration kTargetDelay = 10ms;
constexpr Duration kLimitHoldTime = 200ms;
// Longer than the gaps between shed calls under a slight overload, in which a new backlog would
// form and be answered late.
constexpr Duration kOverloadHoldTime = 750ms;
// The deferral while shedding, in target delays. It lets a load just below the capacity recover.
constexpr int kOverloadDeferralFactor = 3;
// Added to the limit. It keeps the measurements current, and moves threads that share nodes toward
// equal shares.
constexpr double kSpareInFlightCount = 4;

}  // namespace

void AdmissionControl::RecordCompletion(const CompletedQuery& query, TimePoint now) {
  // An idle period says nothing about the throughput that the cluster can reach.
  if (now - interval_.start > kMaxMeasurementAge) {
    interval_ = {.start = now};
    measured_seconds_ = 0;
  }
  ++interval_.query_count;
  interval_.queue_delay_sum += query.queue_delay;
  // Nodes that refuse keep the queries in flight below the limit, although few of them succeed.
  if (query.code == absl::StatusCode::kResourceExhausted) {
    limit_end_ = now + kLimitHoldTime;
    ExtendOverload(Duration::max(), now);
  }
  if (query.code == absl::StatusCode::kOk) {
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
  if (interval_.queue_delay_sum / interval_.query_count > GetTargetDelay()) {
    limit_end_ = std::max(limit_end_, now + kLimitHoldTime);
  }
  interval_ = {.start = now};
}

// The next batch of long searches must be able to form while the current one runs.
Duration AdmissionControl::GetTargetDelay() const { return std::max(kTargetDelay, search_time_); }

bool AdmissionControl::HasCapacity(size_t in_flight_count, TimePoint now) {
  if (now >= limit_end_) return true;
  const double limit =
      kSpareInFlightCount + successes_per_second_ * ToSeconds(service_time_ + GetTargetDelay());
  if (static_cast<double>(in_flight_count) < limit) return true;
  limit_end_ = std::max(limit_end_, now + kLimitHoldTime);
  return false;
}

Duration AdmissionControl::GetMaxDeferral(Duration timeout, TimePoint now) const {
  const Duration deferral = std::min(overload_latency_, timeout / 2);
  if (!IsOverloaded(now) || timeout / 2 > max_shed_timeout_) return deferral;
  return std::min(deferral, kOverloadDeferralFactor * GetTargetDelay());
}

void AdmissionControl::ExtendOverload(Duration shed_timeout, TimePoint now) {
  max_shed_timeout_ = IsOverloaded(now) ? std::max(max_shed_timeout_, shed_timeout) : shed_timeout;
  overload_end_ = now + kOverloadHoldTime;
}

absl::Status AdmissionControl::ShedCall(Duration timeout, TimePoint now) {
  // A deferral below the target delay is ordinary, and shows no overload.
  if (timeout / 2 >= kTargetDelay) ExtendOverload(timeout, now);
  return absl::ResourceExhaustedError(
      fmt::format("the cluster is overloaded: it answers {:.0f} queries per second of this router "
                  "thread, which receives more",
                  successes_per_second_));
}

}  // namespace lockstep::router

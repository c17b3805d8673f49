#include "router/core/admission_control.h"

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace lockstep::router {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxMeasurementAge = std::chrono::seconds(1);
constexpr Duration kOverloadHoldTime = std::chrono::milliseconds(500);
constexpr double kThroughputSmoothingSeconds = 0.25;
// These queries are always admitted, and keep the measurements current.
constexpr double kMinInFlightCount = 4;
// Bounds the memory of one thread.
constexpr size_t kMaxInFlightCount = 20'000;

}  // namespace

void AdmissionControl::RecordCompletion(const CompletedQuery& query, TimePoint now) {
  // An idle period says nothing about the throughput that the cluster can reach.
  if (now - interval_.start > kMaxMeasurementAge) {
    interval_ = {.start = now};
    queue_delay_ = last_queue_delay_ = {};
    measured_seconds_ = 0;
  }
  ++interval_.query_count;
  interval_.queue_delay_sum += query.queue_delay;
  // Nodes that refuse keep the queries in flight below the limit, although few of them succeed.
  if (query.code == absl::StatusCode::kResourceExhausted) overload_end_ = now + kOverloadHoldTime;
  if (query.code == absl::StatusCode::kOk) {
    ++interval_.success_count;
    interval_.service_time_sum += query.latency - query.queue_delay;
  }
  if (now - interval_.start < kInterval) return;

  const double seconds = ToSeconds(now - interval_.start);
  const double rate = static_cast<double>(interval_.success_count) / seconds;
  measured_seconds_ = std::min(measured_seconds_, kThroughputSmoothingSeconds) + seconds;
  successes_per_second_ += (rate - successes_per_second_) * seconds / measured_seconds_;
  const Duration mean_delay = interval_.queue_delay_sum / interval_.query_count;
  queue_delay_ = std::min(mean_delay, std::exchange(last_queue_delay_, mean_delay));
  service_time_ = interval_.service_time_sum / std::max<int64_t>(1, interval_.success_count);
  interval_ = {.start = now};
}

absl::Status AdmissionControl::AdmitCall(size_t in_flight_count, Duration timeout, TimePoint now) {
  const Duration target = std::min(overload_latency_, timeout / 4) / (IsOverloaded(now) ? 2 : 1);
  const bool has_long_queues =
      queue_delay_ > target / 2 && now - interval_.start < kMaxMeasurementAge;
  // A draining queue looks like service time, so that counts only while queues are short. The limit
  // is then above the current load, and grows with the throughput.
  const Duration latency =
      has_long_queues ? target : 2 * (target + std::max(service_time_, Duration::zero()));
  const bool is_limited = has_long_queues || IsOverloaded(now);
  const double limit = std::max(kMinInFlightCount, successes_per_second_ * ToSeconds(latency));
  if (in_flight_count < kMaxInFlightCount &&
      (!is_limited || static_cast<double>(in_flight_count) < limit)) {
    return absl::OkStatus();
  }
  if (has_long_queues) overload_end_ = now + kOverloadHoldTime;
  return absl::ResourceExhaustedError(
      fmt::format("the cluster is overloaded: {} queries are in flight on this router thread, and "
                  "the mean queue delay is {}",
                  in_flight_count, FormatDuration(queue_delay_)));
}

}  // namespace lockstep::router

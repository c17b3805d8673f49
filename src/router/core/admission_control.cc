#include "router/core/admission_control.h"

#include <algorithm>

#include "common/units.h"

namespace lockstep::router {
namespace {

constexpr Duration kInterval = std::chrono::milliseconds(50);
// Measurements older than this are ignored.
constexpr Duration kMaxMeasurementAge = std::chrono::seconds(1);
constexpr double kThroughputSmoothingSeconds = 0.25;
// These queries are always admitted, and keep the measurements current.
constexpr double kMinInFlightCount = 4;
// Bounds the memory of one thread.
constexpr size_t kMaxInFlightCount = 20'000;

}  // namespace

void AdmissionControl::RecordCompletion(Duration queue_delay, TimePoint now) {
  ++interval_completion_count_;
  interval_minimum_delay_ = std::min(interval_minimum_delay_, queue_delay);
  if (now - interval_start_ < kInterval) return;

  const double seconds = ToSeconds(now - interval_start_);
  const double rate = static_cast<double>(interval_completion_count_) / seconds;
  completions_per_second_ +=
      (rate - completions_per_second_) * seconds / (seconds + kThroughputSmoothingSeconds);
  standing_delay_ = std::exchange(interval_minimum_delay_, Duration::max());
  interval_completion_count_ = 0;
  interval_start_ = now;
}

absl::Status AdmissionControl::AdmitCall(size_t in_flight_count, Duration timeout, TimePoint now) {
  const Duration target = std::min(overload_latency_, timeout / 4);
  const bool has_standing_queue =
      standing_delay_ > target / 2 && now - interval_start_ < kMaxMeasurementAge;
  const double limit = std::max(kMinInFlightCount, completions_per_second_ * ToSeconds(target));
  if (in_flight_count < kMaxInFlightCount &&
      (!has_standing_queue || static_cast<double>(in_flight_count) < limit)) {
    return absl::OkStatus();
  }
  overload_end_ = now + 2 * kInterval;
  return absl::ResourceExhaustedError(
      fmt::format("the cluster is overloaded: {} queries are in flight on this router thread, and "
                  "each waits {} in queues",
                  in_flight_count, FormatDuration(standing_delay_)));
}

}  // namespace lockstep::router

#pragma once

#include <cstdint>
#include <mutex>

#include "common/time.h"
#include "node/query_statistics.h"

namespace lockstep::node {

// Limits the rate of all staging work on a node. The rate halves while the latency of sub-queries
// is above its level without staging, down to a quarter of the configured rate, and recovers when
// the latency does. An idle node stages at kIdleRateFactor times the configured rate, and repair
// never drops below the configured rate.
//
// No I/O, no clock. Thread-safe.
class StagingPacer {
 public:
  static constexpr double kIdleRateFactor = 8;

  StagingPacer(double bytes_per_second, uint32_t thread_count);

  // Call a few times a second.
  void ObserveQueries(const QueryTotals& totals, TimePoint now);

  // Both account for work that was just done, and return how long its thread must now sleep.
  // Warm-up has a budget of its own, so that replicas that stay cold do not starve the fetches: the
  // CPU time that a load at the current rate would take.
  Duration ChargeBytes(double byte_count, bool repair, TimePoint now);
  Duration ChargeWarmUp(Duration cpu_time, bool repair, TimePoint now);

  double GetBytesPerSecond() const;

 private:
  Duration ChargeBudget(TimePoint& paid_until, double byte_count, bool repair, TimePoint now);

  const double configured_rate_;
  const uint32_t thread_count_;

  mutable std::mutex mutex_;
  double rate_;
  // The times at which all work so far would have finished at the permitted rate.
  TimePoint loads_paid_until_;
  TimePoint warm_up_paid_until_;
  bool charged_since_observation_ = false;
  QueryTotals totals_;
  TimePoint observation_time_;
  // 0 until sub-queries have been observed.
  double baseline_seconds_ = 0;
};

}  // namespace lockstep::node

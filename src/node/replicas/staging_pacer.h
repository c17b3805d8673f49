#pragma once

#include <cstdint>
#include <mutex>

#include "common/time.h"
#include "node/serving/query_statistics.h"

namespace lockstep::node {

// Limits the rate of all staging work on a node. The rate halves while the latency of sub-queries
// is above its level without staging, down to a quarter of the configured rate, and recovers when
// the latency does. An idle node stages at kIdleRateFactor times the configured rate, and repair
// never drops below the configured rate.
//
// On a node that is not idle, loads other than repairs are also limited to a share of the CPU time,
// because the cost of a byte varies threefold with the cost of a page fault. See
// journal/staging.md.
//
// No I/O, no clock. Thread-safe.
class StagingPacer {
 public:
  static constexpr double kIdleRateFactor = 8;

  // `cpu_share` is a fraction of `thread_count` cores.
  StagingPacer(double bytes_per_second, double cpu_share, uint32_t thread_count);

  // Call a few times a second.
  void ObserveQueries(const QueryTotals& totals, TimePoint now);

  // All account for work that was just done, and return how long its thread must now sleep.
  // Warm-up has a budget of its own, so that replicas that stay cold do not starve the fetches: the
  // CPU time that a load at the current rate would take.
  Duration ChargeBytes(double byte_count, bool repair, TimePoint now);
  Duration ChargeWarmUp(Duration cpu_time, bool repair, TimePoint now);
  Duration ChargeLoadCpuTime(Duration cpu_time, bool repair, TimePoint now);

  // Returns how long the node at `node_index` of the table's `node_count` waits before it first
  // loads a new version. A hedge can avoid one disturbed node, but not all nodes at once.
  Duration GetStartDelay(size_t node_index, size_t node_count) const;

  // Returns whether a load that starts now should run only on otherwise idle cores. It should not
  // if it is a repair, if the node has no sub-queries, or if such a load has starved recently.
  bool ShouldUseIdlePriority(bool repair, TimePoint now) const;
  // Returns whether a load at idle priority with these totals is starved, and remembers if it is.
  bool DetectStarvation(Duration cpu_time, Duration run_queue_time, TimePoint now);

  double GetBytesPerSecond() const;

 private:
  Duration ChargeBudget(TimePoint& paid_until, double byte_count, bool repair, TimePoint now);

  const double configured_rate_;
  const double cpu_share_;
  const uint32_t thread_count_;

  mutable std::mutex mutex_;
  double rate_;
  bool idle_ = true;
  bool has_queries_ = false;
  // The times at which all work so far would have finished at the permitted rate.
  TimePoint loads_paid_until_;
  TimePoint warm_up_paid_until_;
  TimePoint load_cpu_time_paid_until_;
  TimePoint starvation_end_;
  bool charged_since_observation_ = false;
  QueryTotals totals_;
  TimePoint observation_time_;
  // 0 until sub-queries have been observed.
  double baseline_seconds_ = 0;
};

}  // namespace lockstep::node

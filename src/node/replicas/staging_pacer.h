#pragma once

#include <cstdint>

#include "absl/synchronization/mutex.h"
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
  // As `bytes_per_second`: 32 MiB per thread, and at least 128 MiB.
  static constexpr uint64_t kRateByThreadCount = UINT64_MAX;

  // `cpu_share` is a fraction of `thread_count` cores.
  StagingPacer(uint64_t bytes_per_second, double cpu_share, uint32_t thread_count);

  // Call a few times a second.
  void ObserveQueries(const QueryTotals& totals, TimePoint now);

  // All account for work that was just done, and return how long its thread must now sleep.
  // Warm-up has a token bucket of its own, so that replicas that stay cold do not starve the
  // fetches: the CPU time that a load at the current rate would take. Uploads to peers have another
  // bucket, which fills at the repair rate.
  Duration ChargeBytes(double byte_count, bool repair, TimePoint now);
  Duration ChargeUpload(double byte_count, TimePoint now);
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
  Duration ChargeBucket(TimePoint StagingPacer::* refill_time, double byte_count, bool repair,
                        TimePoint now);

  const double configured_rate_;
  const double cpu_share_;
  const uint32_t thread_count_;

  mutable absl::Mutex mutex_;
  double rate_ ABSL_GUARDED_BY(mutex_);
  bool idle_ ABSL_GUARDED_BY(mutex_) = true;
  bool has_queries_ ABSL_GUARDED_BY(mutex_) = false;
  // When each token bucket is out of deficit.
  TimePoint upload_refill_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint load_refill_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint warm_up_refill_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint load_cpu_refill_time_ ABSL_GUARDED_BY(mutex_);
  TimePoint starvation_end_ ABSL_GUARDED_BY(mutex_);
  bool charged_since_observation_ ABSL_GUARDED_BY(mutex_) = false;
  QueryTotals totals_ ABSL_GUARDED_BY(mutex_);
  TimePoint observation_time_ ABSL_GUARDED_BY(mutex_);
  // 0 until sub-queries have been observed.
  double baseline_seconds_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace lockstep::node

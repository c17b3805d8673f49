#pragma once

#include <array>
#include <cstdint>

#include "absl/synchronization/mutex.h"
#include "common/time.h"
#include "node/serving/query_statistics.h"

namespace lockstep::node {

// Limits the staging work of a node that is busy with sub-queries: its bytes to the configured
// rate, and its CPU time to a share of the threads, because the cost of a byte varies threefold
// with the cost of a page fault. An idle node has kIdleRateFactor times the rate, and no
// limit on CPU time. While the cluster is short of capacity, staging is what restores it, and gets
// half of the threads. See journal/staging.md.
//
// No I/O, no clock. Thread-safe.
class StagingPacer {
 public:
  static constexpr double kIdleRateFactor = 8;
  // As `bytes_per_second`: 32 MiB per thread, and at least 128 MiB.
  static constexpr uint64_t kRateByThreadCount = UINT64_MAX;

  // Each has a token bucket of its own, so that neither peers nor replicas that stay cold starve
  // the loads.
  enum Resource : uint8_t { kLoadBytes, kUploadBytes, kLoadCpuSeconds, kWarmUpCpuSeconds };

  // `cpu_share` is a fraction of `thread_count` cores.
  StagingPacer(uint64_t bytes_per_second, double cpu_share, uint32_t thread_count);

  // Call a few times a second.
  void ObserveQueries(const QueryTotals& totals, TimePoint now);

  // Takes the result of IsShortOfCapacity.
  void SetCapacityShort(bool is_short);

  // Accounts for work that was just done, and returns how long its thread must now sleep.
  Duration ChargeWork(Resource resource, double amount, TimePoint now);

  // The change log's leader is waiting for the store, and counts as doing so until `end_time`.
  void SetAppendDelayEnd(TimePoint end_time);
  // Returns how long a fetch from the store must sleep before it asks again, or 0 if it may read.
  // Fetches yield to a delayed append, but keep a quarter of the time, since the store may be slow
  // without them.
  Duration YieldToAppend(TimePoint now);

  // Returns how long the node at `node_index` of the table's `node_count` waits before it first
  // loads a new version. A hedge can avoid one disturbed node, but not all nodes at once.
  Duration GetStartDelay(size_t node_index, size_t node_count) const;

  // Returns whether a fetch that starts now should run only on otherwise idle cores: on a busy
  // node, unless such a fetch has starved recently.
  bool ShouldUseIdlePriority(TimePoint now) const;
  // Returns whether a thread at idle priority with these totals is starved, and records if it is.
  bool DetectStarvation(Duration cpu_time, Duration run_queue_time, TimePoint now);

  double GetBytesPerSecond() const;
  // All threads on an idle node or with `is_urgent`, half of them while capacity is short, and
  // otherwise one.
  uint32_t CountMergeThreads(bool is_urgent) const;

 private:
  double GetRate(Resource resource) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);

  const bool has_default_rate_;
  const double bytes_per_second_;
  const double cpu_core_count_;
  const uint32_t thread_count_;

  mutable absl::Mutex mutex_;
  bool is_idle_ ABSL_GUARDED_BY(mutex_) = true;
  bool is_capacity_short_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_queries_ ABSL_GUARDED_BY(mutex_) = false;
  // By resource: when its bucket is out of deficit.
  std::array<TimePoint, 4> refill_times_ ABSL_GUARDED_BY(mutex_);
  TimePoint append_delay_end_ ABSL_GUARDED_BY(mutex_);
  // Of the current pause of all fetches, and when the token bucket of pauses is full again.
  TimePoint pause_end_ ABSL_GUARDED_BY(mutex_);
  TimePoint pause_refill_time_ ABSL_GUARDED_BY(mutex_);
  // Until then, no fetch pauses.
  TimePoint exemption_end_ ABSL_GUARDED_BY(mutex_);
  TimePoint starvation_end_ ABSL_GUARDED_BY(mutex_);
  QueryTotals totals_ ABSL_GUARDED_BY(mutex_);
  TimePoint observation_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::node

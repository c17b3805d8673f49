#pragma once

#include <atomic>
#include <span>

#include "absl/synchronization/mutex.h"
#include "common/status.h"
#include "common/time.h"
#include "lockstep/internal/faults.pb.h"
#include "node/replica_snapshot.h"

namespace lockstep::node {

// Applies the faults of faults.proto. While none is set, each call costs one atomic load.
// Thread-safe.
class FaultInjector {
 public:
  // Fails with INVALID_ARGUMENT, and changes nothing, if a value is out of range.
  absl::Status ApplySettings(const internal::FaultSettings& settings, TimePoint now);

  // Returns zero for a reply that is not delayed.
  Duration DrawReplyDelay() const;

  // Counts `query_count` queries for `replica`, and returns its cold slowdown.
  double ChargeReplica(const Replica& replica, uint64_t query_count, TimePoint now) const;
  double GetNodeSlowdown() const;
  bool HasFaults() const { return has_faults_.load(std::memory_order_relaxed); }

 private:
  std::atomic<bool> has_faults_ = false;
  // Lets ChargeReplica, which runs for every shard of a search, skip the lock.
  std::atomic<bool> has_cold_slowdown_ = false;
  mutable absl::Mutex mutex_;
  internal::FaultSettings settings_ ABSL_GUARDED_BY(mutex_);
  // Replicas that were loaded before this time are not cold.
  TimePoint cold_start_time_ ABSL_GUARDED_BY(mutex_);
};

// Consumes CPU time on destruction, so that its scope takes `slowdown` times as long.
class SlowdownScope {
 public:
  explicit SlowdownScope(double slowdown);
  SlowdownScope(const SlowdownScope&) = delete;
  SlowdownScope& operator=(const SlowdownScope&) = delete;
  ~SlowdownScope();

 private:
  double slowdown_;
  Duration start_cpu_time_{};
};

}  // namespace lockstep::node

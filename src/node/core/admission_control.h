#pragma once

#include <cstddef>
#include <optional>

#include "common/time.h"

namespace lockstep::node {

// Decides whether a sub-query may join the search queue. A burst, such as the backlog after a stall
// or after the loss of another node, may queue up to its deadline. Once the queue has stayed above
// the target delay, a fraction of the sub-query's timeout, for a whole interval, the node is
// overloaded and refuses whatever would wait longer than the target.
//
// A refusal wastes the query's other sub-queries, so routers shed first, at a lower latency.
//
// No I/O, no clock. Not thread-safe.
class AdmissionControl {
 public:
  static constexpr int kTargetDelaysPerTimeout = 4;
  static constexpr Duration kOverloadInterval = std::chrono::milliseconds(500);
  static constexpr size_t kMaxQueuedCount = 16'384;

  explicit AdmissionControl(size_t thread_count) : thread_count_(thread_count) {}

  // One thread was busy for `duration` with `task_count` tasks, or with a share of more tasks.
  void RecordSearch(double task_count, Duration duration);

  // A queue shorter than `batch_size` per thread always admits, because full batches are what makes
  // an overloaded node efficient.
  bool AdmitTask(size_t queued_count, size_t batch_size, Duration timeout, TimePoint now);

  // Of one thread. Zero before the first search.
  Duration EstimateTaskTime() const;

 private:
  size_t thread_count_;
  // Exponentially decayed sums.
  double task_count_ = 0;
  double busy_seconds_ = 0;
  std::optional<TimePoint> above_target_since_;
  TimePoint overloaded_until_;
};

}  // namespace lockstep::node

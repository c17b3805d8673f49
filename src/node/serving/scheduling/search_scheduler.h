#pragma once

#include <atomic>
#include <vector>

#include "node/core/cost_limit.h"
#include "node/serving/scheduling/circular_scan.h"

namespace lockstep::node {

// Runs all searches of a node. Bulk sub-queries, and those that would cost many times the usual,
// have a circular scan of their own, whose threads the kernel runs at a lower priority. An ordinary
// sub-query therefore never waits for them, and is never shed for them. Thread-safe.
class SearchScheduler {
 public:
  // `on_finished` gets a costly task before it is finished, with `is_costly` set, so that the
  // router can learn of the delay. Submitting it again continues its search. `faults` outlives this
  // object.
  SearchScheduler(size_t thread_count, const FaultInjector& faults,
                  CircularScan::Callback on_finished);

  // Takes the unfinished tasks of one frame out of `tasks`, or finishes them as OVERLOADED.
  void SubmitTasks(std::vector<TaskPointer>& tasks, TimePoint now);

  // Both are of the ordinary tasks, because bulk work only fills idle time.
  ScanTotals GetTotals() { return ordinary_scan_.GetTotals(); }
  Duration GetQueueDelay() const { return ordinary_scan_.GetQueueDelay(); }

 private:
  CostLimit& GetCostLimit(const SearchTask& task);
  void DeliverOrdinaryTasks(std::vector<TaskPointer> tasks);

  const size_t thread_count_;
  const CircularScan::Callback on_finished_;
  SpaceCostLimits cost_limits_;
  std::atomic<TimePoint> last_ordinary_time_{};
  CircularScan ordinary_scan_;
  CircularScan bulk_scan_;
};

}  // namespace lockstep::node

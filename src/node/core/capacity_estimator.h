#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "common/time.h"

namespace lockstep::node {

// What a node and its host did in a few seconds. The loads are CPU seconds per second.
struct LoadSample {
  uint32_t core_count = 1;
  std::optional<double> core_quota;
  // Of the ordinary searches: as measured, and as they would cost in full batches.
  double search_load = 0;
  double full_batch_load = 0;
  double loop_load = 0;
  // The share of `loop_load` that the same queries would take on a saturated node.
  double loop_fraction = 1;
  // Of all threads of the process.
  double process_load = 0;
  // See CoreUsage::busy_seconds.
  double host_load = 0;
  double stolen_core_count = 0;
  // Units of search work per second.
  double search_cost_rate = 0;

  // See NodeReport.busy_thread_count.
  double GetBusyThreadCount() const { return full_batch_load + (loop_fraction * loop_load); }
};

// As in NodeReport. The values change in steps, because each change is an etcd write, and stay
// constant on an idle node.
struct NodeCapacity {
  double available_thread_count = 0;
  double cpu_seconds_per_search_cost = 0;
  double sustained_thread_count = 0;
  double sustained_cpu_seconds_per_search_cost = 0;
  double nominal_thread_count = 0;
};

// Estimates the load at which a node saturates: the first of its search threads, its event loops,
// its CPU quota and its host's cores to be exhausted. See journal/capacity-gate.md. Not
// thread-safe.
class CapacityEstimator {
 public:
  CapacityEstimator(uint32_t thread_count, uint32_t loop_count)
      : thread_count_(thread_count), loop_count_(loop_count) {}

  // Returns the value for `sample.loop_fraction`.
  double EstimateLoopFraction(const LoadSample& sample) const;
  void AddSample(const LoadSample& sample, TimePoint now);

  const NodeCapacity& GetCapacity() const { return capacity_; }

 private:
  double EstimateThreadCount(const LoadSample& sample, double stolen_core_count) const;
  // Of the last `sample_count` samples. 0 if their load was too low.
  double EstimateCpuSeconds(size_t sample_count) const;

  const uint32_t thread_count_;
  const uint32_t loop_count_;
  // The last samples with any considerable load.
  std::deque<LoadSample> recent_samples_;
  // The last samples near the highest load. A quiet hour has a higher share of the loops, and less
  // work in the kernel.
  std::deque<LoadSample> peak_samples_;
  double previous_utilization_ = 0;
  double peak_utilization_ = 0;
  TimePoint peak_time_;
  NodeCapacity capacity_;
};

}  // namespace lockstep::node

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
  // Each includes the loads above it.
  double process_load = 0;
  double host_load = 0;
  double stolen_core_count = 0;
  // Units of search work per second.
  double search_cost_rate = 0;

  // See NodeReport.busy_thread_count.
  double GetBusyThreadCount() const { return full_batch_load + loop_load; }
};

// Estimates the load at which a node saturates: the first of its search threads, its event loops,
// its CPU quota and its host's cores to be exhausted. See journal/capacity-gate.md. Not
// thread-safe.
class CapacityEstimator {
 public:
  CapacityEstimator(uint32_t thread_count, uint32_t loop_count)
      : thread_count_(thread_count), loop_count_(loop_count) {}

  void AddSample(const LoadSample& sample, TimePoint now);

  // As in NodeReport. They change in steps, because each change is an etcd write, and stay constant
  // on an idle node.
  double GetAvailableThreadCount() const { return available_thread_count_; }
  double GetCpuSecondsPerSearchCost() const { return cpu_seconds_per_search_cost_; }

 private:
  double EstimateAvailableThreadCount(const LoadSample& sample) const;

  const uint32_t thread_count_;
  const uint32_t loop_count_;
  // The last samples with any considerable load.
  std::deque<LoadSample> recent_samples_;
  // The last samples near the highest load. The shares of the loops and of the kernel fall as the
  // load rises, so those of a quiet hour would underestimate the capacity.
  std::deque<LoadSample> peak_samples_;
  double peak_utilization_ = 0;
  TimePoint peak_time_;
  double available_thread_count_ = 0;
  double cpu_seconds_per_search_cost_ = 0;
};

}  // namespace lockstep::node

#include "node/core/capacity_estimator.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

#include "common/median.h"

namespace lockstep::node {
namespace {

// Each figure is the median of this many samples, which omits a merge or a stall.
constexpr size_t kSampleCount = 7;
// Below this utilization, a sample is mostly the cost of waking up.
constexpr double kMinUtilization = 0.05;
// CPU speeds are compared only at loads that keep the caches warm.
constexpr double kMinSpeedUtilization = 0.2;
// A sample with this share of the highest utilization is near the peak.
constexpr double kMinPeakShare = 0.5;
constexpr Duration kPeakHalfLife = std::chrono::hours(6);
// The kernel's network work and the log take up to this much CPU time per second of query work; the
// peak hour has 0.3. More is taken for bulk work, staging or other processes, which yield or share.
constexpr double kMaxOverheadRatio = 0.5;
// A hypervisor leaves at least this share of the cores.
constexpr double kMinCoreShare = 0.1;
constexpr double kMinRelativeChange = 0.05;

void AppendSample(const LoadSample& sample, std::deque<LoadSample>& samples) {
  samples.push_back(sample);
  if (samples.size() > kSampleCount) samples.pop_front();
}

// Returns 0 without samples.
template <typename Function>
double ComputeMedianOf(const std::deque<LoadSample>& samples, const Function& get_value) {
  std::vector<double> values;
  values.reserve(samples.size());
  for (const LoadSample& sample : samples) values.push_back(get_value(sample));
  return values.empty() ? 0 : ComputeMedian(std::move(values));
}

void UpdateInSteps(double measured_value, double& value) {
  if (std::abs(measured_value - value) > kMinRelativeChange * value) value = measured_value;
}

}  // namespace

void CapacityEstimator::AddSample(const LoadSample& sample, TimePoint now) {
  const double utilization = sample.GetBusyThreadCount() / EstimateAvailableThreadCount(sample);
  if (utilization >= kMinUtilization) {
    AppendSample(sample, recent_samples_);
    const double peak_utilization =
        peak_utilization_ * std::exp2(-ToSeconds(now - peak_time_) / ToSeconds(kPeakHalfLife));
    if (kMinPeakShare * utilization > peak_utilization) peak_samples_.clear();
    if (utilization >= kMinPeakShare * peak_utilization) AppendSample(sample, peak_samples_);
    peak_utilization_ = std::max(peak_utilization, utilization);
    peak_time_ = now;
  }
  UpdateInSteps(EstimateAvailableThreadCount(sample), available_thread_count_);
  const double cpu_seconds = ComputeMedianOf(recent_samples_, [](const LoadSample& recent) {
    return recent.search_cost_rate > 0 ? recent.full_batch_load / recent.search_cost_rate : 0;
  });
  const bool is_comparable =
      utilization >= kMinUtilization &&
      ComputeMedianOf(recent_samples_, std::mem_fn(&LoadSample::GetBusyThreadCount)) >=
          kMinSpeedUtilization * available_thread_count_;
  UpdateInSteps(is_comparable ? cpu_seconds : 0, cpu_seconds_per_search_cost_);
}

double CapacityEstimator::EstimateAvailableThreadCount(const LoadSample& sample) const {
  const auto compute_overhead_ratio = [&](double LoadSample::* total_load) {
    return ComputeMedianOf(peak_samples_, [&](const LoadSample& peak) {
      const double overhead_load = peak.*total_load - peak.search_load - peak.loop_load;
      return std::clamp(overhead_load / peak.GetBusyThreadCount(), 0.0, kMaxOverheadRatio);
    });
  };
  const double loop_share = ComputeMedianOf(peak_samples_, [](const LoadSample& peak) {
    return peak.loop_load / peak.GetBusyThreadCount();
  });
  const double core_count =
      std::max(kMinCoreShare * sample.core_count,
               sample.core_count -
                   ComputeMedianOf(recent_samples_, std::mem_fn(&LoadSample::stolen_core_count)));
  const double process_ratio = compute_overhead_ratio(&LoadSample::process_load);
  const double host_ratio = std::max(process_ratio, compute_overhead_ratio(&LoadSample::host_load));
  // The utilization of each resource by one busy thread.
  return 1 / std::max({(1 - loop_share) / thread_count_, loop_share / loop_count_,
                       (1 + host_ratio) / core_count,
                       sample.core_quota ? (1 + process_ratio) / *sample.core_quota : 0});
}

}  // namespace lockstep::node

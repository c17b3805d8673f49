#include "node/core/capacity_estimator.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <utility>
#include <vector>

#include "common/median.h"

namespace lockstep::node {
namespace {

// The median of this many samples omits a merge or a stall.
constexpr size_t kRecentSampleCount = 7;
// Five minutes. Stolen time moves between hosts within one.
constexpr size_t kSustainedSampleCount = 150;
// Below this utilization, a sample is mostly the cost of waking up.
constexpr double kMinUtilization = 0.05;
// CPU speeds are compared only at loads that keep the caches warm.
constexpr double kMinSpeedUtilization = 0.2;
// A sample with this share of the highest utilization is near the peak.
constexpr double kMinPeakShare = 0.5;
constexpr Duration kPeakHalfLife = std::chrono::hours(6);
// The kernel's network work and the log take up to this share of the cores; the peak hour has an
// eighth. More is taken for other processes, with which the scheduler shares the cores.
constexpr double kMaxOverheadShare = 1.0 / 3;
// A busier loop handles more queries per wake-up. At full size, its time per query fell with the
// square root of the load, which was measured down to this utilization.
constexpr double kMinLoopUtilization = 0.25;
// A hypervisor leaves at least this share of the cores.
constexpr double kMinCoreShare = 0.1;
constexpr double kMinRelativeChange = 0.05;

void AppendSample(const LoadSample& sample, std::deque<LoadSample>& samples) {
  samples.push_back(sample);
  if (samples.size() > kSustainedSampleCount) samples.pop_front();
}

// Of the last `sample_count` samples. Returns 0 without any.
template <typename Function>
double ComputeMedianOf(const std::deque<LoadSample>& samples, const Function& get_value,
                       size_t sample_count = kSustainedSampleCount) {
  std::vector<double> values;
  values.reserve(samples.size());
  for (const LoadSample& sample : samples | std::views::reverse | std::views::take(sample_count))
    values.push_back(get_value(sample));
  return values.empty() ? 0 : ComputeMedian(std::move(values));
}

void UpdateInSteps(double measured_value, double& value) {
  if (std::abs(measured_value - value) > kMinRelativeChange * value) value = measured_value;
}

}  // namespace

double CapacityEstimator::EstimateLoopFraction(const LoadSample& sample) const {
  if (capacity_.available_thread_count == 0) return 1;
  const double utilization =
      (sample.full_batch_load + sample.loop_load) / capacity_.available_thread_count;
  return std::sqrt(std::clamp(utilization, kMinLoopUtilization, 1.0));
}

void CapacityEstimator::AddSample(const LoadSample& sample, TimePoint now) {
  const auto estimate_thread_count = [&](size_t sample_count) {
    return EstimateThreadCount(
        sample, ComputeMedianOf(recent_samples_, std::mem_fn(&LoadSample::stolen_core_count),
                                sample_count));
  };
  const double utilization =
      sample.GetBusyThreadCount() / estimate_thread_count(kRecentSampleCount);
  // The peak lasts for hours, so it takes two consecutive samples to raise it.
  const double confirmed_utilization =
      std::min(utilization, std::exchange(previous_utilization_, utilization));
  if (utilization >= kMinUtilization) {
    AppendSample(sample, recent_samples_);
    const double peak_utilization =
        peak_utilization_ * std::exp2(-ToSeconds(now - peak_time_) / ToSeconds(kPeakHalfLife));
    if (kMinPeakShare * confirmed_utilization > peak_utilization) peak_samples_.clear();
    if (utilization >= kMinPeakShare * peak_utilization) AppendSample(sample, peak_samples_);
    peak_utilization_ = std::max(peak_utilization, confirmed_utilization);
    peak_time_ = now;
  }
  UpdateInSteps(estimate_thread_count(kRecentSampleCount), capacity_.available_thread_count);
  UpdateInSteps(estimate_thread_count(kSustainedSampleCount), capacity_.sustained_thread_count);
  UpdateInSteps(EstimateThreadCount(sample, 0), capacity_.nominal_thread_count);
  const bool is_idle = utilization < kMinUtilization;
  UpdateInSteps(is_idle ? 0 : EstimateCpuSeconds(kRecentSampleCount),
                capacity_.cpu_seconds_per_search_cost);
  UpdateInSteps(is_idle ? 0 : EstimateCpuSeconds(kSustainedSampleCount),
                capacity_.sustained_cpu_seconds_per_search_cost);
}

double CapacityEstimator::EstimateCpuSeconds(size_t sample_count) const {
  if (ComputeMedianOf(recent_samples_, std::mem_fn(&LoadSample::GetBusyThreadCount), sample_count) <
      kMinSpeedUtilization * capacity_.available_thread_count) {
    return 0;
  }
  const auto get_cpu_seconds = [](const LoadSample& sample) {
    return sample.search_cost_rate > 0 ? sample.full_batch_load / sample.search_cost_rate : 0;
  };
  return ComputeMedianOf(recent_samples_, get_cpu_seconds, sample_count);
}

double CapacityEstimator::EstimateThreadCount(const LoadSample& sample,
                                              double stolen_core_count) const {
  // The overhead hardly grows with the load, because frames do.
  const auto subtract_overhead = [&](double core_count, double LoadSample::* total_load) {
    const double overhead_load = ComputeMedianOf(peak_samples_, [&](const LoadSample& peak) {
      return peak.*total_load - peak.search_load - peak.loop_load;
    });
    return core_count - std::clamp(overhead_load, 0.0, kMaxOverheadShare * core_count);
  };
  const double search_share =
      peak_samples_.empty() ? 1 : ComputeMedianOf(peak_samples_, [](const LoadSample& peak) {
        return peak.full_batch_load / peak.GetBusyThreadCount();
      });
  // Without LoadSample::loop_fraction, because loops that saturate first may do so by parsing.
  const double loop_share = ComputeMedianOf(peak_samples_, [](const LoadSample& peak) {
    return peak.loop_load / peak.GetBusyThreadCount();
  });
  const double core_count =
      std::max(kMinCoreShare * sample.core_count, sample.core_count - stolen_core_count);
  double thread_count =
      std::min(1 / std::max(search_share / thread_count_, loop_share / loop_count_),
               subtract_overhead(core_count, &LoadSample::host_load));
  if (sample.core_quota) {
    thread_count =
        std::min(thread_count, subtract_overhead(*sample.core_quota, &LoadSample::process_load));
  }
  return thread_count;
}

}  // namespace lockstep::node

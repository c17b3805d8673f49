#include "node/core/cost_limit.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <iterator>
#include <limits>
#include <span>

namespace lockstep::node {
namespace {

// Leaves a margin for filters, a larger k and a second pass.
constexpr double kLimitFactor = 8;
// A cheaper search delays no other more than a further frame does.
constexpr uint64_t kMinLimit = 1'000'000;
// The soft limit over the maximum.
constexpr double kSoftLimitFraction = 3 / kLimitFactor;
// Up to this cost per thread, a revolution takes a few milliseconds, and has time for any search.
constexpr double kSpareCostPerThread = 2'000'000;
// In a fuller scan, the searches above their soft limit may cost this multiple of the others.
constexpr double kMaxElevatedRatio = 0.25;
constexpr size_t kWindowSize = 512;
// In samples.
constexpr size_t kUpdateInterval = 64;
// The usual cost is at least this quantile, so that it follows a change to a costlier version.
constexpr double kMinCostQuantile = 0.25;
constexpr double kUsualCostQuantile = 0.75;
// A smaller fraction of the samples has no estimate of its own.
constexpr double kMinSubsetFraction = 0.1;
// A hit limit above this one is ordinary only if most searches have it.
constexpr uint32_t kMaxOrdinaryHitLimit = 1000;
// A minority's larger hit limit is compared with this one, so it does not excuse a costly vector.
constexpr uint32_t kReferenceHitLimit = 300;

// `values` is not empty, and is reordered.
template <typename Value>
Value SelectQuantile(std::vector<Value>& values, double quantile) {
  const auto position = values.begin() + static_cast<ptrdiff_t>(quantile * values.size());
  std::ranges::nth_element(values, position);
  return *position;
}

uint64_t ComputeMaxCost(double usual_cost_per_shard, size_t shard_count) {
  return std::max<uint64_t>(kMinLimit, kLimitFactor * usual_cost_per_shard * shard_count);
}

// Returns the lowest cost per shard, from kMinCostQuantile up, that is kUsualCostQuantile of the
// samples within its own soft limit. The samples beyond that limit do not raise it.
double FindUsualCost(std::span<const CostSample> samples) {
  std::vector<double> costs;
  costs.reserve(samples.size());
  const auto select_cost = [&](double quantile, double usual_cost) {
    costs.clear();
    for (const CostSample& sample : samples) {
      if (usual_cost == 0 ||
          sample.cost <= kSoftLimitFraction * ComputeMaxCost(usual_cost, sample.shard_count)) {
        costs.push_back(1 + static_cast<double>(sample.cost) / sample.shard_count);
      }
    }
    return SelectQuantile(costs, quantile);
  };
  double usual_cost = select_cost(kMinCostQuantile, /*usual_cost=*/0);
  while (true) {
    const double next_cost = select_cost(kUsualCostQuantile, usual_cost);
    if (next_cost <= usual_cost) return usual_cost;
    usual_cost = next_cost;
  }
}

// Returns the median hit limit, or a larger one of at least kMinSubsetFraction of the samples.
uint32_t FindUsualHitLimit(std::span<const CostSample> samples) {
  std::vector<uint32_t> limits(samples.size());
  std::ranges::transform(samples, limits.begin(), &CostSample::hit_limit);
  const uint32_t median = SelectQuantile(limits, 0.5);
  std::ranges::replace_if(limits, [](uint32_t limit) { return limit > kMaxOrdinaryHitLimit; }, 0);
  return std::max(median,
                  std::min(kReferenceHitLimit, SelectQuantile(limits, 1 - kMinSubsetFraction)));
}

// A filter or a small hit limit can make a search cheap, which says nothing about the others. So
// the result is the largest of the estimates with and without such samples.
double EstimateUsualCost(std::span<const CostSample> samples) {
  double usual_cost = FindUsualCost(samples);
  const auto include_subset = [&](auto predicate, auto estimate_cost) {
    std::vector<CostSample> subset;
    std::ranges::copy_if(samples, std::back_inserter(subset), predicate);
    if (subset.size() < samples.size() && subset.size() >= kMinSubsetFraction * samples.size())
      usual_cost = std::max(usual_cost, estimate_cost(subset));
  };
  const uint32_t hit_limit = FindUsualHitLimit(samples);
  include_subset([&](const CostSample& sample) { return sample.hit_limit >= hit_limit; },
                 FindUsualCost);
  include_subset(std::not_fn(&CostSample::has_filter), EstimateUsualCost);
  return usual_cost;
}

}  // namespace

uint64_t CostLimit::GetMaxCost(size_t shard_count) const {
  const double usual_cost = usual_cost_per_shard_;
  return usual_cost == 0 ? std::numeric_limits<uint64_t>::max()
                         : ComputeMaxCost(usual_cost, shard_count);
}

void CostLimit::RecordSearch(const CostSample& sample) {
  // A search thread must not wait for one that was preempted during an update.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock() || sample.shard_count == 0) return;
  if (samples_.size() < kWindowSize) samples_.emplace_back();
  samples_[sample_count_++ % kWindowSize] = sample;
  if (sample_count_ < kUpdateInterval || sample_count_ % kUpdateInterval == 0)
    usual_cost_per_shard_ = EstimateUsualCost(samples_);
}

CostLimit& SpaceCostLimits::GetLimit(std::string_view space) {
  return limits_[std::hash<std::string_view>()(space) % limits_.size()];
}

bool ScanCosts::AdmitSearch(uint64_t cost, uint64_t max_cost, const ScanCosts& other_costs,
                            size_t thread_count) {
  if (cost <= kSoftLimitFraction * max_cost) {
    usual_cost_ += cost;
    return true;
  }
  const double usual_cost = usual_cost_ + other_costs.usual_cost_;
  const double budget = std::max({kSpareCostPerThread * thread_count - usual_cost,
                                  kMaxElevatedRatio * usual_cost, static_cast<double>(max_cost)});
  // The limit falls as the budget fills, so the costliest searches leave first.
  const double used_fraction = (elevated_cost_ + other_costs.elevated_cost_) / budget;
  if (cost > max_cost * std::lerp(1.0, kSoftLimitFraction, used_fraction)) return false;
  elevated_cost_ += cost;
  return true;
}

void ScanCosts::AddCosts(const ScanCosts& costs) {
  usual_cost_ += costs.usual_cost_;
  elevated_cost_ += costs.elevated_cost_;
}

void ScanCosts::SubtractCosts(const ScanCosts& costs) {
  usual_cost_ -= costs.usual_cost_;
  elevated_cost_ -= costs.elevated_cost_;
}

}  // namespace lockstep::node

#include "node/core/cost_limit.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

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
// The relative step of the estimate after a search below it. One above it takes three steps up.
constexpr double kStep = 1.0 / 64;
// Searches beyond the soft limit raise it only while they are this fraction of the recent ones,
// such as after a change to a costlier version.
constexpr double kMinExcessFraction = 0.8;
// The weight of one search in that fraction.
constexpr double kExcessWeight = 1.0 / 192;

}  // namespace

uint64_t CostLimit::GetMaxCost(size_t shard_count) const {
  const double usual_cost = usual_cost_per_shard_;
  if (usual_cost == 0) return std::numeric_limits<uint64_t>::max();
  return std::max<uint64_t>(kMinLimit, kLimitFactor * usual_cost * shard_count);
}

void CostLimit::RecordSearch(uint64_t cost, size_t shard_count) {
  if (cost > kSoftLimitFraction * GetMaxCost(shard_count)) return RecordExcess();
  excess_fraction_ = excess_fraction_ * (1 - kExcessWeight);
  const double cost_per_shard = 1 + static_cast<double>(cost) / shard_count;
  const double usual_cost = usual_cost_per_shard_;
  usual_cost_per_shard_ =
      usual_cost == 0 ? cost_per_shard
                      : usual_cost * (cost_per_shard > usual_cost ? 1 + 3 * kStep : 1 - kStep);
}

void CostLimit::RecordExcess() {
  excess_fraction_ = std::lerp(excess_fraction_.load(), 1.0, kExcessWeight);
  if (excess_fraction_ > kMinExcessFraction)
    usual_cost_per_shard_ = usual_cost_per_shard_ * (1 + kStep);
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

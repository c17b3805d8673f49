#include "node/core/cost_limit.h"

#include <algorithm>
#include <limits>

namespace lockstep::node {
namespace {

// Leaves a margin for filters, a larger k and a second pass.
constexpr double kLimitFactor = 8;
// A cheaper search delays no other more than a further frame does.
constexpr uint64_t kMinLimit = 1'000'000;
// The relative step of the estimate after a search below it. One above it takes three steps up.
constexpr double kStep = 1.0 / 64;
// Searches beyond the limit raise it without bound only while they are over 80% of all.
constexpr double kExcessStep = kStep / 4;

}  // namespace

uint64_t CostLimit::GetMaxCost(size_t shard_count) const {
  const double usual_cost = usual_cost_per_shard_;
  if (usual_cost == 0) return std::numeric_limits<uint64_t>::max();
  return std::max<uint64_t>(kMinLimit, kLimitFactor * usual_cost * shard_count);
}

void CostLimit::RecordSearch(uint64_t cost, size_t shard_count) {
  const double cost_per_shard = 1 + static_cast<double>(cost) / shard_count;
  const double usual_cost = usual_cost_per_shard_;
  usual_cost_per_shard_ =
      usual_cost == 0 ? cost_per_shard
                      : usual_cost * (cost_per_shard > usual_cost ? 1 + 3 * kStep : 1 - kStep);
}

void CostLimit::RecordExcess() {
  usual_cost_per_shard_ = usual_cost_per_shard_ * (1 + kExcessStep);
}

}  // namespace lockstep::node

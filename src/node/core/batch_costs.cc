#include "node/core/batch_costs.h"

#include <algorithm>
#include <cmath>

namespace lockstep::node {

double BatchCosts::GetFullBatchFraction(double batch_size) const {
  const auto upper = std::ranges::upper_bound(points, batch_size, {}, &Point::batch_size);
  if (upper == points.end()) return 1;
  double cost = upper->cost;
  if (upper != points.begin()) {
    // Between two points, the cost is a power of the batch size.
    const Point& lower = upper[-1];
    const double weight =
        std::log(batch_size / lower.batch_size) / std::log(upper->batch_size / lower.batch_size);
    cost = lower.cost * std::pow(upper->cost / lower.cost, weight);
  }
  return std::min(1.0, points.back().cost / cost);
}

}  // namespace lockstep::node

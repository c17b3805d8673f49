#pragma once

#include <algorithm>
#include <vector>

namespace lockstep {

// Returns the middle element, the upper one for an even count. `values` is not empty.
template <typename Value>
Value ComputeMedian(std::vector<Value> values) {
  const auto middle = values.begin() + values.size() / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace lockstep

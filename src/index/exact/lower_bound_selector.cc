#include "index/exact/lower_bound_selector.h"

#include <algorithm>
#include <limits>
#include <numeric>

namespace lockstep::index {

void LowerBoundSelector::StartStream(size_t required_count) {
  required_count_ = required_count;
  threshold_key_ = ToKey(-std::numeric_limits<float>::infinity());
  keys_.clear();
}

void LowerBoundSelector::UpdateThreshold() {
  if (keys_.size() < required_count_) return;
  // Bisection. At least `required_count_` keys reach `low`, and fewer exceed `high`.
  int32_t low = keys_.front();
  int32_t high = low;
  for (const int32_t key : keys_) {
    low = std::min(low, key);
    high = std::max(high, key);
  }
  while (low < high) {
    const int32_t middle = std::midpoint(high, low);
    uint32_t count = 0;
    for (const int32_t key : keys_) count += key >= middle ? 1 : 0;
    if (count < required_count_) {
      high = middle - 1;
    } else {
      low = middle;
      if (count <= required_count_ + required_count_ / 16) break;
    }
  }
  threshold_key_ = std::max(threshold_key_, low);
  // Only the keys above the threshold can raise it.
  size_t kept_count = 0;
  for (const int32_t key : keys_) {
    keys_[kept_count] = key;
    kept_count += key > threshold_key_ ? 1 : 0;
  }
  keys_.resize(kept_count);
}

}  // namespace lockstep::index

#include "index/exact/lower_bound_selector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

float SelectThreshold(std::span<const float> values, size_t required_count) {
  LowerBoundSelector selector;
  selector.StartStream(required_count);
  for (const float value : values) {
    selector.AddValue(value);
    if (selector.IsUpdateDue()) selector.UpdateThreshold();
  }
  selector.UpdateThreshold();
  return selector.GetThreshold();
}

TEST(LowerBoundSelectorTest, AdmitsSlightlyMoreThanTheRequiredCount) {
  const std::vector<float> values = MakeGaussianVector(2000, 1);
  for (const size_t required_count : {1, 2, 100, 1500, 2000}) {
    const float threshold = SelectThreshold(values, required_count);
    const size_t count = std::ranges::count_if(values, [&](float v) { return v >= threshold; });
    EXPECT_GE(count, required_count);
    EXPECT_LE(count, required_count + required_count / 16);
  }
}

TEST(LowerBoundSelectorTest, HandlesTiesAndTooFewValues) {
  const std::vector<float> values = {-3, 7, -3, -3, -3, -3};
  EXPECT_EQ(SelectThreshold(values, 3), -3);
  EXPECT_EQ(SelectThreshold(values, 7), -INFINITY);
}

}  // namespace
}  // namespace lockstep::index

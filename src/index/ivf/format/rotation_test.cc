#include "index/ivf/format/rotation.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "index/kernels/score.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

TEST(RotationTest, KeepsProductsAndSpreadsEachComponent) {
  for (const uint32_t dimension : {1U, 33U, 128U, 992U}) {
    const Rotation rotation(dimension);
    std::vector<float> unit(GetRotatedDimension(dimension));
    unit[dimension - 1] = 1;
    std::vector<float> vector = MakeGaussianVector(dimension, 1);
    const float product = vector.back();
    vector.resize(unit.size());
    rotation.RotateVector(unit);
    rotation.RotateVector(vector);
    EXPECT_NEAR(ComputeScore(Metric::kDot, unit, vector), product, 1e-4) << dimension;
    EXPECT_LT(std::ranges::max(unit) * std::sqrt(unit.size()), 4.5) << dimension;
  }
}

}  // namespace
}  // namespace lockstep::index

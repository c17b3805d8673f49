#include "node/core/batch_costs.h"

#include <gtest/gtest.h>

namespace lockstep::node {
namespace {

TEST(BatchCostsTest, InterpolatesBetweenTheMeasuredBatchSizes) {
  const BatchCosts costs = {{{1, 1600}, {16, 400}, {128, 200}}};
  EXPECT_DOUBLE_EQ(costs.GetFullBatchFraction(0), 0.125);
  EXPECT_DOUBLE_EQ(costs.GetFullBatchFraction(1), 0.125);
  EXPECT_DOUBLE_EQ(costs.GetFullBatchFraction(4), 0.25);
  EXPECT_DOUBLE_EQ(costs.GetFullBatchFraction(16), 0.5);
  EXPECT_DOUBLE_EQ(costs.GetFullBatchFraction(500), 1);
}

TEST(BatchCostsTest, AssumesNoGainUnlessOneWasMeasured) {
  EXPECT_EQ(BatchCosts().GetFullBatchFraction(4), 1);
  EXPECT_EQ((BatchCosts{{{1, 90}, {32, 100}}}).GetFullBatchFraction(1), 1);
}

}  // namespace
}  // namespace lockstep::node

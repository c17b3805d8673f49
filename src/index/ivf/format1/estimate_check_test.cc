#include "index/ivf/format1/estimate_check.h"

#include <gtest/gtest.h>

#include "index/testing/test_segment.h"

namespace lockstep::index::format1 {
namespace {

TEST(EstimateCheckTest, DetectsEstimatesThatAreMostlyNoise) {
  const size_t count = GetMinCheckedCandidateCount(1);
  const TestSegment shard = BuildTestSegment({.dimension = 1}, MakeGaussianItems(count, 1, 1));
  const std::vector<float> noise = MakeGaussianVector(count, 2);
  const auto is_informative = [&](float noise_factor) {
    std::vector<EstimatedRow> candidates;
    for (uint32_t row = 0; row < count; ++row) {
      const float estimate = shard.segment->GetVector(row)[0] + noise_factor * noise[row];
      candidates.push_back({shard.segment.get(), row, EncodeSortKey(estimate)});
    }
    return AreEstimatesInformative(std::vector<float>{1}, candidates, 1);
  };
  EXPECT_TRUE(is_informative(0.5F));
  EXPECT_FALSE(is_informative(5));
}

}  // namespace
}  // namespace lockstep::index::format1

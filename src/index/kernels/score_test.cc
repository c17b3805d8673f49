#include "index/kernels/score.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>

#include "common/testing/assertions.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

using Vector = std::vector<float>;

double ComputeMagnitude(Metric metric, const Vector& query, const Vector& item) {
  if (metric == Metric::kCosine) return 1;
  if (metric == Metric::kL2) return -ComputeReferenceScore(metric, query, item);
  return std::sqrt(ComputeReferenceScore(metric, query, query) *
                   ComputeReferenceScore(metric, item, item));
}

void ExpectAccurateAndIdenticalScores(Metric metric, const Vector& query, const Vector& item) {
  const float score = ComputeScore(metric, query, item);
  EXPECT_NEAR(score, ComputeReferenceScore(metric, query, item),
              GetScoreRoundingError(query.size()) * ComputeMagnitude(metric, query, item) +
                  kScoreUnderflowError);
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    const ScoreFunction compute_score = GetScoreFunction(metric, instruction_set);
    EXPECT_EQ(std::bit_cast<uint32_t>(compute_score(query.data(), item.data(), query.size())),
              std::bit_cast<uint32_t>(score));
  }
}

TEST(ScoreTest, IsAccurateAndIdenticalOnEveryInstructionSet) {
  for (const Metric metric : {Metric::kDot, Metric::kCosine, Metric::kL2}) {
    for (const uint32_t dimension : {1, 15, 16, 17, 100, 128, 4095, 4096}) {
      for (const float scale : {1e-40F, 1e-22F, 1.0F, 1e15F}) {
        for (const float offset : {0.0F, 10.0F}) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", GetMetricName(metric), dimension, scale, offset));
          Vector query = MakeGaussianVector(dimension, 1);
          Vector item = MakeGaussianVector(dimension, 2);
          for (float& value : query) value = (value + offset) * scale;
          for (float& value : item) value = (value + offset) * scale;
          ExpectAccurateAndIdenticalScores(metric, query, item);
        }
      }
    }
  }
}

TEST(ScoreTest, HandlesZeroAndEqualVectors) {
  const Vector zero = {0, 0};
  const Vector far = {1e7, -1e7};
  EXPECT_EQ(ComputeScore(Metric::kCosine, zero, far), 0);
  EXPECT_EQ(ComputeScore(Metric::kCosine, zero, zero), 0);
  EXPECT_EQ(ComputeScore(Metric::kCosine, far, far), 1);
  EXPECT_EQ(ComputeScore(Metric::kL2, far, Vector{1e7 + 1, -1e7}), -1);
  EXPECT_FALSE(std::signbit(ComputeScore(Metric::kL2, far, far)));
}

TEST(ScoreTest, RefusesNonFiniteAndHugeVectors) {
  constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;
  EXPECT_THAT(ValidateVector(Metric::kDot, Vector{1, NAN}), HasError(kInvalid, "nan at index 1"));
  EXPECT_THAT(ValidateVector(Metric::kL2, Vector{-INFINITY}),
              HasError(kInvalid, "-inf at index 0"));
  EXPECT_THAT(ValidateVector(Metric::kL2, Vector{3e30, 4e30}), HasError(kInvalid, "norm 5e+30"));
  EXPECT_OK(ValidateVector(Metric::kCosine, Vector{0, 0}));
  EXPECT_OK(ValidateVector(Metric::kL2, Vector{1e18}));
  EXPECT_TRUE(std::isfinite(ComputeScore(Metric::kL2, Vector{1e18}, Vector{-1e18})));
}

TEST(TypesTest, ParsesNames) {
  EXPECT_EQ(*ParseMetric("cosine"), Metric::kCosine);
  EXPECT_EQ(*ParseIndexType("ivf"), IndexType::kIvf);
  EXPECT_THAT(ParseMetric("L2"), HasError(absl::StatusCode::kInvalidArgument, "'L2'"));
  EXPECT_THAT(ParseIndexType("hnsw"), HasError(absl::StatusCode::kInvalidArgument, "'hnsw'"));
}

}  // namespace
}  // namespace lockstep::index

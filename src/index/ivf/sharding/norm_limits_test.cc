#include "index/ivf/sharding/norm_limits.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "index/ivf/sharding/hit_predictor.h"
#include "index/kernels/score.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 16;
constexpr size_t kItemCount = 3000;
constexpr size_t kLongRowCount = 3;
constexpr float kLongNorm = 1.25F;

// Returns a model with one band, whose norms have the quartiles 1 and `high_norm`.
IvfModel MakePriorModel(float high_norm) {
  IvfModel model = {.max_priority = 1e9F, .origin = {0}, .prior = {.mean_query = {1}}};
  model.prior.low_norms[0] = 1;
  model.prior.high_norms[0] = high_norm;
  return model;
}

bool IsLongRow(const IvfModel& model, float vector_norm, float centered_norm) {
  return NormLimits(model).IsLongRow({&vector_norm, 1}, {.norm = centered_norm});
}

TEST(NormLimitsTest, LimitGrowsWithTheQuartileRatio) {
  EXPECT_FALSE(IsLongRow(MakePriorModel(1), 1.1F, 1.1F));
  EXPECT_TRUE(IsLongRow(MakePriorModel(1), 1.2F, 1.2F));
  EXPECT_FALSE(IsLongRow(MakePriorModel(1.14F), 1.6F, 1.6F));
  EXPECT_TRUE(IsLongRow(MakePriorModel(1.14F), 1.8F, 1.8F));
}

TEST(NormLimitsTest, NormalizedRowFarFromTheOriginIsNotLong) {
  EXPECT_FALSE(IsLongRow(MakePriorModel(1), 1, 2));
}

TEST(NormLimitsTest, OnlyDotHasWideBands) {
  EXPECT_FALSE(NormLimits(MakePriorModel(1.14F)).HasWideBands());
  IvfModel model = MakePriorModel(1.35F);
  EXPECT_TRUE(NormLimits(model).HasWideBands());
  model.metric = Metric::kCosine;
  EXPECT_FALSE(NormLimits(model).HasWideBands());
  EXPECT_FALSE(IsLongRow(model, 10, 10));
}

// The model is trained on normalized rows. The segment then scales the first few of them.
class LongRowSummaryTest : public ::testing::Test {
 protected:
  LongRowSummaryTest() {
    for (TestItem& item : items_) NormalizeVector(item.vector, item.vector);

    version_ = BuildTestIvfVersion(Metric::kDot, items_, MakeGaussianItems(300, kDimension, 2), 1);
    for (TestItem& item : std::span(items_).first(kLongRowCount)) {
      for (float& value : item.vector) value *= kLongNorm;
    }
    shard_ = BuildTestSegment(version_.schema, items_, 0, version_.quantizer.get());
  }

  // Sets `predictor_`, and `scores_` for the vector of the first long row.
  void ScoreLongRow(const Segment& segment, size_t max_outlier_count) {
    const SegmentCells cells =
        ListSegmentCells(version_.quantizer->GetModel(), segment, max_outlier_count);
    EXPECT_EQ(std::reduce(cells.row_counts.begin(), cells.row_counts.end()) +
                  cells.outlier_values.size() / kDimension,
              kItemCount);
    EXPECT_LE(cells.outlier_values.size(), max_outlier_count * kDimension);
    predictor_ = GetValue(HitPredictor::Create(version_.quantizer, 1, {&cells, 1}));
    const PlanRequest request = {.vector = items_[0].vector, .k = 1};
    CellRanker ranker(GetInstructionSet());
    predictor_->ScoreQuery(request.vector, version_.planner->PlanQueries({&request, 1})[0].bytes,
                           ranker, scores_);
  }

  bool IsShardRequired(double threshold) const {
    std::vector<float> hit_counts;
    predictor_->PredictHits(scores_, threshold, hit_counts);
    return std::isinf(hit_counts[0]);
  }

  static constexpr double kLongScore = kLongNorm * kLongNorm;
  std::vector<TestItem> items_ = MakeGaussianItems(kItemCount, kDimension, 1);
  TestIvfVersion version_;
  TestSegment shard_;
  std::unique_ptr<HitPredictor> predictor_;
  QueryScores scores_;
};

TEST_F(LongRowSummaryTest, ExactScoreDecidesWhetherTheShardIsRequired) {
  ScoreLongRow(*shard_.segment, kItemCount);
  EXPECT_TRUE(IsShardRequired(kLongScore));
  EXPECT_TRUE(HitPredictor::HasLongHit(scores_, kLongScore));
  EXPECT_FALSE(predictor_->IsUnlistedLongHit(scores_, kLongScore));
  EXPECT_FALSE(IsShardRequired(1.01 * kLongScore));
  EXPECT_FALSE(HitPredictor::HasLongHit(scores_, 1.01 * kLongScore));
}

TEST_F(LongRowSummaryTest, ShardWithTooManyLongRowsIsAlwaysRequired) {
  ScoreLongRow(*shard_.segment, kLongRowCount - 1);
  EXPECT_TRUE(IsShardRequired(100));
  EXPECT_TRUE(HitPredictor::HasLongHit(scores_, 100));
}

// An expected failure; see "Known issues" in README.md.
TEST_F(LongRowSummaryTest, ShardWithTooManyLongRowsIsSkippedAboveTheirScores) {
  ScoreLongRow(*shard_.segment, kLongRowCount - 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(IsShardRequired(2 * kLongScore)), "IsShardRequired");
}

TEST_F(LongRowSummaryTest, ScoreRevealsALongRowThatTheSummaryLacks) {
  ScoreLongRow(*version_.segments[0], kItemCount);
  EXPECT_FALSE(HitPredictor::HasLongHit(scores_, 0));
  EXPECT_TRUE(predictor_->IsUnlistedLongHit(scores_, kLongScore));
  // The score of a normalized row with the query's direction.
  EXPECT_FALSE(predictor_->IsUnlistedLongHit(scores_, kLongNorm));
}

// An expected failure; see "Known issues" in README.md. The summary lists no long row, like one of
// an earlier build.
TEST_F(LongRowSummaryTest, ShardWithAnUnlistedLongRowIsRequired) {
  ScoreLongRow(*version_.segments[0], kItemCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsShardRequired(kLongScore)), "IsShardRequired");
}

}  // namespace
}  // namespace lockstep::index

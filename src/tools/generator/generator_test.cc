#include "tools/generator/generator.h"

#include <Eigen/Core>
#include <map>

#include "common/testing/assertions.h"

namespace lockstep::generator {
namespace {

constexpr int kRowCount = 4000;

// One column per generated row.
Eigen::MatrixXf GenerateMatrix(const GeneratorOptions& options, RowKind kind) {
  Eigen::MatrixXf matrix(options.dimension, kRowCount);
  EXPECT_OK(CreateGenerator(options, kind, kRowCount)
                .value()
                ->ReadRows(0, std::span(matrix.data(), matrix.size())));
  return matrix;
}

TEST(GeneratorTest, EasyHasUnitSignalAndTheStatedNoise) {
  // A unit vector plus noise of variance 0.02^2 in each of 128 dimensions.
  const double squared_norm = 1 + 128 * 0.0004;
  const Eigen::ArrayXf query_norms = GenerateMatrix({}, RowKind::kQuery).colwise().norm();
  EXPECT_NEAR(query_norms.square().mean(), squared_norm, 0.005);

  const Eigen::ArrayXf log_norms =
      GenerateMatrix({}, RowKind::kItem).colwise().norm().array().log();
  EXPECT_NEAR(std::sqrt((log_norms - log_norms.mean()).square().mean()), 0.102, 0.005);
}

// The number of equal components that would spread the variance as evenly.
double ComputeParticipationRatio(const Eigen::MatrixXf& rows) {
  const Eigen::MatrixXf centered = rows.colwise() - Eigen::VectorXf(rows.rowwise().mean());
  const Eigen::MatrixXf covariance = centered * centered.transpose();
  return std::pow(covariance.trace(), 2) / covariance.squaredNorm();
}

// The expected values are those of train_marketplace.py at 1.5M items.
TEST(GeneratorTest, TrainedHasTheStatisticsOfTheTrainedModel) {
  const Eigen::MatrixXf items = GenerateMatrix({Distribution::kTrained}, RowKind::kItem);
  const Eigen::MatrixXf queries = GenerateMatrix({Distribution::kTrained}, RowKind::kQuery);
  EXPECT_NEAR(items.colwise().norm().mean(), 4.26, 0.1);
  EXPECT_NEAR(queries.colwise().norm().mean(), 3.65, 0.1);
  EXPECT_NEAR(items.rowwise().mean().dot(queries.rowwise().mean()), -3.73, 0.1);
  EXPECT_NEAR(ComputeParticipationRatio(items), 87, 10);
  EXPECT_NEAR(ComputeParticipationRatio(queries), 80, 10);
}

TEST(GeneratorTest, TrainedRowsAndScoresDependOnNeitherTheRangeNorTheSpace) {
  const GeneratorOptions options{.distribution = Distribution::kTrained, .dimension = 200};
  const Eigen::MatrixXf items = GenerateMatrix(options, RowKind::kItem);
  Eigen::VectorXf row(options.dimension);
  ASSERT_OK(CreateGenerator(options, RowKind::kItem, 45'000'000)
                .value()
                ->ReadRows(777, std::span(row.data(), row.size())));
  EXPECT_EQ(row, items.col(777));

  GeneratorOptions rotated = options;
  rotated.space_seed = 2;
  const Eigen::MatrixXf rotated_items = GenerateMatrix(rotated, RowKind::kItem);
  EXPECT_GT((rotated_items.col(777) - row).norm(), 1);
  EXPECT_TRUE(
      (rotated_items.transpose() * GenerateMatrix(rotated, RowKind::kQuery).col(0))
          .isApprox(items.transpose() * GenerateMatrix(options, RowKind::kQuery).col(0), 1e-4F));
}

TEST(GeneratorTest, TagsSelectTheStatedPercentages) {
  std::map<std::string_view, int> row_counts;
  for (uint64_t row = 0; row < 1'000'000; ++row) {
    for (const std::string_view tag : ListRowTags({}, row)) ++row_counts[tag];
  }
  EXPECT_NEAR(row_counts["random-50"], 500'000, 2500);
  EXPECT_NEAR(row_counts["random-10"], 100'000, 1500);
  EXPECT_NEAR(row_counts["random-1"], 10'000, 500);
  EXPECT_NEAR(row_counts["random-0.1"], 1000, 150);
}

TEST(GeneratorTest, GaussianHasUnitVariance) {
  const Eigen::MatrixXf items = GenerateMatrix({Distribution::kGaussian, 100}, RowKind::kItem);
  EXPECT_NEAR(items.mean(), 0, 0.01);
  EXPECT_NEAR(items.array().square().mean(), 1, 0.01);
}

TEST(GeneratorTest, ChangeSeedReplacesTheStatedFractionOfItemsOnly) {
  const GeneratorOptions changed{.change_seed = 5, .change_fraction = 0.25};
  const Eigen::MatrixXf difference =
      GenerateMatrix({}, RowKind::kItem) - GenerateMatrix(changed, RowKind::kItem);
  EXPECT_NEAR((difference.colwise().norm().array() > 0).count(), 1000, 100);
  EXPECT_EQ(GenerateMatrix({}, RowKind::kQuery), GenerateMatrix(changed, RowKind::kQuery));
}

TEST(GeneratorTest, ChecksTheDimension) {
  EXPECT_TRUE(GenerateMatrix({.dimension = 1}, RowKind::kItem).allFinite());
  EXPECT_TRUE(GenerateMatrix({Distribution::kTrained, 1}, RowKind::kQuery).allFinite());
  EXPECT_THAT(CreateGenerator({.dimension = 4097}, RowKind::kItem, 1),
              HasError(absl::StatusCode::kInvalidArgument, "4097"));
}

}  // namespace
}  // namespace lockstep::generator

#include "tools/generator/generator.h"

#include <Eigen/Core>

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

TEST(GeneratorTest, TwoTowerHasUnitSignalAndTheStatedNoise) {
  // A unit vector plus noise of variance 0.02^2 in each of 128 dimensions.
  const double squared_norm = 1 + 128 * 0.0004;
  const Eigen::ArrayXf query_norms = GenerateMatrix({}, RowKind::kQuery).colwise().norm();
  EXPECT_NEAR(query_norms.square().mean(), squared_norm, 0.005);

  const Eigen::ArrayXf log_norms =
      GenerateMatrix({}, RowKind::kItem).colwise().norm().array().log();
  EXPECT_NEAR(std::sqrt((log_norms - log_norms.mean()).square().mean()), 0.102, 0.005);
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
  EXPECT_THAT(CreateGenerator({.dimension = 4097}, RowKind::kItem, 1),
              HasError(absl::StatusCode::kInvalidArgument, "4097"));
}

}  // namespace
}  // namespace lockstep::generator

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <numeric>

#include "index/ivf/format/fine_codes.h"
#include "index/ivf/format/rotation.h"
#include "index/ivf/search/block_kernel.h"
#include "index/ivf/search/fine_kernel.h"
#include "index/kernels/score.h"
#include "index/kernels/table_memory.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kRowCount = 512;

// Gaussian rows around a centroid, with both codes.
struct EncodedRows {
  explicit EncodedRows(const CodeFormat& format)
      : query(MakeGaussianVector(format.dimension, kRowCount + 1)),
        blocks(GetBlockCount(kRowCount) * GetBlockSizeBytes(format)),
        fine_codes(GetFineCodesSizeBytes(format.dimension, kRowCount)) {
    const std::vector<float> centroid = MakeGaussianVector(format.dimension, kRowCount);
    for (size_t row = 0; row < kRowCount; ++row) {
      std::vector<float> vector = MakeGaussianVector(format.dimension, row);
      std::ranges::transform(vector, centroid, vector.begin(), std::plus());
      scores.push_back(ComputeScore(Metric::kL2, query, vector));
      const Residual residual = {vector, centroid, SubtractCentroid(Metric::kL2, centroid, vector)};
      EncodeBlockRow(format, Metric::kL2, residual, blocks.GetData(), row);
      EncodeFineRow(Metric::kL2, residual,
                    &fine_codes[row * GetFineRowSizeBytes(format.dimension)]);
    }
    query_codes.RoundQuery(format, Metric::kL2, query);
    terms = {.base = ComputeScore(Metric::kL2, query, centroid), .bias_weight = 1};
  }

  // Returns the standard deviation of the errors, per norm of the rest of p.
  double MeasureError(std::span<const float> estimates) const {
    std::vector<double> errors(kRowCount);
    std::ranges::transform(estimates, scores, errors.begin(), std::minus());
    const double mean = std::reduce(errors.begin(), errors.end()) / kRowCount;
    const double square = std::inner_product(errors.begin(), errors.end(), errors.begin(), 0.0);
    const double deviation = std::sqrt(square / kRowCount - mean * mean);
    // Block estimates include the rounding error of the bias, which is near -dimension.
    EXPECT_LT(std::abs(mean), 0.2 * deviation + 2 * kBiasPrecision * query.size());
    return deviation / (2 * std::sqrt(-terms.base));
  }

  std::vector<float> query;
  TableMemory<uint8_t> blocks;
  std::vector<uint8_t> fine_codes;
  std::vector<float> scores;
  QueryCodes query_codes;
  ListTerms terms;
};

std::vector<float> EstimateByBlock(InstructionSet instruction_set, const EncodedRows& encoded) {
  std::vector<BlockReference> references;
  references.reserve(GetBlockCount(kRowCount));
  for (uint32_t block = 0; block < GetBlockCount(kRowCount); ++block)
    references.push_back({block, kAllBlockRows});
  std::vector<uint32_t> rows(kRowCount);
  std::vector<SortKey> upper_bounds(kRowCount);
  PrefetchQueue queue;
  const BlockScan scan = {.query_codes = &encoded.query_codes,
                          .blocks = encoded.blocks.GetData(),
                          .references = references,
                          .terms = encoded.terms,
                          .threshold = std::numeric_limits<float>::lowest()};
  EXPECT_EQ(GetBlockKernel(instruction_set)(scan, {rows.data(), upper_bounds.data()}, queue),
            kRowCount);
  std::vector<float> estimates(kRowCount);
  for (size_t i = 0; i < kRowCount; ++i) estimates[rows[i]] = DecodeSortKey(upper_bounds[i]);
  return estimates;
}

std::vector<float> EstimateByRow(InstructionSet instruction_set, const EncodedRows& encoded) {
  constexpr uint32_t kFirstRow = 48;
  std::vector<uint32_t> rows(kRowCount);
  std::iota(rows.begin(), rows.end(), kFirstRow);
  const std::vector<uint32_t> list_indexes(kRowCount);
  const FineList list = {encoded.fine_codes.data(), kFirstRow, encoded.terms};
  std::vector<float> estimates(kRowCount);
  std::vector<float> errors(kRowCount);
  EstimateFineScores(instruction_set, {&encoded.query_codes, &list, rows, list_indexes.data()},
                     estimates.data(), errors.data());
  return estimates;
}

// The residuals have unit variance, so an error is the root of the levels' mean squared error.
TEST(BlockKernelTest, EstimatesHaveTheErrorOfTheirLevelsOnEveryInstructionSet) {
  for (const uint32_t dimension : {32U, 64U, 96U, 128U, 160U, kMaxDimension}) {
    for (const auto& [bit_count, expected_error] : {std::pair{2U, 0.345}, {4U, 0.107}}) {
      const EncodedRows encoded({dimension, bit_count});
      const std::vector<float> estimates = EstimateByBlock(InstructionSet::kPortable, encoded);
      for (const InstructionSet instruction_set : GetSupportedInstructionSets())
        EXPECT_EQ(EstimateByBlock(instruction_set, encoded), estimates);
      EXPECT_NEAR(encoded.MeasureError(estimates) / expected_error, 1, 0.15)
          << dimension << " components of " << bit_count;
    }
  }
}

TEST(FineKernelTest, EstimatesHaveTheStatedErrorOnEveryInstructionSet) {
  for (const uint32_t dimension : {32U, 128U, 160U, kMaxDimension}) {
    const EncodedRows encoded({dimension, 4});
    const std::vector<float> estimates = EstimateByRow(InstructionSet::kPortable, encoded);
    for (const InstructionSet instruction_set : GetSupportedInstructionSets())
      EXPECT_EQ(EstimateByRow(instruction_set, encoded), estimates);
    EXPECT_NEAR(encoded.MeasureError(estimates) / kFineErrorFactor, 1, 0.15) << dimension;
  }
}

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

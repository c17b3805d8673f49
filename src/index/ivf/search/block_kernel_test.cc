#include "index/ivf/search/block_kernel.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <numeric>

#include "index/ivf/format/rotation.h"
#include "index/kernels/score.h"
#include "index/kernels/table_memory.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kRowCount = 512;

// Returns the estimates of all rows.
std::vector<float> EstimateScores(InstructionSet instruction_set, const QueryCodes& query_codes,
                                  const uint8_t* blocks, const ListTerms& terms) {
  std::vector<BlockReference> references;
  references.reserve(GetBlockCount(kRowCount));
  for (uint32_t block = 0; block < GetBlockCount(kRowCount); ++block)
    references.push_back({block, kAllBlockRows});
  std::vector<uint32_t> rows(kRowCount);
  std::vector<SortKey> upper_bounds(kRowCount);
  std::vector<SortKey> keys(kRowCount);
  PrefetchQueue queue;
  const BlockScan scan = {
      &query_codes, blocks, references, terms, std::numeric_limits<float>::lowest(), 0};
  EXPECT_EQ(
      GetBlockKernel(instruction_set)(scan, {rows.data(), upper_bounds.data(), keys.data()}, queue),
      kRowCount);
  std::vector<float> estimates(kRowCount);
  for (size_t i = 0; i < kRowCount; ++i) estimates[rows[i]] = DecodeSortKey(keys[i]);
  return estimates;
}

TEST(BlockKernelTest, EstimatesHaveTheStatedErrorOnEveryInstructionSet) {
  for (const uint32_t dimension : {32U, 128U, 160U, kMaxDimension}) {
    for (const uint32_t bit_count : {1, 2, 4}) {
      const CodeFormat format = {dimension, bit_count};
      const std::vector<float> centroid = MakeGaussianVector(dimension, kRowCount);
      const std::vector<float> query = MakeGaussianVector(dimension, kRowCount + 1);
      TableMemory<uint8_t> blocks(kRowCount * format.GetRowSizeBytes());
      std::vector<float> scores;
      for (size_t row = 0; row < kRowCount; ++row) {
        std::vector<float> vector = MakeGaussianVector(dimension, row);
        std::ranges::transform(vector, centroid, vector.begin(), std::plus());
        scores.push_back(ComputeScore(Metric::kL2, query, vector));
        EncodeRow(format, Metric::kL2, centroid, vector, 0, blocks.GetData(), row);
      }
      QueryCodes query_codes;
      query_codes.RoundQuery(format, Metric::kL2, query);
      const ListTerms terms = {.base = ComputeScore(Metric::kL2, query, centroid),
                               .bias_weight = 1};
      const std::vector<float> estimates =
          EstimateScores(InstructionSet::kPortable, query_codes, blocks.GetData(), terms);
      for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
        EXPECT_EQ(EstimateScores(instruction_set, query_codes, blocks.GetData(), terms), estimates);
      }
      // The residuals have unit variance, so the scales are 1 / (1 - the levels' squared error).
      const double scale = bit_count == 1 ? 1.57 : bit_count == 2 ? 1.135 : 1.012;
      const double expected_error = scale * format.GetErrorFactor() * 2 * std::sqrt(-terms.base);
      const double error = std::sqrt(-ComputeScore(Metric::kL2, scores, estimates) / kRowCount);
      EXPECT_NEAR(error / expected_error, 1, 0.15) << dimension << " components of " << bit_count;
    }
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

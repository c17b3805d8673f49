#include "index/ivf/format/cell_codes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "index/kernels/score.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

// Not a multiple of a tile.
constexpr size_t kCellCount = 1500;
constexpr size_t kCandidateCount = 60;

// Every component of a centroid has the mean `offset` and the deviation 1, before normalization.
IvfModel MakeModel(Metric metric, uint32_t dimension, float offset) {
  std::vector<TestItem> centroids = MakeGaussianItems(kCellCount + 1, dimension, 1);
  std::ranges::fill(centroids.back().vector, 1e-3F);
  for (TestItem& centroid : centroids) {
    for (float& value : centroid.vector) value += offset;
    if (metric != Metric::kL2) NormalizeVector(centroid.vector, centroid.vector);
  }
  return {.metric = metric,
          .dimension = dimension,
          .centroids = Int8Matrix::RoundRows({JoinVectors(centroids), dimension}, 127),
          .cells = std::vector(kCellCount, CellStatistics{.mean = 1, .residual_spread = 0.5F})};
}

void ExpectCentroidsFindTheirCells(const IvfModel& model) {
  const CellCodes codes(model);
  std::vector<float> vector(model.dimension);
  std::vector<uint32_t> cells;
  std::vector<SortKey> keys;
  for (uint32_t cell = kCellCount - 1; cell < kCellCount; cell -= 37) {
    model.centroids.DecodeRow(cell, vector);
    codes.FindBestCells(InstructionSet::kPortable, vector, 0.1F, kCandidateCount, cells, keys);
    ASSERT_THAT(cells, ::testing::Contains(cell));
    EXPECT_LT(cells.size(), 3 * kCandidateCount);
    EXPECT_LT(std::ranges::max(cells), kCellCount);
    for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
      std::vector<SortKey> other_keys;
      codes.FindBestCells(instruction_set, vector, 0.1F, kCandidateCount, cells, other_keys);
      EXPECT_EQ(other_keys, keys) << GetInstructionSetName(instruction_set);
    }
  }
}

TEST(CellCodesTest, FindsTheCellOfACentroidOnEveryInstructionSet) {
  for (const Metric metric : {Metric::kDot, Metric::kL2}) {
    for (const uint32_t dimension : {32, 128, 288}) {
      for (const float offset : {0.0F, 3.0F}) {
        SCOPED_TRACE(
            fmt::format("{}, dimension {}, offset {}", GetMetricName(metric), dimension, offset));
        ExpectCentroidsFindTheirCells(MakeModel(metric, dimension, offset));
      }
    }
  }
}

}  // namespace
}  // namespace lockstep::index

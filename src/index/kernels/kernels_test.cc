// The vectorized kernels against scalar arithmetic, on every supported instruction set.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "index/kernels/cell_assigner.h"
#include "index/kernels/chunk_kernel.h"
#include "index/kernels/selection.h"
#include "index/kernels/table_memory.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

constexpr std::array kRanks = {56U, 128U, 184U, 1016U};

class IvfKernelTest : public ::testing::TestWithParam<InstructionSet> {};

TEST_P(IvfKernelTest, ChunkProductsAreExactAtExtremeValues) {
  for (const uint32_t rank : kRanks) {
    TableMemory<uint8_t> bytes(kChunkCellCount * rank);
    std::vector<int8_t> factors(rank);
    for (size_t i = 0; i < rank; ++i)
      factors[i] = i < 8 ? -127 : static_cast<int8_t>(i * 37 % 255 - 127);
    std::vector<int32_t> byte_sums(kChunkCellCount, 3);
    for (size_t cell = 0; cell < kChunkCellCount; ++cell) {
      for (size_t i = 0; i < rank; ++i) {
        const int value = 127 - cell * i % 128;
        bytes.GetData()[GetChunkedOffset(cell, i, rank)] = value;
        byte_sums[cell] += value * factors[i];
      }
    }
    std::vector<int32_t> sums(kChunkCellCount);
    GetChunkKernel(GetParam())(bytes.GetData(), factors, 3, sums.data());
    EXPECT_EQ(sums, byte_sums);
  }
}

TEST_P(IvfKernelTest, SelectsTheLargestKeys) {
  for (const uint32_t size : {1, 15, 64, 1001}) {
    std::vector<float> values = MakeGaussianVector(size, size);
    values[0] = 1e30F;
    for (size_t i = 3; i < size; i += 3) values[i] = std::round(values[i]);
    std::vector<SortKey> keys(size);
    std::ranges::transform(values, keys.begin(), EncodeSortKey);
    std::ranges::sort(values, std::greater());
    for (size_t count = 1; count <= size; count += 1 + count / 2) {
      const SortKey threshold = FindThreshold(GetParam(), keys, count, 0);
      std::vector<uint32_t> indexes(size + kSelectionPadding);
      indexes.resize(SelectKeys(GetParam(), keys, threshold, 10, indexes.data()));
      std::vector<uint32_t> expected;
      for (size_t i = 0; i < size; ++i) {
        if (keys[i] >= threshold) expected.push_back(10 + i);
      }
      EXPECT_EQ(indexes, expected);
      ASSERT_GE(indexes.size(), count);
      EXPECT_EQ(values[indexes.size() - 1], values[count - 1]);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AllInstructionSets, IvfKernelTest,
                         ::testing::ValuesIn(GetSupportedInstructionSets()), [](const auto& info) {
                           return std::string(GetInstructionSetName(info.param));
                         });

TEST(CellAssignerTest, AssignsEachCentroidToItsOwnCell) {
  constexpr uint32_t kCellCount = 300;
  const std::vector<float> values = MakeGaussianVector(kCellCount * kRanks[0], 1);
  std::vector<uint32_t> cells(kCellCount);
  const Int8Matrix centroids = Int8Matrix::RoundRows({values, kRanks[0]}, kMaxAssignerCode);
  CellAssigner(centroids, ComputeHalfSquaredNorms(centroids)).AssignCells(values, cells);
  for (uint32_t cell = 0; cell < kCellCount; ++cell) EXPECT_EQ(cells[cell], cell);
}

}  // namespace
}  // namespace lockstep::index

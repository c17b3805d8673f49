#include "index/exact/scan_kernel.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "common/page_buffer.h"

namespace lockstep::index {
namespace {

TileMatch ScanNaively(const TileScan& scan, size_t query) {
  const size_t dimension = scan.group_count * kGroupDimensionCount;
  TileMatch match = {.query_index = query};
  for (size_t row = 0; row < kTileRowCount; ++row) {
    double product = 0;
    for (size_t i = 0; i < dimension; ++i) {
      product += scan.tile[GetCodeOffset(row, i)] * scan.query_codes[query * dimension + i];
    }
    match.products[row] = static_cast<int32_t>(product);
    if (product >= scan.thresholds[query]) match.row_mask |= uint64_t{1} << row;
  }
  return match;
}

// With `is_extreme`, all codes have the largest magnitude, at which saturation would show.
void ExpectNaiveMatches(const ScanKernel& kernel, size_t dimension, size_t query_count,
                        bool is_extreme) {
  std::mt19937 random(dimension + query_count);
  const size_t group_count = GetGroupCount(dimension);
  PageBuffer tile = *PageBuffer::Allocate(group_count * kGroupSizeBytes);
  for (std::byte& code : tile.GetBytes())
    code = static_cast<std::byte>(is_extreme ? 255 : random());
  std::uniform_int_distribution<int> distribution(-kernel.max_query_code, kernel.max_query_code);
  std::vector<int8_t> codes;
  for (size_t query = 0; query < query_count; ++query) {
    const int extreme_code = query % 2 == 0 ? distribution.max() : distribution.min();
    for (size_t i = 0; i < group_count * kGroupDimensionCount; ++i) {
      codes.push_back(static_cast<int8_t>(is_extreme ? extreme_code : distribution(random)));
    }
  }
  std::vector<int32_t> thresholds(query_count);
  const auto* const tile_codes = reinterpret_cast<const uint8_t*>(tile.GetBytes().data());
  const TileScan scan = {tile_codes,  tile_codes,   group_count,
                         query_count, codes.data(), thresholds.data()};

  std::vector<TileMatch> expected;
  for (size_t query = 0; query < query_count; ++query) {
    const auto products = ScanNaively(scan, query).products;
    const int32_t maximum = std::ranges::max(products);
    thresholds[query] = std::array{products[query], maximum + 1, maximum}[query % 3];
    if (query % 3 != 1) expected.push_back(ScanNaively(scan, query));
  }
  std::vector<TileMatch> matches(query_count);
  ASSERT_EQ(kernel.scan_tile(scan, matches.data()), expected.size());
  for (size_t i = 0; i < expected.size(); ++i) {
    ASSERT_EQ(matches[i].query_index, expected[i].query_index);
    ASSERT_EQ(matches[i].row_mask, expected[i].row_mask);
    ASSERT_EQ(matches[i].products, expected[i].products);
  }
}

class ScanKernelTest : public ::testing::TestWithParam<InstructionSet> {};

TEST_P(ScanKernelTest, MatchesTheReferenceForEveryBlockSize) {
  for (const size_t dimension : {1, 5, 128}) {
    for (size_t query_count = 1; query_count <= 20; ++query_count) {
      SCOPED_TRACE(fmt::format("dimension {}, query_count {}", dimension, query_count));
      ExpectNaiveMatches(GetScanKernel(GetParam()), dimension, query_count, false);
    }
  }
}

TEST_P(ScanKernelTest, DoesNotSaturate) {
  ExpectNaiveMatches(GetScanKernel(GetParam()), 4096, 6, true);
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, ScanKernelTest,
                         ::testing::ValuesIn(GetSupportedInstructionSets()), [](const auto& info) {
                           return std::string(GetInstructionSetName(info.param));
                         });

}  // namespace
}  // namespace lockstep::index

#include "index/exact/quantization.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "index/exact/exact_index.h"
#include "index/exact/scan_kernel.h"
#include "index/kernels/score.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

// Expects every row's score within its bounds, and returns the widths of the bounds by row.
std::vector<double> ExpectValidBounds(const Segment& segment, std::span<const float> query,
                                      int max_code = 127) {
  const auto& index = segment.GetExactIndex();
  const Metric metric = segment.GetSchema().metric;
  std::vector<int8_t> codes(query.size());
  const QueryBounds query_bounds = QuantizeQuery(metric, query, index.GetCenter(), max_code, codes);
  std::vector<double> widths;
  for (size_t row = 0; row < segment.GetRowCount(); ++row) {
    const size_t tile = row / kTileRowCount;
    int product = 0;
    for (size_t i = 0; i < query.size(); ++i) {
      product += codes[i] * index.GetTileCodes(tile)[GetCodeOffset(row % kTileRowCount, i)];
    }
    const ScoreBounds bounds = ComputeScoreBounds(query_bounds, index.GetTileBounds(tile));
    const float score = ComputeScore(metric, query, segment.GetVector(row));
    EXPECT_LE(bounds.lower + bounds.scale * product, score) << "row " << row;
    EXPECT_GE(bounds.upper + bounds.scale * product, score) << "row " << row;
    widths.push_back(bounds.upper - bounds.lower);
  }
  return widths;
}

// In one or two dimensions, and with a single row, the Cauchy-Schwarz inequality has no slack that
// could hide a missing term.
TEST(QuantizationTest, BoundsHoldAtAnyScaleAndOffset) {
  const uint64_t seed = std::random_device()();
  SCOPED_TRACE(fmt::format("seed {}", seed));
  std::mt19937_64 random(seed);
  for (int iteration = 0; iteration < 3000 && !HasFailure(); ++iteration) {
    const Schema schema = {.metric = static_cast<Metric>(iteration % 3),
                           .dimension = std::array{1U, 2U, 3U, 47U}[random() % 4]};
    const int exponent = static_cast<int>(random() % 200) - 149;
    const float offset = std::ldexp(static_cast<float>(random() % 3), exponent);
    std::vector<TestItem> items = MakeGaussianItems(2 + random() % 6, schema.dimension, random());
    for (TestItem& item : items) {
      const int item_exponent = exponent - static_cast<int>(random() % 30);
      for (float& value : item.vector) value = std::ldexp(value, item_exponent) + offset;
    }
    const TestSegment shard = BuildTestSegment(schema, std::span(items).subspan(1));
    ExpectValidBounds(*shard.segment, items[0].vector, iteration % 2 == 0 ? 127 : 64);
    ExpectValidBounds(*shard.segment, MakeGaussianVector(schema.dimension, random()));
  }
}

TEST(QuantizationTest, L2BoundsStayTightFarFromTheOriginAndWithOutliers) {
  std::vector<TestItem> items = MakeGaussianItems(4000, 32, 1);
  for (TestItem& item : items) {
    for (float& value : item.vector) value = (item.id % 100 == 1 ? value * 1e9F : value) + 1e5F;
  }
  const TestSegment shard = BuildTestSegment({.metric = Metric::kL2, .dimension = 32}, items);
  std::vector<double> widths = ExpectValidBounds(*shard.segment, items[0].vector);
  std::ranges::sort(widths);
  // The squared distances are about 64, with a standard deviation of 14.
  EXPECT_LT(widths[widths.size() * 9 / 10], 4);
}

}  // namespace
}  // namespace lockstep::index

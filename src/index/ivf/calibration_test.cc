#include "index/ivf/calibration.h"

#include <gtest/gtest.h>
#include <oneapi/tbb/task_arena.h>

#include <algorithm>

#include "common/testing/assertions.h"
#include "index/ivf/effort.h"
#include "index/ivf/row_code.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 64;

TestIvfVersion BuildClusteredVersion(size_t item_count, double target_recall = 0.95) {
  return BuildTestIvfVersion(Metric::kDot, MakeClusteredItems(item_count, kDimension, 1),
                             MakeClusteredItems(300, kDimension, 2), 2, target_recall);
}

TEST(CalibrationTest, ScansMoreRowsForAHigherTarget) {
  double scanned_fraction = 0;
  for (const double target_recall : {0.8, 0.95, 0.995}) {
    const Calibration calibration = BuildClusteredVersion(10'000, target_recall).calibration;
    EXPECT_TRUE(calibration.meets_gates);
    EXPECT_EQ(calibration.recall.query_count, 100);
    EXPECT_GE(calibration.recall.mean, target_recall);
    EXPECT_GT(calibration.scanned_fraction, scanned_fraction);
    scanned_fraction = calibration.scanned_fraction;
  }
}

TEST(CalibrationTest, DoesNotBeatExactOnGaussianData) {
  const TestIvfVersion version =
      BuildTestIvfVersion(Metric::kDot, MakeGaussianItems(10'000, kDimension, 1),
                          MakeGaussianItems(150, kDimension, 20'000), 2);
  EXPECT_TRUE(version.calibration.meets_gates);
  EXPECT_FALSE(version.calibration.beats_exact);
  EXPECT_EQ(version.quantizer->GetProjection().rank, GetRankOfCodeUnits(2));
}

TEST(CalibrationTest, RefusesInvalidInput) {
  constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;
  TestIvfVersion version = BuildClusteredVersion(500);
  const Quantizer& quantizer = *version.quantizer;
  const std::vector<float> values = JoinVectors(MakeClusteredItems(300, kDimension, 2));
  const MatrixView queries = {values, kDimension};
  EXPECT_OK(CalibrateIndex(quantizer, queries, version.evidence, 1));
  EXPECT_THAT(CalibrateIndex(quantizer, queries, version.evidence, 1.5), HasError(kInvalid, "1.5"));
  EXPECT_THAT(CalibrateIndex(quantizer, {std::span(values).subspan(kDimension), kDimension},
                             version.evidence, 0.9),
              HasError(kInvalid, "other queries"));
  EXPECT_THAT(CollectEvidence(*version.segments[0], quantizer, {values, 32}, 2),
              HasError(kInvalid, "dimension 32"));
  version.evidence[1].pop_back();
  EXPECT_THAT(CalibrateIndex(quantizer, queries, version.evidence, 0.9),
              HasError(absl::StatusCode::kDataLoss, "shard 1"));
  EXPECT_THAT(QueryPlanner::Create(version.schema, version.quantizer, "damaged"),
              HasError(absl::StatusCode::kDataLoss, "calibration"));
}

TEST(CalibrationTest, GivesEqualBytesOnAnyNumberOfThreads) {
  const TestIvfVersion expected = BuildClusteredVersion(5000);
  const TestIvfVersion version =
      tbb::task_arena(1).execute([] { return BuildClusteredVersion(5000); });
  EXPECT_EQ(version.quantizer->GetHash(), expected.quantizer->GetHash());
  EXPECT_TRUE(version.evidence == expected.evidence);
  EXPECT_EQ(version.calibration.bytes, expected.calibration.bytes);
}

TEST(IvfIndexTest, BytesDoNotDependOnTheRowOrder) {
  const TestIvfVersion version = BuildClusteredVersion(2000);
  std::vector<TestItem> items = MakeClusteredItems(1000, kDimension, 1);
  std::ranges::reverse(items);
  EXPECT_TRUE(
      BuildTestSegment(version.schema, items, 0, version.quantizer.get()).bytes.GetStringView() ==
      version.shards[0].bytes.GetStringView());
}

TEST(QuantizerTest, ReducesTheRankAndRefusesDamagedBytes) {
  const TestIvfVersion version = BuildClusteredVersion(2000);
  EXPECT_EQ(version.quantizer->GetProjection().rank, GetRankOfCodeUnits(1));
  std::string bytes = version.quantizer->Serialize();
  EXPECT_THAT(Quantizer::Parse(bytes.substr(0, 5)),
              HasError(absl::StatusCode::kDataLoss, "5 bytes"));
  bytes.back() ^= 1;
  EXPECT_THAT(Quantizer::Parse(bytes), HasError(absl::StatusCode::kDataLoss, "checksum"));
}

TEST(EffortTest, UsesTheHigherEffortBetweenLevelsAndMoreBeyondThem) {
  const std::vector<Effort> levels = {{.k = 10, .log_tolerance = -20},
                                      {.k = 300, .log_tolerance = -5}};
  EXPECT_EQ(GetEffort(levels, 1).k, 10);
  EXPECT_EQ(GetEffort(levels, 299).log_tolerance, -20);
  EXPECT_EQ(GetEffort(levels, 300).log_tolerance, -5);
  EXPECT_LT(GetEffort(levels, 301).log_tolerance, -10);
  EXPECT_TRUE(GetEffort(levels, kMaxK).IsValid());
}

}  // namespace
}  // namespace lockstep::index

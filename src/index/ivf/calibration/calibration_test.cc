#include "index/ivf/calibration/calibration.h"

#include <gtest/gtest.h>
#include <oneapi/tbb/task_arena.h>

#include <algorithm>
#include <random>

#include "common/testing/assertions.h"
#include "index/ivf/calibration/parameter_fit.h"
#include "index/ivf/planning/search_parameters.h"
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
}

// Returns rows in 30 categories of 10 topics each, in which all rows have nearly one norm.
std::vector<TestItem> MakeNestedClusters(size_t count, uint32_t dimension, uint64_t seed) {
  const std::vector<TestItem> categories = MakeGaussianItems(30, dimension, 1);
  const std::vector<TestItem> topics = MakeGaussianItems(300, dimension, 2);
  std::vector<TestItem> items = MakeGaussianItems(count, dimension, seed);
  for (TestItem& item : items) {
    for (size_t i = 0; i < dimension; ++i) {
      item.vector[i] = categories[item.id % categories.size()].vector[i] +
                       0.1F * topics[item.id % topics.size()].vector[i] + 0.02F * item.vector[i];
    }
  }
  return items;
}

TEST(CalibrationTest, ScansFewRowsOfTightClustersWithinClusters) {
  for (const uint32_t dimension : {3, 32}) {
    const Calibration calibration =
        BuildTestIvfVersion(Metric::kDot, MakeNestedClusters(30'000, dimension, 3),
                            MakeNestedClusters(600, dimension, 4), 2)
            .calibration;
    EXPECT_TRUE(calibration.meets_gates) << "dimension " << dimension;
    EXPECT_LT(calibration.scanned_fraction, 0.15) << "dimension " << dimension;
  }
}

// Rows in 1,000 clusters, so that a query's best rows are in its own, and the others in many.
std::vector<TestItem> MakeSmallClusters(size_t count, uint64_t seed) {
  const std::vector<TestItem> centers = MakeGaussianItems(1000, 24, 1);
  std::vector<TestItem> items = MakeGaussianItems(count, 24, seed);
  std::mt19937_64 random(seed);
  for (TestItem& item : items) {
    std::ranges::transform(item.vector, centers[random() % centers.size()].vector,
                           item.vector.begin(),
                           [](float noise, float center) { return center + 0.4F * noise; });
  }
  return items;
}

TEST(CalibrationTest, MeetsTheGatesOfTheWholeCatalogFromASampleOfItsShards) {
  const std::vector<TestItem> samples = MakeSmallClusters(900, 3);
  const TestIvfVersion version =
      BuildTestIvfVersion(Metric::kDot, MakeSmallClusters(48'000, 2), samples, 8, 0.95, 100);
  const CalibratedParameters parameters = GetValue(
      ParseCalibration(GetValue(CalibrateIndex({.quantizer = version.quantizer.get(),
                                                .segments = std::span(version.segments).first(1),
                                                .item_segment_count = 1,
                                                .row_fraction = 1.0 / 8,
                                                .queries = {JoinVectors(samples), 24},
                                                .target_recall = 0.95}))
                           .bytes));
  const std::vector<float> queries = JoinVectors(MakeSmallClusters(1000, 4));
  const SearchedSegments catalog = {version.quantizer.get(), version.segments,
                                    version.merged_lists};
  RecallMeter meter({queries, 24}, {}, 0.95);
  meter.FindTrueHits(catalog, kCalibratedKs.back());
  for (size_t level = 0; level < kCalibratedKs.size(); ++level) {
    const RecallMeasurement measurement = meter.MeasureRecall(
        catalog, kCalibratedKs[level], QuerySubset::kAll, parameters.vector_queries.levels[level]);
    EXPECT_GE(measurement.mean, 0.95) << "k " << kCalibratedKs[level];
    EXPECT_GE(measurement.GetQuantile(0.01), 0.8) << "k " << kCalibratedKs[level];
  }
}

TEST(CalibrationTest, ParsesLevelsWithoutAMinimumPlannedK) {
  CalibratedParameters expected;
  expected.vector_queries.levels.back().coarse_margin = 1.5;
  expected.item_queries.levels.front().tail_factor = 2;
  expected.item_queries.allowed_miss = 0.1F;
  std::string bytes;
  for (const RequestParameters& request : {expected.vector_queries, expected.item_queries}) {
    for (const SearchParameters& level : request.levels)
      bytes.append(reinterpret_cast<const char*>(&level), 32);
    bytes.append(reinterpret_cast<const char*>(&request.alphas), 24);
  }
  for (const std::string marker : {"", "P"}) {
    EXPECT_EQ(SerializeCalibration(GetValue(ParseCalibration(bytes + marker))),
              SerializeCalibration(expected));
    EXPECT_EQ(IsCalibratedForPlans(bytes + marker), !marker.empty());
  }
}

TEST(RecallGatesTest, AllowsSmallerMissesToFewQueries) {
  const RecallGates gates = RecallGates::ForTarget(0.95);
  EXPECT_NEAR(gates.ForQueryCount(100).low_recall, 0.85, 0.005);
  EXPECT_DOUBLE_EQ(gates.ForQueryCount(1000).low_recall, gates.low_recall);
}

TEST(CalibrationTest, RefusesInvalidInput) {
  constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;
  TestIvfVersion version = BuildClusteredVersion(500);
  const std::vector<float> values = JoinVectors(MakeClusteredItems(300, kDimension, 2));
  const auto calibrate = [&](uint32_t dimension, double target_recall) {
    return CalibrateIndex({.quantizer = version.quantizer.get(),
                           .segments = version.segments,
                           .queries = {values, dimension},
                           .target_recall = target_recall});
  };
  EXPECT_OK(calibrate(kDimension, 1));
  EXPECT_THAT(calibrate(kDimension, 1.5), HasError(kInvalid, "1.5"));
  EXPECT_THAT(calibrate(32, 0.9), HasError(kInvalid, "rows of 32"));
  EXPECT_THAT(ParseCalibration("damaged"), HasError(absl::StatusCode::kDataLoss, "calibration"));
}

TEST(CalibrationTest, GivesEqualBytesOnAnyNumberOfThreads) {
  const TestIvfVersion expected = BuildClusteredVersion(5000);
  const TestIvfVersion version =
      tbb::task_arena(1).execute([] { return BuildClusteredVersion(5000); });
  EXPECT_TRUE(version.quantizer->Serialize() == expected.quantizer->Serialize());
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

TEST(QuantizerTest, RefusesDamagedBytes) {
  const TestIvfVersion version = BuildClusteredVersion(2000);
  std::string bytes = version.quantizer->Serialize();
  EXPECT_THAT(Quantizer::Parse(bytes.substr(0, 5)),
              HasError(absl::StatusCode::kDataLoss, "5 bytes"));
  bytes.back() ^= 1;
  EXPECT_THAT(Quantizer::Parse(bytes), HasError(absl::StatusCode::kDataLoss, "checksum"));
}

}  // namespace
}  // namespace lockstep::index

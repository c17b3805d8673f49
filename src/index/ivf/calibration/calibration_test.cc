#include "index/ivf/calibration/calibration.h"

#include <gtest/gtest.h>
#include <oneapi/tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <random>

#include "common/testing/assertions.h"
#include "index/ivf/calibration/parameter_fit.h"
#include "index/ivf/planning/search_parameters.h"
#include "index/searcher.h"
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

StreamedCatalog OpenCatalog(const TestIvfVersion& version, uint64_t memory_limit_bytes,
                            std::atomic<uint64_t>* read_bytes = nullptr) {
  std::vector<StreamedCatalog::SegmentSource> sources;
  for (const TestSegment& shard : version.shards) {
    const std::span<const std::byte> bytes = shard.bytes.GetBytes();
    const auto fill_range = [=](uint64_t offset, std::span<std::byte> output) {
      if (read_bytes != nullptr) *read_bytes += output.size();
      std::ranges::copy(bytes.subspan(offset, output.size()), output.begin());
      return absl::OkStatus();
    };
    sources.push_back({fill_range, bytes.size()});
  }
  return GetValue(StreamedCatalog::Open(sources, memory_limit_bytes));
}

class StreamedCalibrationTest : public testing::TestWithParam<Metric> {};

TEST_P(StreamedCalibrationTest, ReportsTheRecallThatSearchesOfTheVectorsHave) {
  const std::vector<TestItem> samples = MakeSmallClusters(900, 3);
  const std::vector<float> sample_values = JoinVectors(samples);
  const TestIvfVersion version =
      BuildTestIvfVersion(GetParam(), MakeSmallClusters(48'000, 2), samples, 8, 0.95, 100);
  StreamedCatalog streamed = OpenCatalog(version, /*memory_limit_bytes=*/1 << 20);
  ASSERT_FALSE(streamed.HasAllVectors());
  const Calibration calibration =
      GetValue(CalibrateIndex(streamed, {.quantizer = version.quantizer.get(),
                                         .item_segment_count = 8,
                                         .queries = {sample_values, 24},
                                         .target_recall = 0.95}));
  EXPECT_NEAR(calibration.scanned_fraction / version.calibration.scanned_fraction, 1, 0.02);
  const auto levels = GetValue(ParseCalibration(calibration.bytes)).vector_queries.levels;

  const SearchedSegments searched = {version.quantizer.get(), version.segments,
                                     version.merged_lists};
  const auto make_meter = [&](std::span<const float> values) {
    RecallMeter meter({values, 24}, {}, 0.95);
    auto true_hits =
        GetValue(StreamedCatalog(version.segments).FindTrueHits(meter.ListExactQueries(searched)));
    meter.SetTrueHits(searched, true_hits);
    return meter;
  };
  EXPECT_NEAR(
      make_meter(sample_values).MeasureRecall(searched, 300, QuerySubset::kHeldOut, levels[3]).mean,
      calibration.recall.mean, 1e-4);
  const std::vector<float> other_values = JoinVectors(MakeSmallClusters(1000, 4));
  const RecallMeter meter = make_meter(other_values);
  for (size_t level = 0; level < kCalibratedKs.size(); ++level) {
    const RecallMeasurement measurement =
        meter.MeasureRecall(searched, kCalibratedKs[level], QuerySubset::kAll, levels[level]);
    EXPECT_GE(measurement.mean, 0.95) << "k " << kCalibratedKs[level];
    EXPECT_GE(measurement.GetQuantile(0.01), 0.8) << "k " << kCalibratedKs[level];
  }
}

INSTANTIATE_TEST_SUITE_P(, StreamedCalibrationTest, testing::Values(Metric::kDot, Metric::kL2));

TEST(StreamedCatalogTest, FindsTheHitsOfAllSegmentsInSteps) {
  const TestIvfVersion version = BuildClusteredVersion(20'000);
  const std::vector<TestItem> items = MakeClusteredItems(1, kDimension, 3);
  SearchQuery query = {.vector = items.front().vector, .limit = 500};
  const std::vector<Hit> hits = GetValue(OpenCatalog(version, 1).FindTrueHits({&query, 1})).front();
  query.segments = version.segments;
  query.is_brute_force = true;
  EXPECT_EQ(hits, GetValue(Searcher().Search({&query, 1}, nullptr).front()).hits);
  for (const Hit& hit : hits) EXPECT_TRUE(version.segments[hit.location]->FindRow(hit.id));
}

TEST(StreamedCatalogTest, ReadsTheVectorsOnceForTheListsAndTheHits) {
  const TestIvfVersion version = BuildClusteredVersion(20'000);
  const uint64_t vector_bytes = 20'000 * version.segments[0]->GetVectorBytes(0).size();
  std::atomic<uint64_t> read_bytes = 0;
  StreamedCatalog catalog = OpenCatalog(version, vector_bytes, &read_bytes);
  ASSERT_FALSE(catalog.HasAllVectors());
  const std::vector<TestItem> items = MakeClusteredItems(1, kDimension, 3);
  SearchQuery query = {.vector = items.front().vector, .limit = 500};
  read_bytes = 0;
  const StreamedCatalog::TrueHits hits =
      GetValue(catalog.MergeListsAndFindTrueHits(*version.quantizer, {&query, 1})).true_hits;
  // Consecutive ranges of a segment share a block.
  EXPECT_LT(read_bytes, vector_bytes * 3 / 2);
  query.segments = version.segments;
  query.is_brute_force = true;
  EXPECT_EQ(hits.front(), GetValue(Searcher().Search({&query, 1}, nullptr).front()).hits);
}

TEST(StreamedCatalogTest, RefusesADamagedVector) {
  TestIvfVersion version = BuildClusteredVersion(6000);
  StreamedCatalog catalog = OpenCatalog(version, 1);
  const std::span<std::byte> bytes = version.shards[1].bytes.GetBytes();
  bytes[version.segments[1]->GetVectorBytes(2000).data() - bytes.data()] ^= std::byte{1};
  EXPECT_THAT(catalog.MergeListsAndFindTrueHits(*version.quantizer, {}),
              HasError(absl::StatusCode::kDataLoss, "vectors of shard 1"));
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
    StreamedCatalog catalog(version.segments);
    return CalibrateIndex(catalog, {.quantizer = version.quantizer.get(),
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

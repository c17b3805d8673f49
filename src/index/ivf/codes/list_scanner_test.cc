#include "index/ivf/codes/list_scanner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <random>
#include <tuple>

#include "index/ivf/codes/block_encoder.h"

namespace lockstep::index {
namespace {

constexpr float kNoLimit = -std::numeric_limits<float>::infinity();
constexpr uint32_t kRowCount = 2003;

enum class Distribution : uint8_t {
  kDecaying,
  // Rows and queries are 20 times as near to the center as to the origin.
  kTight,
  // Norms span four orders of magnitude, and some are 0.
  kHeavyTailed,
  // The rows and queries use the axes that the training sample hardly uses.
  kUntrainedAxes,
  kNoSample,
  // The terms of l2, whose bias cancels most of the product.
  kDistance,
};

struct Query {
  float alpha;
  std::vector<float> vector;
  QueryTables tables;
};

// One list of random rows.
class TestList {
 public:
  TestList(uint32_t dimension, Distribution distribution,
           size_t encoded_row_count = kMaxEncodedRowCount)
      : dimension_(dimension),
        padded_dimension_(GetRotatedDimension(dimension)),
        distribution_(distribution),
        center_(padded_dimension_) {
    center_ = GeneratePoint(1, false);
    std::vector<float> sample;
    std::vector<float> centers;
    for (size_t row = 0; distribution != Distribution::kNoSample && row < 1000; ++row) {
      std::ranges::copy(GeneratePoint(GetSpread(), false), std::back_inserter(sample));
      std::ranges::copy(center_, std::back_inserter(centers));
    }
    codebook_ = TrainCodebook({sample, padded_dimension_}, {centers, padded_dimension_}, {});
    for (size_t row = 0; row < kRowCount; ++row) AppendRow(row);
    const CodeLayout layout = codebook_.layout;
    blocks_.resize((kRowCount / kBlockSlotCount + 1) * layout.GetBlockSizeBytes() / 64 + 1);
    fine_codes_.resize(kRowCount * layout.GetFineCodeSizeBytes() + kFineCodeOverreadBytes);
    auto* const blocks = reinterpret_cast<uint8_t*>(blocks_.data());
    for (size_t row = 0; row < kRowCount; row += encoded_row_count) {
      const size_t count = std::min<size_t>(encoded_row_count, kRowCount - row);
      EncodeCodeBlock(
          codebook_, center_,
          {std::span(points_).subspan(row * padded_dimension_, count * padded_dimension_),
           std::span(norms_).subspan(row, count), std::span(biases_).subspan(row, count)},
          blocks + row / kBlockSlotCount * layout.GetBlockSizeBytes(),
          &fine_codes_[row * layout.GetFineCodeSizeBytes()]);
    }
    codes_ = {layout, blocks, fine_codes_.data(), center_};
  }

  const Codebook& GetCodebook() const { return codebook_; }
  const CodeList& GetCodes() const { return codes_; }

  Query GenerateQuery() {
    Query query = {.alpha = normal_(random_), .vector = GenerateRowPoint()};
    if (distribution_ == Distribution::kDistance) {
      query.alpha = 1;
      for (float& value : query.vector) value *= 2;
    }
    query.tables.BuildTables(codebook_, query.alpha, query.vector);
    return query;
  }

  Query GetRowAsQuery(size_t row) const {
    const auto point = std::span(points_).subspan(row * padded_dimension_, padded_dimension_);
    Query query = {.alpha = 0, .vector = {point.begin(), point.end()}};
    query.tables.BuildTables(codebook_, query.alpha, query.vector);
    return query;
  }

  std::vector<float> ComputeScores(const Query& query) const {
    std::vector<float> scores(kRowCount);
    for (size_t row = 0; row < kRowCount; ++row) {
      const double product = std::inner_product(query.vector.begin(), query.vector.end(),
                                                &points_[row * padded_dimension_], 0.0);
      scores[row] = static_cast<float>(query.alpha * biases_[row] + norms_[row] * product);
    }
    return scores;
  }

 private:
  float GetSpread() const {
    if (distribution_ == Distribution::kTight) return 0.05F;
    return distribution_ == Distribution::kDistance ? 0.3F : 2;
  }

  std::vector<float> GeneratePoint(float spread, bool reverses_axes) {
    std::vector<float> point = center_;
    for (uint32_t axis = 0; axis < dimension_; ++axis) {
      const auto rank = static_cast<float>(reverses_axes ? dimension_ - 1 - axis : axis);
      const float decay = distribution_ == Distribution::kUntrainedAxes ? 4 : 1;
      point[axis] +=
          spread * normal_(random_) * std::exp(-decay * rank / static_cast<float>(dimension_));
    }
    return point;
  }

  std::vector<float> GenerateRowPoint() {
    return GeneratePoint(GetSpread(), distribution_ == Distribution::kUntrainedAxes);
  }

  void AppendRow(size_t row) {
    const std::vector<float> point = GenerateRowPoint();
    std::ranges::copy(point, std::back_inserter(points_));
    float norm = 1;
    float bias = GetSpread() * GetSpread() * normal_(random_);
    if (distribution_ == Distribution::kHeavyTailed) {
      norm = row % 50 == 0 ? 0 : std::exp(1.5F * normal_(random_));
    } else if (distribution_ == Distribution::kDistance) {
      bias = -std::inner_product(point.begin(), point.end(), point.begin(), 0.0F);
    }
    norms_.push_back(norm);
    biases_.push_back(bias);
  }

  const uint32_t dimension_;
  const uint32_t padded_dimension_;
  const Distribution distribution_;
  std::mt19937 random_{1};
  std::normal_distribution<float> normal_;
  std::vector<float> center_;
  std::vector<float> points_;
  std::vector<float> norms_;
  std::vector<float> biases_;
  Codebook codebook_;
  std::vector<QueryTables::CacheLine> blocks_;
  std::vector<uint8_t> fine_codes_;
  CodeList codes_;
};

using EstimateTuples = std::vector<std::tuple<uint32_t, float, float>>;

EstimateTuples SortEstimates(std::span<const FineEstimate> estimates) {
  EstimateTuples tuples;
  for (const auto& [slot, score, error] : estimates) tuples.emplace_back(slot, score, error);
  std::ranges::sort(tuples);
  return tuples;
}

EstimateTuples ScanAlone(const TestList& list, ScanRange range,
                         InstructionSet instruction_set = GetInstructionSet()) {
  std::vector<FineEstimate> estimates;
  range.estimates = &estimates;
  ListScanner scanner(instruction_set);
  scanner.AddList(list.GetCodes());
  scanner.AddRange(range);
  scanner.ScanLists();
  return SortEstimates(estimates);
}

ScanRange MakeWholeRange(const Query& query, float threshold = kNoLimit) {
  return {.tables = &query.tables,
          .end_slot = kRowCount,
          .threshold = threshold,
          .coarse_margin = 2,
          .min_score = kNoLimit};
}

float FindRankScore(std::vector<float> scores, size_t rank) {
  std::ranges::nth_element(scores, scores.begin() + static_cast<ptrdiff_t>(rank), std::greater());
  return scores[rank];
}

class CodeErrorTest : public testing::TestWithParam<std::tuple<uint32_t, Distribution, size_t>> {
 protected:
  static constexpr size_t kQueryCount = 20;
  TestList list_{std::get<0>(GetParam()), std::get<1>(GetParam()), std::get<2>(GetParam())};
};

TEST_P(CodeErrorTest, FineEstimatesHaveAtMostTheirStatedError) {
  double squared_ratio_sum = 0;
  size_t outlier_count = 0;
  for (size_t i = 0; i < kQueryCount; ++i) {
    const Query query = list_.GenerateQuery();
    const std::vector<float> scores = list_.ComputeScores(query);
    const EstimateTuples estimates = ScanAlone(list_, MakeWholeRange(query));
    ASSERT_EQ(estimates.size(), kRowCount);
    for (const auto& [slot, score, error] : estimates) {
      const double ratio = (score - scores[slot]) / error;
      squared_ratio_sum += ratio * ratio;
      outlier_count += std::abs(ratio) > 4;
    }
  }
  EXPECT_LT(std::sqrt(squared_ratio_sum / (kQueryCount * kRowCount)), 1.1);
  EXPECT_LT(outlier_count, kQueryCount * kRowCount / 300);
}

TEST_P(CodeErrorTest, CoarseMarginOfTwoLosesFewHits) {
  constexpr size_t kHitCount = 40;
  size_t found_count = 0;
  for (size_t i = 0; i < kQueryCount; ++i) {
    const Query query = list_.GenerateQuery();
    const std::vector<float> scores = list_.ComputeScores(query);
    const float threshold = FindRankScore(scores, kHitCount - 1);
    for (const auto& [slot, score, error] : ScanAlone(list_, MakeWholeRange(query, threshold))) {
      found_count += scores[slot] >= threshold;
    }
  }
  EXPECT_GE(found_count, 0.97 * kQueryCount * kHitCount);
}

// The row's sum of entries saturates.
TEST_P(CodeErrorTest, FindsARowByItsOwnPoint) {
  for (uint32_t row = 1; row <= kQueryCount; ++row) {
    const Query query = list_.GetRowAsQuery(row);
    ScanRange range = MakeWholeRange(query, list_.ComputeScores(query)[row]);
    range.begin_slot = row;
    range.end_slot = row + 1;
    range.min_score = range.threshold;
    range.coarse_margin = 3;
    range.fine_margin = 5;
    EXPECT_THAT(ScanAlone(list_, range), testing::SizeIs(1)) << "row " << row;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Distributions, CodeErrorTest,
    testing::Combine(testing::Values(1, 3, 20, 96, 128),
                     testing::Values(Distribution::kDecaying, Distribution::kTight,
                                     Distribution::kHeavyTailed, Distribution::kUntrainedAxes,
                                     Distribution::kNoSample, Distribution::kDistance),
                     testing::Values(size_t{kBlockSlotCount}, kMaxEncodedRowCount)));
INSTANTIATE_TEST_SUITE_P(HighDimension, CodeErrorTest,
                         testing::Values(std::tuple(1000, Distribution::kDecaying,
                                                    kMaxEncodedRowCount)));

TEST(ListScannerTest, RefinesFewRowsAndEstimatesThemClosely) {
  for (const Distribution distribution : {Distribution::kDecaying, Distribution::kDistance}) {
    TestList list(128, distribution);
    const Query query = list.GenerateQuery();
    const std::vector<float> scores = list.ComputeScores(query);
    ScanRange range = MakeWholeRange(query, FindRankScore(scores, 20));
    EXPECT_LT(ScanAlone(list, range).size(), kRowCount / 2);
    range.min_score = range.threshold;
    range.fine_margin = 2;
    EXPECT_THAT(ScanAlone(list, range).size(), testing::AllOf(testing::Ge(19), testing::Le(60)));
  }
}

TEST(ListScannerTest, ScoresZeroRowsAndZeroQueriesByTheirBiases) {
  const std::vector<float> zeros(3 * 32);
  const std::span<const float> center = std::span(zeros).first(32);
  const Codebook codebook = TrainCodebook({zeros, 32}, {zeros, 32}, center);
  std::vector<QueryTables::CacheLine> block(codebook.layout.GetBlockSizeBytes() / 64 + 1);
  std::vector<uint8_t> fine_codes(3 * 16 + kFineCodeOverreadBytes);
  const std::vector<float> biases = {0, 255, 100};
  auto* const bytes = reinterpret_cast<uint8_t*>(block.data());
  EncodeCodeBlock(codebook, center, {zeros, std::span(zeros).first(3), biases}, bytes,
                  fine_codes.data());
  for (const float component : {0, 1}) {
    QueryTables tables;
    tables.BuildTables(codebook, 2, std::vector<float>(32, component));
    std::vector<FineEstimate> estimates;
    ListScanner scanner;
    scanner.AddList({codebook.layout, bytes, fine_codes.data(), center});
    scanner.AddRange({.tables = &tables,
                      .end_slot = 3,
                      .threshold = 200,
                      .min_score = 200,
                      .estimates = &estimates});
    scanner.ScanLists();
    EXPECT_THAT(SortEstimates(estimates),
                testing::ElementsAre(testing::FieldsAre(1, 510, testing::Lt(1)),
                                     testing::FieldsAre(2, 200, testing::Lt(1))));
  }
}

TEST(ListScannerTest, AppliesTheErrorFactorAndTheSlotOffset) {
  TestList list(32, Distribution::kDecaying);
  const Query query = list.GenerateQuery();
  ScanRange range = MakeWholeRange(query, FindRankScore(list.ComputeScores(query), 20));
  range.min_score = range.threshold;
  range.fine_margin = 2;
  EstimateTuples expected = ScanAlone(list, range);
  ASSERT_THAT(expected, testing::SizeIs(testing::Gt(20)));
  for (auto& [slot, score, error] : expected) {
    slot += 1000;
    error *= 2;
  }
  range.coarse_margin = range.fine_margin = 1;
  range.error_factor = 2;
  range.slot_offset = 1000;
  EXPECT_EQ(ScanAlone(list, range), expected);
}

TEST(BlockEncoderTest, SharesAHeaderOnlyAmongBlocksOfSimilarRows) {
  const TestList list(32, Distribution::kDecaying);
  const CodeList& codes = list.GetCodes();
  constexpr size_t kCount = size_t{3} * kBlockSlotCount;
  std::mt19937 random(1);
  std::vector<float> points(kCount * 32);
  for (float& value : points) value = std::uniform_real_distribution<float>(-1, 1)(random);
  std::vector<float> norms(kCount, 1);
  std::fill_n(norms.begin(), kBlockSlotCount, 100);
  std::vector<QueryTables::CacheLine> blocks(3 * codes.layout.GetBlockSizeBytes() / 64 + 1);
  std::vector<uint8_t> fine_codes(kCount * codes.layout.GetFineCodeSizeBytes());
  auto* const bytes = reinterpret_cast<uint8_t*>(blocks.data());
  EncodeCodeBlock(list.GetCodebook(), codes.center, {points, norms, std::vector<float>(kCount)},
                  bytes, fine_codes.data());
  const auto get_scale_step = [&](size_t block) {
    return reinterpret_cast<const BlockFactors*>(bytes + block * codes.layout.GetBlockSizeBytes())
        ->scale_step;
  };
  EXPECT_GT(get_scale_step(0), 10 * get_scale_step(1));
  EXPECT_EQ(get_scale_step(1), get_scale_step(2));
}

TEST(ListScannerTest, YieldsExactlyTheSlotsOfTheRangeAndItsMasks) {
  TestList list(32, Distribution::kDecaying);
  const Query query = list.GenerateQuery();
  // Sparse and dense masks.
  for (const uint64_t last_mask : {uint64_t{0b1001'0110}, ~uint64_t{0b0110'1001}}) {
    const std::vector<uint64_t> masks = {~uint64_t{0} << 60 | 1, 0, last_mask};
    ScanRange range = MakeWholeRange(query);
    range.begin_slot = 64 + 62;
    range.end_slot = 3 * 64 + 7;
    range.slot_masks = masks.data();
    std::vector<uint32_t> slots;
    for (const auto& [slot, score, error] : ScanAlone(list, range)) slots.push_back(slot);
    EXPECT_THAT(slots, testing::ElementsAre(126, 127, 193, 194, 196));
    range.begin_slot = 64;
    range.end_slot = 4 * 64;
    EXPECT_THAT(ScanAlone(list, range), testing::SizeIs(5 + std::popcount(last_mask)));
    range.end_slot = range.begin_slot;
    EXPECT_THAT(ScanAlone(list, range), testing::IsEmpty());
  }
}

TEST(ListScannerTest, EstimatesDependOnNeitherTheBatchNorTheInstructionSet) {
  TestList lists[] = {{128, Distribution::kHeavyTailed},
                      {128, Distribution::kDistance},
                      {70, Distribution::kUntrainedAxes}};
  constexpr size_t kRangesPerList = 75;
  std::mt19937_64 random(1);
  std::vector<uint64_t> masks(kRowCount / kBlockSlotCount + 1);
  for (uint64_t& mask : masks) mask = random() % 3 == 0 ? 0 : random() >> random() % 64;
  std::vector<uint64_t> sparse_masks = masks;
  for (uint64_t& mask : sparse_masks) mask &= 0x8001'0001;
  std::vector<Query> queries(std::size(lists) * kRangesPerList);
  std::vector<ScanRange> ranges;
  std::vector<EstimateTuples> expected;
  for (size_t i = 0; i < queries.size(); ++i) {
    TestList& list = lists[i / kRangesPerList];
    queries[i] = list.GenerateQuery();
    const float threshold = FindRankScore(list.ComputeScores(queries[i]), 10 * (i % 50));
    ScanRange& range = ranges.emplace_back(MakeWholeRange(queries[i], threshold));
    range.end_slot = 1 + random() % kRowCount;
    range.begin_slot = i % 2 == 0 ? 0 : random() % range.end_slot;
    if (i % 7 < 3) range.begin_slot -= range.begin_slot % kBlockSlotCount;
    if (i % 7 < 2) range.end_slot -= range.end_slot % kBlockSlotCount;
    range.min_score = i % 3 == 0 ? kNoLimit : threshold;
    range.fine_margin = 1;
    if (i % 5 == 0) range.slot_masks = i % 4 == 0 ? sparse_masks.data() : masks.data();
    expected.push_back(ScanAlone(list, range, InstructionSet::kPortable));
  }
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    ListScanner scanner(instruction_set);
    std::vector<std::vector<FineEstimate>> estimates(ranges.size());
    for (size_t i = 0; i < ranges.size(); ++i) {
      if (i % kRangesPerList == 0) scanner.AddList(lists[i / kRangesPerList].GetCodes());
      ranges[i].list = i / kRangesPerList;
      ranges[i].estimates = &estimates[i];
      scanner.AddRange(ranges[i]);
    }
    scanner.AddList(lists[0].GetCodes());
    scanner.ScanLists();
    for (size_t i = 0; i < ranges.size(); ++i) {
      ASSERT_EQ(SortEstimates(estimates[i]), expected[i])
          << GetInstructionSetName(instruction_set) << ", range " << i;
    }
  }
}

TEST(CodebookTest, ParsesItsBytesAndRejectsDamagedOnes) {
  const TestList list(40, Distribution::kDecaying);
  std::string bytes;
  list.GetCodebook().AppendTo(bytes);
  std::string_view input = bytes;
  const absl::StatusOr<Codebook> codebook = Codebook::Parse(input);
  ASSERT_TRUE(codebook.ok()) << codebook.status();
  EXPECT_TRUE(input.empty());
  std::string parsed_bytes;
  codebook->AppendTo(parsed_bytes);
  EXPECT_EQ(parsed_bytes, bytes);
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(float)) {
    const std::string damaged = std::string(bytes).replace(offset, 4, "\xFF\xFF\xFF\x7F");
    for (std::string_view view :
         {std::string_view(damaged), std::string_view(bytes).substr(0, offset)}) {
      EXPECT_TRUE(absl::IsDataLoss(Codebook::Parse(view).status())) << "offset " << offset;
    }
  }
}

}  // namespace
}  // namespace lockstep::index

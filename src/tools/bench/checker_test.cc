#include "tools/bench/checker.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "builder/input/npy.h"
#include "common/byte_view.h"
#include "common/file.h"
#include "common/testing/assertions.h"
#include "common/testing/temporary_directory.h"
#include "index/kernels/score.h"
#include "tools/bench/answer_sampler.h"
#include "tools/generator/generator.h"
#include "version/id_hash.h"

namespace lockstep::bench {
namespace {

constexpr uint32_t kDimension = 20;
constexpr uint32_t kShardCount = 8;
constexpr uint64_t kItemCount = 5003;
constexpr size_t kK = 300;
// Version v2 gives new vectors to all items of shard 3.
constexpr uint32_t kRefreshedShard = 3;
constexpr std::string_view kCatalogsFormat = R"({{"versions": [
    {{"version": "v1", "space": "a", "shards": 8, "metric": "{}", "index": "{}",
      "generator": {{"items": 5003, "dimension": 20}}}},
    {{"version": "v2", "base": "v1", "refresh_shards": [3],
      "generator": {{"items": 5003, "dimension": 20, "change_seed": 1, "change_fraction": 1}}}}]}})";

std::vector<float> GenerateRows(generator::RowKind kind, uint64_t change_seed = 0) {
  const generator::GeneratorOptions options{
      .dimension = kDimension, .change_seed = change_seed, .change_fraction = 1};
  return *(*generator::CreateGenerator(options, kind, kItemCount))->ReadAllRows();
}

QuerySet MakeQuerySet() {
  return *QuerySet::Create({{"a", kDimension, GenerateRows(generator::RowKind::kQuery)}}, {});
}

v1::SearchResponse MakeResponse(const std::vector<index::Hit>& hits) {
  v1::SearchResponse response;
  response.set_version("v2");
  response.set_space("a");
  response.set_epoch(2);
  response.set_version_epoch(2);
  for (const index::Hit& hit : hits) {
    response.add_ids(hit.id);
    response.add_scores(hit.score);
  }
  return response;
}

enum class Fault { kNone, kStaleShard, kMissingShard, kScatteredMisses };

class SampleCheckTest : public testing::TestWithParam<std::tuple<const char*, const char*>> {
 protected:
  static bool IsExact() { return std::string_view(std::get<1>(GetParam())) == "exact"; }

  SampledAnswer MakeAnswer(uint64_t query_row, Fault fault) const {
    const index::Metric metric = *index::ParseMetric(std::get<0>(GetParam()));
    const QueryKey key{.row = query_row};
    const std::vector<float> query = queries_.ListSpaces()[0].GetVector(key);
    std::vector<index::Hit> hits;
    for (uint64_t id = 0; id < kItemCount; ++id) {
      const bool is_refreshed = version::GetDefaultShard(id, kShardCount) == kRefreshedShard;
      if (fault == Fault::kMissingShard && is_refreshed) continue;
      if (fault == Fault::kScatteredMisses && id % 10 == 0) continue;
      const auto& rows = is_refreshed && fault != Fault::kStaleShard ? new_rows_ : old_rows_;
      const std::span<const float> row = index::MatrixView{rows, kDimension}.GetRow(id);
      hits.push_back({id, index::ComputeScore(metric, query, row)});
    }
    std::ranges::sort(hits, index::RanksBefore);
    hits.resize(kK);
    return {key, MakeResponse(hits)};
  }

  // Checks 20 answers with `fault`, which fill more than one tile of the brute-force search.
  CheckResult CheckAnswers(Fault fault) const {
    const std::filesystem::path path = directory_.GetPath() / "catalogs.json";
    EXPECT_OK(WriteFileAtomically(
        path, fmt::format(kCatalogsFormat, std::get<0>(GetParam()), std::get<1>(GetParam()))));
    std::vector<SampledAnswer> samples(20);
    for (size_t row = 0; row < samples.size(); ++row) {
      samples[row] = MakeAnswer(row, fault);
      EXPECT_FALSE(CheckAnswerForm(samples[row].response, queries_, kK, 0));
    }
    return *CheckSamples(samples, queries_, *ReadCatalogs(path), kK);
  }

  TemporaryDirectory directory_;
  QuerySet queries_ = MakeQuerySet();
  std::vector<float> old_rows_ = GenerateRows(generator::RowKind::kItem);
  std::vector<float> new_rows_ = GenerateRows(generator::RowKind::kItem, 1);
};

TEST_P(SampleCheckTest, AcceptsTrueAnswers) {
  const CheckResult result = CheckAnswers(Fault::kNone);
  EXPECT_THAT(result.messages, testing::IsEmpty());
  EXPECT_EQ(result.recall_by_version.at("v2").query_recalls, std::vector(20, 1.0));
}

TEST_P(SampleCheckTest, RejectsAnswersWithOneStaleShard) {
  const CheckResult result = CheckAnswers(Fault::kStaleShard);
  EXPECT_EQ(result.mixed_count, 20);
  EXPECT_THAT(result.messages[0], testing::HasSubstr("of shard 3"));
  EXPECT_FALSE(result.GetStatus().ok());
}

TEST_P(SampleCheckTest, RejectsAnswersWithOneShardMissing) {
  const CheckResult result = CheckAnswers(Fault::kMissingShard);
  EXPECT_EQ(result.incomplete_count, 20);
  EXPECT_EQ(result.recall_by_version.at("v2").found_counts[kRefreshedShard], 0);
}

TEST_P(SampleCheckTest, ScatteredMissesOnlyLowerTheRecallOfIvf) {
  const CheckResult result = CheckAnswers(Fault::kScatteredMisses);
  EXPECT_EQ(result.incomplete_count, IsExact() ? 20 : 0);
  EXPECT_THAT(result.recall_by_version.at("v2").query_recalls,
              testing::Each(testing::DoubleNear(0.9, 0.07)));
}

INSTANTIATE_TEST_SUITE_P(AllSchemas, SampleCheckTest,
                         testing::Combine(testing::Values("dot", "cosine", "l2"),
                                          testing::Values("exact", "ivf")));

class StoredContentTest : public testing::Test {
 protected:
  // Checks the best answer among the items of rows_ for which `is_included` holds.
  CheckResult CheckAnswer(std::string_view fields, std::string_view version_fields,
                          const FilterOptions& filter,
                          const std::function<bool(uint64_t)>& is_included) const {
    const QuerySet queries = *QuerySet::Create(MakeQuerySet().ListSpaces(), {}, filter);
    const QueryKey key{.is_filtered = filter.request.ByteSizeLong() > 0};
    const std::vector<float> query = queries.ListSpaces()[0].GetVector(key);
    std::vector<index::Hit> hits;
    for (uint64_t id = 0; id < kItemCount; ++id) {
      const auto row = std::span(rows_).subspan(id * kDimension, kDimension);
      if (is_included(id))
        hits.push_back({id, index::ComputeScore(index::Metric::kDot, query, row)});
    }
    std::ranges::sort(hits, index::RanksBefore);
    hits.resize(std::min(hits.size(), kK));
    const std::filesystem::path path = directory_.GetPath() / "catalogs.json";
    EXPECT_OK(WriteFileAtomically(
        path, fmt::format(R"({{{} "versions": [{{{} "version": "v2", "space": "a",
            "generator": {{"items": 5003, "dimension": 20, "tags": true}}}}]}})",
                          fields, version_fields)));
    const SampledAnswer sample{key, MakeResponse(hits)};
    return *CheckSamples({&sample, 1}, queries, *ReadCatalogs(path), kK);
  }

  TemporaryDirectory directory_;
  std::vector<float> rows_ = GenerateRows(generator::RowKind::kItem);
};

TEST_F(StoredContentTest, FilteredAnswersAreComparedWithFilteredBruteForce) {
  FilterOptions filter;
  v1::TagFilter& tags = *filter.request.mutable_filter();
  tags.add_all_of("random-50");
  tags.add_any_of("unused");
  tags.add_any_of("random-10");
  tags.add_none_of("random-1");
  const auto count_tags = [](uint64_t id) { return generator::ListRowTags({}, id).size(); };
  const CheckResult result =
      CheckAnswer("", "", filter, [&](uint64_t id) { return count_tags(id) == 2; });
  EXPECT_OK(result.GetStatus());
  EXPECT_EQ(result.filtered_recall.query_recalls, std::vector{1.0});
  EXPECT_EQ(
      CheckAnswer("", "", filter, [&](uint64_t id) { return count_tags(id) >= 2; }).mixed_count, 1);
  const auto is_even_and_passes = [&](uint64_t id) { return count_tags(id) == 2 && id % 2 == 0; };
  EXPECT_EQ(CheckAnswer("", "", filter, is_even_and_passes).incomplete_count, 1);
}

TEST_F(StoredContentTest, RangesAndGroupLimitsAreChecked) {
  std::string prices;
  for (uint64_t id = 0; id < kItemCount; ++id) prices += fmt::format("{}\n", id % 100);
  ASSERT_OK(WriteFileAtomically(directory_.GetPath() / "prices.txt", prices));
  for (const std::string_view type : {"int64", "float32"}) {
    const std::string fields = fmt::format(R"("attributes": ["price:{}=prices.txt"],)", type);
    FilterOptions filter;
    v1::AttributeRange& range = *filter.request.mutable_filter()->add_ranges();
    range.set_attribute("price");
    range.set_integer_min(20);
    range.set_max(21.5);
    const auto passes = [](uint64_t id) { return id % 100 == 20 || id % 100 == 21; };
    EXPECT_OK(CheckAnswer("", fields, filter, passes).GetStatus());
    EXPECT_EQ(
        CheckAnswer("", fields, filter, [](uint64_t id) { return id % 100 == 22; }).mixed_count, 1);
    filter.request.mutable_group_limit()->set_attribute("price");
    filter.request.mutable_group_limit()->set_max_count(1);
    EXPECT_EQ(CheckAnswer("", fields, filter, passes).wrong_count, 1);
    EXPECT_EQ(
        CheckAnswer("", fields, filter, [](uint64_t id) { return id == 20; }).incomplete_count, 1);
  }
}

TEST_F(StoredContentTest, BlockedItemsMustBeAbsent) {
  std::vector<uint64_t> ids(1000);
  std::iota(ids.begin(), ids.end(), 0);
  ASSERT_OK(WriteFileAtomically(
      directory_.GetPath() / "blocked.npy",
      builder::FormatNpyHeader("<u8", std::array{ids.size()}) + std::string(ViewBytes(ids))));
  constexpr std::string_view kFields = R"("blocked_ids": "blocked.npy",)";
  EXPECT_OK(CheckAnswer(kFields, "", {}, [](uint64_t id) { return id >= 1000; }).GetStatus());
  EXPECT_EQ(CheckAnswer(kFields, "", {}, [](uint64_t) { return true; }).mixed_count, 1);
}

TEST_F(StoredContentTest, Float16VersionsHaveTheScoresOfRoundedValues) {
  constexpr std::string_view kFields = R"("vector_type": "float16",)";
  const auto include_all = [](uint64_t) { return true; };
  EXPECT_EQ(CheckAnswer("", kFields, {}, include_all).mixed_count, 1);
  for (float& value : rows_) value = static_cast<float>(static_cast<_Float16>(value));
  EXPECT_OK(CheckAnswer("", kFields, {}, include_all).GetStatus());
  EXPECT_EQ(CheckAnswer("", "", {}, include_all).mixed_count, 1);
}

TEST(AnswerFormTest, RejectsMalformedAnswers) {
  const QuerySet queries = MakeQuerySet();
  const auto find_message = [&](const v1::SearchResponse& response, uint64_t min_epoch = 2) {
    return CheckAnswerForm(response, queries, 2, min_epoch).value_or(Finding()).message;
  };
  using testing::HasSubstr;
  v1::SearchResponse response = MakeResponse({{1, 2}, {2, 2}});
  EXPECT_EQ(find_message(response), "");
  EXPECT_THAT(find_message(response, 3), HasSubstr("min_epoch is 3"));
  EXPECT_THAT(find_message(MakeResponse({{2, 2}, {1, 2}})), HasSubstr("out of order"));
  EXPECT_THAT(find_message(MakeResponse({{1, 1}, {2, 2}})), HasSubstr("out of order"));
  EXPECT_THAT(find_message(MakeResponse({{1, 2}, {1, 1}})), HasSubstr("occurs twice"));
  EXPECT_THAT(find_message(MakeResponse({{1, 3}, {2, 2}, {3, 1}})), HasSubstr("for k = 2"));
  response.add_missing_shards(5);
  EXPECT_THAT(find_message(response), HasSubstr("shard 5"));
  response.set_space("b");
  EXPECT_THAT(find_message(response), HasSubstr("space b"));
}

TEST(ConsistencyCheckerTest, RejectsShortAnswersAndReusedEpochs) {
  ConsistencyChecker checker;
  CheckResult result;
  checker.AddAnswer(MakeResponse({{1, 2}, {2, 1}}), /*is_filtered=*/false, result);
  v1::SearchResponse response = MakeResponse({{1, 2}});
  checker.AddAnswer(response, /*is_filtered=*/false, result);
  response.set_version("v3");
  checker.AddAnswer(response, /*is_filtered=*/false, result);
  checker.AddAnswer(MakeResponse({}), /*is_filtered=*/true, result);
  checker.CheckLengths(result);
  EXPECT_EQ(result.incomplete_count, 1);
  EXPECT_EQ(result.wrong_count, 1);
}

TEST(AnswerSamplerTest, SamplesDenselyAfterEvents) {
  AnswerSampler sampler(40, 1);
  v1::SearchResponse response;
  for (uint64_t row = 0; row < 100'000; ++row) {
    const TimePoint now{std::chrono::milliseconds(row)};
    if (row == 777) sampler.RecordDisturbance(now);
    response.set_epoch(row < 50'000 ? 1 : 2);
    sampler.OfferAnswer({.row = row}, response, now);
  }
  const auto count_rows = [&](uint64_t first_row, uint64_t end_row) {
    return std::ranges::count_if(sampler.ListSamples(), [&](const SampledAnswer& sample) {
      return sample.query.row >= first_row && sample.query.row < end_row;
    });
  };
  EXPECT_EQ(count_rows(777, 778), 1);
  EXPECT_EQ(count_rows(50'000, 50'100), 10);
  EXPECT_EQ(count_rows(0, 100'000), 31);
}

}  // namespace
}  // namespace lockstep::bench

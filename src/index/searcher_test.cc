#include "index/searcher.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <map>
#include <numeric>
#include <random>

#include "common/metrics.h"
#include "common/testing/assertions.h"
#include "index/exact/segment_scanner.h"
#include "index/filter/id_set.h"
#include "index/kernels/score.h"
#include "index/testing/test_segment.h"

namespace lockstep::index {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Every search is compared with brute force, on every supported instruction set.
class ExactSearchTest : public ::testing::TestWithParam<Metric> {
 protected:
  // Splits `items` into consecutive ranges.
  void BuildShards(std::vector<TestItem> items, size_t shard_count = 3) {
    items_ = std::move(items);
    shards_.clear();
    segments_.clear();
    const Schema schema = {.metric = GetParam(),
                           .dimension = static_cast<uint32_t>(items_.front().vector.size())};
    for (size_t shard = 0; shard < shard_count; ++shard) {
      shard_begins_.resize(shard + 1);
      shard_begins_.push_back((shard + 1) * items_.size() / shard_count);
      shards_.push_back(BuildTestSegment(schema, GetItems(shard, 1), shard));
      segments_.push_back(shards_.back().segment.get());
    }
  }

  std::span<const TestItem> GetItems(size_t first_shard, size_t shard_count) const {
    return {items_.begin() + shard_begins_[first_shard],
            items_.begin() + shard_begins_[first_shard + shard_count]};
  }

  // The segments of each query are consecutive elements of `segments_`.
  void ExpectExactResults(std::span<const SearchQuery> queries) {
    std::vector<SearchResult> expected;
    for (const SearchQuery& query : queries) {
      const auto items = GetItems(query.segments.front()->GetShard(), query.segments.size());
      expected.push_back(SearchByBruteForce(GetParam(), items, query));
    }
    for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
      Searcher& searcher = searchers_.try_emplace(instruction_set, instruction_set).first->second;
      const auto results = searcher.Search(queries, nullptr);
      ASSERT_EQ(results.size(), queries.size());
      for (size_t i = 0; i < queries.size(); ++i) {
        SCOPED_TRACE(fmt::format("{}, query {}", GetInstructionSetName(instruction_set), i));
        ASSERT_OK(results[i]);
        ASSERT_EQ(results[i]->hits, expected[i].hits);
        ASSERT_EQ(results[i]->truncated, expected[i].truncated);
      }
    }
    const std::vector<SearchResult> results = SearchOnThreads(queries, nullptr);
    for (size_t i = 0; i < queries.size(); ++i) {
      ASSERT_EQ(results[i].hits, expected[i].hits) << "query " << i;
      ASSERT_EQ(results[i].truncated, expected[i].truncated) << "query " << i;
    }
  }

  // Searches all shards for each of `vectors`, with the other fields of `query`.
  void ExpectExactResults(std::span<const TestItem> vectors, SearchQuery query) {
    query.segments = segments_;
    std::vector<SearchQuery> queries(vectors.size(), query);
    for (size_t i = 0; i < vectors.size(); ++i) queries[i].vector = vectors[i].vector;
    ExpectExactResults(queries);
  }

  std::vector<TestItem> items_;
  std::vector<size_t> shard_begins_;
  std::vector<TestSegment> shards_;
  std::vector<const Segment*> segments_;
  // Reused, so that state left by an earlier search would show.
  std::map<InstructionSet, Searcher> searchers_;
};

std::vector<TestItem> TransformValues(std::vector<TestItem> items,
                                      const std::function<float(float)>& transform) {
  for (TestItem& item : items) std::ranges::transform(item.vector, item.vector.begin(), transform);
  return items;
}

TEST_P(ExactSearchTest, MatchesBruteForceInAnyDimension) {
  for (const uint32_t dimension : {1, 2, 3, 17, 100, 128, 768, 4096}) {
    SCOPED_TRACE(dimension);
    BuildShards(MakeGaussianItems(dimension > 128 ? 400 : 3000, dimension, 1));
    ExpectExactResults(MakeGaussianItems(7, dimension, 2), {.limit = 20});
  }
}

TEST_P(ExactSearchTest, ScoresItemsByTheMaximumOverSeveralVectors) {
  constexpr uint32_t kDimension = 16;
  BuildShards(MakeGaussianItems(1000, kDimension, 1));
  const std::vector<TestItem> vectors = MakeGaussianItems(4, kDimension, 2);
  // A zero vector, and then each of `vectors`, which repeats a query's first vector.
  std::vector<float> further_vectors(kDimension);
  for (const TestItem& item : vectors) {
    ExpectExactResults(vectors, {.limit = 20});
    further_vectors.insert(further_vectors.end(), item.vector.begin(), item.vector.end());
    for (const uint32_t limit : {1, 20, 999, 1000}) {
      ExpectExactResults(vectors, {.further_vectors = further_vectors, .limit = limit});
    }
  }
}

TEST_P(ExactSearchTest, MatchesTheFloat64Ranking) {
  BuildShards(MakeGaussianItems(5000, 64, 1));
  const std::vector<float> vector = MakeGaussianVector(64, 2);
  const SearchQuery query = {.segments = segments_, .vector = vector, .limit = 100};
  const SearchResult result = *Searcher().Search({&query, 1}, nullptr).front();
  const auto get_score = [&](const TestItem& item) {
    return ComputeReferenceScore(GetParam(), vector, item.vector);
  };
  std::ranges::partial_sort(items_, items_.begin() + 100, std::greater(), get_score);
  ASSERT_EQ(result.hits.size(), 100);
  for (size_t i = 0; i < result.hits.size(); ++i) {
    EXPECT_EQ(result.hits[i].id, items_[i].id);
    EXPECT_NEAR(result.hits[i].score, get_score(items_[i]), 1e-4);
  }
  EXPECT_EQ(result.scanned_row_count, 5000);
}

TEST_P(ExactSearchTest, HandlesAnyLimitAndEmptySegments) {
  const std::vector<TestItem> vectors = MakeGaussianItems(2, 8, 2);
  for (const uint32_t item_count : {2, 64, 65, 1000}) {
    BuildShards(MakeGaussianItems(item_count, 8, 1), item_count == 2 ? 5 : 1);
    for (const uint32_t limit : {0U, 1U, item_count - 1, item_count, item_count + 1, ~0U}) {
      ExpectExactResults(vectors, {.limit = limit});
    }
  }
}

TEST_P(ExactSearchTest, SearchesDifferentSegmentsAndLimitsInOneBatch) {
  BuildShards(MakeGaussianItems(1500, 16, 1), 6);
  const std::vector<TestItem> vectors = MakeGaussianItems(300, 16, 2);
  std::vector<SearchQuery> queries;
  queries.reserve(vectors.size());
  for (uint32_t i = 0; i < vectors.size(); ++i) {
    queries.push_back({.segments = std::span(segments_).subspan(i % 4, 1 + i % 3),
                       .vector = vectors[i].vector,
                       .limit = 1 + i % 50});
  }
  ExpectExactResults(queries);
}

TEST_P(ExactSearchTest, OrdersTiesByAscendingId) {
  std::vector<TestItem> items = MakeGaussianItems(12'000, 8, 1);
  for (size_t i = 0; i < items.size(); ++i) {
    items[i] = {.id = ~uint64_t{0} - i * 0x9e3779b97f4a7c15, .vector = items[i % 3].vector};
  }
  BuildShards(items);
  for (const uint32_t limit : {1, 300, 5000}) {
    ExpectExactResults(std::span(items).first(3), {.limit = limit});
  }
}

double GetRepeatedSearchCount() {
  return GetCounter("lockstep_exact_repeated_searches_total", "").Value();
}

TEST_P(ExactSearchTest, StartsFromASampledThreshold) {
  std::vector<TestItem> items = MakeGaussianItems(20'000, 12, 1);
  std::vector<uint64_t> blocked_ids;
  for (TestItem& item : items) {
    if (item.id % 2 == 0) item.tags = {"even"};
    if (item.id % 3 == 0) blocked_ids.push_back(item.id);
  }
  BuildShards(items, 2);
  const std::vector<TestItem> vectors = MakeGaussianItems(4, 12, 2);
  const TagFilter filter = {.all_of = {"even"}};
  const double repeated_count = GetRepeatedSearchCount();
  ExpectExactResults(vectors, {.limit = 300});
  ExpectExactResults(vectors, {.limit = 300, .filter = &filter, .blocked_ids = blocked_ids});
  ExpectExactResults(vectors, {.limit = 10'000, .minimum_score = 0.25});
  EXPECT_EQ(GetRepeatedSearchCount(), repeated_count);
}

TEST_P(ExactSearchTest, RepeatsAQueryWhoseBestRowsAreAllSampled) {
  BuildShards(MakeGaussianItems(kSampleStride * kTileRowCount, 8, 1), 1);
  const std::span<const uint64_t> ids = segments_[0]->GetIds();
  std::vector<uint64_t> unsampled_ids;
  for (size_t row = 0; row < ids.size(); ++row) {
    if (row / kTileRowCount != kSampleStride / 2) unsampled_ids.push_back(ids[row]);
  }
  std::ranges::sort(unsampled_ids);
  const double repeated_count = GetRepeatedSearchCount();
  ExpectExactResults(MakeGaussianItems(2, 8, 2), {.limit = 40, .exclude_ids = unsampled_ids});
  EXPECT_GT(GetRepeatedSearchCount(), repeated_count);
}

TEST_P(ExactSearchTest, HandlesZeroVectors) {
  std::vector<TestItem> items = MakeGaussianItems(2000, 8, 1);
  for (size_t i = 0; i < items.size(); i += 3) {
    items[i].vector.assign(8, 0);
    items[i + 1].tags = {"a"};
  }
  BuildShards(items);
  const auto vectors = std::span(items).first(2);
  const TagFilter filter = {.all_of = {"a"}};
  const std::vector<uint64_t> ids = {0, 1, 4, 5};
  ExpectExactResults(vectors, {.limit = 1200});
  ExpectExactResults(vectors, {.limit = 10, .filter = &filter, .exclude_ids = ids});
  ExpectExactResults(vectors, {.limit = 10, .minimum_score = 0.5});
}

TEST_P(ExactSearchTest, StopsEarlyForAZeroQuery) {
  if (GetParam() == Metric::kL2) return;
  BuildShards(MakeGaussianItems(3000, 8, 1));
  const std::vector<float> vector(8);
  const SearchQuery query = {.segments = segments_, .vector = vector, .limit = 2};
  const SearchResult result = *Searcher().Search({&query, 1}, nullptr).front();
  EXPECT_THAT(result.hits, ElementsAre(Hit{0, 0}, Hit{1, 0}));
  EXPECT_LT(result.scanned_row_count, 10);
}

TEST_P(ExactSearchTest, HandlesExtremeMagnitudesAndOffsets) {
  const std::vector<std::pair<float, float>> scales_and_offsets = {
      {1e-43, 0}, {1e-30, 0}, {1e-21, 0}, {1e16, 0}, {1, 1e3}, {1, 1e6}, {1e9, 1e17}};
  for (const auto& [scale, offset] : scales_and_offsets) {
    SCOPED_TRACE(fmt::format("scale {}, offset {}", scale, offset));
    const auto transform = [&](float value) { return value * scale + offset; };
    BuildShards(TransformValues(MakeGaussianItems(1500, 20, 1), transform));
    ExpectExactResults(TransformValues(MakeGaussianItems(3, 20, 2), transform), {.limit = 10});
    ExpectExactResults(MakeGaussianItems(3, 20, 2), {.limit = 10});
  }
}

TEST_P(ExactSearchTest, HandlesOutliers) {
  const auto make_outliers = [](float value) { return std::abs(value) > 3 ? value * 1e8 : value; };
  BuildShards(TransformValues(MakeGaussianItems(4000, 32, 1), make_outliers));
  ExpectExactResults(TransformValues(MakeGaussianItems(30, 32, 2), make_outliers), {.limit = 300});
}

TEST_P(ExactSearchTest, IncludesHitsAtTheMinimumScore) {
  BuildShards(MakeGaussianItems(2000, 16, 1));
  const std::vector<TestItem> vectors = MakeGaussianItems(1, 16, 2);
  const SearchResult all =
      SearchByBruteForce(GetParam(), items_, {.vector = vectors[0].vector, .limit = 100});
  for (const float score : {all.hits[9].score, all.hits[49].score, all.hits[50].score,
                            std::numeric_limits<float>::infinity()}) {
    ExpectExactResults(vectors, {.limit = 50, .minimum_score = score});
  }
}

TEST_P(ExactSearchTest, AppliesTagFilters) {
  std::vector<TestItem> items = MakeGaussianItems(6001, 16, 1);
  for (TestItem& item : items) {
    for (const int divisor : {2, 3, 40, 500}) {
      if (item.id % divisor == 0) item.tags.push_back(fmt::format("m{}", divisor));
    }
  }
  BuildShards(items);
  const std::vector<TagFilter> filters = {
      {},
      {.all_of = {"m2", "m3"}},
      {.all_of = {"m40"}},
      {.all_of = {"m500"}},
      {.all_of = {"m2", "absent"}},
      {.any_of = {"m40", "m500", "absent"}},
      {.none_of = {"m2", "absent"}},
      {.all_of = {"m2"}, .any_of = {"m3", "m500"}, .none_of = {"m40"}}};
  std::vector<SearchQuery> queries;
  queries.reserve(filters.size());
  for (const TagFilter& filter : filters) {
    queries.push_back(
        {.segments = segments_, .vector = items[0].vector, .limit = 30, .filter = &filter});
  }
  ExpectExactResults(queries);
  std::ranges::reverse(queries);
  ExpectExactResults(queries);
}

TEST_P(ExactSearchTest, OmitsExcludedAndBlockedIds) {
  BuildShards(MakeGaussianItems(4000, 16, 1));
  const std::vector<TestItem> vectors = MakeGaussianItems(3, 16, 2);
  std::vector<uint64_t> best_ids;
  for (const Hit& hit :
       SearchByBruteForce(GetParam(), items_, {.vector = vectors[0].vector, .limit = 500}).hits) {
    best_ids.push_back(hit.id);
  }
  std::ranges::sort(best_ids);
  ExpectExactResults(vectors, {.limit = 20, .exclude_ids = best_ids});
  std::vector<uint64_t> blocked_ids(1'000'000);
  for (const uint64_t first_blocked_id : {0, 10, 2000}) {
    std::iota(blocked_ids.begin(), blocked_ids.end(), first_blocked_id);
    ExpectExactResults(vectors, {.limit = 20, .exclude_ids = best_ids, .blocked_ids = blocked_ids});
  }
  const IdSet id_set(best_ids);
  ExpectExactResults(vectors, {.limit = 20, .blocked_ids = best_ids, .blocked_id_set = &id_set});
}

TEST_P(ExactSearchTest, MatchesBruteForceOnRandomSmallIntegers) {
  const uint64_t seed = std::random_device()();
  SCOPED_TRACE(fmt::format("seed {}", seed));
  std::mt19937_64 random(seed);
  for (int iteration = 0; iteration < 20; ++iteration) {
    const uint32_t dimension = 1 + random() % 24;
    const auto round = [scale = 1 + random() % 4](float value) {
      return std::round(value * scale);
    };
    BuildShards(TransformValues(MakeGaussianItems(1 + random() % 2000, dimension, random()), round),
                1 + random() % 4);
    ExpectExactResults(
        TransformValues(MakeGaussianItems(1 + random() % 14, dimension, random()), round),
        {.limit = static_cast<uint32_t>(1 + random() % 100)});
  }
}

INSTANTIATE_TEST_SUITE_P(Metrics, ExactSearchTest,
                         ::testing::Values(Metric::kDot, Metric::kCosine, Metric::kL2),
                         [](const auto& info) { return std::string(GetMetricName(info.param)); });

TEST(SearcherTest, FailsOnlyTheInvalidQueries) {
  const TestSegment dot = BuildTestSegment({.dimension = 2}, MakeGaussianItems(5, 2, 1));
  const TestSegment l2 = BuildTestSegment({.metric = Metric::kL2, .dimension = 2}, {}, 7);
  const std::vector<const Segment*> repeated = {dot.segment.get(), dot.segment.get()};
  const std::vector<const Segment*> mixed = {dot.segment.get(), l2.segment.get()};
  const std::vector<float> values = {1, 2, NAN};
  const auto valid = std::span(values).first(2);
  const std::vector<SearchQuery> queries = {
      {.segments = repeated, .vector = values, .limit = 9},
      {.segments = repeated, .vector = std::span(values).last(2), .limit = 9},
      {.segments = repeated, .vector = valid, .limit = 9, .minimum_score = NAN},
      {.segments = mixed, .vector = valid, .limit = 9},
      {.vector = valid, .limit = 9},
      {.segments = repeated, .vector = valid, .limit = 9}};
  const auto results = Searcher().Search(queries, nullptr);
  constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;
  EXPECT_THAT(results[0], HasError(kInvalid, "dimension 3, expected 2"));
  EXPECT_THAT(results[1], HasError(kInvalid, "nan at index 1"));
  EXPECT_THAT(results[2], HasError(kInvalid, "minimum_score"));
  EXPECT_THAT(results[3], HasError(kInvalid, "shard 7"));
  EXPECT_THAT(results[4]->hits, IsEmpty());
  EXPECT_EQ(results[5]->hits.size(), 5);
}

}  // namespace
}  // namespace lockstep::index

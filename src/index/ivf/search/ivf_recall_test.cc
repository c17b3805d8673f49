// The recall of ivf searches on unusual queries, filters and catalogs.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

#include "common/testing/assertions.h"
#include "index/filter/id_set.h"
#include "index/ivf/format/ivf_model.h"
#include "index/kernels/score.h"
#include "index/live/live_shard.h"
#include "index/searcher.h"
#include "index/testing/ivf_search_fixture.h"

namespace lockstep::index {
namespace {

TEST_P(IvfSearchTest, MeetsTheTargetRecallOnUnseenQueriesForEveryK) {
  EXPECT_TRUE(GetCatalog().version.calibration.beats_exact);
  for (const uint32_t k : {1, 10, 50, 300, 1000}) {
    EXPECT_GE(MeasureMeanRecall(GetCatalog(), {.limit = k}, 60), 0.95) << "k " << k;
  }
  EXPECT_GE(MeasureMeanRecall(GetCatalog(), {.limit = 3000}, 5), 0.95);
  EXPECT_GE(MeasureMeanRecall(GetCatalog(), {.limit = kMaxK}, 2), 0.99);
}

TEST(IvfSearchRecallTest, HoldsBelowBlockedBestItemsOfUnequalNorms) {
  std::vector<TestItem> items = MakeGaussianItems(kItemCount, kDimension, 1);
  const std::vector<float> exponents = MakeGaussianVector(kItemCount, 2);
  for (TestItem& item : items) {
    for (float& value : item.vector) value *= std::exp(exponents[item.id] / 2);
  }
  const TestCatalog catalog =
      BuildCatalog(Metric::kDot, std::move(items), 1, MakeGaussianItems(600, kDimension, 3));
  for (const uint32_t blocked_count : {50, 100, 200}) {
    double recall = 0;
    for (const TestItem& query : MakeGaussianItems(30, kDimension, 4)) {
      std::vector<uint64_t> ids;
      for (const Hit& hit : SearchByBruteForce(Metric::kDot, catalog.items,
                                               {.vector = query.vector, .limit = blocked_count})
                                .hits) {
        ids.push_back(hit.id);
      }
      std::ranges::sort(ids);
      recall +=
          MeasureRecall(catalog, {.vector = query.vector, .limit = 100, .blocked_ids = ids}) / 30;
    }
    EXPECT_GE(recall, 0.95) << blocked_count << " blocked items";
  }
}

TEST_P(IvfSearchTest, SeveralVectorsHoldRecallAndGiveTheMaximumScore) {
  const std::vector<float> distant_vectors = JoinVectors(MakeClusteredItems(7, kDimension, 5));
  EXPECT_GE(MeasureMeanRecall(GetCatalog(), {.further_vectors = distant_vectors, .limit = 300}, 10),
            0.95);
  // The searches with similar vectors find the same items, and each misses others.
  for (const TestItem& item : MakeClusteredItems(10, kDimension, 6)) {
    std::vector<float> similar_vectors = JoinVectors(MakeGaussianItems(3, kDimension, item.id));
    for (size_t i = 0; i < similar_vectors.size(); ++i) {
      similar_vectors[i] = item.vector[i % kDimension] + similar_vectors[i] / 16;
    }
    EXPECT_GE(
        MeasureRecall(GetCatalog(),
                      {.vector = item.vector, .further_vectors = similar_vectors, .limit = 300}),
        0.9);
  }
}

TEST_P(IvfSearchTest, HoldsRecallForQueriesUnlikeTheSamples) {
  const TestCatalog& catalog = GetCatalog();
  constexpr size_t kQueryCount = 40;
  double sum = 0;
  // The catalog and its sample queries span half of the dimensions, and these all of them.
  for (TestItem& item : MakeGaussianItems(kQueryCount, kDimension, 5)) {
    for (float& value : item.vector) value *= 4;
    sum += MeasureRecall(catalog, {.vector = item.vector, .limit = 100});
  }
  EXPECT_GE(sum / kQueryCount, 0.95);
}

TEST_P(IvfSearchTest, HoldsRecallWithRandomAndCorrelatedFilters) {
  for (const std::string tag :
       {"random-2", "random-5", "random-1000", "correlated-2", "correlated-5", "correlated-1000"}) {
    const TagFilter filter = {.all_of = {tag}};
    EXPECT_GE(MeasureMeanRecall(GetCatalog(), {.limit = 30, .filter = &filter}, 20), 0.95) << tag;
  }
  const TagFilter unknown = {.all_of = {"unknown"}};
  EXPECT_THAT(SearchCatalog(GetCatalog(), {.vector = vector_, .limit = 5, .filter = &unknown}).hits,
              ::testing::IsEmpty());
}

TEST_P(IvfSearchTest, HoldsRecallWhenTheBestItemsAreExcludedOrBlocked) {
  for (const uint32_t omitted_count : {3U, 500U, 9000U}) {
    std::vector<uint64_t> ids;
    for (const Hit& hit : SearchByBruteForce(GetParam(), GetCatalog().items,
                                             {.vector = vector_, .limit = omitted_count})
                              .hits) {
      ids.push_back(hit.id);
    }
    std::ranges::sort(ids);
    EXPECT_GE(MeasureRecall(GetCatalog(), {.vector = vector_, .limit = 100, .exclude_ids = ids}),
              0.8)
        << omitted_count;
    EXPECT_GE(MeasureRecall(GetCatalog(), {.vector = vector_, .limit = 100, .blocked_ids = ids}),
              0.8)
        << omitted_count;
  }
}

// The other hits are then in cells whose scores calibration has never needed.
TEST_P(IvfSearchTest, HoldsRecallWhenTheClusterOfTheQueryIsExcluded) {
  const TestCatalog catalog = BuildCatalog(GetParam(), MakeSeparatedClusters(30'000, 100, 2), 4,
                                           MakeSeparatedClusters(600, 100, 3));
  for (const uint32_t k : {10, 30, 300}) {
    double sum = 0;
    constexpr size_t kQueryCount = 40;
    for (const TestItem& item : MakeSeparatedClusters(kQueryCount, 100, 4)) {
      std::vector<uint64_t> ids;
      for (const Hit& hit :
           SearchByBruteForce(GetParam(), catalog.items, {.vector = item.vector, .limit = 400})
               .hits)
        ids.push_back(hit.id);
      std::ranges::sort(ids);
      sum += MeasureRecall(catalog, {.vector = item.vector, .limit = k, .exclude_ids = ids});
    }
    EXPECT_GE(sum / kQueryCount, 0.95) << "k " << k;
  }
}

// A filter of another category does the same.
TEST_P(IvfSearchTest, HoldsRecallWhenAFilterRemovesTheClusterOfTheQuery) {
  std::vector<TestItem> items = MakeSeparatedClusters(30'000, 100, 2);
  for (TestItem& item : items) item.tags = {std::to_string(item.id % 100)};
  const TestCatalog catalog =
      BuildCatalog(GetParam(), std::move(items), 4, MakeSeparatedClusters(600, 100, 3));
  for (const uint32_t k : {10, 300}) {
    double sum = 0;
    constexpr size_t kQueryCount = 40;
    for (const TestItem& item : MakeSeparatedClusters(kQueryCount, 100, 4)) {
      const TagFilter filter = {.none_of = {std::to_string(item.id % 100)}};
      sum += MeasureRecall(catalog, {.vector = item.vector, .limit = k, .filter = &filter});
    }
    EXPECT_GE(sum / kQueryCount, 0.95) << "k " << k;
  }
}

TEST_P(IvfSearchTest, FillsTheLimitAndHoldsRecallAsTheBlocklistChanges) {
  const TagFilter filter = {.all_of = {"random-2"}};
  for (const uint64_t period : {97, 20, 7, 5, 3, 89}) {
    std::vector<uint64_t> ids;
    for (uint64_t id = 0; id < 2 * kItemCount; id += period) ids.push_back(id);
    const IdSet id_set(ids);
    for (const TagFilter* used_filter : {static_cast<const TagFilter*>(nullptr), &filter}) {
      SearchQuery query = {.limit = 100, .filter = used_filter, .blocked_ids = ids};
      for (const TestItem& item : MakeClusteredItems(10, kDimension, 3)) {
        query.vector = item.vector;
        query.blocked_id_set = nullptr;
        const std::vector<Hit> expected = SearchCatalog(GetCatalog(), query).hits;
        query.blocked_id_set = &id_set;
        const SearchResult result = SearchCatalog(GetCatalog(), query);
        // With an IdSet, a blocklist of much of the catalog is searched like a filter.
        if (period >= 7) EXPECT_EQ(result.hits, expected) << "period " << period;
        EXPECT_EQ(result.hits.size(), query.limit) << "period " << period;
        EXPECT_TRUE(result.truncated) << "period " << period;
        for (const Hit& hit : result.hits) EXPECT_NE(hit.id % period, 0) << "period " << period;
      }
      EXPECT_GE(MeasureMeanRecall(GetCatalog(), query, 30), 0.95) << "period " << period;
    }
  }
}

TEST_P(IvfSearchTest, HoldsRecallWithoutMergedLists) {
  const TestCatalog& merged = GetCatalog();
  TestCatalog catalog = BuildCatalog(GetParam(), MakeClusteredItems(kItemCount / 4, kDimension, 1),
                                     2, MakeClusteredItems(300, kDimension, 2));
  catalog.version.merged_lists = merged.version.merged_lists;
  EXPECT_GE(MeasureMeanRecall(catalog, {.limit = 50}, 40), 0.95);
}

TEST_P(IvfSearchTest, HoldsRecallInEveryDimension) {
  for (const uint32_t dimension : {2, 7, 100, 1030}) {
    const TestCatalog catalog = BuildCatalog(GetParam(), MakeClusteredItems(2000, dimension, 1), 2,
                                             MakeClusteredItems(150, dimension, 2));
    EXPECT_GE(MeasureMeanRecall(catalog, {.limit = 30}, 20), 0.95) << "dimension " << dimension;
  }
}

TEST_P(IvfSearchTest, HoldsRecallWithOutliersAndAnOffset) {
  const auto make_items = [](size_t count, uint64_t seed) {
    std::vector<TestItem> items = MakeClusteredItems(count, kDimension, seed);
    for (TestItem& item : items) {
      const float factor = item.id % 500 == 7 ? 1e9F : (item.id % 500 == 8 ? 0 : 1e5F);
      for (float& value : item.vector) value = (value + 10) * factor;
    }
    return items;
  };
  const TestCatalog catalog = BuildCatalog(GetParam(), make_items(8000, 1), 2, make_items(300, 2));
  double sum = 0;
  for (const TestItem& query : make_items(7, 3))
    sum += MeasureRecall(catalog, {.vector = query.vector, .limit = 100});
  EXPECT_GE(sum / 7, 0.95);
}

TEST(IvfBandTest, FindsTheVariantsNextToAQuery) {
  // Item i is `centres[i % centres.size()]` plus noise of `deviation`.
  const auto make_items = [](std::span<const TestItem> centres, size_t count, float deviation,
                             uint64_t seed) {
    std::vector<TestItem> items = MakeGaussianItems(count, 64, seed);
    for (TestItem& item : items) {
      std::ranges::transform(item.vector, centres[item.id % centres.size()].vector,
                             item.vector.begin(),
                             [&](float noise, float centre) { return centre + deviation * noise; });
    }
    return items;
  };
  const std::vector<TestItem> topics = MakeGaussianItems(60, 64, 1);
  const std::vector<TestItem> products = make_items(topics, 40, 0.5F, 2);
  std::vector<TestItem> items = make_items(topics, 18'000, 0.5F, 3);
  std::ranges::copy(make_items(products, 12 * products.size(), 0.1F, 4), items.begin());
  const TestCatalog catalog =
      BuildCatalog(Metric::kDot, std::move(items), 2, make_items(topics, 600, 0.5F, 5));
  double sum = 0;
  for (const TestItem& query : make_items(products, products.size(), 0.14F, 6)) {
    sum += MeasureRecall(catalog, {.vector = query.vector, .limit = 10});
  }
  EXPECT_GE(sum / products.size(), 0.99);
}

TEST_P(IvfSearchTest, HoldsRecallWithShardsSkewedByCategory) {
  std::vector<TestItem> items = MakeClusteredItems(kItemCount, kDimension, 1);
  std::ranges::sort(items, {}, [](const TestItem& item) { return item.vector[0]; });
  for (size_t i = 0; i < items.size(); ++i) items[i].id = i;
  const TestCatalog catalog =
      BuildCatalog(GetParam(), std::move(items), 12, MakeClusteredItems(300, kDimension, 2));
  EXPECT_GE(catalog.version.calibration.recall.worst_shard, 0.85);
  EXPECT_GE(MeasureMeanRecall(catalog, {.limit = 300}, 40), 0.95);
}

// Their scores are near zero, so they are the hits where all others score below that.
TEST(IvfBandTest, FindsShortRowsWithoutScanningTheBandsBeforeThem) {
  const auto make_items = [](size_t count, uint64_t seed) {
    std::vector<TestItem> items = MakeClusteredItems(count, kDimension, seed);
    for (TestItem& item : items) {
      for (float& value : item.vector) value = (value + 10) * (item.id % 20 == 0 ? 0.01F : 1);
    }
    return items;
  };
  const TestCatalog catalog = BuildCatalog(Metric::kDot, make_items(kItemCount, 1), 2,
                                           MakeClusteredItems(300, kDimension, 2));
  const std::vector<float> vector(kDimension, -1);
  const SearchQuery query = {.vector = vector, .limit = 100};
  EXPECT_GE(MeasureRecall(catalog, query), 0.95);
  EXPECT_LT(SearchCatalog(catalog, query).scanned_row_count, kItemCount / 4);
}

TEST_P(IvfSearchTest, HoldsRecallForAFilterOfTheShortestRows) {
  std::vector<TestItem> items = MakeClusteredItems(kItemCount, kDimension, 1);
  const std::vector<float> log_norms = MakeGaussianVector(kItemCount, 6);
  for (TestItem& item : items) {
    for (float& value : item.vector) value *= std::exp(log_norms[item.id]);
    if (log_norms[item.id] < -1.3F) item.tags = {"short"};
  }
  const TestCatalog catalog =
      BuildCatalog(GetParam(), std::move(items), 2, MakeClusteredItems(300, kDimension, 2));
  const TagFilter filter = {.all_of = {"short"}};
  EXPECT_GE(MeasureMeanRecall(catalog, {.limit = 100, .filter = &filter}, 20), 0.95);
}

TEST_P(IvfSearchTest, HoldsRecallForTheMeanOfTwoQueries) {
  std::vector<TestItem> queries = MakeClusteredItems(61, kDimension, 3);
  double sum = 0;
  for (size_t i = 1; i < queries.size(); ++i) {
    std::vector<float>& vector = queries[i - 1].vector;
    std::ranges::transform(vector, queries[i].vector, vector.begin(),
                           [](float left, float right) { return (left + right) / 2; });
    sum += MeasureRecall(GetCatalog(), {.vector = vector, .limit = 300});
  }
  EXPECT_GE(sum / 60, 0.95);
}

// Every calibrated k is found in the query's own cluster, and the other hits are not.
TEST_P(IvfSearchTest, HoldsRecallBeyondTheCalibratedRows) {
  constexpr uint32_t kClusterCount = 24;
  const auto make_items = [](size_t count, uint64_t seed) {
    std::vector<TestItem> items = MakeSeparatedClusters(count, kClusterCount, seed);
    for (TestItem& item : items) {
      if (item.id % 5 == 0) item.tags = {"fifth"};
    }
    return items;
  };
  const TestCatalog catalog =
      BuildCatalog(GetParam(), make_items(1100 * kClusterCount, 2), 2, make_items(150, 3));
  const TagFilter filter = {.all_of = {"fifth"}};
  for (const TestItem& query : make_items(5, 4)) {
    EXPECT_GE(MeasureRecall(catalog, {.vector = query.vector, .limit = 2000}), 0.95);
    EXPECT_GE(MeasureRecall(catalog, {.vector = query.vector, .limit = 300, .filter = &filter}),
              0.95);
  }
}

}  // namespace
}  // namespace lockstep::index

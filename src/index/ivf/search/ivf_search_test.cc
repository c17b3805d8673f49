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
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 32;
constexpr size_t kItemCount = 20'000;

struct TestCatalog {
  std::vector<TestItem> items;
  TestIvfVersion version;
};

TestCatalog BuildCatalog(Metric metric, std::vector<TestItem> items, uint32_t shard_count,
                         std::span<const TestItem> queries) {
  TestIvfVersion version = BuildTestIvfVersion(metric, items, queries, shard_count);
  return {std::move(items), std::move(version)};
}

// "random-N" and "correlated-N" each mark one item in N.
const TestCatalog& GetTaggedCatalog(Metric metric) {
  static std::map<Metric, TestCatalog> catalogs;
  if (catalogs.contains(metric)) return catalogs.at(metric);
  std::vector<TestItem> items = MakeClusteredItems(kItemCount, kDimension, 1);
  std::ranges::sort(items, {}, [](const TestItem& item) { return item.vector[0]; });
  for (size_t i = 0; i < items.size(); ++i) {
    for (const size_t period : {2, 5, 1000}) {
      if (items[i].id % period == 0) items[i].tags.push_back(fmt::format("random-{}", period));
      if (i < items.size() / period) items[i].tags.push_back(fmt::format("correlated-{}", period));
    }
  }
  std::ranges::sort(items, {}, &TestItem::id);
  return catalogs[metric] =
             BuildCatalog(metric, std::move(items), 4, MakeClusteredItems(600, kDimension, 2));
}

// Completes `query`, and checks that all instruction sets give one result. Returns it, after
// checking that it is ordered and has true scores.
SearchResult SearchCatalog(const TestCatalog& catalog, SearchQuery query,
                           float search_depth_factor = 1) {
  query.segments = catalog.version.segments;
  query.calibration = &catalog.version.parameters;
  query.search_depth_factor = search_depth_factor;
  const Quantizer* const quantizer = catalog.version.quantizer.get();
  const auto search_on_every_instruction_set = [&] {
    SearchResult result = Searcher().Search({&query, 1}, quantizer).front().value();
    for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
      if (instruction_set == GetInstructionSet()) continue;
      EXPECT_EQ(Searcher(instruction_set).Search({&query, 1}, quantizer).front()->hits, result.hits)
          << GetInstructionSetName(instruction_set);
    }
    return result;
  };
  const SearchResult unmerged = search_on_every_instruction_set();
  query.merged_lists = catalog.version.merged_lists;
  const SearchResult merged = search_on_every_instruction_set();
  EXPECT_EQ(merged.hits.size(), unmerged.hits.size());
  const std::vector<Hit>& hits = merged.hits;
  EXPECT_EQ(std::ranges::adjacent_find(hits, std::not_fn(RanksBefore)), hits.end());
  for (const Hit& hit : hits) {
    const auto item = std::ranges::lower_bound(catalog.items, hit.id, {}, &TestItem::id);
    EXPECT_EQ(hit.score, ComputeQueryScore(catalog.version.schema.metric, query, item->vector));
  }
  return merged;
}

// Also checks that no hit is better than the true ones, which an omitted item's would be.
double MeasureRecall(const TestCatalog& catalog, const SearchQuery& query) {
  const std::vector<Hit> expected =
      SearchByBruteForce(catalog.version.schema.metric, catalog.items, query).hits;
  const std::vector<Hit> hits = SearchCatalog(catalog, query).hits;
  std::vector<Hit> unexpected;
  std::ranges::set_difference(hits, expected, std::back_inserter(unexpected), RanksBefore);
  if (!unexpected.empty()) EXPECT_LE(unexpected.front().score, expected.back().score);
  return static_cast<double>(hits.size() - unexpected.size()) / expected.size();
}

double MeasureMeanRecall(const TestCatalog& catalog, SearchQuery query, size_t query_count) {
  double sum = 0;
  for (const TestItem& item :
       MakeClusteredItems(query_count, catalog.version.schema.dimension, 3)) {
    query.vector = item.vector;
    sum += MeasureRecall(catalog, query);
  }
  return sum / query_count;
}

// Item i is in cluster i % `cluster_count`.
std::vector<TestItem> MakeSeparatedClusters(size_t count, uint32_t cluster_count, uint64_t seed) {
  const std::vector<TestItem> centres = MakeGaussianItems(cluster_count, 48, 1);
  std::vector<TestItem> items = MakeGaussianItems(count, 48, seed);
  for (TestItem& item : items) {
    std::ranges::transform(item.vector, centres[item.id % cluster_count].vector,
                           item.vector.begin(),
                           [](float noise, float centre) { return centre + noise / 2; });
  }
  return items;
}

class IvfSearchTest : public ::testing::TestWithParam<Metric> {
 protected:
  const TestCatalog& GetCatalog() { return GetTaggedCatalog(GetParam()); }

  std::vector<float> vector_ = MakeClusteredItems(1, kDimension, 4).front().vector;
};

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

TEST_P(IvfSearchTest, ScansFewRowsAndMoreForALowerTolerance) {
  const SearchQuery query = {.vector = vector_, .limit = 30};
  const SearchResult result = SearchCatalog(GetCatalog(), query);
  EXPECT_TRUE(result.truncated);
  EXPECT_LT(result.scanned_row_count, kItemCount / 10);
  EXPECT_GT(SearchCatalog(GetCatalog(), query, 1e5).scanned_row_count, result.scanned_row_count);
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

// The rows of the other segments must not be remembered as blocked, or as allowed.
TEST_P(IvfSearchTest, MasksBlockedRowsForQueriesOfDifferentSegments) {
  const TestIvfVersion& version = GetCatalog().version;
  std::vector<uint64_t> ids;
  for (uint64_t id = 0; id < kItemCount; ++id) {
    if (id % 4 != 0) ids.push_back(id);
  }
  const IdSet id_set(ids);
  for (const size_t segment_count : {1, 4, 2}) {
    const SearchQuery query = {.segments = std::span(version.segments).first(segment_count),
                               .vector = vector_,
                               .calibration = &version.parameters,
                               .limit = 100,
                               .blocked_ids = ids,
                               .blocked_id_set = &id_set,
                               .merged_lists = version.merged_lists};
    const auto items = std::span(GetCatalog().items).first(segment_count * kItemCount / 4);
    const std::vector<Hit> expected = SearchByBruteForce(GetParam(), items, query).hits;
    const std::vector<Hit> hits =
        Searcher().Search({&query, 1}, version.quantizer.get()).front().value().hits;
    std::vector<Hit> found;
    std::ranges::set_intersection(hits, expected, std::back_inserter(found), RanksBefore);
    EXPECT_GE(found.size(), 90) << segment_count << " segments";
    for (const Hit& hit : hits) EXPECT_EQ(hit.id % 4, 0) << segment_count << " segments";
  }
}

// Every shard has a random part of each cell, as with hashed ids.
TEST_P(IvfSearchTest, SearchesAPartOfMergedListsNoDeeperThanListsOfThatPart) {
  const TestIvfVersion& version = GetCatalog().version;
  const auto segments = std::span(version.segments).first(1);
  const auto own_lists = MergedLists::MergeAll(segments, version.quantizer.get()).value();
  const auto count_work = [&](std::span<const std::shared_ptr<const MergedLists>> lists) {
    std::pair<double, double> cell_and_refined_counts;
    for (const TestItem& item : MakeClusteredItems(50, kDimension, 3)) {
      const SearchQuery query = {.segments = segments,
                                 .vector = item.vector,
                                 .calibration = &version.parameters,
                                 .k = 100,
                                 .limit = 25,
                                 .merged_lists = lists};
      const SearchResult result =
          Searcher().Search({&query, 1}, version.quantizer.get())[0].value();
      cell_and_refined_counts.first += result.probed_cell_count;
      cell_and_refined_counts.second += result.refined_row_count;
    }
    return cell_and_refined_counts;
  };
  const auto [own_cell_count, own_refined_count] = count_work(own_lists);
  const auto [cell_count, refined_count] = count_work(version.merged_lists);
  EXPECT_LT(cell_count, 1.25 * own_cell_count);
  EXPECT_LT(refined_count, 1.25 * own_refined_count);
}

TEST_P(IvfSearchTest, ReturnsEachRowOnceWhenNearlyAllAreBlocked) {
  std::vector<uint64_t> ids(kItemCount - 20);
  std::iota(ids.begin(), ids.end(), 20);
  const IdSet id_set(ids);
  const SearchQuery query = {
      .vector = vector_, .limit = 30, .blocked_ids = ids, .blocked_id_set = &id_set};
  EXPECT_EQ(SearchCatalog(GetCatalog(), query).hits,
            SearchByBruteForce(GetParam(), GetCatalog().items, query).hits);
}

TEST_P(IvfSearchTest, OmitsHitsBelowTheMinimumScore) {
  std::vector<Hit> hits = SearchCatalog(GetCatalog(), {.vector = vector_, .limit = 50}).hits;
  hits.resize(20);
  const SearchResult result = SearchCatalog(
      GetCatalog(), {.vector = vector_, .limit = 50, .minimum_score = hits.back().score});
  EXPECT_EQ(result.hits, hits);
  EXPECT_FALSE(result.truncated);
}

TEST_P(IvfSearchTest, GivesTheSameHitsInABatch) {
  const TestIvfVersion& version = GetCatalog().version;
  const std::vector<TestItem> items = MakeClusteredItems(150, kDimension, 5);
  const TagFilter filter = {.all_of = {"random-5"}};
  std::vector<SearchQuery> queries;
  queries.reserve(items.size());
  for (const TestItem& item : items) {
    queries.push_back({.segments = std::span(version.segments).first(1 + item.id % 4),
                       .vector = item.vector,
                       .calibration = &version.parameters,
                       .limit = 100,
                       .filter = item.id % 3 == 0 ? &filter : nullptr,
                       .merged_lists = version.merged_lists});
  }
  Searcher searcher;
  const auto results = searcher.Search(queries, version.quantizer.get());
  for (size_t i = 0; i < queries.size(); ++i) {
    const SearchResult expected =
        searcher.Search({&queries[i], 1}, version.quantizer.get()).front().value();
    EXPECT_EQ(results[i].value().hits, expected.hits) << "query " << i;
    // Shard i holds the ids from i / 4 of the catalog on.
    for (const Hit& hit : expected.hits)
      ASSERT_LT(hit.id, queries[i].segments.size() * kItemCount / 4);
  }
}

TEST_P(IvfSearchTest, OmitsDeletedRowsOfMergedLists) {
  const TestIvfVersion& version = GetCatalog().version;
  const std::vector<Hit> best = SearchCatalog(GetCatalog(), {.vector = vector_, .limit = 40}).hits;
  std::vector<std::shared_ptr<const ShardSnapshot>> snapshots;
  std::vector<const Segment*> segments;
  for (const Segment* segment : version.segments) {
    LiveShard shard({std::shared_ptr<void>(), segment}, {});
    for (const Hit& hit : best) {
      ASSERT_TRUE(shard.ApplyChange({ItemChange::Operation::kDelete, hit.id}).ok());
    }
    shard.Commit(1);
    segments.push_back(snapshots.emplace_back(shard.GetSnapshot(1))->segments.front());
  }
  const SearchQuery query = {.segments = segments,
                             .vector = vector_,
                             .calibration = &version.parameters,
                             .limit = 30,
                             .merged_lists = version.merged_lists};
  const std::vector<Hit> hits =
      Searcher().Search({&query, 1}, version.quantizer.get()).front().value().hits;
  EXPECT_EQ(hits.size(), 30);
  for (const Hit& hit : best) EXPECT_THAT(hits, ::testing::Not(::testing::Contains(hit)));
}

TEST_P(IvfSearchTest, HoldsRecallWithoutMergedLists) {
  const TestCatalog& merged = GetCatalog();
  TestCatalog catalog = BuildCatalog(GetParam(), MakeClusteredItems(kItemCount / 4, kDimension, 1),
                                     2, MakeClusteredItems(300, kDimension, 2));
  catalog.version.merged_lists = merged.version.merged_lists;
  EXPECT_GE(MeasureMeanRecall(catalog, {.limit = 50}, 40), 0.95);
}

TEST_P(IvfSearchTest, FillsTheLimitWithTheBestItemsOfEachGroup) {
  const TestCatalog& catalog = GetCatalog();
  constexpr uint32_t kLimit = 100;
  for (const uint64_t group_count : {70, 3}) {
    Columns columns = {.attributes = {{"seller", ValueType::kString}}};
    for (const TestItem& item : catalog.items)
      columns.attributes[0].values.AppendValue(std::to_string(item.id % group_count));
    const Quantizer* const quantizer = catalog.version.quantizer.get();
    const TestSegment shard =
        BuildTestSegment(catalog.version.schema, catalog.items, 0, quantizer, &columns);
    const Segment* const segment = shard.segment.get();
    const auto merged_lists = MergedLists::MergeAll({&segment, 1}, quantizer).value();
    const SearchQuery query = {.segments = {&segment, 1},
                               .vector = vector_,
                               .calibration = &catalog.version.parameters,
                               .search_depth_factor = 1e5,
                               .limit = kLimit,
                               .max_group_count = 2,
                               .group_attribute = "seller",
                               .merged_lists = merged_lists};
    const auto limit_groups = [&](std::vector<Hit> hits) {
      std::map<uint64_t, int> counts;
      std::erase_if(hits, [&](const Hit& hit) { return ++counts[hit.id % group_count] > 2; });
      hits.resize(std::min<size_t>(hits.size(), kLimit));
      return hits;
    };
    const std::vector<Hit> expected = limit_groups(
        SearchByBruteForce(GetParam(), catalog.items, {.vector = vector_, .limit = kMaxK}).hits);
    const SearchResult result = Searcher().Search({&query, 1}, quantizer).front().value();
    // Too few groups make it return their further hits, and not search the whole catalog.
    EXPECT_EQ(result.hits.size(), kLimit);
    EXPECT_LT(result.rescored_row_count, kItemCount / 4);
    const std::vector<Hit> hits = limit_groups(result.hits);
    ASSERT_EQ(hits.size(), expected.size());
    std::vector<Hit> found;
    std::ranges::set_intersection(hits, expected, std::back_inserter(found), RanksBefore);
    EXPECT_GE(found.size(), 0.95 * static_cast<double>(expected.size()))
        << group_count << " groups";
  }
}

TEST_P(IvfSearchTest, AnswersQueriesOfExtremeMagnitude) {
  for (const float factor : {0.0F, 1e-30F, 1e15F}) {
    std::vector<float> vector = vector_;
    for (float& value : vector) value *= factor;
    EXPECT_EQ(SearchCatalog(GetCatalog(), {.vector = vector, .limit = 20}).hits.size(), 20)
        << factor;
  }
}

// Large enough for several partitions.
TEST_P(IvfSearchTest, GivesTheSameHitsOnAnyThreads) {
  constexpr size_t kRowCount = 270'000;
  const std::vector<TestItem> samples = MakeClusteredItems(60, 4, 2);
  const TestIvfVersion version =
      BuildTestIvfVersion(GetParam(), MakeClusteredItems(kRowCount, 4, 1), samples, 2, 0.95, 200);
  std::vector<SearchQuery> queries;
  queries.reserve(samples.size());
  for (const TestItem& item : samples) {
    queries.push_back({.segments = std::span(version.segments).first(1 + item.id % 2),
                       .vector = item.vector,
                       .calibration = &version.parameters,
                       .limit = item.id % 3 == 0 ? kMaxK : 1000,
                       .merged_lists = version.merged_lists});
  }
  const std::vector<SearchResult> results = SearchOnThreads(queries, version.quantizer.get());
  Searcher searcher;
  for (size_t i = 0; i < queries.size(); ++i) {
    const SearchResult expected =
        searcher.Search({&queries[i], 1}, version.quantizer.get())[0].value();
    EXPECT_EQ(results[i].hits, expected.hits) << "query " << i;
    EXPECT_EQ(results[i].scanned_row_count, expected.scanned_row_count) << "query " << i;
  }
}

TEST_P(IvfSearchTest, BuildsCatalogsOfAnySize) {
  for (const uint32_t item_count : {0, 1, 7, 300}) {
    const TestCatalog catalog =
        BuildCatalog(GetParam(), MakeClusteredItems(item_count, kDimension, 1), 3,
                     MakeClusteredItems(30, kDimension, 2));
    const SearchQuery query = {.vector = vector_, .limit = 300};
    EXPECT_EQ(SearchCatalog(catalog, query).hits,
              SearchByBruteForce(GetParam(), catalog.items, query).hits);
  }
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

TEST_P(IvfSearchTest, ReturnsKHitsAmongEqualItems) {
  std::vector<TestItem> items(20'000, {.vector = vector_});
  for (size_t i = 0; i < items.size(); ++i) items[i].id = i;
  const TestCatalog catalog =
      BuildCatalog(GetParam(), std::move(items), 2, MakeClusteredItems(9, kDimension, 2));
  EXPECT_EQ(MeasureRecall(catalog, {.vector = vector_, .limit = 50}), 1);
}

// Every one of equal items must be rescored.
TEST(IvfPassTest, DividesACostlySearchIntoBoundedPassesWithoutRepeatingItsWork) {
  constexpr size_t kRowCount = 60'000;
  const std::vector<TestItem> queries = MakeClusteredItems(9, kDimension, 2);
  std::vector<TestItem> items(kRowCount, queries.front());
  for (size_t i = 0; i < items.size(); ++i) items[i].id = i;
  const TestIvfVersion version = BuildTestIvfVersion(Metric::kDot, items, queries, 2, 0.95, 1);
  const SearchQuery query = {.segments = version.segments,
                             .vector = queries.front().vector,
                             .calibration = &version.parameters,
                             .limit = 50,
                             .merged_lists = version.merged_lists};
  SearchScratch scratch;
  QuerySearch search;
  ASSERT_OK(search.StartSearch(query, version.quantizer.get(), scratch));
  while (!search.IsFinished()) {
    EXPECT_LT(search.GetPassCost(), 1'000'000);
    for (size_t i = 0; i < kPartitionCount; ++i) ScanPartition({{&search}}, i, scratch);
    search.FinishPass(scratch);
  }
  EXPECT_GE(search.GetPassCount(), 3);
  const SearchResult result = search.TakeResult();
  EXPECT_EQ(result.hits, SearchByBruteForce(Metric::kDot, items, query).hits);
  EXPECT_EQ(result.rescored_row_count, kRowCount);
}

TEST(IvfPassTest, DiscardsTheCandidatesOfAnUnfinishedPass) {
  const TestIvfVersion& version = GetTaggedCatalog(Metric::kDot).version;
  const std::vector<TestItem> items = MakeClusteredItems(2, kDimension, 5);
  SearchQuery query = {.segments = version.segments,
                       .vector = items[0].vector,
                       .calibration = &version.parameters,
                       .limit = 3000,
                       .merged_lists = version.merged_lists};
  SearchScratch scratch;
  QuerySearch search;
  const auto scan_partitions = [&] {
    for (size_t i = 0; i < kPartitionCount; ++i) ScanPartition({{&search}}, i, scratch);
  };
  ASSERT_OK(search.StartSearch(query, version.quantizer.get(), scratch));
  ASSERT_NE(search.GetPartitionMask(), 0);
  scan_partitions();
  query.vector = items[1].vector;
  ASSERT_OK(search.StartSearch(query, version.quantizer.get(), scratch));
  for (; !search.IsFinished(); search.FinishPass(scratch)) scan_partitions();
  const SearchResult result = search.TakeResult();
  const SearchResult expected = Searcher().Search({&query, 1}, version.quantizer.get())[0].value();
  EXPECT_EQ(result.hits, expected.hits);
  EXPECT_EQ(result.rescored_row_count, expected.rescored_row_count);
}

TEST(MergedListsTest, TakesFewerSegmentsTheLargerTheyAre) {
  EXPECT_EQ(MergedLists::GetMaxSegmentCount(0), 256);
  EXPECT_EQ(MergedLists::GetMaxSegmentCount((1 << 24) - 1), 256);
  EXPECT_EQ(MergedLists::GetMaxSegmentCount(1 << 24), 128);
  EXPECT_EQ(MergedLists::GetMaxSegmentCount(INT32_MAX), 2);
  const TestIvfVersion& version = GetTaggedCatalog(Metric::kDot).version;
  const std::vector<const Segment*> segments(257, version.segments.front());
  EXPECT_TRUE(
      absl::IsInvalidArgument(MergedLists::Merge(segments, version.quantizer.get()).status()));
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

INSTANTIATE_TEST_SUITE_P(AllMetrics, IvfSearchTest,
                         ::testing::Values(Metric::kDot, Metric::kCosine, Metric::kL2),
                         [](const auto& info) { return std::string(GetMetricName(info.param)); });

TEST(IvfSearcherTest, RefusesAnotherQuantizer) {
  const TestIvfVersion& version = GetTaggedCatalog(Metric::kDot).version;
  const std::vector<float> vector(kDimension, 1);
  const SearchQuery query = {.segments = version.segments, .vector = vector, .limit = 1};
  for (const Quantizer* quantizer : {GetTaggedCatalog(Metric::kL2).version.quantizer.get(),
                                     static_cast<const Quantizer*>(nullptr)}) {
    EXPECT_THAT(Searcher().Search({&query, 1}, quantizer).front(),
                HasError(absl::StatusCode::kInvalidArgument, "quantizer"));
  }
}

}  // namespace
}  // namespace lockstep::index

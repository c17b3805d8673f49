// The hits, the passes and the errors of ivf searches. ivf_recall_test.cc has their recall.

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

TEST_P(IvfSearchTest, ScansFewRowsAndMoreForALowerTolerance) {
  const SearchQuery query = {.vector = vector_, .limit = 30};
  const SearchResult result = SearchCatalog(GetCatalog(), query);
  EXPECT_TRUE(result.truncated);
  EXPECT_LT(result.scanned_row_count, kItemCount / 10);
  EXPECT_GT(SearchCatalog(GetCatalog(), query, 1e5).scanned_row_count, result.scanned_row_count);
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

TEST(MergedListsTest, HasEachRowOnce) {
  const TestIvfVersion version =
      BuildTestIvfVersion(Metric::kDot, MakeClusteredItems(kItemCount, kDimension, 1),
                          MakeClusteredItems(100, kDimension, 2), /*shard_count=*/2,
                          /*target_recall=*/0.95, /*cell_count=*/4);
  const MergedLists& merged = *version.merged_lists.front();
  std::vector<uint32_t> sources;
  for (const MergedLists::List& list : merged.GetLists()) {
    std::ranges::copy(merged.GetRowSources().subspan(list.GetFirstSlot(), list.row_count),
                      std::back_inserter(sources));
  }
  std::ranges::sort(sources);
  EXPECT_EQ(sources.size(), kItemCount);
  EXPECT_EQ(std::ranges::adjacent_find(sources), sources.end());
}

// A search scans whole blocks, and the rows of a block share its margin. So the recall of a segment
// would depend on its index among the merged ones if the rows of a block did.
TEST(MergedListsTest, BlocksDoNotDependOnTheOrderOfTheSegments) {
  const TestIvfVersion version =
      BuildTestIvfVersion(Metric::kDot, MakeClusteredItems(kItemCount, kDimension, 1),
                          MakeClusteredItems(100, kDimension, 2), /*shard_count=*/3,
                          /*target_recall=*/0.95, /*cell_count=*/4);
  // By item id.
  const auto get_block_indexes = [&](std::span<const Segment* const> segments) {
    const auto merged = GetValue(MergedLists::Merge(segments, version.quantizer.get()));
    std::vector<size_t> block_indexes(kItemCount);
    for (size_t slot = 0; slot < merged->GetRowSources().size(); ++slot) {
      const auto [segment, row] = merged->SplitSource(merged->GetRowSources()[slot]);
      block_indexes[segments[segment]->GetIds()[row]] = slot / kBlockSlotCount;
    }
    return block_indexes;
  };
  std::vector<const Segment*> segments = version.segments;
  const std::vector<size_t> expected_indexes = get_block_indexes(segments);
  while (std::ranges::next_permutation(segments, {}, &Segment::GetShard).found) {
    const std::vector<size_t> block_indexes = get_block_indexes(segments);
    size_t moved_row_count = 0;
    for (size_t id = 0; id < kItemCount; ++id)
      moved_row_count += block_indexes[id] != expected_indexes[id] ? 1 : 0;
    // Rows of equal priority may swap their slots.
    EXPECT_LT(moved_row_count, kItemCount / 1000);
  }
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

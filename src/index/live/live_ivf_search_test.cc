// The recall and the cost of `ivf` searches of several shards with changes.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "index/ivf/search/search_pass.h"
#include "index/live/live_shard.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 48;
constexpr size_t kShardCount = 4;
constexpr size_t kItemCount = 24'000;
constexpr uint32_t kLimit = 20;

// Item i is in topic `first_topic` + i % `topic_count`. The base has the first 60 topics.
std::vector<TestItem> MakeTopicItems(size_t count, uint64_t seed, size_t first_topic = 0,
                                     size_t topic_count = 60) {
  std::vector<TestItem> items = MakeGaussianItems(count, kDimension, seed);
  for (TestItem& item : items) {
    std::ranges::transform(
        item.vector, MakeGaussianVector(kDimension, 100 + first_topic + item.id % topic_count),
        item.vector.begin(), [](float noise, float center) { return center + noise / 3; });
  }
  return items;
}

class LiveIvfSearchTest : public ::testing::Test {
 protected:
  struct Measurement {
    double recall = 0;
    double mean_cost = 0;
    double mean_scanned_count = 0;
  };

  LiveIvfSearchTest() {
    for (const Segment* segment : GetVersion().segments) {
      shards_.push_back(std::make_unique<LiveShard>(
          std::shared_ptr<const Segment>(std::shared_ptr<void>(), segment),
          LiveShardOptions{.quantizer = GetVersion().quantizer,
                           .attributes = {{"seller", ValueType::kString}}}));
    }
  }

  static const TestIvfVersion& GetVersion() {
    static const TestIvfVersion version = BuildTestIvfVersion(
        Metric::kDot, MakeTopicItems(kItemCount, 1), MakeTopicItems(600, 2), kShardCount);
    return version;
  }

  void ApplyChange(const ItemChange& change) {
    ASSERT_TRUE(
        shards_[change.id / (kItemCount / kShardCount) % kShardCount]->ApplyChange(change).ok());
  }

  void AddItems(std::span<const TestItem> items) {
    for (const TestItem& item : items) {
      ApplyChange({.operation = ItemChange::Operation::kPut,
                   .id = kItemCount + item.id * (kItemCount / kShardCount + 1),
                   .vector_action = ItemChange::VectorAction::kSet,
                   .vector = item.vector});
    }
  }

  // Returns a query of the first `shard_count` shards with all changes, valid until the next call.
  SearchQuery PrepareQuery(std::span<const float> vector, const TagFilter* filter = nullptr,
                           size_t shard_count = kShardCount) {
    segments_.clear();
    std::vector<LiveShard*> shards;
    for (const auto& shard : shards_) shards.emplace_back(shard.get())->Commit(1);
    EXPECT_TRUE(LiveShard::CompactShards(shards).ok());
    for (const auto& shard : std::span(shards_).first(shard_count)) {
      std::ranges::copy(shard->GetSnapshot(1)->segments, std::back_inserter(segments_));
    }
    return {.segments = segments_,
            .vector = vector,
            .calibration = &GetVersion().parameters,
            .limit = kLimit,
            .filter = filter,
            .merged_lists = GetVersion().merged_lists};
  }

  absl::StatusOr<SearchResult> Search(const SearchQuery& query) {
    return searcher_.Search({&query, 1}, GetVersion().quantizer.get()).front();
  }

  Measurement MeasureQueries(std::span<const TestItem> queries, const TagFilter* filter = nullptr,
                             size_t shard_count = kShardCount) {
    Measurement sum;
    for (const TestItem& item : queries) {
      SearchQuery query = PrepareQuery(item.vector, filter, shard_count);
      const SearchResult result = Search(query).value();
      query.is_brute_force = true;
      const std::vector<Hit> expected = Search(query).value().hits;
      EXPECT_EQ(result.hits.size(), kLimit);
      std::vector<Hit> unexpected;
      std::ranges::set_difference(result.hits, expected, std::back_inserter(unexpected),
                                  RanksBefore);
      if (!unexpected.empty()) EXPECT_LE(unexpected.front().score, expected.back().score);
      sum.recall += 1 - static_cast<double>(unexpected.size()) / kLimit;
      sum.mean_cost += static_cast<double>(result.GetCost());
      sum.mean_scanned_count += static_cast<double>(result.scanned_row_count);
    }
    return {sum.recall / queries.size(), sum.mean_cost / queries.size(),
            sum.mean_scanned_count / queries.size()};
  }

  const std::vector<TestItem> queries_ = MakeTopicItems(60, 3);
  std::vector<std::unique_ptr<LiveShard>> shards_;
  std::vector<const Segment*> segments_;
  Searcher searcher_;
};

TEST_F(LiveIvfSearchTest, DeletedRowsKeepTheRecallAndAreNotRescored) {
  const double initial_cost = MeasureQueries(queries_).mean_cost;
  AddItems(MakeTopicItems(100, 4));
  for (const uint64_t deleted_percent : {10, 50, 95, 100}) {
    for (uint64_t id = 0; id < kItemCount; ++id) {
      if (id % 101 <= deleted_percent) ApplyChange({ItemChange::Operation::kDelete, id});
    }
    const Measurement measurement = MeasureQueries(queries_);
    EXPECT_GE(measurement.recall, 0.95) << deleted_percent;
    EXPECT_LE(measurement.mean_cost, 3 * initial_cost + kItemCount) << deleted_percent;
  }
}

TEST_F(LiveIvfSearchTest, FilterOnChangedTagsKeepsTheRecall) {
  // The last period makes a compaction index the tags.
  for (const uint64_t period : {499, 31, 7}) {
    const TagFilter filter = {.all_of = {fmt::format("one-in-{}", period)}};
    for (uint64_t id = 0; id < kItemCount; id += period) {
      ApplyChange({.id = id, .add_tags = {filter.all_of.front()}});
    }
    for (const size_t shard_count : {kShardCount, kShardCount / 2}) {
      EXPECT_GE(MeasureQueries(queries_, &filter, shard_count).recall, 0.95) << period;
    }
  }
}

TEST_F(LiveIvfSearchTest, QueriesForAWrittenTopicDoNotScanTheLists) {
  AddItems(MakeTopicItems(600, 4, 60, 3));
  const Measurement measurement = MeasureQueries(MakeTopicItems(30, 5, 60, 3));
  EXPECT_EQ(measurement.recall, 1);
  EXPECT_LT(measurement.mean_scanned_count, kItemCount / 10);
  // The 200 rows of the query's topic have close scores, and may all be rescored.
  EXPECT_LT(measurement.mean_cost, kItemCount / 10 + 200 * SearchResult::kRescoringCost);
}

TEST_F(LiveIvfSearchTest, ManyWrittenRowsAreSearchedByCell) {
  const Measurement initial = MeasureQueries(queries_);
  AddItems(MakeTopicItems(kItemCount, 4));
  const Measurement measurement = MeasureQueries(queries_);
  EXPECT_GE(measurement.recall, 0.95);
  // Every query scans a sample of about 2,000 written rows.
  EXPECT_LT(measurement.mean_scanned_count, initial.mean_scanned_count + kItemCount / 5.0);
  EXPECT_LT(measurement.mean_cost, 3 * initial.mean_cost + kItemCount / 10.0);
}

TEST_F(LiveIvfSearchTest, SmallTopicsAmongManyWrittenRowsAreFound) {
  std::vector<TestItem> items = MakeTopicItems(kItemCount / 2, 4);
  const std::vector<TestItem> topic_items = MakeTopicItems(30 * kLimit, 5, 60, 30);
  for (const TestItem& item : topic_items) items[item.id].vector = item.vector;
  AddItems(items);
  EXPECT_GE(MeasureQueries(MakeTopicItems(60, 6, 60, 30)).recall, 0.98);
}

TEST_F(LiveIvfSearchTest, RowsOfTwoTopicsAreReturnedOnceAndFiltered) {
  std::vector<TestItem> items = MakeTopicItems(kItemCount / 2, 4);
  for (size_t i = 0; i < 60 * 10; ++i) {
    const std::vector<float>& query = queries_[i % 60].vector;
    std::ranges::transform(items[i / 60 * 61 + 1 + i].vector, query, items[i].vector.begin(),
                           [](float other, float value) { return 0.8F * (other + value); });
  }
  AddItems(items);
  const auto get_id = [](size_t index) {
    return kItemCount + index * (kItemCount / kShardCount + 1);
  };
  const auto change_rows = [&](size_t first, size_t end) {
    for (size_t i = first; i < end; i += 7)
      ApplyChange({.id = get_id(i), .attributes = {{"seller", "a"}}, .add_tags = {"sale"}});
  };
  // The first changes are compacted with the rows, and the later ones stay beside them.
  for (const size_t first : {0, 3}) {
    change_rows(first, first == 0 ? items.size() : 600);
    for (const TagFilter& filter : {TagFilter(), TagFilter{.none_of = {"sale"}},
                                    TagFilter{.value_sets = {{"seller", {"a"}, true}}}}) {
      for (const TestItem& query : queries_) {
        const std::vector<Hit> hits = Search(PrepareQuery(query.vector, &filter)).value().hits;
        EXPECT_EQ(std::ranges::adjacent_find(hits), hits.end());
      }
      EXPECT_GE(MeasureQueries(queries_, &filter).recall, 0.95);
    }
  }
  EXPECT_GT(segments_.back()->GetOwnLists()->GetSecondSlotCount(), 500);
}

// The plan has only the first band of one cell, as if it expected no hit elsewhere.
TEST_F(LiveIvfSearchTest, PassHasEachWrittenRowOfTheNearestCellsOnce) {
  const std::vector<TestItem> items = MakeTopicItems(kItemCount, 4);
  AddItems(items);
  const SearchQuery query = PrepareQuery(items.front().vector);
  const Quantizer& quantizer = *GetVersion().quantizer;
  const IvfModel& model = quantizer.GetModel();
  std::vector<float> vector = items.front().vector;
  std::vector<float> point(model.centroids.dimension);
  RowTerms row_terms;
  quantizer.GetTransform().TransformRows(vector, point, {&row_terms, 1});
  std::array<uint32_t, 3> cells = {};
  quantizer.GetCentroidTable().FindNearestCells(GetInstructionSet(), point, cells);
  uint32_t assigned_cell = 0;
  quantizer.GetAssigner().AssignCells(point, {&assigned_cell, 1});
  ASSERT_EQ(std::ranges::count(cells, assigned_cell), 1);
  std::ranges::sort(cells);

  RowSet rows;
  rows.StartQuery(query, model);
  const MergedLists& written = *rows.GetTables().back().merged;
  const QueryTerms terms;
  SearchPass pass;
  pass.StartQuery(rows, terms, model);
  const auto count_written_rows = [&] {
    size_t count = 0;
    for (const SearchPass::Range& range : pass.GetRanges())
      count += rows.GetTables()[range.table].is_written ? range.end_slot - range.begin_slot : 0;
    return count;
  };
  size_t expected_count = 0;
  for (const uint32_t cell : cells) expected_count += written.GetLists()[cell].row_count;
  pass.SelectRanges({{{assigned_cell, 1}}}, 0, cells);
  EXPECT_EQ(count_written_rows(), expected_count);
  pass.SelectRanges({{{assigned_cell, 2, 1}}}, 0, cells);
  EXPECT_EQ(count_written_rows(), 0);
  pass.SelectWrittenRanges(0);
  EXPECT_EQ(count_written_rows(), kItemCount + written.GetSecondSlotCount() - expected_count);
  // The sample is in the outlier cell, which every plan has.
  EXPECT_GE(written.GetLists()[model.GetOutlierCell()].row_count, 2048);
}

TEST_F(LiveIvfSearchTest, ShardsShareTheListsOfTheirWrittenRows) {
  const auto get_lists = [&](size_t shard) {
    return shards_[shard]->GetSnapshot(1)->segments.back()->GetOwnLists();
  };
  const auto compact_shards = [&](size_t first, size_t end) {
    std::vector<LiveShard*> shards;
    for (size_t i = first; i < end; ++i) shards.emplace_back(shards_[i].get())->Commit(1);
    return LiveShard::CompactShards(shards).value();
  };
  AddItems(MakeTopicItems(400, 4));
  // The later shards are loaded after the first has compacted its rows.
  ASSERT_TRUE(compact_shards(0, 1));
  ASSERT_TRUE(compact_shards(1, kShardCount));
  EXPECT_NE(get_lists(0), get_lists(1));
  ASSERT_TRUE(compact_shards(0, kShardCount));
  for (size_t shard = 1; shard < kShardCount; ++shard) EXPECT_EQ(get_lists(shard), get_lists(0));
  EXPECT_EQ(get_lists(0)->GetRowCount(), 400);
  EXPECT_FALSE(compact_shards(0, kShardCount));
  // They are unloaded, which must free their codes.
  ASSERT_TRUE(compact_shards(0, 1));
  EXPECT_EQ(get_lists(0)->GetRowCount(), 400 / kShardCount);
}

TEST_F(LiveIvfSearchTest, OrdinaryWrittenRowsKeepTheRecallOfDistantQueries) {
  AddItems(MakeTopicItems(2 * kItemCount, 4));
  EXPECT_GE(MeasureQueries(MakeGaussianItems(60, kDimension, 5)).recall, 0.95);
}

TEST_F(LiveIvfSearchTest, SharedPassesIncludeWrittenRows) {
  AddItems(MakeTopicItems(2000, 4));
  for (const auto& vector : {queries_.front().vector, MakeGaussianVector(kDimension, 5)}) {
    const SearchQuery query = PrepareQuery(vector);
    const std::vector<Hit> expected = Search(query).value().hits;
    EXPECT_EQ(SearchOnThreads({&query, 1}, GetVersion().quantizer.get()).front().hits, expected);
  }
}

TEST_F(LiveIvfSearchTest, GroupLimitReadsChangedValues) {
  const std::vector<Hit> hits = Search(PrepareQuery(queries_.front().vector)).value().hits;
  for (const Hit& hit : std::span(hits).first(5)) {
    ApplyChange({.id = hit.id, .attributes = {{"seller", "same"}}});
  }
  SearchQuery query = PrepareQuery(queries_.front().vector);
  query.max_group_count = 1;
  query.group_attribute = "seller";
  const std::vector<Hit> limited_hits = Search(query).value().hits;
  EXPECT_EQ(limited_hits[0], hits[0]);
  EXPECT_EQ(limited_hits[1], hits[5]);
}

TEST_F(LiveIvfSearchTest, RowsOfALargeWriteAreIndexedOnceTheyAreVisible) {
  SearchQuery query = PrepareQuery(queries_[0].vector);
  AddItems(MakeTopicItems(kItemCount, 4));
  std::vector<LiveShard*> shards;
  shards.reserve(shards_.size());
  for (const auto& shard : shards_) shards.push_back(shard.get());
  ASSERT_TRUE(LiveShard::IndexUncommittedChanges(shards, [] { return UINT64_MAX; }).ok());
  segments_.clear();
  std::vector<std::shared_ptr<const void>> snapshots;
  for (const auto& shard : shards_) {
    shard->Commit(2);
    const auto snapshot = shard->GetSnapshot(2);
    std::ranges::copy(snapshot->segments, std::back_inserter(segments_));
    snapshots.push_back(snapshot);
  }
  query.segments = segments_;
  const uint64_t scanned_row_count = Search(query).value().scanned_row_count;
  EXPECT_LT(scanned_row_count, kItemCount);
}

}  // namespace
}  // namespace lockstep::index

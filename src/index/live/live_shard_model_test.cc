// Compares LiveShard with the reference of testing/live_shard_model.h.

#include "index/testing/live_shard_model.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <oneapi/tbb/task_arena.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <thread>
#include <tuple>

#include "absl/synchronization/mutex.h"
#include "index/columns/hit_record.h"
#include "index/columns/hit_values.h"
#include "index/columns/segment_columns.h"
#include "index/live/item_reader.h"
#include "index/searcher.h"
#include "index/testing/test_ivf_version.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kDimension = 20;
// Enough for the sample of an exact search.
constexpr size_t kBaseRowCount = 4200;
constexpr size_t kItemCount = 5000;

struct RecordedState {
  ModelState items;
  std::shared_ptr<const ShardSnapshot> snapshot;
};

class LiveShardModelTest : public ::testing::TestWithParam<std::tuple<IndexType, Metric>> {
 protected:
  // One thread, since ThreadSanitizer does not see the synchronization of oneTBB.
  LiveShardModelTest() {
    tbb::task_arena(1).execute([this] { BuildShard(); });
  }

  void BuildShard() {
    if (schema_.type == IndexType::kIvf) {
      version_ = BuildTestIvfVersion(schema_.metric, MakeClusteredItems(3000, kDimension, 1),
                                     MakeClusteredItems(200, kDimension, 2), 1);
    }
    const auto base = random_.BuildBase(schema_, kBaseRowCount, version_.quantizer.get(), items_);
    const Segment* const segment = base.get();
    merged_lists_ = GetValue(MergedLists::MergeAll({&segment, 1}, version_.quantizer.get()));
    LiveShardOptions options = MakeModelOptions(has_string_ids_);
    options.quantizer = version_.quantizer;
    shard_ = std::make_unique<LiveShard>(base, std::move(options));
  }

  void ApplyChanges(size_t change_count) {
    for (size_t i = 0; i < change_count; ++i) {
      const ItemChange change = random_.DrawChange();
      ASSERT_TRUE(shard_->ApplyChange(change).ok());
      ApplyToModel(change, items_);
    }
  }

  // Checks that each hit is an item that passes, with its score and its values.
  void CheckHits(const ModelState& items, const SearchQuery& query, const SearchResult& result) {
    const std::vector<std::string_view> names = {"price", "brand"};
    const std::string records =
        EncodeHitValues(query.segments, result.hits, has_string_ids_, names).value_or("");
    std::string_view fields = records;
    std::set<uint64_t> ids;
    for (const Hit& hit : result.hits) {
      ASSERT_TRUE(items.contains(hit.id) && ids.insert(hit.id).second);
      ModelItem item = items.at(hit.id);
      ASSERT_FALSE(item.vector.empty() || std::ranges::binary_search(query.exclude_ids, hit.id));
      ASSERT_TRUE(PassesFilter(item, *query.filter));
      ASSERT_EQ(hit.score, ComputeQueryScore(schema_.metric, query, item.vector));
      if (has_string_ids_) ASSERT_EQ(ConsumeField(fields), random_.GetStringId(hit.id));
      ASSERT_EQ(ConsumeField(fields), item.attributes["price"]);
      ASSERT_EQ(ConsumeField(fields), item.attributes["brand"]);
    }
  }

  // Searches each of `states` with one random query, in one batch.
  void CheckSearches(std::span<const RecordedState* const> states, RandomItems& random,
                     Searcher& searcher) {
    const bool is_zero = schema_.metric != Metric::kL2 && random.DrawIndex(10) == 0;
    const std::vector<float> vector =
        is_zero ? std::vector<float>(kDimension) : random.DrawVector();
    const TagFilter filter = random.DrawIndex(4) == 0 ? TagFilter() : random.DrawFilter();
    std::vector<uint64_t> exclude_ids(random.DrawIndex(2) * 200);
    for (uint64_t& id : exclude_ids) id = random_.GetIds()[random.DrawIndex(kItemCount)];
    std::ranges::sort(exclude_ids);
    const uint32_t k = 1 + random.DrawIndex(60);
    const bool is_brute_force = random.DrawIndex(4) == 0;
    const std::vector<float> further_vector =
        !is_zero && random.DrawIndex(4) == 0 ? random.DrawVector() : std::vector<float>();
    std::vector<SearchQuery> queries;
    for (const RecordedState* state : states) {
      SearchQuery& query = queries.emplace_back(SearchQuery{.segments = state->snapshot->segments,
                                                            .vector = vector,
                                                            .calibration = &version_.parameters,
                                                            .limit = k});
      query.further_vectors = further_vector;
      query.filter = &filter;
      query.exclude_ids = exclude_ids;
      query.is_brute_force = is_brute_force;
      if (random.DrawIndex(4) != 0) query.merged_lists = merged_lists_;
    }
    const auto results = searcher.Search(queries, version_.quantizer.get());
    for (size_t i = 0; i < states.size(); ++i) {
      ASSERT_TRUE(results[i].ok()) << results[i].status();
      const SearchResult expected = SearchModel(schema_.metric, states[i]->items, queries[i]);
      ASSERT_NO_FATAL_FAILURE(CheckHits(states[i]->items, queries[i], *results[i]));
      ASSERT_EQ(results[i]->hits.size(), expected.hits.size());
      if (schema_.type == IndexType::kExact || is_brute_force || is_zero) {
        ASSERT_EQ(results[i]->hits, expected.hits);
        ASSERT_EQ(results[i]->truncated, expected.truncated);
        continue;
      }
      expected_count_ += expected.hits.size();
      for (const Hit& hit : expected.hits)
        found_count_ += std::ranges::count(results[i]->hits, hit);
    }
  }

  void CheckLookups(const RecordedState& state) {
    size_t item_count = 0;
    for (const uint64_t id : random_.GetIds()) {
      std::vector<float> vector;
      for (const Segment* segment : state.snapshot->segments) {
        const auto row = has_string_ids_ ? FindStringId(*segment, random_.GetStringId(id), id)
                                         : segment->FindRow(id);
        if (!row.has_value()) continue;
        ASSERT_TRUE(vector.empty());
        vector = segment->GetVector(*row);
        ++item_count;
      }
      ASSERT_EQ(vector,
                state.items.contains(id) ? state.items.at(id).vector : std::vector<float>());
    }
    EXPECT_EQ(state.snapshot->item_count, item_count);
  }

  // Reads some of the ids, a few of them twice.
  void CheckItems(const RecordedState& state, RandomItems& random) {
    std::vector<ItemKey> keys(300);
    for (ItemKey& key : keys) {
      key.id = random_.GetIds()[random.DrawIndex(kItemCount)];
      key.string_id = random_.GetStringId(key.id);
    }
    const LiveShardOptions options = MakeModelOptions(has_string_ids_);
    const std::vector<FoundItem> items = ReadItems(*state.snapshot, options, keys);
    ASSERT_EQ(items.size(), std::ranges::count_if(keys, [&](const ItemKey& key) {
                return state.items.contains(key.id);
              }));
    for (const auto& [key_index, id, item] : items) {
      ASSERT_TRUE(id == keys[key_index].id && state.items.contains(id));
      ModelItem expected = state.items.at(id);
      ASSERT_EQ(item.vector, expected.vector);
      ASSERT_THAT(item.fields.tags, ::testing::ElementsAreArray(expected.tags));
      for (size_t i = 0; i < options.attributes.size(); ++i) {
        ASSERT_EQ(item.fields.attributes[i], expected.attributes[options.attributes[i].name]);
      }
    }
  }

  void CheckMissingVectors() {
    std::map<uint64_t, int64_t> expected_times;
    for (const auto& [id, item] : items_) {
      if (item.vector.empty()) expected_times[id] = item.missing_time_ms;
    }
    std::map<uint64_t, int64_t> times;
    for (const MissingVector& item : shard_->ListMissingVectors()) {
      EXPECT_EQ(item.string_id, random_.GetStringId(item.id));
      times[item.id] = item.time_ms;
    }
    EXPECT_EQ(times, expected_times);
    EXPECT_EQ(shard_->CountMissingVectors(40),
              std::ranges::count_if(times, [](const auto& entry) { return entry.second <= 40; }));
  }

  const Schema schema_ = {std::get<1>(GetParam()), std::get<0>(GetParam()), kDimension};
  const bool has_string_ids_ = schema_.metric == Metric::kCosine;
  RandomItems random_{static_cast<uint64_t>(schema_.metric), kDimension, kItemCount,
                      has_string_ids_};
  TestIvfVersion version_;
  std::vector<std::shared_ptr<const MergedLists>> merged_lists_;
  ModelState items_;
  std::unique_ptr<LiveShard> shard_;
  std::atomic<size_t> expected_count_ = 0;
  std::atomic<size_t> found_count_ = 0;
};

TEST_P(LiveShardModelTest, EachPositionHasItsState) {
  Searcher searcher;
  std::map<uint64_t, RecordedState> states = {{0, {items_}}};
  for (uint64_t position = 2; position <= 80; position += 2) {
    SCOPED_TRACE(position);
    // One commit has more rows than a buffer holds.
    ApplyChanges(position == 60 ? 20'000 : random_.DrawIndex(10 * position));
    if (random_.DrawIndex(4) == 0 && position != 60)
      ASSERT_TRUE(LiveShard::CompactShards({{shard_.get()}}).ok());
    // The changes of `position` are not committed yet.
    RecordedState& previous = states[position - 2];
    previous.snapshot = shard_->GetSnapshot(position);
    shard_->Commit(position);
    if (random_.DrawIndex(4) == 0) ASSERT_TRUE(LiveShard::CompactShards({{shard_.get()}}).ok());
    const RecordedState& current = states[position] = {items_, shard_->GetSnapshot(position + 1)};
    if (states.size() > 4) states.erase(states.begin());
    RecordedState& oldest = states.begin()->second;
    if (random_.DrawIndex(2) == 0) oldest.snapshot = shard_->GetSnapshot(states.begin()->first);
    shard_->ReleaseBefore(states.size() == 4 ? std::next(states.begin())->first : 0);
    for (int query = 0; query < 4; ++query) {
      ASSERT_NO_FATAL_FAILURE(CheckSearches({{&oldest, &previous, &current}}, random_, searcher));
    }
    if (position % 10 == 0) CheckLookups(oldest);
    ASSERT_NO_FATAL_FAILURE(CheckItems(position % 4 == 0 ? oldest : previous, random_));
    CheckMissingVectors();
  }
  EXPECT_GE(found_count_, 0.95 * expected_count_);
}

TEST_P(LiveShardModelTest, ReadersRunBesideTheWriterAndCompaction) {
  absl::Mutex mutex;
  uint64_t latest_position = 0;
  auto latest_items = std::make_shared<const ModelState>(items_);
  std::atomic<size_t> search_count = 0;
  const auto search = [&](const std::stop_token& token, uint64_t seed) {
    RandomItems random(seed, kDimension, 100, false);
    Searcher searcher;
    for (; !token.stop_requested(); ++search_count) {
      const auto [items, position] = [&] {
        const absl::MutexLock lock(&mutex);
        return std::pair(latest_items, latest_position);
      }();
      const auto snapshot = shard_->GetSnapshot(position);
      if (snapshot == nullptr) continue;
      const RecordedState state = {*items, snapshot};
      CheckSearches({{&state}}, random, searcher);
      CheckItems(state, random);
    }
  };
  {
    const std::jthread first_reader(search, 1);
    const std::jthread second_reader(search, 2);
    const std::jthread compactor([&](const std::stop_token& token) {
      while (!token.stop_requested()) {
        EXPECT_TRUE(LiveShard::CompactShards({{shard_.get()}}).ok());
        std::this_thread::yield();
      }
    });
    for (uint64_t position = 1; position <= 60 || search_count < 40; ++position) {
      ApplyChanges(300);
      shard_->Commit(position);
      auto items = std::make_shared<const ModelState>(items_);
      shard_->ReleaseBefore(position - 1);
      const absl::MutexLock lock(&mutex);
      latest_items.swap(items);
      latest_position = position;
    }
  }
  const RecordedState state = {items_, shard_->GetSnapshot(UINT64_MAX)};
  shard_ = nullptr;
  CheckLookups(state);
  Searcher searcher;
  for (int query = 0; query < 20; ++query) CheckSearches({{&state}}, random_, searcher);
}

INSTANTIATE_TEST_SUITE_P(, LiveShardModelTest,
                         ::testing::Combine(::testing::Values(IndexType::kExact, IndexType::kIvf),
                                            ::testing::Values(Metric::kDot, Metric::kCosine,
                                                              Metric::kL2)),
                         [](const auto& info) {
                           return fmt::format("{}_{}", GetIndexTypeName(std::get<0>(info.param)),
                                              GetMetricName(std::get<1>(info.param)));
                         });

}  // namespace
}  // namespace lockstep::index

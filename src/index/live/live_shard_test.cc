#include "index/live/live_shard.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <limits>
#include <map>

#include "index/columns/segment_columns.h"
#include "index/testing/live_shard_model.h"

namespace lockstep::index {
namespace {

using Operation = ItemChange::Operation;
using VectorAction = ItemChange::VectorAction;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::Pair;

constexpr Schema kSchema = {Metric::kL2, IndexType::kExact, 8};
constexpr size_t kRowCount = 1000;

class LiveShardTest : public ::testing::Test {
 protected:
  void ApplyChange(const ItemChange& change) { ASSERT_TRUE(shard_.ApplyChange(change).ok()); }
  void PutItem(uint64_t id) {
    ApplyChange({Operation::kPut, id, {}, 0, false, VectorAction::kSet, vector_});
  }
  void SetPrice(uint64_t id, int64_t price) {
    ApplyChange({.id = id, .attributes = {{"price", EncodeInteger(price)}}});
  }

  RandomItems random_{1, kSchema.dimension, kRowCount, false};
  const std::vector<float> vector_ = random_.DrawVector();
  ModelState items_;
  std::shared_ptr<const Segment> base_ = random_.BuildBase(kSchema, kRowCount, nullptr, items_);
  LiveShard shard_{base_, MakeModelOptions(false)};
};

TEST_F(LiveShardTest, ShardWithoutChangesIsItsBase) {
  SetPrice(kRowCount, 1);
  ApplyChange({Operation::kDelete, kRowCount});
  shard_.Commit(5);
  EXPECT_THAT(shard_.GetSnapshot(5)->segments, ElementsAre(base_.get()));
  EXPECT_EQ(shard_.GetSizeBytes(), 0);
}

TEST_F(LiveShardTest, FieldChangesAddNoRow) {
  for (uint64_t id = 0; id < kRowCount; ++id) {
    SetPrice(id, 1);
    ApplyChange({.id = id, .add_tags = {"sale"}});
  }
  shard_.Commit(1);
  EXPECT_EQ(shard_.GetSnapshot(1)->stored_row_count, kRowCount);
  ASSERT_TRUE(LiveShard::CompactShards({{&shard_}}).value());
  const auto snapshot = shard_.GetSnapshot(1);
  ASSERT_EQ(snapshot->segments.size(), 1);
  const Segment& segment = *snapshot->segments.front();
  EXPECT_EQ(segment.GetVectorBytes(0).data(), base_->GetVectorBytes(0).data());
  EXPECT_EQ(segment.GetChanges()->tags.row_count, 0);
  EXPECT_EQ(segment.FindColumn("price").stored->GetValue(7), EncodeInteger(1));
}

TEST_F(LiveShardTest, ShortMemoryDefersOnlyAnIndexThatExceedsItsChanges) {
  const auto compact_shard = [&] {
    return LiveShard::CompactShards({{&shard_}}, UINT64_MAX, /*is_memory_short=*/true).value();
  };
  for (uint64_t id = 0; id < kRowCount / 8; ++id) SetPrice(id, 1);
  EXPECT_FALSE(compact_shard());
  for (uint64_t id = 0; id < kRowCount / 4; ++id) SetPrice(id, 1);
  EXPECT_TRUE(compact_shard());
  std::vector<std::string> tags(100);
  for (size_t i = 0; i < tags.size(); ++i) tags[i] = fmt::format("ships_to=region-{:04}", i);
  for (uint64_t id = 0; id < kRowCount / 8; ++id)
    ApplyChange({.id = id, .add_tags = {tags.begin(), tags.end()}});
  EXPECT_TRUE(compact_shard());
  const TagSizes sizes = shard_.GetMeanTagSizes();
  EXPECT_EQ(sizes.GetFieldBytes("ships_to"), tags.size() * (8 + tags[0].size()) / 8);
  EXPECT_EQ(sizes.GetFieldBytes("absent"), 0);
}

TEST_F(LiveShardTest, PredictsBufferGrowth) {
  constexpr uint64_t kCapacity = 256;
  for (uint64_t row = 0; row < kCapacity - 1; ++row) PutItem(kRowCount + row);
  EXPECT_EQ(shard_.CountBufferGrowthBytes(1), 0);
  const uint64_t growth_bytes = shard_.CountBufferGrowthBytes(2);
  EXPECT_GE(growth_bytes, kCapacity * kSchema.dimension * sizeof(float));
  PutItem(kRowCount + kCapacity - 1);
  const uint64_t size_bytes = shard_.GetSizeBytes();
  PutItem(kRowCount + kCapacity);
  EXPECT_NEAR(shard_.GetSizeBytes() - size_bytes, growth_bytes, 1024);
}

// A log from before the limit on tags can have such a change. Quadratic work takes hours.
TEST_F(LiveShardTest, RemovesAMillionTagsFromOneItem) {
  std::vector<std::string> tags(1'000'000);
  for (size_t i = 0; i < tags.size(); ++i) tags[i] = fmt::format("viewer={:09}", i);
  ApplyChange({.id = 5, .add_tags = {tags.begin(), tags.end()}});
  EXPECT_THAT(shard_.ListTagLimitIds(10), ElementsAre(5));
  ApplyChange({.id = 5, .remove_tags = {tags.begin(), tags.end()}});
  EXPECT_TRUE(shard_.ListTagLimitIds(10).empty());
}

TEST_F(LiveShardTest, TagUpdateTakesNoMemoryForTheIndexedTagsOfItsItem) {
  std::vector<std::string> tags(200);
  for (size_t i = 0; i < tags.size(); ++i) tags[i] = fmt::format("ships_to=region-{:04}", i);
  for (uint64_t id = 0; id < kRowCount; ++id)
    ApplyChange({.id = id, .add_tags = {tags.begin(), tags.end()}});
  shard_.Commit(1);
  ASSERT_TRUE(LiveShard::CompactShards({{&shard_}}).value());
  const uint64_t size_bytes = shard_.GetSizeBytes() + shard_.CountTagTableBytes();
  for (uint64_t id = 0; id < kRowCount; ++id)
    ApplyChange({.id = id, .remove_tags = {tags[7]}, .add_tags = {"clearance"}});
  EXPECT_LT(shard_.GetSizeBytes() - size_bytes, 128 * kRowCount);
}

TEST_F(LiveShardTest, ClearedTagsTakeNoMemory) {
  std::vector<std::string> tags(200);
  for (size_t i = 0; i < tags.size(); ++i) tags[i] = fmt::format("ships_to=region-{:04}", i);
  for (uint64_t id = 0; id < kRowCount; ++id)
    ApplyChange({.id = id, .add_tags = {tags.begin(), tags.end()}});
  shard_.Commit(1);
  ASSERT_TRUE(LiveShard::CompactShards({{&shard_}}).value());
  const uint64_t size_bytes = shard_.GetSizeBytes() + shard_.CountTagTableBytes();
  for (uint64_t id = 0; id < kRowCount; id += 2) {
    ApplyChange({.id = id, .clear_tags = true, .add_tags = {"clearance"}});
    ApplyChange({.id = id + 1, .clear_tag_fields = {"ships_to"}});
  }
  EXPECT_LT(shard_.GetSizeBytes() - size_bytes, 256 * kRowCount);
}

TEST_F(LiveShardTest, ReplacedRowsOfABufferKeepNoTags) {
  std::vector<std::string> tags(5000);
  for (size_t i = 0; i < tags.size(); ++i) tags[i] = fmt::format("viewer={:09}", i);
  ApplyChange({.id = 5, .add_tags = {tags.begin(), tags.end()}});
  const uint64_t size_bytes = shard_.GetSizeBytes();
  for (int i = 0; i < 1000; ++i)
    ApplyChange({.id = 5, .vector_action = VectorAction::kSet, .vector = vector_});
  EXPECT_LT(shard_.GetSizeBytes(), 4 * size_bytes);
}

TEST_F(LiveShardTest, CompactsInPartsThatFitInTheMemory) {
  constexpr uint64_t kWrittenCount = 40'000;
  for (uint64_t row = 0; row < kWrittenCount; ++row) PutItem(kRowCount + row);
  shard_.Commit(1);
  // Enough for two of the ten buffers.
  constexpr uint64_t kMaxBytes = 1'200'000;
  const auto compact_all = [&](uint64_t position) {
    while (LiveShard::CompactShards({{&shard_}}, kMaxBytes).value()) shard_.ReleaseBefore(position);
    return shard_.GetSnapshot(position);
  };
  EXPECT_TRUE(std::ranges::all_of(compact_all(1)->segments, &Segment::HasIndex));

  // The oldest rows are freed although the newer ones cannot be copied with them.
  for (uint64_t row = 0; row < kWrittenCount / 2; ++row)
    ApplyChange({Operation::kDelete, kRowCount + row});
  shard_.Commit(2);
  const auto snapshot = compact_all(2);
  EXPECT_EQ(snapshot->item_count, kRowCount + (kWrittenCount / 2));
  EXPECT_EQ(snapshot->stored_row_count, snapshot->item_count);
}

TEST_F(LiveShardTest, ReleasesOnlyEarlierStates) {
  for (const uint64_t position : {10, 20}) {
    PutItem(kRowCount + position);
    shard_.Commit(position);
  }
  shard_.ReleaseBefore(15);
  EXPECT_EQ(shard_.GetSnapshot(9), nullptr);
  EXPECT_EQ(shard_.GetSnapshot(15)->item_count, kRowCount + 1);
  shard_.ReleaseBefore(100);
  EXPECT_EQ(shard_.GetSnapshot(19), nullptr);
  EXPECT_EQ(shard_.GetSnapshot(100)->item_count, kRowCount + 2);
}

TEST_F(LiveShardTest, RepeatedChangesTakeBoundedMemoryAndSegments) {
  uint64_t early_size_bytes = 0;
  for (uint64_t position = 1; position <= 2000; ++position) {
    for (int i = 0; i < 10; ++i) {
      PutItem(random_.DrawIndex(kRowCount / 2));
      SetPrice(random_.DrawIndex(kRowCount), static_cast<int64_t>(position));
    }
    shard_.Commit(position);
    ASSERT_TRUE(LiveShard::CompactShards({{&shard_}}).ok());
    shard_.ReleaseBefore(position);
    const auto snapshot = shard_.GetSnapshot(position);
    ASSERT_LE(snapshot->segments.size(), 5);
    ASSERT_LE(snapshot->stored_row_count, 2 * kRowCount);
    if (position <= 400) early_size_bytes = std::max(early_size_bytes, shard_.GetSizeBytes());
    ASSERT_LE(shard_.GetSizeBytes(), 1.5 * early_size_bytes);
  }
}

TEST_F(LiveShardTest, SnapshotKeepsSupersededValuesUntilItIsDropped) {
  const auto set_prices = [&](uint64_t position) {
    for (uint64_t id = 0; id < kRowCount; ++id) SetPrice(id, static_cast<int64_t>(position));
    shard_.Commit(position);
    shard_.ReleaseBefore(position);
  };
  set_prices(1);
  const uint64_t size_bytes = shard_.GetSizeBytes();
  EXPECT_GE(size_bytes, kRowCount * kNumberBytes);
  auto snapshot = shard_.GetSnapshot(1);
  for (uint64_t position = 2; position < 10; ++position) set_prices(position);
  EXPECT_EQ(snapshot->segments.front()->FindColumn("price").GetValue(7), EncodeInteger(1));
  EXPECT_GT(shard_.GetSizeBytes(), 4 * size_bytes);
  snapshot = nullptr;
  shard_.ReleaseBefore(9);
  EXPECT_LE(shard_.GetSizeBytes(), size_bytes);
}

TEST_F(LiveShardTest, InvalidChangeChangesNothing) {
  const std::vector<float> infinite(kSchema.dimension, std::numeric_limits<float>::infinity());
  for (const std::span<const float> vector : {std::span(vector_).first(3), std::span(infinite)}) {
    EXPECT_TRUE(absl::IsInvalidArgument(
        shard_.ApplyChange({Operation::kPut, 1, {}, 0, false, VectorAction::kSet, vector})));
  }
  EXPECT_TRUE(
      absl::IsInvalidArgument(shard_.ApplyChange({.id = 1, .attributes = {{"price", "1"}}})));
  shard_.Commit(1);
  EXPECT_THAT(shard_.GetSnapshot(1)->segments, ElementsAre(base_.get()));
}

TEST_F(LiveShardTest, ListsMissingVectorsInPages) {
  for (const uint64_t id : {7, 3, 5, 9}) {
    ApplyChange({.id = id, .time_ms = 100, .vector_action = VectorAction::kRemove});
  }
  EXPECT_THAT(shard_.ListMissingVectors(4, 2),
              ElementsAre(Field(&MissingVector::id, 5), Field(&MissingVector::id, 7)));
  EXPECT_EQ(shard_.CountMissingVectors(99), 0);
  EXPECT_EQ(shard_.CountMissingVectors(100), 4);
}

// The test gives all strings one hash. The base has "m" with the second id of that hash.
class StringCollisionTest : public ::testing::Test {
 protected:
  static std::unique_ptr<LiveShard> CreateShard() {
    Columns columns = {.string_ids = ValueList()};
    columns.string_ids->AppendValue("m");
    const std::vector<TestItem> items = {{kHash + 1, MakeVector("m")}};
    const auto base =
        std::make_shared<TestSegment>(BuildTestSegment(kSchema, items, 0, nullptr, &columns));
    return std::make_unique<LiveShard>(std::shared_ptr<const Segment>(base, base->segment.get()),
                                       MakeModelOptions(true));
  }

  static std::vector<float> MakeVector(std::string_view string_id) {
    return MakeGaussianVector(kSchema.dimension, string_id.front());
  }

  // Each letter is a string id. A lowercase one is put, and an uppercase one is deleted.
  static absl::Status ApplyChanges(LiveShard& shard, std::string_view letters) {
    for (const char letter : letters) {
      const std::string string_id(1, static_cast<char>(std::tolower(letter)));
      LOCKSTEP_RETURN_IF_ERROR(shard.ApplyChange(
          {letter == string_id.front() ? Operation::kPut : Operation::kDelete, kHash, string_id, 0,
           false, VectorAction::kSet, MakeVector(string_id)}));
    }
    shard.Commit(1);
    return absl::OkStatus();
  }

  // Returns each item's id minus the hash.
  static std::map<char, uint64_t> ListIds(const LiveShard& shard) {
    std::map<char, uint64_t> ids;
    const auto snapshot = shard.GetSnapshot(1);
    for (char letter = 'a'; letter <= 'z'; ++letter) {
      for (const Segment* segment : snapshot->segments) {
        const std::optional<size_t> row = FindStringId(*segment, {&letter, 1}, kHash);
        if (!row.has_value()) continue;
        EXPECT_EQ(segment->GetVector(*row), MakeVector({&letter, 1}));
        ids[letter] = segment->GetIds()[*row] - kHash;
      }
    }
    EXPECT_EQ(ids.size(), snapshot->item_count);
    return ids;
  }

  static constexpr uint64_t kHash = (uint64_t{1} << 63) + 800;
};

TEST_F(StringCollisionTest, IdsDoNotDependOnTheOrderOfChanges) {
  for (const std::string_view letters : {"acz", "zca", "bzMcyaBYmXa"}) {
    const std::unique_ptr<LiveShard> shard = CreateShard();
    ASSERT_TRUE(ApplyChanges(*shard, letters).ok());
    EXPECT_THAT(ListIds(*shard),
                ElementsAre(Pair('a', 0), Pair('c', 2), Pair('m', 1), Pair('z', 3)))
        << letters;
  }
}

TEST_F(StringCollisionTest, RefusesMoreStringsThanAHashHasIds) {
  const std::unique_ptr<LiveShard> shard = CreateShard();
  ASSERT_TRUE(ApplyChanges(*shard, "bcdefgh").ok());
  const std::map<char, uint64_t> ids = ListIds(*shard);
  EXPECT_EQ(ids.size(), kMaxCollisionCount);
  EXPECT_TRUE(absl::IsInvalidArgument(ApplyChanges(*shard, "a")));
  ASSERT_TRUE(ApplyChanges(*shard, "b").ok());
  EXPECT_EQ(ListIds(*shard), ids);
}

}  // namespace
}  // namespace lockstep::index

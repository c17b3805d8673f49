#include "cluster/blocklist/blocklist.h"

#include <gtest/gtest-spi.h>

#include <map>
#include <random>
#include <set>
#include <thread>

#include "cluster/blocklist/blocklist_follower.h"
#include "cluster/blocklist/lost_takedowns.h"
#include "cluster/blocklist/record_log.h"
#include "common/digest.h"
#include "common/testing/assertions.h"
#include "store/testing/test_store.h"

namespace lockstep::cluster {
namespace {

constexpr size_t kMaxInlineBytes = 200;

class BlocklistTest : public ::testing::Test {
 protected:
  BlockedItems ReadBase() const {
    return ReadBlocklistBlobs(record_, [&](const auto& blob) { return blobs_.at(blob.digest()); })
        .value();
  }

  // Returns the number of blobs that the update wrote.
  size_t WriteItems(const BlockedItems& items) {
    const EncodedBlocklist encoded = EncodeBlocklist(items, record_, ReadBase(), kMaxInlineBytes);
    for (const std::string& blob : encoded.new_blobs) blobs_[ComputeDigest(blob)] = blob;
    record_ = encoded.record;
    return encoded.new_blobs.size();
  }

  internal::BlocklistRecord record_;
  std::map<std::string, std::string> blobs_;
};

TEST_F(BlocklistTest, RandomChangesRoundTripWithABoundedDelta) {
  std::mt19937_64 random(1);
  std::set<uint64_t> ids;
  std::set<std::string> string_ids;
  size_t blob_count = 0;
  for (int step = 0; step < 2000; ++step) {
    const uint64_t id = random() % 300;
    if (!ids.insert(id).second) ids.erase(id);
    const std::string string_id = fmt::format("sku-{}", random() % 100);
    if (!string_ids.insert(string_id).second) string_ids.erase(string_id);
    if (step % 500 == 499) string_ids.clear();
    const BlockedItems items{{ids.begin(), ids.end()}, {string_ids.begin(), string_ids.end()}};
    blob_count += WriteItems(items);

    ASSERT_EQ(ApplyBlocklistChanges(ReadBase(), record_.delta()), items) << step;
    ASSERT_LT(record_.ByteSizeLong(), (2 * kMaxInlineBytes) + 250);
    internal::RoutingTable table;
    SetBlocklistRecord(record_, table);
    ASSERT_EQ(CountBlockedItems(table), items.CountEntries());
    const EncodedBlocklist whole = EncodeBlocklist(items, {}, {}, 0);
    ASSERT_EQ(GetBlocklistDigest(table), GetBlocklistDigest(whole.record));
  }
  EXPECT_LT(blob_count, 250);
}

TEST_F(BlocklistTest, SmallChangeOfALargeListWritesNoBlob) {
  BlockedItems items;
  for (uint64_t id = 0; id < 100; ++id) items.ids.push_back(id);
  WriteItems(items);
  items.ids.pop_back();
  EXPECT_EQ(WriteItems(items), 0);
  EXPECT_THAT(record_.delta().removed_ids(), testing::ElementsAre(99));
  EXPECT_EQ(WriteItems({}), 0);
  EXPECT_EQ(GetBlocklistDigest(record_), "");
}

TEST(DecimalIdTest, IntegerBlocksItsStringsAndStringBlocksItsInteger) {
  constexpr uint64_t kHalf = uint64_t{1} << 63;
  const Blocklist list({{kHalf, UINT64_MAX - 2}, {"-1", "007", "18446744073709551614", "42"}});
  EXPECT_THAT(list.GetIds(),
              testing::ElementsAre(42, kHalf, UINT64_MAX - 2, UINT64_MAX - 1, UINT64_MAX));
  for (const char* text :
       {"9223372036854775808", "-9223372036854775808", "-3", "18446744073709551613", "-1", "007"}) {
    EXPECT_TRUE(list.BlocksStringId(text)) << text;
  }
  for (const char* text : {"18446744073709551615", "-2", "-03", "-0", "-", "", "7", "-3x", "--3",
                           "09223372036854775808", "-18446744073709551613", "+9223372036854775808",
                           "36893488147419103229"}) {
    EXPECT_FALSE(list.BlocksStringId(text)) << text;
  }
}

TEST(DecimalIdTest, RemovalOfEitherFormUnblocksTheId) {
  v1::UpdateBlocklistRequest request;
  request.add_removed_ids(UINT64_MAX);
  request.add_removed_string_ids("-2");
  ExpandRemovals(request);
  const BlockedItems items = {{UINT64_MAX - 1},
                              {"-1", "18446744073709551614", "18446744073709551615"}};
  EXPECT_EQ(ApplyBlocklistChanges(items, request), (BlockedItems{{}, {"18446744073709551614"}}));
}

TEST(BlocklistSelectionTest, NodeAppliesItsListUnlessTheRouterHasLoadedALaterRemoval) {
  internal::BlocklistRecord record;
  record.set_removal_count(2);
  const Blocklist list({{5}}, record);
  for (const uint64_t removal_count : {0, 2, 3}) {
    internal::SubQuery query;
    query.set_blocklist_removal_count(removal_count);
    EXPECT_EQ(list.SelectForQuery(query).GetIds().empty(), removal_count == 3);
  }
}

TEST(BlocklistSelectionTest, NodeDistinguishesALostListFromALaterOne) {
  constexpr uint64_t kTermBeforeRestore = 7;
  constexpr uint64_t kTermAfterRestore = 8;
  constexpr uint64_t kNextTerm = 9;
  internal::BlocklistRecord record;
  record.set_sequence(2);
  RecordBlocklistChange(kTermBeforeRestore, 1, *record.mutable_history());
  RecordBlocklistChange(kTermAfterRestore, 2, *record.mutable_history());
  const Blocklist list({{5}}, record);
  for (const uint64_t term_id : {kTermBeforeRestore, kTermAfterRestore, kNextTerm}) {
    internal::SubQuery query;
    query.set_blocklist_sequence(3);
    query.set_blocklist_removal_count(1);
    query.set_blocklist_term_id(term_id);
    EXPECT_EQ(list.IsLoadedByRouter(query), term_id == kTermAfterRestore);
    EXPECT_EQ(list.SelectForQuery(query).GetIds().empty(), term_id != kTermBeforeRestore);
  }
}

TEST(BlocklistSelectionTest, NodeDistinguishesALostTermFromALaterOne) {
  constexpr int64_t kBackupTimeMs = 1'800'000'000'000;
  internal::BlocklistRecord record;
  internal::BlocklistHistory& history = *record.mutable_history();
  RecordBlocklistChange(/*term_id=*/UINT64_MAX, 1, history);
  RecordBlocklistChange(MakeTermId(history, kBackupTimeMs, 0), 2, history);
  const uint64_t lost_id = MakeTermId(history, kBackupTimeMs + 1000, UINT64_MAX);
  RecordBlocklistChange(MakeTermId(history, kBackupTimeMs + 2000, 0), 3, history);
  record.set_sequence(3);
  const Blocklist list({{5}}, record);
  const auto applies_list = [&](uint64_t term_id) {
    internal::SubQuery query;
    query.set_blocklist_sequence(4);
    query.set_blocklist_removal_count(1);
    query.set_blocklist_term_id(term_id);
    return !list.SelectForQuery(query).GetIds().empty();
  };
  EXPECT_TRUE(applies_list(lost_id));
  EXPECT_FALSE(applies_list(GetLastTermId(record)));
  // The next leader may have any clock, or an earlier release.
  for (const int64_t time_ms : {int64_t{0}, kBackupTimeMs, kBackupTimeMs + 3000}) {
    EXPECT_FALSE(applies_list(MakeTermId(history, time_ms, 0)));
  }
  EXPECT_FALSE(applies_list(/*term_id=*/1));
}

// An expected failure; see "Known issues" in README.md.
TEST(BlocklistSelectionTest, NodeRecognizesALostTermOfAnEarlierRelease) {
  internal::BlocklistRecord record;
  record.set_sequence(1);
  RecordBlocklistChange(MakeTermId(record.history(), 0, 0), 1, *record.mutable_history());
  const Blocklist list({{5}}, record);
  internal::SubQuery query;
  query.set_blocklist_sequence(2);
  query.set_blocklist_removal_count(1);
  query.set_blocklist_term_id(7);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list.SelectForQuery(query).GetIds().size(), 1), "GetIds");
}

TEST(BlocklistFollowerTest, RetriesUntilTheBlobExists) {
  const store::TestStore store;
  const std::vector<uint64_t> ids = {3, uint64_t{1} << 60};
  auto table = std::make_shared<internal::RoutingTable>();
  table->set_cluster_id("cluster");
  *table->mutable_blocklist() = store::MakeBlobReference(SerializeBlockedIds(ids));
  std::atomic<bool> has_ids = false;
  BlocklistFollower follower(
      {GetThreadScheduler(), *store,
       [&](const auto& blob, const auto&) { return store::ReadBlob(*store, blob); }},
      [&](const auto& list, bool) { has_ids = std::ranges::equal(list->GetIds(), ids); });
  follower.FollowTable(table);
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_FALSE(has_ids);
  EXPECT_FALSE(follower.GetVerifiedList().ok());
  ASSERT_OK(store::PutBlob(*store, SerializeBlockedIds(ids)));
  EXPECT_TRUE(WaitUntil([&] { return has_ids && follower.GetVerifiedList().ok(); }));
}

TEST(BlocklistFollowerTest, ListOfANodeDoesNotVerifyAnEpochThatTheStoreHasSuperseded) {
  const store::TestStore store;
  internal::RoutingTable table;
  table.set_cluster_id("cluster");
  table.add_nodes();
  table.set_number(2);
  table.set_epoch(2);
  ASSERT_OK(RecordLog::OpenTableLog(*store, "cluster").AppendRecord(2, table));
  internal::RoutingTable old_table = table;
  old_table.set_epoch(1);
  BlocklistFollower follower(
      {GetThreadScheduler(), *store, nullptr, [&](const auto&) { return old_table; }},
      [](const auto&, bool) {});
  follower.FollowTable(std::make_shared<internal::RoutingTable>(old_table));
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  EXPECT_FALSE(follower.GetVerifiedList().ok());
  follower.FollowTable(std::make_shared<internal::RoutingTable>(table));
  EXPECT_TRUE(WaitUntil([&] { return follower.GetVerifiedList().ok(); }));
}

TEST(LostTakedownsTest, MergedReportsRestoreExactlyTheHeldEntries) {
  BlockedItems held = {{1, 2}, {"-7", "9", "shared"}};
  for (int index = 0; index < 30'000; ++index)
    held.string_ids.push_back(fmt::format("sku-{:06}", index));
  BlockedItems current = {{1, 3}, {"shared"}};
  for (int round = 0; round < 2; ++round) {
    const internal::BlocklistDelta missing =
        ListMissingEntries(Blocklist(current), Blocklist(held));
    EXPECT_GT(missing.ByteSizeLong(), 0);
    current = ApplyBlocklistChanges(current, missing);
  }
  EXPECT_EQ(current, (BlockedItems{{1, 2, 3}, held.string_ids}));
  EXPECT_EQ(ListMissingEntries(Blocklist(current), Blocklist(held)).ByteSizeLong(), 0);
}

internal::BlocklistRecord AppendRemoval(internal::BlocklistRecord record, uint64_t term_id) {
  record.set_sequence(record.sequence() + 1);
  record.set_removal_count(record.removal_count() + 1);
  RecordBlocklistChange(term_id, record.sequence(), *record.mutable_history());
  return record;
}

TEST(LostTakedownsTest, OnlyRemovalsThatFollowTheHeldListExplainMissingEntries) {
  const internal::BlocklistRecord backup = AppendRemoval({}, 1);
  const internal::BlocklistRecord lost = AppendRemoval(backup, 1);
  internal::BlocklistRecord current = AppendRemoval(AppendRemoval(backup, 2), 2);
  EXPECT_FALSE(MustIncludeEntries(current, backup));
  EXPECT_TRUE(MustIncludeEntries(current, lost));
  MergeBlocklistHistory(lost.history(), *current.mutable_history());
  for (uint64_t term_id = 2; term_id < 200; ++term_id) {
    const internal::BlocklistRecord previous =
        std::exchange(current, AppendRemoval(current, term_id));
    for (const auto& held : {backup, lost, previous}) {
      EXPECT_FALSE(MustIncludeEntries(current, held)) << term_id;
    }
  }
  EXPECT_EQ(current.history().terms_size(), 64);
}

TEST(RecordLogTest, ReadsTheLatestRecordOfEitherFormatAndWritesANumberOnce) {
  const store::TestStore store;
  const RecordLog log = RecordLog::OpenBlocklistLog(*store, "cluster");
  internal::BlocklistRecord record;
  record.set_sequence(1);
  ASSERT_OK(log.AppendRecord(1, record));
  EXPECT_TRUE(absl::IsAlreadyExists(log.AppendRecord(1, record)));
  ASSERT_OK(log.ReadLatest(record = {}));
  EXPECT_EQ(record.sequence(), 1);

  record.set_sequence(2);
  const std::string payload = record.SerializeAsString();
  ASSERT_OK(store->PutObject(log.GetPrefix() + "00000000000000000002",
                             "v2\n" + ComputeDigest(payload) + payload, store::PutMode::kIfAbsent));
  ASSERT_OK(log.ReadLatest(record = {}));
  EXPECT_EQ(record.sequence(), 2);
}

}  // namespace
}  // namespace lockstep::cluster

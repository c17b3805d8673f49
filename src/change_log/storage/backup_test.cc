// Stores that are copies of a running one, or that have damaged objects.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <random>

#include "change_log/storage/log_garbage.h"
#include "change_log/storage/stored_checkpoints.h"
#include "change_log/testing/test_log.h"
#include "change_log/writer/log_restore.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

using absl::StatusCode;
using Prices = std::map<std::string, int64_t>;

LogStore MakeLogStore(store::Store& store) { return {GetThreadScheduler(), store, "shop/1"}; }

// Takedowns and prices, by the position of their entry.
struct LogModel {
  std::map<uint64_t, uint64_t> blocked_ids;
  std::map<uint64_t, std::pair<std::string, int64_t>> prices;

  void AppendRandomEntry(LogWriter& writer, std::mt19937& random) {
    const uint64_t value = random() % 1000;
    if (value % 4 == 0) {
      blocked_ids[writer.AppendCommands(MakeTakedown(value)).value().position()] = value;
    } else {
      const std::string id = std::to_string(value % 23);
      prices[writer.AppendWrite(MakePriceWrite(id, value)).value().log_position()] = {id, value};
    }
  }

  void DropEntriesAfter(uint64_t position) {
    blocked_ids.erase(blocked_ids.upper_bound(position), blocked_ids.end());
    prices.erase(prices.upper_bound(position), prices.end());
  }

  Prices GetLastPrices() const {
    Prices last_prices;
    for (const auto& [position, price] : prices) last_prices[price.first] = price.second;
    return last_prices;
  }

  // Starts a node with an empty disk, which must serve the model and copy the log.
  void CheckNewNode(TestLog& log, LogWriter& writer, const std::string& name) const {
    const TestNode& node = log.StartNode(name);
    ASSERT_TRUE(TestLog::WaitForNode(node, writer));
    EXPECT_TRUE(WaitUntil([&] { return ReplayPrices(*node.follower) == GetLastPrices(); }));
    for (const auto& [position, id] : blocked_ids) EXPECT_TRUE(node.subscriber.IsBlocked(id));
    const uint64_t end_position = writer.GetState()->history().end().position();
    EXPECT_TRUE(WaitUntil([&] {
      const auto copy = MakeLogStore(*node.disk).LoadHistory();
      return copy.ok() && copy->history.end().position() >= end_position;
    }));
    log.StopNode(name);
  }
};

absl::Status RunRestore(TestLog& log, const std::vector<std::shared_ptr<LogSource>>& sources) {
  RestoreResult result;
  const auto find_export = [](const internal::LogState&) { return RetainedExports(); };
  return RestoreLog(log.MakeOptions(), sources, find_export, result);
}

void CollectAnyGarbage(TestLog& log) {
  const auto garbage =
      ListLogGarbage(log.store, "shop/1", std::chrono::system_clock::time_point::max());
  ASSERT_OK(garbage);
  for (const ReplacedObject& object : *garbage) {
    EXPECT_OK(RemoveLogObject(log.store, object.key, object.starts_term));
  }
}

class BackupPropertyTest : public testing::TestWithParam<int> {};

TEST_P(BackupPropertyTest, ObjectsCopiedInAnyOrderRestoreToAPrefix) {
  std::mt19937 random(GetParam());
  LogModel model;
  TestLog backup;
  uint64_t acknowledged_position = 0;
  {
    TestLog source;
    const std::shared_ptr<LogWriter> writer = source.StartLeader(3 + (random() % 4));
    for (size_t count = random() % 20; count > 0; --count) model.AppendRandomEntry(*writer, random);
    if (random() % 2 == 0) CollectAnyGarbage(source);
    acknowledged_position = writer->GetState()->history().end().position();
    const LogStore store = MakeLogStore(source.store);
    std::set<std::string> old_keys;
    for (const auto objects = store.ListObjects("").value(); const auto& object : objects) {
      old_keys.insert(object.key);
    }
    for (size_t count = random() % 25; count > 0; --count) model.AppendRandomEntry(*writer, random);
    // Objects never change, so a copy in any order has the old ones and any subset of the new ones.
    for (const std::string_view prefix : {kEntryPrefix, kCheckpointPrefix, kPartPrefix}) {
      const uint64_t percentage = std::array{0, 50, 90, 100}[random() % 4];
      for (const auto objects = store.ListObjects(prefix).value(); const auto& object : objects) {
        if (!old_keys.contains(object.key) && random() % 100 >= percentage) continue;
        ASSERT_OK(MakeLogStore(backup.store).PutObject(object.key, *store.ReadObject(object.key)));
      }
    }
  }
  // Without a gap, a cluster starts without a restore.
  if (!LogWriter::Open(backup.MakeOptions()).ok() || random() % 2 == 0) {
    ASSERT_OK(RunRestore(backup, {}));
  }
  const uint64_t end_position = ReadLogState(backup.store, "shop/1")->history().end().position();
  ASSERT_GE(end_position, acknowledged_position);
  model.DropEntriesAfter(end_position);
  CollectAnyGarbage(backup);
  std::shared_ptr<LogWriter> writer = backup.StartLeader();
  model.CheckNewNode(backup, *writer, "a");

  backup.ReplaceLeader(writer, /*checkpoint_entry_count=*/3);
  while (writer->GetState()->history().checkpoint_position() <= end_position) {
    model.AppendRandomEntry(*writer, random);
  }
  backup.ReplaceLeader(writer);
  CollectAnyGarbage(backup);
  model.CheckNewNode(backup, *writer, "b");
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupPropertyTest, testing::Range(0, 40));

// The log has two announced checkpoints or more, and no leader.
class DamagedLogTest : public testing::Test {
 protected:
  DamagedLogTest() {
    std::mt19937 random(1);
    std::shared_ptr<LogWriter> writer = log_.StartLeader(/*checkpoint_entry_count=*/8);
    while (writer->GetState()->history().checkpoint_position() < 20) {
      model_.AppendRandomEntry(*writer, random);
    }
    log_.StopLeader();
    writer.reset();
    // The last checkpoint may be unannounced, and would then be ignored by gc.
    writer = log_.StartLeader();
    const StoredLog stored = store_.LoadLog().value();
    internal::LogCommands commands;
    commands.set_checkpoint_position(stored.GetCheckpointPosition());
    EXPECT_OK(writer->AppendCommands(commands));
    for (int count = 0; count < 3; ++count) model_.AppendRandomEntry(*writer, random);
    log_.StopLeader();
    checkpoint_position_ = stored.GetCheckpointPosition();
    part_key_ = ListParts(stored.checkpoint).back().GetKey();
  }

  static void CorruptObject(store::Store& store, const std::string& key) {
    std::string bytes = MakeLogStore(store).ReadObject(key).value();
    bytes.back() ^= 1;
    ASSERT_OK(MakeLogStore(store).PutObject(key, bytes));
  }

  bool IsNewestCheckpointIntact() const {
    const CheckpointChoice choice = ChooseCheckpoint(store_, {.check = PartCheck::kDigest}).value();
    return choice.damaged_checkpoints.empty() && choice.GetPosition() >= checkpoint_position_;
  }

  // Returns a running node whose disk has the whole log.
  TestNode& StartNodeWithCopy() {
    TestNode& node = log_.StartNode("a");
    const uint64_t end_position = store_.LoadHistory()->history.end().position();
    EXPECT_TRUE(WaitUntil([&] { return LoadCopy(node).history.end().position() == end_position; }));
    return node;
  }

  // Returns the position of an announced checkpoint well after `position`.
  uint64_t AppendPastCheckpoint(uint64_t position) {
    const std::shared_ptr<LogWriter> writer = log_.StartLeader(/*checkpoint_entry_count=*/8);
    log_.StopLeader();
    while (writer->GetState()->history().checkpoint_position() < position + 10) {
      EXPECT_OK(writer->AppendCommands({}));
    }
    return writer->GetState()->history().checkpoint_position();
  }

  static StoredHistory LoadCopy(const TestNode& node) {
    return MakeLogStore(*node.disk).LoadHistory().value_or(StoredHistory());
  }

  std::shared_ptr<LogWriter> OpenWriter(std::vector<std::shared_ptr<LogSource>> copies) {
    LogWriterOptions options = log_.MakeOptions();
    options.list_copies = [copies = std::move(copies)] { return copies; };
    std::shared_ptr<LogWriter> writer = LogWriter::Open(options).value();
    EXPECT_OK(writer->AppendCommands({}));
    return writer;
  }

  TestLog log_;
  const LogStore store_ = MakeLogStore(log_.store);
  LogModel model_;
  uint64_t checkpoint_position_ = 0;
  // Of a part that only the newest checkpoint has.
  std::string part_key_;
};

TEST_F(DamagedLogTest, GcKeepsWhatOnlyACorruptCheckpointReplaces) {
  CorruptObject(log_.store, part_key_);
  log_.CollectGarbage();
  const std::shared_ptr<LogWriter> writer = log_.StartLeader();
  model_.CheckNewNode(log_, *writer, "a");
  // The node's read has shown the damage to the leader.
  EXPECT_TRUE(WaitUntil([&] { return IsNewestCheckpointIntact(); }));
}

TEST_F(DamagedLogTest, FollowerWithoutALeaderFallsBackToAnOlderCheckpoint) {
  CorruptObject(log_.store, part_key_);
  const TestNode& node = StartNodeWithCopy();
  EXPECT_LT(LoadCopy(node).checkpoint_position, checkpoint_position_);
  EXPECT_TRUE(WaitUntil([&] { return ReplayPrices(*node.follower) == model_.GetLastPrices(); }));
}

TEST_F(DamagedLogTest, GcKeepsThePartsOfACheckpointThatFellBack) {
  const std::string part = store_.ReadObject(part_key_).value();
  ASSERT_OK(store_.DeleteObject(part_key_));
  std::shared_ptr<LogWriter> writer = log_.StartLeader();
  ASSERT_TRUE(WaitUntil(
      [&] { return writer->GetState()->history().checkpoint_position() > checkpoint_position_; }));
  ASSERT_OK(store_.PutObject(part_key_, part));
  const uint64_t newest_position = writer->GetState()->history().checkpoint_position();
  const auto newest =
      log_.store.GetObjectInfo(store_.GetPrefix() + GetCheckpointKey(newest_position));
  for (const auto garbage = ListLogGarbage(log_.store, "shop/1", newest->modification_time).value();
       const ReplacedObject& object : garbage) {
    ASSERT_OK(RemoveLogObject(log_.store, object.key, object.starts_term));
  }
  EXPECT_OK(CheckCheckpoint(store_, newest_position));
}

TEST_F(DamagedLogTest, LeaderRepairsAPartFromANode) {
  log_.CollectGarbage();
  const TestNode& node = StartNodeWithCopy();
  CorruptObject(log_.store, part_key_);
  const std::shared_ptr<LogWriter> writer = OpenWriter({node.follower});
  EXPECT_TRUE(WaitUntil([&] { return ReplayPrices(*writer) == model_.GetLastPrices(); }));
  EXPECT_TRUE(WaitUntil([&] { return IsNewestCheckpointIntact(); }));
  EXPECT_TRUE(WaitUntil([&] { return writer->GetCheckpointDamage().ok(); }));
}

TEST_F(DamagedLogTest, RestoreRepairsAPartOrARecordFromANode) {
  log_.CollectGarbage();
  const std::vector<std::shared_ptr<LogSource>> sources = {StartNodeWithCopy().follower};
  for (const std::string& key : {part_key_, GetCheckpointKey(checkpoint_position_)}) {
    CorruptObject(log_.store, key);
    ASSERT_OK(RunRestore(log_, sources));
    EXPECT_TRUE(IsNewestCheckpointIntact()) << key;
  }
}

TEST_F(DamagedLogTest, RestoreUsesAnOlderCheckpointThanTheLongestSourceNames) {
  const TestNode& node = StartNodeWithCopy();
  const uint64_t old_position = LoadCopy(node).checkpoint_position;
  log_.StopNode("a");
  std::shared_ptr<LogWriter> writer = log_.StartLeader(/*checkpoint_entry_count=*/8);
  while (writer->GetState()->history().checkpoint_position() == old_position) {
    ASSERT_OK(writer->AppendCommands({}));
  }
  const uint64_t end_position = writer->AppendCommands(MakeTakedown(5000)).value().position();
  for (const auto objects = store_.ListObjects("").value(); const auto& object : objects) {
    ASSERT_OK(store_.DeleteObject(object.key));
  }
  TestLog empty_log;
  ASSERT_OK(RunRestore(empty_log, {writer, node.follower}));
  const std::shared_ptr<LogWriter> restored = empty_log.StartLeader();
  EXPECT_GT(restored->GetState()->history().end().position(), end_position);
  EXPECT_THAT(restored->ReadBlocklist()->added_ids(), testing::Contains(5000));
  EXPECT_EQ(ReplayPrices(*restored), model_.GetLastPrices());
}

TEST_F(DamagedLogTest, NewLeaderSuppliesTheLastEntryOfItsPredecessor) {
  const uint64_t position = store_.LoadHistory()->history.end().position();
  const std::shared_ptr<LogWriter> writer = OpenWriter({});
  ASSERT_OK(store_.DeleteObject(GetEntryKey(position)));
  ASSERT_OK(RunRestore(log_, {writer}));
  EXPECT_EQ(ReplayPrices(*log_.StartLeader()), model_.GetLastPrices());
  EXPECT_OK(store_.ReadEntry(position));
}

TEST_F(DamagedLogTest, PartWithoutACopyIsReportedAndNothingIsRemoved) {
  log_.CollectGarbage();
  CorruptObject(log_.store, part_key_);
  {
    const std::shared_ptr<LogWriter> writer = OpenWriter({});
    EXPECT_NE(ReplayPrices(*writer), model_.GetLastPrices());
    ASSERT_TRUE(WaitUntil([&] { return !writer->GetCheckpointDamage().ok(); }));
    EXPECT_THAT(writer->GetCheckpointDamage(), HasError(StatusCode::kDataLoss, part_key_));
  }
  EXPECT_THAT(RunRestore(log_, {}), HasError(StatusCode::kFailedPrecondition, part_key_));
  // A second inversion undoes the first.
  CorruptObject(log_.store, part_key_);
  EXPECT_EQ(ReplayPrices(*log_.StartLeader()), model_.GetLastPrices());
}

TEST_F(DamagedLogTest, NodeKeepsTheEntriesAfterACorruptOneOfItsCopy) {
  const TestNode& node = StartNodeWithCopy();
  log_.StopNode("a");
  const uint64_t end_position = LoadCopy(node).history.end().position();
  CorruptObject(*node.disk, GetEntryKey(end_position - 2));
  ASSERT_OK(store_.DeleteObject(GetEntryKey(end_position)));
  log_.StartNode("a");
  EXPECT_TRUE(WaitUntil(
      [&] { return node.follower->GetStatus()->history.end().position() == end_position; }));
}

TEST_F(DamagedLogTest, NodeKeepsTheIntactStartOfItsCopyWithoutTheStore) {
  const TestNode& node = StartNodeWithCopy();
  log_.StopNode("a");
  const uint64_t end_position = LoadCopy(node).history.end().position();
  CorruptObject(*node.disk, GetEntryKey(end_position));
  log_.store.is_down = true;
  log_.StartNode("a");
  ASSERT_TRUE(WaitUntil([&] { return node.follower->GetStatus()->history.has_end(); }));
  log_.StopNode("a");
  EXPECT_EQ(LoadCopy(node).history.end().position(), end_position - 1);
}

TEST_F(DamagedLogTest, ReturningNodeSkipsTheEntriesThatACheckpointReplaces) {
  const TestNode& node = StartNodeWithCopy();
  log_.StopNode("a");
  const uint64_t end_position = LoadCopy(node).history.end().position();
  const uint64_t position = AppendPastCheckpoint(end_position);
  StartNodeWithCopy();
  EXPECT_GE(LoadCopy(node).checkpoint_position, position);
}

// A disk that is full until an object is deleted.
class FullStore final : public store::Store {
 public:
  explicit FullStore(store::Store& store) : store_(store) {}

  const std::string& GetUri() const override { return store_.GetUri(); }
  absl::Status CreateIfAbsent() override { return store_.CreateIfAbsent(); }
  absl::Status ReadObject(const std::string& key, store::ByteRange range,
                          const store::ChunkConsumer& consumer) override {
    return store_.ReadObject(key, range, consumer);
  }
  absl::Status PutObject(const std::string& key, std::string_view bytes,
                         store::PutMode mode) override {
    return is_full_ ? absl::ResourceExhaustedError("no space") : store_.PutObject(key, bytes, mode);
  }
  absl::StatusOr<store::ObjectInfo> GetObjectInfo(const std::string& key) override {
    return store_.GetObjectInfo(key);
  }
  absl::StatusOr<std::vector<store::ObjectInfo>> ListObjects(const std::string& prefix) override {
    return store_.ListObjects(prefix);
  }
  absl::Status DeleteObject(const std::string& key) override {
    is_full_ = false;
    return store_.DeleteObject(key);
  }
  absl::Status DeleteAbandonedWrites(std::chrono::system_clock::time_point /*time*/) override {
    return absl::OkStatus();
  }

 private:
  store::Store& store_;
  std::atomic<bool> is_full_ = true;
};

TEST_F(DamagedLogTest, FullDiskDropsWhatTheStoresCheckpointReplaces) {
  TestNode& node = StartNodeWithCopy();
  log_.StopNode("a");
  const uint64_t position = AppendPastCheckpoint(LoadCopy(node).history.end().position());
  FullStore disk(*node.disk);
  const std::shared_ptr<LogFollower> follower =
      LogFollower::Start({GetThreadScheduler(), log_.store, disk, "shop/1", "a"}, node.subscriber);
  follower->FollowTable(std::make_shared<internal::RoutingTable>());
  EXPECT_TRUE(WaitUntil([&] { return LoadCopy(node).checkpoint_position >= position; }));
  follower->StopFollowing();
}

}  // namespace
}  // namespace lockstep::change_log

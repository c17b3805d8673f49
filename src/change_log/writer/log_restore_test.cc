#include "change_log/writer/log_restore.h"

#include <filesystem>
#include <utility>

#include "change_log/compaction.h"
#include "change_log/history.h"
#include "change_log/testing/test_log.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

using testing::ElementsAre;
using testing::Pair;

class LogRestoreTest : public testing::Test {
 protected:
  void WritePrice(const std::string& id, int64_t price) {
    ASSERT_OK(writer_->AppendWrite(MakePriceWrite(id, price)));
  }

  v1::WriteResponse WriteSequence(uint64_t sequence, int64_t price) {
    v1::WriteRequest request = MakePriceWrite("x", price);
    request.set_producer_id("feed");
    request.set_sequence(sequence);
    return writer_->AppendWrite(request).value();
  }

  void UnblockId(uint64_t id) {
    internal::LogCommands commands;
    commands.add_takedowns()->add_removed_ids(id);
    ASSERT_OK(writer_->AppendCommands(commands));
  }

  // Returns once the log has announced a checkpoint with all earlier entries.
  void WaitForCheckpoint() {
    const uint64_t position = writer_->GetState()->history().end().position();
    log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/5);
    while (writer_->GetState()->history().checkpoint_position() < position) WritePrice("x", 1);
    log_.ReplaceLeader(writer_);
  }

  // Leaves the node stopped, with the writer's log on its disk.
  void CopyLogToNode(const std::string& name) {
    const TestNode& node = log_.StartNode(name);
    const std::string key =
        GetClusterPrefix("shop/1") + GetEntryKey(writer_->GetState()->history().end().position());
    ASSERT_TRUE(WaitUntil([&] { return node.disk->GetObjectInfo(key).ok(); }));
    log_.StopNode(name);
  }

  void LoseEntriesSinceBackup() {
    log_.StopLeader();
    writer_.reset();
    log_.RestoreBackup();
  }

  uint64_t RestoreFrom(const TestNode& node) {
    log_.StopLeader();
    writer_.reset();
    EXPECT_TRUE(WaitUntil([&] { return node.follower->GetStatus()->history.has_end(); }));
    const std::vector<std::shared_ptr<LogSource>> sources = {node.follower};
    RestoreResult result;
    const auto find_export = [this](const internal::LogState&) {
      return RetainedExports{export_position_};
    };
    EXPECT_OK(RestoreLog(log_.MakeOptions(), sources, find_export, result));
    log_.ReplaceLeader(writer_);
    omissions_ = result.omissions;
    return result.recovered_entry_count;
  }

  uint64_t export_position_ = 0;
  // Of the last restore.
  std::vector<std::string> omissions_;
  TestLog log_;
  std::shared_ptr<LogWriter> writer_ = log_.StartLeader();
};

TEST_F(LogRestoreTest, LostEntriesReturnToTheirPositionsTwiceFromOneBackup) {
  log_.SaveBackup();
  WritePrice("x", 1);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(7)));
  const internal::LogPoint end = writer_->GetState()->history().end();
  const TestNode& node = log_.StartNode("a");
  for (const uint64_t lost_count : {2, 3}) {
    ASSERT_TRUE(TestLog::WaitForNode(node, *writer_));
    LoseEntriesSinceBackup();
    EXPECT_EQ(RestoreFrom(node), lost_count);
    EXPECT_TRUE(ContainsPoint(writer_->GetState()->history(), end));
    EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 1)));
    EXPECT_THAT(writer_->ReadBlocklist()->added_ids(), ElementsAre(7));
  }
}

TEST_F(LogRestoreTest, CheckpointOfANodeFillsALongGap) {
  log_.SaveBackup();
  log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/5);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(7)));
  WritePrice("x", 1);
  while (writer_->GetState()->history().checkpoint_position() == 0) WritePrice("y", 2);
  log_.ReplaceLeader(writer_);
  log_.CollectGarbage();
  const TestNode& node = log_.StartNode("a");
  const std::string key =
      GetClusterPrefix("shop/1") + GetEntryKey(writer_->GetState()->history().end().position());
  ASSERT_TRUE(WaitUntil([&] { return node.disk->GetObjectInfo(key).ok(); }));
  LoseEntriesSinceBackup();
  RestoreFrom(node);
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 1), Pair("y", 2)));
  EXPECT_THAT(writer_->ReadBlocklist()->added_ids(), ElementsAre(7));
}

TEST_F(LogRestoreTest, LostCheckpointIsReplacedAndDelaysNoEntry) {
  log_.SaveBackup();
  const TestNode& node = log_.StartNode("a");
  log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/5);
  while (writer_->GetState()->history().checkpoint_position() == 0) {
    WritePrice("x", 1);
    ASSERT_TRUE(TestLog::WaitForNode(node, *writer_));
  }
  log_.ReplaceLeader(writer_);
  ASSERT_TRUE(TestLog::WaitForNode(node, *writer_));
  const uint64_t lost_position = writer_->GetState()->history().checkpoint_position();
  LoseEntriesSinceBackup();
  RestoreFrom(node);
  EXPECT_TRUE(WaitUntil([&] {
    return log_.store.GetObjectInfo(GetClusterPrefix("shop/1") + GetCheckpointKey(lost_position))
               .ok() ||
           writer_->GetState()->history().checkpoint_position() > lost_position;
  }));
  TestNode& new_node = log_.StartNode("b");
  const uint64_t position = writer_->AppendWrite(MakePriceWrite("y", 2))->log_position();
  for (const TestNode* holder : {&node, &std::as_const(new_node)}) {
    EXPECT_TRUE(WaitUntil([&] {
      return holder->disk->GetObjectInfo(GetClusterPrefix("shop/1") + GetEntryKey(position)).ok();
    }));
  }
  EXPECT_THAT(ReplayPrices(*new_node.follower), ElementsAre(Pair("x", 1), Pair("y", 2)));
}

TEST_F(LogRestoreTest, ReturningNodeAnswersNothingUntilItsForkIsMerged) {
  log_.SaveBackup();
  WritePrice("kept", 1);
  WritePrice("superseded", 1);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(7)));
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  WritePrice("superseded", 2);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(8)));
  TestNode& node = log_.StartNode("a");
  ASSERT_TRUE(WaitUntil([&] { return node.follower->GetStatus()->is_diverged; }));
  EXPECT_EQ(RestoreFrom(node), 3);
  ASSERT_TRUE(TestLog::WaitForNode(node, *writer_));
  EXPECT_THAT(ReplayPrices(*node.follower), ElementsAre(Pair("kept", 1), Pair("superseded", 2)));
  EXPECT_TRUE(node.subscriber.IsBlocked(7) && node.subscriber.IsBlocked(8));
  EXPECT_FALSE(IsReusedPosition(writer_->GetState()->history(), 1));
  EXPECT_TRUE(IsReusedPosition(writer_->GetState()->history(), 2));
  EXPECT_EQ(RestoreFrom(node), 0);
}

TEST_F(LogRestoreTest, LogContinuesAboveALongerForkAndCanBeRestoredAgain) {
  log_.SaveBackup();
  // More entries than one batch of concurrent reads.
  for (int price = 1; price <= 40; ++price) WritePrice("x", price);
  const uint64_t fork_end_position = writer_->GetState()->history().end().position();
  CopyLogToNode("forked");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  CopyLogToNode("restarted");
  const TestNode& running_node = log_.StartNode("running");
  ASSERT_TRUE(TestLog::WaitForNode(running_node, *writer_));
  const TestNode& forked_node = log_.StartNode("forked");
  RestoreFrom(forked_node);
  const uint64_t position = writer_->GetState()->history().end().position();
  EXPECT_EQ(position, fork_end_position + 1);
  EXPECT_FALSE(IsReusedPosition(writer_->GetState()->history(), position));
  EXPECT_TRUE(IsReusedPosition(writer_->GetState()->history(), fork_end_position));

  WritePrice("y", 1);
  const TestNode& restarted_node = log_.StartNode("restarted");
  const TestNode& new_node = log_.StartNode("new");
  const std::string last_key = GetClusterPrefix("shop/1") + GetEntryKey(position + 1);
  for (const TestNode* node : {&running_node, &forked_node, &restarted_node, &new_node}) {
    ASSERT_TRUE(TestLog::WaitForNode(*node, *writer_));
    ASSERT_TRUE(WaitUntil([&] { return node->disk->GetObjectInfo(last_key).ok(); }));
    EXPECT_THAT(ReplayPrices(*node->follower), ElementsAre(Pair("x", 40), Pair("y", 1)));
    EXPECT_THAT(ReplayPrices(*node->follower, fork_end_position - 5), ElementsAre(Pair("y", 1)));
  }

  log_.StopNode("running");
  LoseEntriesSinceBackup();
  // The first entries of two leaders, the merge and the write.
  EXPECT_EQ(RestoreFrom(log_.StartNode("running")), 4);
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 40), Pair("y", 1)));
}

TEST_F(LogRestoreTest, LaterPartOfAForkReplacesItsMergedStart) {
  log_.SaveBackup();
  WritePrice("x", 1);
  CopyLogToNode("a");
  WritePrice("x", 2);
  CopyLogToNode("b");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  for (const std::string name : {"a", "b"}) RestoreFrom(log_.StartNode(name));
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 2)));
}

class TakedownMergeTest : public LogRestoreTest,
                          public testing::WithParamInterface<std::tuple<bool, bool, bool>> {};

TEST_P(TakedownMergeTest, AppliesTheRemovalsOfBothLogs) {
  const auto [has_base_checkpoint, has_fork_checkpoint, has_log_checkpoint] = GetParam();
  for (const uint64_t id : {1, 2, 3, 4}) ASSERT_OK(writer_->AppendCommands(MakeTakedown(id)));
  if (has_base_checkpoint) WaitForCheckpoint();
  log_.SaveBackup();
  for (const uint64_t id : {1, 3}) UnblockId(id);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(5)));
  // An empty disk starts at the newest checkpoint.
  if (has_fork_checkpoint) WaitForCheckpoint();
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  UnblockId(2);
  for (const uint64_t id : {3, 6}) ASSERT_OK(writer_->AppendCommands(MakeTakedown(id)));
  if (has_log_checkpoint) WaitForCheckpoint();
  RestoreFrom(log_.StartNode("a"));
  EXPECT_THAT(writer_->ReadBlocklist()->added_ids(), ElementsAre(3, 4, 5, 6));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutCheckpoints, TakedownMergeTest,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Bool()));

TEST_F(LogRestoreTest, LaterPartOfAForkUnblocksWhatItsMergedStartBlocked) {
  log_.SaveBackup();
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(7)));
  CopyLogToNode("a");
  UnblockId(7);
  CopyLogToNode("b");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(8)));
  for (const std::string name : {"a", "b"}) RestoreFrom(log_.StartNode(name));
  EXPECT_THAT(writer_->ReadBlocklist()->added_ids(), ElementsAre(8));
}

TEST_F(LogRestoreTest, ForkUnblocksNothingOnceGcHasDeletedTheLaterEntries) {
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(7)));
  log_.SaveBackup();
  UnblockId(7);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(8)));
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(7)));
  WaitForCheckpoint();
  log_.CollectGarbage();
  RestoreFrom(log_.StartNode("a"));
  EXPECT_THAT(writer_->ReadBlocklist()->added_ids(), ElementsAre(7, 8));
}

TEST_F(LogRestoreTest, ForkUnblocksItsIdAfterGcHasDeletedTheLaterEntries) {
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(7)));
  log_.SaveBackup();
  UnblockId(7);
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(8)));
  WaitForCheckpoint();
  log_.CollectGarbage();
  RestoreFrom(log_.StartNode("a"));
  EXPECT_THAT(writer_->ReadBlocklist()->added_ids(), ElementsAre(8));
}

TEST_F(LogRestoreTest, ForkUndoesNoChangeThatGcHasDropped) {
  log_.SaveBackup();
  WritePrice("x", 1);
  ASSERT_OK(writer_->AppendCommands(MakeTakedown(7)));
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  WritePrice("x", 2);
  internal::LogCommands commands;
  commands.set_truncated_position(writer_->GetState()->history().end().position());
  ASSERT_OK(writer_->AppendCommands(commands));
  RestoreFrom(log_.StartNode("a"));
  EXPECT_THAT(ReplayPrices(*writer_, commands.truncated_position()), testing::IsEmpty());
  EXPECT_THAT(omissions_, ElementsAre(testing::HasSubstr(R"(the update of item "x")")));
  EXPECT_THAT(writer_->ReadBlocklist()->added_ids(), ElementsAre(7));
}

TEST_F(LogRestoreTest, WriteThatARepetitionHasReplacedReturnsFromBehindACheckpoint) {
  log_.SaveBackup();
  const auto write_feed = [&](uint64_t sequence) {
    v1::WriteRequest request = MakePriceWrite("y", static_cast<int64_t>(sequence));
    request.set_producer_id("feed");
    request.set_sequence(sequence);
    ASSERT_OK(writer_->AppendWrite(request));
  };
  for (const uint64_t sequence : {1, 2}) write_feed(sequence);
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  WritePrice("y", 9);
  write_feed(1);
  WaitForCheckpoint();
  RestoreFrom(log_.StartNode("a"));
  write_feed(2);
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 1), Pair("y", 9)));
}

// The fork has neither a record nor a change of the writes 2 and 3.
class LongReplayTest : public LogRestoreTest {
 protected:
  static constexpr uint64_t kLastSequence = kMaxWriteRecordCount + 20;

  void WriteFeed(uint64_t last_sequence) {
    const std::map<uint64_t, std::string> ids = {{2, "y"}, {3, "z"}, {kLastSequence, "y"}};
    for (uint64_t sequence = 1; sequence <= last_sequence; ++sequence) {
      v1::WriteRequest request = MakePriceWrite(ids.contains(sequence) ? ids.at(sequence) : "x",
                                                static_cast<int64_t>(sequence));
      request.set_producer_id("feed");
      request.set_sequence(sequence);
      ASSERT_OK(writer_->AppendWrite(request));
    }
  }

  std::map<std::string, int64_t> MergeDuringReplay(uint64_t sequence) {
    log_.SaveBackup();
    WriteFeed(kLastSequence);
    WritePrice("z", 9);
    WaitForCheckpoint();
    CopyLogToNode("a");
    LoseEntriesSinceBackup();
    log_.ReplaceLeader(writer_);
    WriteFeed(sequence);
    RestoreFrom(log_.StartNode("a"));
    WriteFeed(kLastSequence);
    return ReplayPrices(*writer_);
  }
};

TEST_F(LongReplayTest, WritesBeforeARecognizedRepetitionAreRepetitions) {
  const auto prices = MergeDuringReplay(/*sequence=*/40);
  EXPECT_EQ(prices.at("y"), kLastSequence);
  EXPECT_EQ(prices.at("z"), 9);
  EXPECT_THAT(omissions_, testing::IsEmpty());
}

// A new write under sequence 3 would leave the same two logs.
TEST_F(LongReplayTest, WriteThatCannotBeComparedNamesTheItemOfAnotherProducer) {
  const auto prices = MergeDuringReplay(/*sequence=*/3);
  EXPECT_EQ(prices.at("y"), kLastSequence);
  EXPECT_EQ(prices.at("z"), 3);
  EXPECT_THAT(omissions_, ElementsAre(testing::HasSubstr(R"(item "z" that producer "feed")")));
}

TEST_F(LogRestoreTest, WriteThatARepetitionHasReplacedReturnsAfterGc) {
  log_.SaveBackup();
  WriteSequence(1, 1);
  WriteSequence(2, 2);
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  WritePrice("x", 9);
  WriteSequence(1, 1);
  const uint64_t position = writer_->GetState()->history().end().position();
  log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/5);
  while (writer_->GetState()->history().checkpoint_position() < position) WritePrice("y", 1);
  log_.ReplaceLeader(writer_);
  log_.CollectGarbage();
  RestoreFrom(log_.StartNode("a"));
  EXPECT_EQ(ReplayPrices(*writer_).at("x"), 9);
  EXPECT_THAT(omissions_, testing::IsEmpty());
}

TEST_F(LogRestoreTest, WriteThatTheRepetitionsOfManyProducersHaveReplacedIsNamed) {
  const auto write_prices = [&](size_t first_producer) {
    for (size_t producer = first_producer; producer <= kMaxSeparateProducerCount; ++producer) {
      v1::WriteRequest request = MakePriceWrite("z", 1);
      request.set_producer_id(fmt::to_string(producer));
      request.set_sequence(1);
      ASSERT_OK(writer_->AppendWrite(request));
    }
  };
  log_.SaveBackup();
  write_prices(/*first_producer=*/1);
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  write_prices(/*first_producer=*/0);
  WaitForCheckpoint();
  RestoreFrom(log_.StartNode("a"));
  EXPECT_THAT(omissions_, ElementsAre(testing::HasSubstr(R"(any change of item "z")")));
}

TEST_F(LogRestoreTest, ReusedSequenceIsALaterWriteAndIsNotPassed) {
  log_.SaveBackup();
  for (const int64_t sequence : {1, 2, 3}) WriteSequence(sequence, sequence);
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  WriteSequence(1, 10);
  RestoreFrom(log_.StartNode("a"));
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 10)));
  EXPECT_EQ(WriteSequence(2, 20).last_sequence(), 2);
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 20)));
}

TEST_F(LogRestoreTest, ChangeBeforeAnExportIsNamedAndItsSequenceIsNotPassed) {
  log_.SaveBackup();
  WriteSequence(1, 1);
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  export_position_ = writer_->GetState()->history().end().position();
  const TestNode& node = log_.StartNode("a");
  RestoreFrom(node);
  EXPECT_THAT(omissions_, ElementsAre(testing::HasSubstr("precedes the export at position 2")));
  EXPECT_THAT(ReplayPrices(*writer_, export_position_), testing::IsEmpty());
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 1)));
  RestoreFrom(node);
  EXPECT_THAT(omissions_, testing::IsEmpty());
  WriteSequence(1, 1);
  EXPECT_THAT(ReplayPrices(*writer_, export_position_), ElementsAre(Pair("x", 1)));
}

TEST_F(LogRestoreTest, MergeBeforeAnExportRequiresNodesThatEvaluateItsConditions) {
  log_.SaveBackup();
  WritePrice("x", 1);
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  const TestNode& node = log_.StartNode("a");
  ASSERT_TRUE(WaitUntil([&] { return node.follower->GetStatus()->history.has_end(); }));
  const std::vector<std::shared_ptr<LogSource>> sources = {node.follower};
  RetainedExports exports = {.newest_position = writer_->GetState()->history().end().position(),
                             .condition_support = absl::FailedPreconditionError("old node")};
  const auto find_export = [&](const internal::LogState&) { return exports; };
  RestoreResult result;
  EXPECT_EQ(RestoreLog(log_.MakeOptions(), sources, find_export, result),
            exports.condition_support);
  EXPECT_EQ(result.recovered_entry_count, 0);
  exports.newest_position = 0;
  EXPECT_OK(RestoreLog(log_.MakeOptions(), sources, find_export, result));
  log_.ReplaceLeader(writer_);
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 1)));
}

TEST_F(LogRestoreTest, DamagedLastEntryOfTheOnlyCopyIsNamed) {
  log_.SaveBackup();
  for (const int64_t price : {1, 2}) WritePrice("x", price);
  const std::filesystem::path path =
      log_.StartNode("a").disk.GetPath(GetClusterPrefix("shop/1") + GetEntryKey(3));
  ASSERT_TRUE(WaitUntil([&] { return std::filesystem::exists(path); }));
  log_.StopNode("a");
  std::filesystem::resize_file(path, 40);
  LoseEntriesSinceBackup();
  const TestNode& node = log_.StartNode("a");
  ASSERT_TRUE(WaitUntil([&] { return node.follower->GetStatus()->is_diverged; }));
  RestoreFrom(node);
  EXPECT_THAT(omissions_, ElementsAre(testing::HasSubstr("the entry at lost position 3,")));
  ASSERT_TRUE(TestLog::WaitForNode(node, *writer_));
  EXPECT_THAT(ReplayPrices(*node.follower), ElementsAre(Pair("x", 1)));
}

class DamagedLastEntryTest : public LogRestoreTest {
 protected:
  // Inverts the byte at `offset` in the copy of the log's last entry on the stopped node "a".
  void DamageLastEntry(size_t offset) {
    const std::string key =
        GetClusterPrefix("shop/1") + GetEntryKey(writer_->GetState()->history().end().position());
    const store::TestStore& disk = log_.StartNode("a").disk;
    ASSERT_TRUE(WaitUntil([&] { return disk->GetObjectInfo(key).ok(); }));
    const auto copy = store::OpenStore(disk->GetUri()).value();
    log_.StopNode("a");
    std::string bytes = store::ReadWholeObject(*copy, key, kMaxObjectBytes).value();
    bytes.at(offset) = static_cast<char>(~bytes.at(offset));
    ASSERT_OK(copy->PutObject(key, bytes, store::PutMode::kReplace));
  }

  void CheckLossIsNamed(int lost_entry_count) {
    log_.SaveBackup();
    for (int price = 1; price <= lost_entry_count; ++price) WritePrice("x", price);
    DamageLastEntry(kEntryDigestBytes);
    LoseEntriesSinceBackup();
    log_.ReplaceLeader(writer_);
    for (const int64_t price : {1, 2, 3}) WritePrice("y", price);
    const TestNode& node = log_.StartNode("a");
    ASSERT_TRUE(WaitUntil([&] { return node.follower->GetStatus()->is_diverged; }));
    RestoreFrom(node);
    EXPECT_THAT(omissions_, ElementsAre(testing::HasSubstr(fmt::format(
                                "the entry at lost position {},", 1 + lost_entry_count))));
    EXPECT_TRUE(TestLog::WaitForNode(node, *writer_));
  }

  void CheckNodeFollows(size_t offset) {
    log_.ReplaceLeader(writer_);
    DamageLastEntry(offset);
    WritePrice("x", 1);
    EXPECT_TRUE(TestLog::WaitForNode(log_.StartNode("a"), *writer_));
  }
};

TEST_F(DamagedLastEntryTest, IsNamedAfterTheLogHasReusedItsPosition) { CheckLossIsNamed(1); }
TEST_F(DamagedLastEntryTest, IsNamedAfterOtherLostEntries) { CheckLossIsNamed(2); }
TEST_F(DamagedLastEntryTest, WrongDigestOfAStoredEntryIsNoLoss) { CheckNodeFollows(0); }
TEST_F(DamagedLastEntryTest, WrongBodyOfAStoredEntryIsNoLoss) {
  CheckNodeFollows(kEntryDigestBytes);
}

class DamagedCopyTest : public LogRestoreTest {
 protected:
  // The store loses the prices of "a" to "e", and node "damaged" the entries of "b" and "c".
  void SetUp() override {
    log_.SaveBackup();
    std::vector<uint64_t> positions;
    const TestNode& node = log_.StartNode("damaged");
    for (const std::string id : {"a", "b", "c", "d", "e"}) {
      positions.push_back(writer_->AppendWrite(MakePriceWrite(id, 1))->log_position());
      if (id == "b" || id == "c") CopyLogToNode(id);
    }
    ASSERT_OK(writer_->AppendCommands(MakeTakedown(7)));
    const auto get_path = [&](uint64_t position) {
      return node.disk.GetPath(GetClusterPrefix("shop/1") + GetEntryKey(position));
    };
    ASSERT_TRUE(WaitUntil([&] { return std::filesystem::exists(get_path(positions[4] + 1)); }));
    log_.StopNode("damaged");
    std::filesystem::resize_file(get_path(positions[1]), 40);
    std::filesystem::remove(get_path(positions[2]));
    LoseEntriesSinceBackup();
  }

  // Returns the prices once the damaged node has all of the restored log, also on its disk.
  std::map<std::string, int64_t> RestoreWith(const std::vector<std::string>& names) {
    log_.StopLeader();
    writer_.reset();
    std::vector<std::shared_ptr<LogSource>> sources;
    for (const std::string& name : names) {
      const TestNode& node = log_.StartNode(name);
      EXPECT_TRUE(WaitUntil([&] { return node.follower->ReadLog({}, {}).ok(); }));
      sources.push_back(node.follower);
    }
    RestoreResult result;
    EXPECT_OK(RestoreLog(
        log_.MakeOptions(), sources, [](const auto&) { return RetainedExports(); }, result));
    omissions_ = result.omissions;
    sources.clear();
    log_.ReplaceLeader(writer_);
    log_.StopNode("damaged");
    CopyLogToNode("damaged");
    const TestNode& node = log_.StartNode("damaged");
    EXPECT_TRUE(TestLog::WaitForNode(node, *writer_));
    EXPECT_TRUE(node.subscriber.IsBlocked(7));
    return ReplayPrices(*node.follower);
  }
};

TEST_F(DamagedCopyTest, LaterEntriesSurviveAForkAndAreMerged) {
  log_.ReplaceLeader(writer_);
  for (int price = 0; price <= 9; ++price) WritePrice("e", price);
  const TestNode& node = log_.StartNode("damaged");
  ASSERT_TRUE(WaitUntil([&] { return node.follower->GetStatus()->is_diverged; }));
  log_.StopNode("damaged");
  EXPECT_THAT(RestoreWith({"damaged"}), ElementsAre(Pair("a", 1), Pair("d", 1), Pair("e", 9)));
  EXPECT_THAT(omissions_, ElementsAre(testing::HasSubstr("the entry at lost position 3,"),
                                      testing::HasSubstr("the entry at lost position 4,")));
}

TEST_F(DamagedCopyTest, AnotherNodeFillsAPartOfTheGap) {
  EXPECT_THAT(RestoreWith({"damaged", "b"}),
              ElementsAre(Pair("a", 1), Pair("b", 1), Pair("d", 1), Pair("e", 1)));
  EXPECT_THAT(omissions_, ElementsAre(testing::HasSubstr("the entry at lost position 4,")));
}

TEST_F(DamagedCopyTest, AnotherNodeFillsTheGap) {
  EXPECT_THAT(RestoreWith({"damaged", "c"}), testing::SizeIs(5));
  EXPECT_THAT(omissions_, testing::IsEmpty());
  EXPECT_THAT(writer_->GetState()->history().merged_forks(), testing::IsEmpty());
}

TEST_F(LogRestoreTest, VectorOfASpaceThatNowHasOtherProbesIsNamedAndLeftOut) {
  const auto create_space = [&](float slope) {
    internal::LogCommands commands;
    internal::Space& space = *commands.add_spaces();
    space.set_name("b");
    space.set_dimension(2);
    for (int i = 1; i <= 16; ++i)
      space.add_probe_values(i % 2 == 0 ? 1 : slope * static_cast<float>(i));
    EXPECT_OK(writer_->AppendCommands(commands));
    return space;
  };
  log_.SaveBackup();
  v1::WriteRequest request = ParseWrite(R"(probes { space: "b" }
      changes { add_vector { id: "y" vector { space: "b" values: [1, 2] } } })");
  *request.mutable_probes(0)->mutable_values() = create_space(1).probe_values();
  ASSERT_THAT(writer_->AppendWrite(request).value().errors(), testing::IsEmpty());
  WritePrice("x", 1);
  CopyLogToNode("a");
  LoseEntriesSinceBackup();
  log_.ReplaceLeader(writer_);
  create_space(-1);
  RestoreFrom(log_.StartNode("a"));
  EXPECT_THAT(omissions_, testing::Contains(testing::HasSubstr(R"(add_vector of item "y")")));
  EXPECT_OK(writer_->ReplayChanges(0, [](uint64_t, int64_t, const v1::Change& change) {
    EXPECT_FALSE(change.has_add_vector());
    return absl::OkStatus();
  }));
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 1)));
}

TEST_F(LogRestoreTest, EntriesAfterAGapThatNoSourceFillsAreReported) {
  for (const int64_t price : {1, 2}) WritePrice("x", price);
  std::filesystem::remove(log_.directory.GetPath(GetClusterPrefix("shop/1") + GetEntryKey(2)));
  RestoreResult result;
  ASSERT_OK(RestoreLog(log_.MakeOptions(), {}, nullptr, result));
  EXPECT_THAT(result.warnings, ElementsAre(testing::HasSubstr("the log ends at position 1")));
}

TEST_F(LogRestoreTest, EntryBeyondAGapOfAnyLengthIsReported) {
  // Without a checkpoint, every reader lists the entries.
  log_.ReplaceLeader(writer_, /*checkpoint_entry_count=*/5);
  while (writer_->GetState()->history().checkpoint_position() == 0) WritePrice("x", 1);
  log_.ReplaceLeader(writer_);
  const std::string warning =
      fmt::format("the log ends at position {},", writer_->GetState()->history().end().position());
  const std::string prefix = GetClusterPrefix("shop/1");
  const std::string key = GetEntryKey(1'000'003);
  ASSERT_OK(log_.store.PutObject(prefix + key, "entry", store::PutMode::kIfAbsent));
  RestoreResult result;
  ASSERT_OK(RestoreLog(log_.MakeOptions(), {}, nullptr, result));
  EXPECT_THAT(result.warnings, ElementsAre(testing::HasSubstr(warning)));
  EXPECT_FALSE(log_.store.GetObjectInfo(prefix + key).ok());
  EXPECT_OK(log_.store.GetObjectInfo(prefix + std::string(kOrphanPrefix) + key));
}

TEST_F(LogRestoreTest, WriterNoticesAGapBeforeItsLastEntries) {
  for (int price = 1; price <= 5; ++price) WritePrice("x", price);
  const TestNode& node = log_.StartNode("a");
  ASSERT_TRUE(TestLog::WaitForNode(node, *writer_));
  std::filesystem::remove(log_.directory.GetPath(GetClusterPrefix("shop/1") + GetEntryKey(2)));
  ASSERT_TRUE(WaitUntil([&] { return absl::IsDataLoss(writer_->GetHealth()); }));
  EXPECT_FALSE(writer_->AppendWrite(MakePriceWrite("x", 6)).ok());
  RestoreFrom(node);
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 5)));
}

TEST_F(LogRestoreTest, CorruptEntryIsRepairedFromANode) {
  WritePrice("x", 1);
  WritePrice("y", 2);
  const TestNode& node = log_.StartNode("a");
  ASSERT_TRUE(TestLog::WaitForNode(node, *writer_));
  std::filesystem::resize_file(log_.directory.GetPath(GetClusterPrefix("shop/1") + GetEntryKey(2)),
                               40);
  EXPECT_THAT(LogWriter::Open(log_.MakeOptions()),
              HasError(absl::StatusCode::kDataLoss, "is corrupt"));
  RestoreFrom(node);
  EXPECT_THAT(ReplayPrices(*writer_), ElementsAre(Pair("x", 1), Pair("y", 2)));
}

}  // namespace
}  // namespace lockstep::change_log

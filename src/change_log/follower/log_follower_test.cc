#include "change_log/follower/log_follower.h"

#include "change_log/testing/test_log.h"
#include "common/testing/assertions.h"

namespace lockstep::change_log {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(LogFollowerTest, EntriesReachATreeOfNodesAndSurviveTheLossOfAParent) {
  TestLog log;
  const auto writer = log.StartLeader();
  std::vector<TestNode*> nodes;
  for (char name = 'a'; name <= 't'; ++name) nodes.push_back(&log.StartNode({name}));
  ASSERT_OK(writer->AppendCommands(MakeTakedown(1)));
  for (const TestNode* node : nodes) ASSERT_TRUE(TestLog::WaitForNode(*node, *writer));
  log.StopNode("a");
  ASSERT_OK(writer->AppendWrite(MakePriceWrite("x", 5)));
  log.store.is_down = true;
  for (TestNode* node : std::span(nodes).subspan(1)) {
    ASSERT_TRUE(TestLog::WaitForNode(*node, *writer));
    EXPECT_TRUE(node->subscriber.IsBlocked(1));
    EXPECT_THAT(ReplayPrices(*node->follower), ElementsAre(Pair("x", 5)));
  }
}

TEST(LogFollowerTest, EmptyDiskCatchesUpFromTheStoreOrFromANode) {
  TestLog log;
  auto writer = log.StartLeader(/*checkpoint_entry_count=*/5);
  ASSERT_OK(writer->AppendCommands(MakeTakedown(1)));
  for (int price = 1; writer->GetState()->history().checkpoint_position() == 0; ++price) {
    ASSERT_OK(writer->AppendWrite(MakePriceWrite("x", price)));
  }
  log.ReplaceLeader(writer);
  ASSERT_OK(writer->AppendWrite(MakePriceWrite("y", 7)));
  const auto prices = ReplayPrices(*writer);
  log.CollectGarbage();
  log.StopLeader();
  TestNode& first = log.StartNode("a");
  ASSERT_TRUE(TestLog::WaitForNode(first, *writer));
  ASSERT_TRUE(WaitUntil([&] {
    return first.disk
        ->GetObjectInfo(GetClusterPrefix("shop/1") +
                        GetEntryKey(writer->GetState()->history().end().position()))
        .ok();
  }));
  log.store.is_down = true;
  TestNode& second = log.StartNode("b");
  ASSERT_TRUE(TestLog::WaitForNode(second, *writer));
  for (TestNode* node : {&first, &second}) {
    EXPECT_TRUE(node->subscriber.IsBlocked(1));
    EXPECT_EQ(ReplayPrices(*node->follower), prices);
  }
}

TEST(LogFollowerTest, EmptyDiskReplaysFromANodeThatLacksTheAnnouncedCheckpoint) {
  TestLog log;
  auto writer = log.StartLeader(/*checkpoint_entry_count=*/5);
  const TestNode& first = log.StartNode("a");
  for (int price = 1; writer->GetState()->history().checkpoint_position() == 0; ++price) {
    ASSERT_OK(writer->AppendWrite(MakePriceWrite("x", price)));
    ASSERT_TRUE(TestLog::WaitForNode(first, *writer));
  }
  ASSERT_TRUE(TestLog::WaitForNode(first, *writer));
  const auto prices = ReplayPrices(*writer);
  log.store.is_down = true;
  log.StopLeader();
  const TestNode& second = log.StartNode("b");
  ASSERT_TRUE(TestLog::WaitForNode(second, *writer));
  EXPECT_EQ(ReplayPrices(*second.follower), prices);
}

TEST(LogFollowerTest, RestartedNodeAnswersOnlyAfterAConfirmation) {
  TestLog log;
  const auto writer = log.StartLeader();
  ASSERT_TRUE(TestLog::WaitForNode(log.StartNode("a"), *writer));
  log.StopNode("a");
  ASSERT_OK(writer->AppendCommands(MakeTakedown(1)));
  log.StopLeader();
  log.store.is_down = true;
  const int read_count = log.store.read_count;
  const TestNode& node = log.StartNode("a");
  ASSERT_TRUE(WaitUntil([&] { return log.store.read_count > read_count + 5; }));
  EXPECT_EQ(node.follower->GetStatus()->history.end().position(), 1);
  EXPECT_FALSE(node.follower->GetStatus()->CanAnswer());
  log.store.is_down = false;
  ASSERT_TRUE(TestLog::WaitForNode(node, *writer));
  EXPECT_TRUE(node.subscriber.IsBlocked(1));
}

TEST(LogFollowerTest, EntryLargerThanAResponseIsReadByItsKey) {
  TestLog log;
  const auto writer = log.StartLeader();
  const TestNode& node = log.StartNode("a");
  ASSERT_TRUE(TestLog::WaitForNode(node, *writer));
  internal::LogCommands commands = MakeTakedown(0);
  for (uint64_t id = 1; id <= 400'000; ++id) commands.mutable_takedowns(0)->add_added_ids(id);
  ASSERT_OK(writer->AppendCommands(commands));
  ASSERT_TRUE(TestLog::WaitForNode(node, *writer));
  EXPECT_TRUE(node.subscriber.IsBlocked(400'000));
}

TEST(LogFollowerTest, ConfirmationTimeIsThatOfTheLastEndAtOrBeforeThePosition) {
  const TimePoint start;
  const FollowerStatus status{.confirmations = {{5, start}, {9, start + Duration(1)}}};
  EXPECT_EQ(status.FindConfirmationTime(4), std::nullopt);
  EXPECT_EQ(status.FindConfirmationTime(8), start);
  EXPECT_EQ(status.FindConfirmationTime(12), start + Duration(1));
}

}  // namespace
}  // namespace lockstep::change_log

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;

class RetentionTest : public RolloutFixture {
 protected:
  RetentionTest() {
    cluster_.StepWallClock(1000h);
    EXPECT_OK(cluster_.CompleteRollout(MakeCandidate("v1", "a", MakeEvenSizes(12))));
  }

  // The previous version is in use throughout.
  void RollOutWithMaxRetain(std::chrono::milliseconds max_retain) {
    cluster_.routers.at("router-0").fallback_idle_seconds = 0;
    v1::RolloutOptions options;
    options.set_max_retain_ms(max_retain.count());
    RunRollout(second_, options);
  }

  const Candidate second_ = MakeCandidate("v2", "b", MakeEvenSizes(12));
};

TEST_F(RetentionTest, IgnoresStepsOfTheWallClock) {
  RollOutWithMaxRetain(1h);
  cluster_.StepWallClock(2h);
  cluster_.AdvanceTime(59min);
  EXPECT_TRUE(HasPrevious(GetTable()));
  cluster_.StepWallClock(-24h);
  cluster_.AdvanceTime(1min);
  EXPECT_FALSE(HasPrevious(GetTable()));
}

TEST_F(RetentionTest, NewLeaderContinuesTheTimer) {
  RollOutWithMaxRetain(1h);
  cluster_.AdvanceTime(50min);
  cluster_.ReplaceLeader();
  cluster_.StepWallClock(2h);
  cluster_.AdvanceTime(9min);
  EXPECT_TRUE(HasPrevious(GetTable()));
  cluster_.AdvanceTime(1min);
  EXPECT_FALSE(HasPrevious(GetTable()));
}

TEST_F(RetentionTest, RetentionWithoutACheckpointStartsFromTheWallClock) {
  RollOutWithMaxRetain(1h);
  cluster_.StepWallClock(50min);
  RunCommand([](TableUpdate& update) {
    internal::Retention& retention = *update.GetMutableState().mutable_retentions(0);
    retention.clear_checkpoint_time_ms();
    retention.clear_checkpoint_table_number();
    retention.clear_start_table_number();
    return MakeResponse(0);
  });
  cluster_.AdvanceTime(9min);
  EXPECT_TRUE(HasPrevious(GetTable()));
  cluster_.AdvanceTime(1min);
  EXPECT_FALSE(HasPrevious(GetTable()));
}

TEST_F(RetentionTest, VersionIsNotIdleWhileItsReplicasLoadAfterARestart) {
  RunRollout(second_);
  for (auto& [name, node] : cluster_.nodes) {
    node.warm_digests.clear();
    node.stalled = true;
  }
  cluster_.AdvanceTime(5min);
  for (auto& [name, node] : cluster_.nodes) node.stalled = false;
  cluster_.AdvanceTime(9s);
  EXPECT_TRUE(HasPrevious(GetTable()));
  cluster_.AdvanceTime(1s);
  EXPECT_FALSE(HasPrevious(GetTable()));
}

TEST_F(RetentionTest, VersionWithALostShardBecomesIdle) {
  RunRollout(second_);
  const std::string digest = GetPrevious(GetTable()).segments(0).digest();
  cluster_.corrupt_digests.insert(digest);
  for (auto& [name, node] : cluster_.nodes) node.warm_digests.erase(digest);
  cluster_.AdvanceTime(5min);
  EXPECT_FALSE(HasPrevious(GetTable()));
}

TEST_F(RetentionTest, FrequentWritesDoNotKeepAnUnusedVersion) {
  v1::RolloutOptions options;
  options.set_retain_ms(0);
  RunRollout(second_, options);
  for (int step = 0; step < 3; ++step) {
    EXPECT_TRUE(HasPrevious(GetTable()));
    cluster_.AppendLogEntry();
    cluster_.AdvanceTime(4s);
  }
  EXPECT_FALSE(HasPrevious(GetTable()));
}

}  // namespace
}  // namespace lockstep::controller

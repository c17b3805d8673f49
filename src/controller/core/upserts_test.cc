#include "controller/core/upserts.h"

#include "common/testing/assertions.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;
using ::testing::Contains;
using ::testing::HasSubstr;

class UpsertsTest : public RolloutFixture {
 protected:
  UpsertsTest() { EXPECT_OK(cluster_.CompleteRollout(first_)); }

  std::string GetActiveName() const { return GetTable().active().name(); }

  const Candidate first_ = MakeCandidate("v1", "a", MakeEvenSizes(48));
  const Candidate second_ = MakeCandidate("v2", "b", MakeEvenSizes(48));
};

TEST_F(UpsertsTest, MovesNoReplicaAndIsRolledBackInOneWrite) {
  cluster_.RationMemory(1.05);
  RunRollout(MakeUpsert("u1", first_));
  EXPECT_EQ(GetActiveName(), "u1");
  EXPECT_EQ(cluster_.CountLoads(), 0);
  ASSERT_OK(cluster_.ApplyCommand(StartRollback));
  EXPECT_EQ(GetActiveName(), "v1");
}

TEST_F(UpsertsTest, MergedShardStaysOnItsNodes) {
  cluster_.RationMemory(1.3);
  const auto holders = cluster_.ListHolders(first_.version);
  ASSERT_OK(cluster_.CompleteRollout(MakeUpsert("u1", first_, {0, 1, 2})));
  EXPECT_EQ(cluster_.ListHolders(GetTable().active()), holders);
  EXPECT_EQ(cluster_.CountLoads(), 9);
}

TEST_F(UpsertsTest, MergedShardsLoadInOneWave) {
  const v1::RolloutPlan plan = cluster_.PredictWaves(MakeUpsert("u1", first_, {0, 1, 2})).value();
  ASSERT_EQ(plan.waves_size(), 1);
  EXPECT_EQ(plan.waves(0).loaded_replica_count(), 9);
}

TEST_F(UpsertsTest, RefusesDeltasThatDoNotFit) {
  cluster_.RationMemory(1.05);
  const auto result = cluster_.BeginRollout(MakeUpsert("u1", first_, {}, 0.1));
  EXPECT_EQ(result.status().code(), StatusCode::kResourceExhausted);
  EXPECT_THAT(std::string(result.status().message()), HasSubstr("shortfall"));
}

TEST_F(UpsertsTest, AdmitsDeltasThatFitOnceThoseThatTheyReplaceAreFreed) {
  cluster_.RationMemory(1.25);
  const Candidate first_upsert = MakeUpsert("u1", first_, {}, 0.15);
  RunRollout(first_upsert);
  Candidate replacing = MakeUpsert("u2", first_upsert, {}, 0.15);
  for (auto& segment : *replacing.version.mutable_segments())
    segment.mutable_deltas()->DeleteSubrange(0, 1);
  ASSERT_OK(cluster_.CompleteRollout(replacing));
  EXPECT_EQ(cluster_.fewest_active_replicas, 2);
  EXPECT_EQ(cluster_.GetStatus().active().min_serving_replica_count(), 3);
}

TEST_F(UpsertsTest, EvictsOnlyExtraReplicasOfAHeldVersion) {
  cluster_.RationMemory(1.6);
  RunRollout(second_, MakeHoldOptions());
  Candidate upsert = first_;
  for (uint32_t step = 0; step < 6; ++step) {
    upsert = MakeUpsert(fmt::format("u{}", step), upsert, {step});
    RunRollout(upsert);
    ASSERT_EQ(GetActiveName(), upsert.version.name());
  }
  EXPECT_GE(cluster_.fewest_active_replicas, 2);
  EXPECT_GE(cluster_.GetStatus().next().min_serving_replica_count(), 2);
  RunCommand(ReleaseHold);
  EXPECT_EQ(GetActiveName(), "v2");
  EXPECT_EQ(GetTable().previous().name(), "u5");
  EXPECT_FALSE(GetTable().has_previous_upsert());
}

TEST_F(UpsertsTest, DoesNotWaitForAStalledWave) {
  cluster_.GetNode(0).stalled = true;
  RunRollout(second_);
  RunRollout(MakeUpsert("u1", first_));
  EXPECT_EQ(GetActiveName(), "u1");
  EXPECT_EQ(cluster_.GetRollout().version(), "v2");
}

TEST_F(UpsertsTest, IsRejectedWhenItsBaseIsReplaced) {
  RunRollout(second_, MakeHoldOptions());
  RunRollout(MakeUpsert("u1", first_), MakeHoldOptions());
  EXPECT_EQ(cluster_.ApplyCommand(ReleaseHold).status().code(), StatusCode::kFailedPrecondition);
  RunCommand([](TableUpdate& update) { return ReleaseHoldOf(update, "v2"); });
  EXPECT_EQ(GetActiveName(), "v2");
  EXPECT_EQ(cluster_.GetStatus().upsert_rollout().phase(), v1::ROLLOUT_PHASE_REJECTED);
  EXPECT_FALSE(GetTable().has_next_upsert());
}

TEST_F(UpsertsTest, ExcludesARefreshOfTheSameBase) {
  const Candidate refresh = MakeRefresh("r1", first_, {0});
  const Candidate upsert = MakeUpsert("u1", first_);
  for (const auto& [held, other] : {std::pair(refresh, upsert), std::pair(upsert, refresh)}) {
    RunRollout(held, MakeHoldOptions());
    EXPECT_EQ(cluster_.BeginRollout(other).status().code(), StatusCode::kAborted);
    RunCommand(AbortRollout);
  }
}

TEST_F(UpsertsTest, KeepsThePreviousUpsertUntilItsQueriesFinish) {
  const Candidate upsert = MakeUpsert("u1", first_);
  cluster_.routers.at("router-1").has_pinned_queries = true;
  RunRollout(upsert);
  RunRollout(MakeUpsert("u2", upsert));
  EXPECT_EQ(GetTable().previous_upsert().name(), "v1");
  cluster_.routers.at("router-1").has_pinned_queries = false;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActiveName(), "u2");
}

TEST_F(UpsertsTest, ManyUpsertsKeepTheFullRollbackAndItsHistory) {
  RunRollout(second_);
  Candidate upsert = second_;
  for (int step = 0; step < 40; ++step) {
    upsert = MakeUpsert(fmt::format("u{}", step), second_);
    upsert.version.set_base_manifest_digest(GetTable().active().manifest().digest());
    upsert.base_manifest_digest = upsert.version.base_manifest_digest();
    RunRollout(upsert);
  }
  EXPECT_EQ(GetTable().previous().name(), "v1");
  EXPECT_EQ(cluster_.GetStatus().history(1).version(), "v2");
  cluster_.AdvanceTime(1h);
  EXPECT_THAT(ListStoreReferences(GetTable()).versions(), Contains("v1"));
  EXPECT_THAT(ListStoreReferences(GetTable()).versions(), Contains("u38"));
  const auto roll_back = [](TableUpdate& update) { return StartRollbackPastUpserts(update, ""); };
  for (int repeat = 0; repeat < 2; ++repeat) {
    RunCommand(roll_back);
    EXPECT_EQ(GetActiveName(), "v1");
  }
}

}  // namespace
}  // namespace lockstep::controller

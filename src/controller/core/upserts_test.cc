#include "controller/core/upserts.h"

#include "common/testing/assertions.h"
#include "controller/core/assignments.h"
#include "controller/planner/release.h"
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

TEST_F(UpsertsTest, DoesNotWaitForOneLaggingNode) {
  cluster_.GetNode(0).loads_deltas = cluster_.GetNode(1).loads_deltas = false;
  RunRollout(MakeUpsert("u1", first_));
  cluster_.AdvanceTime(1min);
  cluster_.GetNode(1).loads_deltas = true;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActiveName(), "v1");
  cluster_.AdvanceTime(11s);
  EXPECT_EQ(GetActiveName(), "u1");
}

TEST_F(UpsertsTest, DoesNotWaitForTheRouterOfALaggingServer) {
  cluster_.GetNode(0).loads_deltas = false;
  cluster_.routers["node-0"].prepares_versions = false;
  cluster_.routers["node-1"].prepares_versions = false;
  RunRollout(MakeUpsert("u1", first_));
  cluster_.AdvanceTime(1min);
  EXPECT_EQ(GetActiveName(), "v1");
  cluster_.routers["node-1"].prepares_versions = true;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActiveName(), "u1");
}

TEST_F(UpsertsTest, WaitsForALaggingNodeThatThePeakNeeds) {
  for (auto& [name, node] : cluster_.nodes) node.busy_thread_count = 0.95;
  cluster_.routers.at("router-0").query_qps = 1000;
  cluster_.AdvanceTime(1min);
  cluster_.GetNode(0).loads_deltas = false;
  RunRollout(MakeUpsert("u1", first_));
  cluster_.AdvanceTime(1min);
  EXPECT_EQ(GetActiveName(), "v1");
  cluster_.GetNode(0).loads_deltas = true;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActiveName(), "u1");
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

TEST_F(UpsertsTest, RunsWhileAHeldVersionLacksTheMemoryOfALostZone) {
  cluster_.RationMemory(1.7);
  RunRollout(second_, MakeHoldOptions());
  const auto nodes = GetTable().nodes();
  for (const internal::NodeEntry& node : nodes) {
    if (node.zone() == nodes[0].zone()) cluster_.nodes.at(node.name()).live = false;
  }
  cluster_.AdvanceTime(CoreOptions().repair_grace_period);
  ASSERT_LT(cluster_.GetStatus().next().min_serving_replica_count(), 2);
  const Candidate upsert = MakeUpsert("u1", first_);
  for (const Candidate& candidate : {upsert, MakeUpsert("u2", upsert, {0, 1, 2})}) {
    RunRollout(candidate);
    ASSERT_EQ(GetActiveName(), candidate.version.name());
  }
  for (auto& [name, node] : cluster_.nodes) node.live = true;
  RunCommand(ReleaseHold);
  EXPECT_EQ(GetActiveName(), "v2");
}

TEST_F(UpsertsTest, PlanHasNoWaveOfAHeldVersion) {
  cluster_.RationMemory(1.7);
  RunRollout(second_, MakeHoldOptions());
  EXPECT_EQ(cluster_.PredictWaves(MakeUpsert("u1", first_)).value().waves_size(), 0);
  EXPECT_EQ(cluster_.PredictWaves(MakeUpsert("u1", first_, {0})).value().waves_size(), 1);
}

TEST_F(UpsertsTest, StaleBaseIsNotBusyBesideAHeldVersion) {
  RunRollout(second_, MakeHoldOptions());
  RunRollout(MakeUpsert("u1", first_));
  EXPECT_THAT(cluster_.BeginRollout(MakeUpsert("stale", first_)),
              HasError(StatusCode::kFailedPrecondition, "rebuild it"));
}

TEST_F(UpsertsTest, DeltaOfTwoSegmentsCountsForBoth) {
  Candidate upsert = MakeUpsert("u1", first_, {}, 0.1);
  for (auto& segment : *upsert.version.mutable_segments())
    segment.mutable_deltas(0)->set_digest("shared");
  RunCommand([&](TableUpdate& update) {
    TableUpdate staged = update;
    *staged.table.mutable_next_upsert() = upsert.version;
    const Placement placement = ReadPlacement(staged);
    EXPECT_GT(placement.GetSize(1), upsert.version.segments(1).size_bytes());
    return 0;
  });
}

TEST_F(UpsertsTest, MovesAReplicaFromANodeThatCanEvictNone) {
  internal::RoutingTable table;
  *table.mutable_active() = MakeUpsert("u1", first_).version;
  Placement placement({}, {{"a", 0, 150}, {"b", 1, 300}, {"c", 2, 100}, {"d", 0, 100}},
                      std::vector<PlacementSegment>(3, {.size_bytes = 100, .in_active = true}));
  for (const auto& [segment, node] : std::vector<std::pair<SegmentIndex, NodeIndex>>{
           {0, 0}, {0, 1}, {1, 0}, {1, 1}, {2, 1}, {2, 2}, {2, 3}}) {
    placement.AddReplica(segment, {node, ReplicaStatus::kWarm});
  }
  ASSERT_OK(EvictForDeltas(table, placement));
  EXPECT_FALSE(placement.HasFreeBytes(0, 0));
  placement = FinishLoads(placement);
  ReleaseReplicas(placement);
  EXPECT_TRUE(placement.HasFreeBytes(0, 0));
  for (const SegmentIndex segment : {0, 1, 2}) EXPECT_EQ(placement.CountServing(segment), 2);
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

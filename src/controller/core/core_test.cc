#include "controller/core/core.h"

#include <bit>

#include "cluster/etcd/table_codec.h"
#include "cluster/testing/default_alias.h"
#include "common/digest.h"
#include "common/testing/assertions.h"
#include "controller/core/membership.h"
#include "controller/core/versions.h"
#include "controller/testing/rollout_fixture.h"
#include "manifest/manifest.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::SizeIs;

Candidate MakeVersion(const std::string& name, const std::string& space) {
  return MakeCandidate(name, space, MakeEvenSizes(12));
}

class CoreTest : public RolloutFixture {
 protected:
  CoreTest() {
    EXPECT_OK(cluster_.CompleteRollout(first_));
    cluster_.RationMemory(3);
  }

  v1::RolloutPhase GetPhase() const { return cluster_.GetRollout().phase(); }
  TestRouter& GetRouter() { return cluster_.routers.at("router-1"); }

  const Candidate first_ = MakeVersion("v1", "a");
  const Candidate second_ = MakeVersion("v2", "b");
};

TEST_F(CoreTest, WritesNothingWhileNothingChanges) {
  cluster_.AdvanceTime(48h);
  cluster_.ReplaceLeader();
  cluster_.AdvanceTime(1h);
  EXPECT_EQ(cluster_.write_count, 0);
}

TEST_F(CoreTest, HoldStopsAtStagedUntilActivate) {
  RunRollout(second_, MakeHoldOptions());
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_STAGED);
  EXPECT_EQ(GetTable().epoch(), 1);
  EXPECT_THAT(cluster_.BeginRollout(MakeVersion("v3", "c")), HasError(StatusCode::kAborted, "v2"));
  RunCommand(MakeActivateCommand("v2"));
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ACTIVE);
  EXPECT_EQ(GetActive(GetTable()).activation_epoch(), 2);
  EXPECT_EQ(GetPrevious(GetTable()).activation_epoch(), 1);
  EXPECT_THAT(cluster_.ApplyCommand(MakeAbortCommand("v2")),
              HasError(StatusCode::kFailedPrecondition, "rollback"));
}

TEST_F(CoreTest, RepeatedRolloutJoinsTheOneInProgress) {
  const absl::StatusOr<uint64_t> rollout_id = cluster_.BeginRollout(second_, MakeHoldOptions());
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.BeginRollout(second_), rollout_id);
  EXPECT_EQ(GetTable().epoch(), 2);
}

TEST_F(CoreTest, ActivationWaitsForReplicasThatRestartedAfterStaging) {
  RunRollout(second_, MakeHoldOptions());
  cluster_.GetNode(0).warm_digests.clear();
  cluster_.GetNode(0).stalled = true;
  RunCommand(MakeActivateCommand("v2"));
  EXPECT_EQ(GetTable().epoch(), 1);
  for (const auto& assignment : cluster::FindNode(GetTable(), "node-0")->assignments()) {
    EXPECT_FALSE(assignment.routable());
  }
  cluster_.GetNode(0).stalled = false;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ACTIVE);
}

TEST_F(CoreTest, ActivationWaitsForPreparedRouters) {
  GetRouter().prepares_versions = false;
  RunRollout(second_);
  EXPECT_EQ(GetTable().epoch(), 1);
  EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("router-1"));
}

TEST_F(CoreTest, RouterThatDoesNotConfirmLosesItsLeaseBeforeActiveIsReported) {
  RunRollout(second_, MakeHoldOptions());
  GetRouter().stalled = true;
  RunCommand(MakeActivateCommand("v2"));
  cluster_.AdvanceTime(4s);
  EXPECT_EQ(GetTable().epoch(), 2);
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_STAGED);
  cluster_.AdvanceTime(1s);
  EXPECT_FALSE(cluster_.routers.contains("router-1"));
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ACTIVE);
}

TEST_F(CoreTest, UnloadWaitsForPinnedQueriesUntilTheDrainTimeout) {
  RunRollout(second_);
  GetRouter().has_pinned_queries = true;
  RunCommand(RetireNow);
  EXPECT_THAT(cluster_.GetNode(0).warm_digests, SizeIs(12));
  EXPECT_EQ(cluster_.GetRollout().waiting_for(), "replicas to drain");
  // The longest timeout of a call.
  cluster_.AdvanceTime(5min);
  EXPECT_THAT(cluster_.GetNode(0).warm_digests, SizeIs(12));
  cluster_.AdvanceTime(CoreOptions().drain_timeout - 5min);
  EXPECT_THAT(cluster_.GetNode(0).warm_digests, SizeIs(6));
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_COMPLETE);
}

TEST_F(CoreTest, DrainTimeoutPassesWhileTheTableKeepsChanging) {
  RunRollout(second_);
  GetRouter().has_pinned_queries = true;
  RunCommand(RetireNow);
  for (int minute = 0; minute < 6; ++minute) {
    EXPECT_THAT(GetTable().retired_versions(), SizeIs(1));
    cluster_.AdvanceTime(1min);
    RunCommand(RetireNow);
  }
  EXPECT_THAT(GetTable().retired_versions(), SizeIs(0));
  EXPECT_THAT(cluster_.GetNode(0).warm_digests, SizeIs(6));
}

TEST_F(CoreTest, RetiresAfterTheRetentionAndOnlyWhenIdle) {
  RunRollout(second_);
  cluster_.AdvanceTime(119s);
  EXPECT_TRUE(HasPrevious(GetTable()));
  GetRouter().fallback_idle_seconds = 9;
  cluster_.AdvanceTime(24h);
  EXPECT_TRUE(HasPrevious(GetTable()));
  EXPECT_THAT(cluster_.BeginRollout(MakeVersion("v3", "c")),
              HasError(StatusCode::kAborted, "in use"));
  GetRouter().fallback_idle_seconds = 10;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_COMPLETE);
}

TEST_F(CoreTest, KeepsAVersionThatOnlyRoutersWithoutALeaseUse) {
  RunRollout(second_);
  cluster_.routers.clear();
  cluster_.GetNode(3).idle_seconds = 0;
  cluster_.AdvanceTime(1h);
  EXPECT_TRUE(HasPrevious(GetTable()));
  cluster_.GetNode(3).idle_seconds = 10;
  cluster_.RunUntilStable();
  EXPECT_FALSE(HasPrevious(GetTable()));
}

TEST_F(CoreTest, ActivationThatNoProcessHasReceivedIsNotReported) {
  RunRollout(second_, MakeHoldOptions());
  ASSERT_OK(cluster_.ApplyCommand(MakeActivateCommand("v2")));
  cluster_.routers.clear();
  for (auto& [name, node] : cluster_.nodes) node.live = false;
  cluster_.AdvanceTime(1h);
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_STAGED);
  cluster_.GetNode(0).live = true;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ACTIVE);
}

TEST_F(CoreTest, IgnoresNodeReportsFromBeforeAnAdoptedTable) {
  const Reports& reports = cluster_.GetSnapshot().reports;
  EXPECT_THAT(SelectValidReports(reports, GetTable()).nodes, SizeIs(6));
  internal::RoutingTable adopted = GetTable();
  adopted.mutable_controller()->set_adoption_table_number(adopted.number() + 1);
  EXPECT_THAT(SelectValidReports(reports, adopted).nodes, SizeIs(0));
}

TEST_F(CoreTest, RefusesAVersionWhoseTableEtcdWouldRefuse) {
  EXPECT_THAT(cluster_.BeginRollout(MakeCandidate("v2", "b", MakeEvenSizes(5000))),
              HasError(StatusCode::kResourceExhausted, "fewer --shards"));
}

TEST_F(CoreTest, MaxRetainRetiresAVersionInUse) {
  v1::RolloutOptions options;
  options.set_max_retain_ms(5000);
  GetRouter().fallback_idle_seconds = 0;
  RunRollout(second_, options);
  cluster_.AdvanceTime(5s);
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_COMPLETE);
}

TEST_F(CoreTest, NewRolloutEndsTheRetentionAndNeverHoldsThreeVersions) {
  RunRollout(MakeVersion("v2", "a"));
  RunRollout(MakeVersion("v3", "a"));
  EXPECT_EQ(GetPrevious(GetTable()).name(), "v2");
  EXPECT_EQ(GetTable().controller().rollouts(1).phase(), v1::ROLLOUT_PHASE_COMPLETE);
  EXPECT_LT(cluster_.GetNode(0).peak_bytes, 13 * kTestSegmentBytes);
}

TEST_F(CoreTest, RollbackOfAResidentVersionIsOneWriteAndKeepsTheWithdrawnSpace) {
  RunRollout(second_);
  cluster_.write_count = 0;
  ASSERT_OK(cluster_.ApplyCommand(MakeRollbackFromCommand("v2")));
  EXPECT_EQ(cluster_.write_count, 1);
  EXPECT_EQ(GetTable().epoch(), 3);
  EXPECT_EQ(GetActive(GetTable()).name(), "v1");
  cluster_.AdvanceTime(24h);
  EXPECT_EQ(GetPrevious(GetTable()).name(), "v2");
  EXPECT_TRUE(cluster_.GetStatus().history(2).rollback());
}

TEST_F(CoreTest, RollbackOfARetiredVersionReturnsToTheSameNodes) {
  const auto holders = cluster_.ListHolders(first_.version);
  ASSERT_OK(cluster_.CompleteRollout(MakeCandidate("v2", "b", MakeSkewedSizes(12, 1.3, 7))));
  RunCommand(MakeRollbackFromCommand("v2"));
  EXPECT_EQ(GetActive(GetTable()).name(), "v1");
  EXPECT_EQ(cluster_.ListHolders(first_.version), holders);
}

TEST_F(CoreTest, AbortRestoresTheReplicaCount) {
  cluster_.RationMemory(1.4);
  RunRollout(second_, MakeHoldOptions());
  EXPECT_EQ(cluster_.fewest_active_replicas, 2);
  RunCommand(MakeAbortCommand("v2"));
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ABORTED);
  EXPECT_THAT(cluster_.ListHolders(first_.version), Each(SizeIs(3)));
  EXPECT_THAT(cluster_.ListHolders(second_.version), Each(SizeIs(0)));
}

TEST_F(CoreTest, FailedReplicaRejectsEachRolloutAndLeavesTheActiveVersion) {
  cluster_.corrupt_digests = {"v2/7", "v3/0"};
  RunRollout(second_);
  EXPECT_THAT(cluster_.GetRollout().reason(), HasSubstr("shard 7 failed"));
  RunRollout(MakeVersion("v3", "c"));
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_REJECTED);
  EXPECT_EQ(GetTable().epoch(), 1);
  EXPECT_EQ(cluster_.fewest_active_replicas, 3);
  EXPECT_THAT(cluster_.GetNode(0).warm_digests, SizeIs(6));
}

TEST_F(CoreTest, ForceOverridesAStaleBaseButNotAWrongSpace) {
  v1::RolloutOptions force;
  force.set_force(true);
  Candidate refresh = MakeRefresh("r1", second_, {0});
  RunRollout(refresh);
  EXPECT_THAT(cluster_.GetRollout().reason(), HasSubstr("not the active version"));
  refresh.content_check = absl::FailedPreconditionError("the vectors differ");
  RunRollout(refresh, force);
  EXPECT_EQ(cluster_.GetRollout().reason(), "the vectors differ");
  refresh.content_check = absl::OkStatus();
  RunRollout(refresh, force);
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ACTIVE);
}

TEST_F(CoreTest, CapacityGateUsesThePeakOfTheLast24Hours) {
  cluster_.cpu_seconds_per_shard_query = {{"v1", 1e-4}, {"v2", 1e-3}};
  GetRouter().query_qps = 1000;
  cluster_.RunUntilStable();
  GetRouter().query_qps = 0;
  cluster_.AdvanceTime(23h);
  RunRollout(second_);
  EXPECT_THAT(cluster_.GetRollout().reason(), HasSubstr("peak of 1000 QPS"));
  cluster_.AdvanceTime(2h);
  RunRollout(second_);
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ACTIVE);
}

TEST_F(CoreTest, CapacityGatePassesAnEqualCostAndAForcedRollout) {
  cluster_.cpu_seconds_per_shard_query = {{"v1", 1e-3}, {"v2", 1.2e-3}, {"v3", 1}};
  GetRouter().query_qps = 1e6;
  EXPECT_OK(cluster_.CompleteRollout(second_));
  v1::RolloutOptions force;
  force.set_force(true);
  RunRollout(MakeVersion("v3", "c"), force);
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ACTIVE);
}

// Rolls out a version after an overload of six nodes. Bit i of `node_mask` gives node i the
// `cost_factors`. Returns the phase in which the rollout settles.
v1::RolloutPhase RollOutAfterOverload(uint32_t node_mask,
                                      const std::map<std::string, double>& cost_factors) {
  TestCluster cluster(6);
  cluster.cpu_seconds_per_shard_query = {{"v1", 1e-3}, {"v2", 1e-3}};
  for (uint32_t index = 0; index < 6; ++index) {
    if ((node_mask >> index) % 2 == 1) cluster.GetNode(index).cost_factors = cost_factors;
  }
  cluster.routers.at("router-0").query_qps = 1e6;
  EXPECT_OK(cluster.CompleteRollout(MakeVersion("v1", "a")));
  cluster.routers.at("router-0").query_qps = 100;
  EXPECT_OK(cluster.BeginRollout(MakeVersion("v2", "b")));
  cluster.RunUntilStable();
  return cluster.GetRollout().phase();
}

TEST(CapacityGateTest, PassesAVersionThatCostsNoMoreWhicheverNodesAreSlow) {
  for (uint32_t node_mask = 0; node_mask < 64; ++node_mask) {
    for (const double next_factor : {5.0, 2.5}) {
      EXPECT_EQ(RollOutAfterOverload(node_mask, {{"v1", 5}, {"v2", next_factor}}),
                v1::ROLLOUT_PHASE_ACTIVE)
          << "node_mask " << node_mask;
    }
  }
}

TEST(CapacityGateTest, RejectsOnlyIfMostNodesMeasureAHigherCost) {
  for (uint32_t node_mask = 0; node_mask < 64; ++node_mask) {
    EXPECT_EQ(RollOutAfterOverload(node_mask, {{"v2", 5}}),
              std::popcount(node_mask) > 3 ? v1::ROLLOUT_PHASE_REJECTED : v1::ROLLOUT_PHASE_ACTIVE)
        << "node_mask " << node_mask;
  }
}

TEST(CapacityGateTest, RejectsAVersionOnAMinorityOfNodesThatLackTheActiveOne) {
  TestCluster cluster(24);
  cluster.cpu_seconds_per_shard_query = {{"v1", 1e-3}, {"v2", 1e-2}};
  cluster.routers.at("router-0").query_qps = 1e6;
  ASSERT_OK(cluster.CompleteRollout(MakeCandidate("v1", "a", MakeEvenSizes(2))));
  ASSERT_OK(cluster.BeginRollout(MakeCandidate("v2", "b", MakeEvenSizes(2))));
  cluster.RunUntilStable();
  EXPECT_THAT(cluster.GetRollout().reason(), HasSubstr("10.0x the active version"));
  EXPECT_EQ(cluster.GetTable().epoch(), 1);
}

TEST_F(CoreTest, NodesMissingInTwoZonesStopActivation) {
  RunRollout(second_, MakeHoldOptions());
  cluster_.GetNode(0).live = cluster_.GetNode(4).live = false;
  RunCommand(MakeActivateCommand("v2"));
  cluster_.AdvanceTime(1h);
  EXPECT_EQ(GetTable().epoch(), 1);
  EXPECT_THAT(cluster_.GetRollout().waiting_for(), HasSubstr("node-0, node-4"));
  RunCommand([](TableUpdate& update) { return RemoveNode(update, "node-0"); });
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_ACTIVE);
}

TEST_F(CoreTest, ExpiryOfEveryLeaseUnloadsNothing) {
  RunRollout(second_);
  const uint64_t load_count = cluster_.CountLoads();
  cluster_.routers.clear();
  for (auto& [name, node] : cluster_.nodes) node.live = false;
  cluster_.AdvanceTime(1h);
  EXPECT_TRUE(HasPrevious(GetTable()));
  for (const internal::NodeEntry& node : GetTable().nodes()) {
    EXPECT_TRUE(node.suspect());
    EXPECT_EQ(std::ranges::count_if(node.assignments(), &internal::Assignment::routable), 12);
  }
  for (auto& [name, node] : cluster_.nodes) {
    node.live = true;
    cluster_.RunStep();
  }
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.CountLoads(), load_count);
}

TEST_F(CoreTest, RetryOfACommandActsOnce) {
  RunRollout(second_);
  v1::CommandHeader header;
  header.set_request_id("rollback");
  header.set_expected_epoch(2);
  const absl::StatusOr<uint64_t> rollout_id =
      cluster_.ApplyCommand(MakeRollbackFromCommand("v2"), header);
  cluster_.ReplaceLeader();
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.ApplyCommand(MakeRollbackFromCommand("v2"), header), rollout_id);
  header.set_request_id("another");
  EXPECT_THAT(cluster_.ApplyCommand(MakeRollbackFromCommand("v2"), header),
              HasError(StatusCode::kAborted, "epoch 3"));
  EXPECT_EQ(GetTable().epoch(), 3);
}

TEST_F(CoreTest, RolloutOfTheActiveVersionStartsNoEpoch) {
  RunRollout(first_);
  EXPECT_EQ(GetPhase(), v1::ROLLOUT_PHASE_COMPLETE);
  EXPECT_EQ(GetTable().epoch(), 1);
}

TEST_F(CoreTest, TableSizeIsBoundedOverManyCutovers) {
  size_t size_bytes = 0;
  for (int round = 200; round < 500; ++round) {
    ASSERT_OK(cluster_.CompleteRollout(MakeVersion(std::to_string(round), "a")));
    if (round == 350) size_bytes = GetTable().ByteSizeLong();
  }
  EXPECT_LT(GetTable().ByteSizeLong(), size_bytes * 1.05);
}

TEST(TableSizeTest, TheMostShardsFitOnTheDocumentedNodeCount) {
  TestCluster cluster(1500);
  for (const std::string name : {"v1", "v2"}) {
    Candidate candidate = MakeCandidate(name, "a", MakeEvenSizes(manifest::kMaxShardCount));
    candidate.version.set_format_version(4);
    for (internal::SegmentEntry& segment : *candidate.version.mutable_segments()) {
      segment.set_digest(ComputeDigest(segment.digest()));
    }
    ASSERT_OK(cluster.BeginRollout(candidate));
    cluster.RunUntilStable();
    ASSERT_EQ(GetActive(cluster.GetTable()).name(), name);
  }
  // Both versions have all their replicas, and one of them is the rollback target too.
  const internal::RoutingTable& table = cluster.GetTable();
  EXPECT_LT(cluster::EncodeTable(table).value.size() + GetActive(table).ByteSizeLong(),
            cluster::kMaxEncodedTableBytes);
}

// No time passes, so no repair grace period ends.
TEST(JoinTest, NewNodeIsReadyOnlyOnceAnotherMayStop) {
  for (const bool stops_first : {false, true}) {
    for (const bool has_staged_version : {false, true}) {
      SCOPED_TRACE(fmt::format("stops_first={} staged={}", stops_first, has_staged_version));
      TestCluster cluster(6);
      ASSERT_OK(cluster.CompleteRollout(MakeVersion("v1", "a")));
      if (has_staged_version) {
        ASSERT_OK(cluster.BeginRollout(MakeVersion("v2", "b"), MakeHoldOptions()));
        cluster.RunUntilStable();
      }
      for (uint32_t index = 0; index < 6; ++index) {
        if (stops_first) cluster.GetNode(index).live = false;
        cluster.AddNode(index % 3);
        cluster.RunStep();
        for (int step = 0; HasJoiningNode(cluster.GetTable()); ++step) {
          ASSERT_LT(step, 1000);
          cluster.RunStep();
        }
        EXPECT_THAT(cluster.ListHolders(GetActive(cluster.GetTable())), Each(SizeIs(3)));
        cluster.GetNode(index).live = false;
        cluster.RunStep();
        EXPECT_FALSE(IsFrozen(cluster.GetTable()));
      }
      EXPECT_GE(cluster.fewest_active_replicas, 2);
    }
  }
}

TEST_F(CoreTest, NewNodeIsNotReadyWhileARepairLoads) {
  cluster_.GetNode(0).live = false;
  cluster_.AddNode(0);
  cluster_.GetNode(6).stalled = true;
  cluster_.RunUntilStable();
  EXPECT_TRUE(HasJoiningNode(GetTable()));
  cluster_.GetNode(6).stalled = false;
  cluster_.RunUntilStable();
  EXPECT_FALSE(HasJoiningNode(GetTable()));
  EXPECT_EQ(cluster_.GetAssignedBytes("node-0"), 0);
}

TEST(LargeClusterTest, LeaseExpiriesShareOneTableWrite) {
  TestCluster cluster(144);
  cluster.AdvanceTime(1min);
  cluster.write_count = 0;
  for (uint32_t index = 0; index < 10; ++index) {
    cluster.GetNode(index).live = false;
    cluster.RunUntilStable();
  }
  EXPECT_EQ(cluster.write_count, 1);
  cluster.AdvanceTime(cluster::GetSpreadPeriod(cluster.GetTable()));
  EXPECT_EQ(cluster.write_count, 2);
  EXPECT_EQ(std::ranges::count(cluster.GetTable().nodes(), true, &internal::NodeEntry::suspect),
            10);
}

TEST_F(CoreTest, RefreshDoesNotWaitForOneLaggingNodeOrItsRouter) {
  cluster_.GetNode(0).loads_next_manifest = false;
  cluster_.routers["node-0"].prepares_versions = false;
  cluster_.routers["node-1"].prepares_versions = false;
  RunRollout(MakeRefresh("r1", first_, {0}));
  cluster_.AdvanceTime(1min);
  EXPECT_EQ(GetActive(GetTable()).name(), "v1");
  cluster_.routers["node-1"].prepares_versions = true;
  cluster_.RunUntilStable();
  EXPECT_EQ(GetActive(GetTable()).name(), "r1");
}

}  // namespace
}  // namespace lockstep::controller

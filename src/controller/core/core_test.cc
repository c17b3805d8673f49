#include "controller/core/core.h"

#include "cluster/etcd/table_codec.h"
#include "cluster/testing/default_alias.h"
#include "common/digest.h"
#include "common/testing/assertions.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/versions.h"
#include "controller/testing/core_fixture.h"
#include "version/manifest.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::SizeIs;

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
  cluster_.LimitMemory(1.4);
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
    Candidate candidate = MakeCandidate(name, "a", MakeEvenSizes(version::kMaxShardCount));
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

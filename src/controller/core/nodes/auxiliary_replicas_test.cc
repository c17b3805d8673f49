#include "controller/core/nodes/auxiliary_replicas.h"

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/core/rollouts/versions.h"
#include "controller/core/status/log_state.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using ::testing::Each;
using ::testing::IsEmpty;
using ::testing::Pair;
using ::testing::SizeIs;

using ShardsByNode = std::map<std::string, std::set<uint32_t>>;

Candidate MakeVersion(uint64_t number) {
  const std::string name = fmt::format("v{}", number);
  return MakeCandidate(name, name, MakeEvenSizes(48, number));
}

// 48 shards on 24 nodes of one thread in three zones, with 1.4 times the steady memory.
class AuxiliaryReplicasTest : public testing::Test {
 protected:
  AuxiliaryReplicasTest() {
    EXPECT_OK(cluster_.CompleteRollout(MakeVersion(1)));
    cluster_.LimitMemory(1.4);
    holders_ = cluster_.ListHolders(GetActive(cluster_.GetTable()));
    SetUtilization(0.4);
  }

  void SetUtilization(double utilization) {
    for (auto& [name, node] : cluster_.nodes) node.busy_thread_count = utilization;
  }

  void SaturateHolders(uint32_t shard) {
    for (const std::string& name : holders_[shard]) cluster_.nodes.at(name).busy_thread_count = 1;
  }

  void RunFor(Duration duration) {
    for (Duration time{}; time < duration; time += 2s) cluster_.AdvanceTime(2s);
  }

  ShardsByNode ListAuxiliaryShards() const {
    const ShardsByDigest shards = IndexShards(GetActive(cluster_.GetTable()));
    ShardsByNode result;
    for (const internal::NodeEntry& node : cluster_.GetTable().nodes()) {
      for (const internal::Assignment& assignment : node.assignments()) {
        if (assignment.is_auxiliary() && !assignment.draining())
          result[node.name()].insert(shards.at(assignment.segment_digest()));
      }
    }
    return result;
  }

  // Returns the auxiliary shards of the holders of shard 0.
  ShardsByNode AddCopy() {
    SaturateHolders(0);
    RunFor(20s);
    const ShardsByNode shards = ListAuxiliaryShards();
    EXPECT_THAT(shards, SizeIs(3));
    return shards;
  }

  TestCluster cluster_{24};
  std::vector<std::vector<std::string>> holders_;
};

TEST_F(AuxiliaryReplicasTest, SaturatedMirrorsGetAWholeCopyOnNodesOfDifferentSets) {
  const ShardsByNode auxiliary_shards = AddCopy();
  EXPECT_THAT(auxiliary_shards, Each(Pair(testing::_, SizeIs(2))));
  const auto holders = cluster_.ListHolders(GetActive(cluster_.GetTable()));
  for (uint32_t shard = 0; shard < holders.size(); ++shard) {
    EXPECT_THAT(holders[shard], testing::IsSupersetOf(holders_[shard]));
    EXPECT_THAT(holders[shard], SizeIs(holders_[shard] == holders_[0] ? 4 : 3));
    EXPECT_LE(
        std::ranges::count_if(holders_[shard],
                              [&](const auto& name) { return auxiliary_shards.contains(name); }),
        1);
  }

  const v1::ClusterStatus status = cluster_.GetStatus();
  EXPECT_THAT(status.problems(), IsEmpty());
  for (const v1::NodeStatus& node : status.nodes()) {
    EXPECT_THAT(node.replicas(), SizeIs(6));
    EXPECT_THAT(node.auxiliary_replicas(), SizeIs(auxiliary_shards.contains(node.name()) ? 2 : 0));
  }
}

TEST_F(AuxiliaryReplicasTest, SlowNodeThatRoutersAvoidGetsNone) {
  TestNode& slow_node = cluster_.nodes.at(holders_[1][0]);
  slow_node.available_thread_count = 0.7;
  slow_node.busy_thread_count = 0;
  EXPECT_FALSE(AddCopy().contains(holders_[1][0]));
}

TEST_F(AuxiliaryReplicasTest, IdleOrEvenlyOverloadedClusterGetsNone) {
  for (const double utilization : {0.0, 0.5, 1.0, 2.0}) {
    SetUtilization(utilization);
    for (const std::string& name : holders_[0]) cluster_.nodes.at(name).busy_thread_count *= 1.2;
    RunFor(30s);
  }
  EXPECT_EQ(cluster_.CountLoads(), 0);
}

TEST_F(AuxiliaryReplicasTest, OneSaturatedMirrorOrAShortBurstAddsNone) {
  cluster_.nodes.at(holders_[0][0]).busy_thread_count = 1;
  RunFor(30s);
  SaturateHolders(1);
  RunFor(2s);
  SetUtilization(0.4);
  RunFor(30s);
  EXPECT_EQ(cluster_.CountLoads(), 0);
}

TEST_F(AuxiliaryReplicasTest, CopyOutlastsAChangeOfLeaderAndEndsAfterItsRetention) {
  const ShardsByNode shards = AddCopy();
  cluster_.ReplaceLeader();
  RunFor(4min);
  SetUtilization(0.4);
  RunFor(80s);
  EXPECT_EQ(ListAuxiliaryShards(), shards);
  RunFor(20s);
  EXPECT_EQ(cluster_.ListHolders(GetActive(cluster_.GetTable())), holders_);
  EXPECT_EQ(cluster_.CountLoads(), 6);
}

TEST_F(AuxiliaryReplicasTest, SlowMirrorsKeepTheCopyThatRelievesThem) {
  const ShardsByNode shards = AddCopy();
  for (const std::string& name : holders_[0]) {
    cluster_.nodes.at(name).available_thread_count = 0.4;
    cluster_.nodes.at(name).busy_thread_count = 0.2;
  }
  RunFor(4min);
  EXPECT_EQ(ListAuxiliaryShards(), shards);
  EXPECT_EQ(cluster_.CountLoads(), 6);
}

TEST_F(AuxiliaryReplicasTest, SaturationThatMovesBetweenSetsLoadsEachCopyOnce) {
  uint64_t first_load_count = 0;
  for (int round = 0; round < 5; ++round) {
    for (const uint32_t shard : {0, 1, 2}) {
      SetUtilization(0.4);
      SaturateHolders(shard);
      RunFor(30s);
      EXPECT_THAT(cluster_.ListHolders(GetActive(cluster_.GetTable()))[shard], SizeIs(4));
    }
    if (round == 0) first_load_count = cluster_.CountLoads();
  }
  EXPECT_EQ(cluster_.CountLoads(), first_load_count);
}

TEST_F(AuxiliaryReplicasTest, CopiesOfRecoveredSetsYieldTheirNodesToASaturatedSet) {
  for (const auto& names : std::set(holders_.begin(), holders_.end())) {
    const uint32_t shard = std::ranges::find(holders_, names) - holders_.begin();
    SetUtilization(0.58);
    SaturateHolders(shard);
    RunFor(24s);
    EXPECT_THAT(cluster_.ListHolders(GetActive(cluster_.GetTable()))[shard], SizeIs(4));
  }
}

TEST_F(AuxiliaryReplicasTest, CopyLeavesANodeThatStaysSaturatedOrFails) {
  const std::string saturated_name = AddCopy().begin()->first;
  cluster_.nodes.at(saturated_name).busy_thread_count = 1;
  RunFor(4min);
  ASSERT_THAT(ListAuxiliaryShards(), SizeIs(3));
  EXPECT_FALSE(ListAuxiliaryShards().contains(saturated_name));

  cluster_.nodes.at(saturated_name).busy_thread_count = 0.4;
  RunFor(10s);
  const std::string failed_name = ListAuxiliaryShards().begin()->first;
  cluster_.nodes.at(failed_name).live = false;
  RunFor(10s);
  EXPECT_THAT(ListAuxiliaryShards(), SizeIs(3));
  EXPECT_FALSE(ListAuxiliaryShards().contains(failed_name));
}

TEST_F(AuxiliaryReplicasTest, RolloutHasTheSamePlanAndDoesNotWaitForLongCalls) {
  const absl::StatusOr<v1::RolloutPlan> expected_plan = cluster_.PredictWaves(MakeVersion(2));
  ASSERT_OK(expected_plan);
  AddCopy();
  EXPECT_EQ(cluster_.PredictWaves(MakeVersion(2))->DebugString(), expected_plan->DebugString());

  cluster_.routers.at("router-0").has_pinned_queries = true;
  ASSERT_OK(cluster_.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  RunFor(10s);
  EXPECT_GE(std::ranges::count_if(cluster_.ListHolders(GetStaged(cluster_.GetTable())),
                                  std::not_fn(std::ranges::empty)),
            32);
  cluster_.routers.at("router-0").has_pinned_queries = false;
  cluster_.RunUntilStable();
  EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_STAGED);
  EXPECT_EQ(cluster_.fewest_active_replicas, 2);

  ASSERT_OK(cluster_.ApplyCommand(MakeActivateCommand("v2")));
  cluster_.AdvanceTime(1h);
  EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
  EXPECT_THAT(ListAuxiliaryShards(), SizeIs(3));
}

TEST_F(AuxiliaryReplicasTest, RolloutReservesNoMemoryForTheChangesOfTheCopy) {
  const ShardsByNode shards = AddCopy();
  constexpr uint64_t kShardLiveBytes = kTestSegmentBytes / 200;
  for (auto& [name, node] : cluster_.nodes)
    node.live_bytes = (shards.contains(name) ? 8 : 6) * kShardLiveBytes;
  ASSERT_OK(cluster_.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  EXPECT_NEAR(cluster_.GetTable().controller().live_reserve_bytes(), 2.5 * 6 * kShardLiveBytes,
              kShardLiveBytes);
}

TEST_F(AuxiliaryReplicasTest, CopyYieldsToARefreshAndToAnotherAlias) {
  AddCopy();
  ASSERT_OK(cluster_.BeginRollout(MakeRefresh("refresh", MakeVersion(1), {0, 1, 2, 3, 4, 5})));
  for (int step = 0; step < 3; ++step) cluster_.AdvanceTime(10min);
  EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
  EXPECT_THAT(cluster_.ListHolders(GetActive(cluster_.GetTable()))[0], SizeIs(4));

  Candidate trial = MakeCandidate("trial-1", "trial", MakeEvenSizes(16));
  trial.version.set_alias("trial");
  ASSERT_OK(cluster_.BeginRollout(trial));
  RunFor(10s);
  EXPECT_EQ(cluster_.GetStatus().aliases(1).active().min_serving_replica_count(), 3);
  EXPECT_EQ(cluster_.fewest_active_replicas, 3);
}

TEST_F(AuxiliaryReplicasTest, MirrorsOfADeadNodeGetACopyAndTheRepairStillFollows) {
  SaturateHolders(0);
  cluster_.nodes.at(holders_[0][0]).live = false;
  RunFor(16s);
  EXPECT_THAT(cluster_.ListHolders(GetActive(cluster_.GetTable())), Each(SizeIs(3)));
  EXPECT_EQ(cluster_.GetStatus().active().min_serving_replica_count(), 2);
  RunFor(20s);
  EXPECT_EQ(cluster_.GetStatus().active().min_serving_replica_count(), 3);
}

TEST_F(AuxiliaryReplicasTest, StagingThatWaitsForADeadNodeLendsItsFreeMemory) {
  ASSERT_OK(cluster_.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  TestNode& dead_node = cluster_.nodes.at(holders_[0][0]);
  SaturateHolders(0);
  dead_node.live = false;
  dead_node.warm_digests.clear();
  RunFor(1min);
  ASSERT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_STAGING);
  EXPECT_THAT(cluster_.ListHolders(GetActive(cluster_.GetTable())), Each(SizeIs(testing::Ge(3))));
  dead_node.live = true;
  RunFor(10s);
  EXPECT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_STAGED);
}

TEST_F(AuxiliaryReplicasTest, GrowingChangesSpreadTheCopyAndThenRemoveIt) {
  AddCopy();
  RunFor(1min);
  for (auto& [name, node] : cluster_.nodes) node.live_bytes = kTestSegmentBytes * 4 / 10;
  RunFor(10s);
  EXPECT_THAT(ListAuxiliaryShards(), SizeIs(6));
  for (auto& [name, node] : cluster_.nodes) node.live_bytes = kTestSegmentBytes;
  RunFor(10s);
  EXPECT_THAT(ListAuxiliaryShards(), IsEmpty());
}

TEST_F(AuxiliaryReplicasTest, CopyWhoseChangesDoNotFitIsRetriedOnceAMinute) {
  SaturateHolders(0);
  for (int step = 0; step < 50; ++step) {
    const ShardsByNode shards = ListAuxiliaryShards();
    for (auto& [name, node] : cluster_.nodes)
      node.live_bytes = shards.contains(name) ? kTestSegmentBytes : 0;
    RunFor(2s);
  }
  EXPECT_EQ(cluster_.CountLoads(), 2 * 6);
}

TEST_F(AuxiliaryReplicasTest, WriteMayUseTheMemoryOfTheCopy) {
  cluster_.RunUntilStable();
  const change_log::ClusterMemory expected_memory = DescribeClusterMemory(cluster_.GetSnapshot());
  const std::string name = AddCopy().begin()->first;
  const auto get_memory = [&] {
    return DescribeClusterMemory(cluster_.GetSnapshot()).nodes.at(name);
  };
  const uint64_t expected_bytes = expected_memory.nodes.at(name).free_bytes;
  EXPECT_LT(get_memory().free_bytes, expected_bytes);
  EXPECT_EQ(get_memory().free_bytes + get_memory().reclaimable_bytes, expected_bytes);

  Core core({});
  Snapshot snapshot = cluster_.GetSnapshot();
  snapshot.is_write_waiting_for_memory = true;
  for (int second = 0; second < 30; ++second, snapshot.now += 1s) {
    if (std::optional<internal::RoutingTable> table = core.ComputeDecision(snapshot).table)
      snapshot.table = std::make_shared<internal::RoutingTable>(*std::move(table));
    snapshot.is_write_waiting_for_memory = false;
    if (second >= 2)
      EXPECT_TRUE(std::ranges::none_of(snapshot.table->nodes(), HasAuxiliaryReplicas));
    const change_log::NodeMemory memory = DescribeClusterMemory(snapshot).nodes.at(name);
    EXPECT_EQ(memory.free_bytes + memory.reclaimable_bytes, expected_bytes);
  }
}

TEST_F(AuxiliaryReplicasTest, FailedCopyIsRetriedOnceAMinute) {
  cluster_.corrupt_digests.insert(GetActive(cluster_.GetTable()).segments(0).digest());
  SaturateHolders(0);
  RunFor(100s);
  EXPECT_THAT(ListAuxiliaryShards(), IsEmpty());
  EXPECT_LE(cluster_.CountLoads(), 2 * 5);
  EXPECT_THAT(cluster_.GetStatus().problems(), IsEmpty());
}

TEST_F(AuxiliaryReplicasTest, CopyKeepsServingWhenAllMirrorsAreMissing) {
  AddCopy();
  for (const std::string& name : holders_[0]) cluster_.nodes.at(name).live = false;
  RunFor(20s);
  EXPECT_THAT(cluster_.ListHolders(GetActive(cluster_.GetTable())), Each(testing::Not(IsEmpty())));
}

TEST_F(AuxiliaryReplicasTest, RepairUnloadsNoLastServingReplica) {
  const ShardsByNode shards = AddCopy();
  // As with an unreachable store.
  for (auto& [name, node] : cluster_.nodes) node.stalled = true;
  for (const std::string& name : holders_[0]) cluster_.nodes.at(name).live = false;
  RunFor(5min);
  EXPECT_EQ(cluster_.GetStatus().active().min_serving_replica_count(), 1);
  for (const auto& [name, node_shards] : shards)
    EXPECT_THAT(cluster_.nodes.at(name).warm_digests, SizeIs(8));

  for (auto& [name, node] : cluster_.nodes) node.stalled = false;
  RunFor(10s);
  EXPECT_EQ(cluster_.GetStatus().active().min_serving_replica_count(), 3);
}

TEST_F(AuxiliaryReplicasTest, LastServingReplicaOutlastsGrowingChangesUntilTheMirrorsServe) {
  AddCopy();
  SetUtilization(0);
  for (const std::string& name : holders_[0]) {
    cluster_.nodes.at(name).live = false;
    cluster_.nodes.at(name).stalled = true;
    cluster_.nodes.at(name).warm_digests.clear();
  }
  for (auto& [name, node] : cluster_.nodes) node.live_bytes = kTestSegmentBytes * 3 / 10;
  RunFor(6s);
  for (const std::string& name : holders_[0]) cluster_.nodes.at(name).live = true;
  RunFor(20s);
  EXPECT_EQ(cluster_.GetStatus().active().min_serving_replica_count(), 1);

  for (const std::string& name : holders_[0]) cluster_.nodes.at(name).stalled = false;
  RunFor(10s);
  EXPECT_EQ(cluster_.ListHolders(GetActive(cluster_.GetTable())), holders_);
}

// An expected failure; see the README's known issues.
TEST_F(AuxiliaryReplicasTest, CopyKeepsServingWhenSaturatedMirrorsReturn) {
  AddCopy();
  for (const std::string& name : holders_[0]) cluster_.nodes.at(name).live = false;
  RunFor(6s);
  for (const std::string& name : holders_[0]) cluster_.nodes.at(name).live = true;
  size_t min_holder_count = SIZE_MAX;
  for (int step = 0; step < 5; ++step) {
    cluster_.AdvanceTime(1s);
    min_holder_count =
        std::min(min_holder_count, cluster_.ListHolders(GetActive(cluster_.GetTable()))[0].size());
  }
  ASSERT_GE(min_holder_count, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(min_holder_count, 4), "min_holder_count");
}

TEST_F(AuxiliaryReplicasTest, CopyThatDoesTheWorkOfItsMirrorsIsKeptAtAConstantRate) {
  cluster_.routers.at("router-0").query_qps = 1000;
  const ShardsByNode shards = AddCopy();
  // Routers avoid the mirrors.
  SetUtilization(0.15);
  RunFor(30s);
  ASSERT_EQ(ListAuxiliaryShards(), shards);
  RunFor(90s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ListAuxiliaryShards(), shards), "ListAuxiliaryShards");
}

TEST_F(AuxiliaryReplicasTest, CopyEndsSoonAfterTheLoad) {
  cluster_.routers.at("router-0").query_qps = 1000;
  const ShardsByNode shards = AddCopy();
  // Routers avoid the mirrors.
  SetUtilization(0.15);
  RunFor(30s);
  EXPECT_EQ(ListAuxiliaryShards(), shards);

  cluster_.routers.at("router-0").query_qps = 300;
  RunFor(10s);
  EXPECT_TRUE(std::ranges::none_of(cluster_.GetTable().nodes(), HasAuxiliaryReplicas));
}

TEST_F(AuxiliaryReplicasTest, RolloutMayNotDisplaceTheCopyThatCarriesThePeak) {
  cluster_.LimitMemory(2.1);
  SetUtilization(0.6);
  cluster_.routers.at("router-0").query_qps = 10'000;
  for (const std::string& name : holders_[0]) cluster_.nodes.at(name).available_thread_count = 0.3;
  RunFor(20s);
  ASSERT_THAT(ListAuxiliaryShards(), SizeIs(1));
  EXPECT_THAT(TestCluster(cluster_).BeginRollout(MakeVersion(2)),
              HasError(absl::StatusCode::kResourceExhausted, "auxiliary replicas"));
  EXPECT_OK(TestCluster(cluster_).BeginRollout(MakeVersion(2), MakeForceOptions()));
  EXPECT_OK(TestCluster(cluster_).BeginRollout(
      MakeRefresh("refresh", MakeVersion(1), {0, 1, 2, 3, 4, 5})));

  TestCluster recovered_cluster = cluster_;
  for (auto& [name, node] : recovered_cluster.nodes) node.available_thread_count = 1;
  EXPECT_OK(recovered_cluster.BeginRollout(MakeVersion(2)));

  for (auto& [name, node] : cluster_.nodes) node.limit_bytes *= 1.5;
  cluster_.RunUntilStable();
  EXPECT_OK(cluster_.BeginRollout(MakeVersion(2)));
}

TEST_F(AuxiliaryReplicasTest, RolloutOfAnotherAliasMayNotDisplaceTheCopyThatCarriesThePeak) {
  cluster_.LimitMemory(2.1);
  SetUtilization(0.6);
  cluster_.routers.at("router-0").query_qps = 10'000;
  for (const std::string& name : holders_[0]) cluster_.nodes.at(name).available_thread_count = 0.3;
  RunFor(20s);
  ASSERT_THAT(ListAuxiliaryShards(), SizeIs(1));
  Candidate candidate = MakeVersion(2);
  candidate.version.set_alias("two");
  EXPECT_THAT(TestCluster(cluster_).BeginRollout(candidate),
              HasError(absl::StatusCode::kResourceExhausted, "auxiliary replicas"));
  EXPECT_OK(TestCluster(cluster_).BeginRollout(candidate, MakeForceOptions()));

  for (auto& [name, node] : cluster_.nodes) node.limit_bytes *= 1.5;
  cluster_.RunUntilStable();
  EXPECT_OK(cluster_.BeginRollout(candidate));
}

// An expected failure; see the README's known issues.
TEST_F(AuxiliaryReplicasTest, RefreshDoesNotDisplaceTheCopyThatCarriesThePeak) {
  cluster_.LimitMemory(2.1);
  SetUtilization(0.6);
  cluster_.routers.at("router-0").query_qps = 10'000;
  for (const std::string& name : holders_[0]) cluster_.nodes.at(name).available_thread_count = 0.3;
  RunFor(20s);
  const auto count_replicas = [&] {
    return cluster_.ListHolders(GetActive(cluster_.GetTable()))[0].size();
  };
  ASSERT_EQ(count_replicas(), 4);
  ASSERT_THAT(TestCluster(cluster_).BeginRollout(MakeVersion(2)),
              HasError(absl::StatusCode::kResourceExhausted, "auxiliary replicas"));

  // The refresh does not replace shard 0, so its three regular replicas stay.
  ASSERT_OK(cluster_.BeginRollout(
      MakeRefresh("refresh", MakeVersion(1), {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})));
  size_t min_replica_count = count_replicas();
  for (int step = 0; step < 20; ++step) {
    cluster_.RunStep();
    min_replica_count = std::min(min_replica_count, count_replicas());
  }
  ASSERT_GE(min_replica_count, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(min_replica_count, 4), "min_replica_count");
}

// Activates a1 and b1 under two aliases, and saturates one of the two sets of mirrors.
void SaturateMirrorsOfTwoAliases(TestCluster& cluster) {
  ASSERT_OK(cluster.CompleteRollout(MakeCandidate("a1", "a", MakeEvenSizes(12))));
  Candidate second = MakeCandidate("b1", "b", MakeEvenSizes(12));
  second.version.set_alias("two");
  ASSERT_OK(cluster.BeginRollout(second));
  cluster.AdvanceTime(1h);
  ASSERT_THAT(cluster.GetTable().active_versions(), SizeIs(2));
  cluster.LimitMemory(1.4);
  const auto holders = cluster.ListHolders(GetActive(cluster.GetTable()));
  for (const std::string& name : holders[0]) cluster.nodes.at(name).busy_thread_count = 1;
}

TEST(AuxiliaryAliasTest, CopyFollowsTheAliasThatGetsQueries) {
  TestCluster cluster(6);
  ASSERT_NO_FATAL_FAILURE(SaturateMirrorsOfTwoAliases(cluster));

  for (const std::string idle_name : {"a1", "b1", "a1"}) {
    for (auto& [name, node] : cluster.nodes) node.idle_versions = {idle_name};
    for (int step = 0; step < 10; ++step) cluster.AdvanceTime(2s);
    for (const internal::VersionEntry& version : cluster.GetTable().active_versions()) {
      EXPECT_EQ(std::ranges::count(cluster.ListHolders(version), 4, std::ranges::size),
                version.name() == idle_name ? 0 : 6)
          << version.name();
    }
  }
}

// An expected failure; see the README's known issues.
TEST(AuxiliaryAliasTest, CopyGoesToTheAliasWithMostOfTheQueries) {
  TestCluster cluster(6);
  ASSERT_NO_FATAL_FAILURE(SaturateMirrorsOfTwoAliases(cluster));
  // b1 causes the load, and a1 gets one query per second. NodeReport has no rate per version, so it
  // states only that neither is idle.
  for (auto& [name, node] : cluster.nodes) node.idle_versions.clear();
  for (int step = 0; step < 30; ++step) cluster.AdvanceTime(2s);
  std::vector<std::string> copied_versions;
  for (const internal::VersionEntry& version : cluster.GetTable().active_versions()) {
    if (std::ranges::count(cluster.ListHolders(version), 4, std::ranges::size) > 0)
      copied_versions.push_back(version.name());
  }
  ASSERT_THAT(copied_versions, SizeIs(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(copied_versions[0], "b1"), "a1");
}

// TestCluster stops the process if the assignments of a node exceed its limit.
TEST_F(AuxiliaryReplicasTest, RolloutsCompleteUnderRandomSaturationAndFailures) {
  std::mt19937 random(1);
  for (uint64_t number = 2; number < 8; ++number) {
    ASSERT_OK(cluster_.BeginRollout(MakeVersion(number)));
    TestNode& failing_node = cluster_.GetNode(random() % 24);
    for (int step = 0; step < 12; ++step) {
      SetUtilization(0.4);
      for (int count = 0; count < 2; ++count) SaturateHolders(random() % 48);
      failing_node.live = random() % 2 == 0;
      failing_node.stalled = random() % 2 == 0;
      if (!failing_node.live) failing_node.warm_digests.clear();
      if (random() % 8 == 0) cluster_.ReplaceLeader();
      cluster_.AdvanceTime(15s);
    }
    failing_node.live = true;
    failing_node.stalled = false;
    for (int step = 0; step < 5; ++step) cluster_.AdvanceTime(10min);
    ASSERT_EQ(cluster_.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
    EXPECT_EQ(cluster_.GetStatus().active().min_serving_replica_count(), 3);
    holders_ = cluster_.ListHolders(GetActive(cluster_.GetTable()));
  }
  SetUtilization(0);
  for (int step = 0; step < 3; ++step) cluster_.AdvanceTime(10min);
  EXPECT_THAT(cluster_.ListHolders(GetActive(cluster_.GetTable())), Each(SizeIs(3)));
}

}  // namespace
}  // namespace lockstep::controller

#include <algorithm>
#include <numeric>
#include <set>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::SizeIs;

constexpr uint32_t kShardCount = 48;
constexpr Duration kGracePeriod = CoreOptions().repair_grace_period;

Candidate MakeEvenVersion(const std::string& name, uint64_t seed = 0) {
  return MakeCandidate(name, "space-" + name, MakeEvenSizes(kShardCount, seed));
}

TestCluster StartCluster(uint32_t node_count, double memory_factor,
                         const Candidate& version = MakeEvenVersion("v1")) {
  TestCluster cluster(node_count);
  EXPECT_OK(cluster.CompleteRollout(version));
  cluster.LimitMemory(memory_factor);
  return cluster;
}

void ExpectReplicasInDistinctZones(TestCluster& cluster, size_t replica_count = 3) {
  for (const auto& holders : cluster.ListHolders(GetActive(cluster.GetTable()))) {
    std::set<std::string> zones;
    for (const std::string& name : holders) zones.insert(cluster.nodes[name].zone);
    EXPECT_THAT(holders, SizeIs(replica_count));
    EXPECT_THAT(zones, SizeIs(replica_count));
  }
}

// The fullest live node's bytes over the mean.
double MeasureImbalance(const TestCluster& cluster) {
  std::vector<double> loads;
  for (const auto& [name, node] : cluster.nodes) {
    if (node.live) loads.push_back(cluster.GetAssignedBytes(name));
  }
  return std::ranges::max(loads) * loads.size() / std::reduce(loads.begin(), loads.end());
}

// Counts the nodes that a greedy cover of the active version's shards needs.
size_t MeasureFanOut(const TestCluster& cluster) {
  auto holders = cluster.ListHolders(GetActive(cluster.GetTable()));
  size_t node_count = 0;
  for (; !holders.empty(); ++node_count) {
    std::map<std::string, int> counts;
    for (const auto& names : holders) {
      for (const std::string& name : names) ++counts[name];
    }
    const std::string best =
        std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
    std::erase_if(holders, [&](const auto& names) { return std::ranges::count(names, best) > 0; });
  }
  return node_count;
}

absl::StatusOr<uint64_t> DrainNode(TestCluster& cluster, const std::string& name) {
  return cluster.ApplyCommand(
      [&](TableUpdate& update) { return SetNodeDraining(update, name, true); });
}

TEST(PlannerTest, PlacesBalancedReplicasInDistinctZones) {
  TestCluster cluster = StartCluster(12, 2);
  ExpectReplicasInDistinctZones(cluster);
  EXPECT_LT(MeasureImbalance(cluster), 1.01);
}

TEST(PlannerTest, SpreadsTheShardsOfANodeOverAllNodesOfTheOtherZones) {
  TestCluster cluster(12, {.placement = {.is_grouped = false}});
  ASSERT_OK(cluster.CompleteRollout(MakeEvenVersion("v1")));
  EXPECT_EQ(MeasureFanOut(cluster), 4);
  std::map<std::string, int> shared_counts;
  for (const auto& holders : cluster.ListHolders(GetActive(cluster.GetTable()))) {
    if (std::ranges::count(holders, "node-0") == 0) continue;
    for (const std::string& name : holders) ++shared_counts[name];
  }
  shared_counts.erase("node-0");
  EXPECT_THAT(shared_counts, SizeIs(8));
  for (const auto& [name, count] : shared_counts) EXPECT_LE(count, 4) << name;
}

TEST(PlannerTest, UsesDistinctNodesAndKeepsTheFanOutLowWithAnyZoneCount) {
  for (const uint32_t zone_count : {1, 2, 4, 12}) {
    SCOPED_TRACE(zone_count);
    TestCluster cluster(12, {}, zone_count);
    ASSERT_OK(cluster.CompleteRollout(MakeEvenVersion("v1")));
    for (const auto& holders : cluster.ListHolders(GetActive(cluster.GetTable()))) {
      std::set<std::string> zones;
      for (const std::string& name : holders) zones.insert(cluster.nodes[name].zone);
      EXPECT_THAT(holders, SizeIs(3));
      EXPECT_THAT(zones, SizeIs(std::min(zone_count, 3U)));
    }
    EXPECT_LT(MeasureImbalance(cluster), 1.1);
    EXPECT_LE(MeasureFanOut(cluster), 6);
  }
}

TEST(PlannerTest, KeepsEveryOldReplicaWithAmpleMemory) {
  TestCluster cluster = StartCluster(12, 2.1);
  ASSERT_OK(cluster.BeginRollout(MakeEvenVersion("v2", 1)));
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.fewest_active_replicas, 3);
  EXPECT_THAT(cluster.ListHolders(GetPrevious(cluster.GetTable())), Each(SizeIs(3)));
}

TEST(PlannerTest, TwelveNodesFitRepeatedlyAtOnePointFourTimesSteadyMemory) {
  TestCluster cluster = StartCluster(12, 1.4);
  for (int round = 1; round <= 10; ++round) {
    ASSERT_OK(cluster.CompleteRollout(MakeEvenVersion(fmt::format("w{}", round), round)));
    EXPECT_EQ(cluster.CountLoads(), round * 144);
    ExpectReplicasInDistinctZones(cluster);
    EXPECT_LT(MeasureImbalance(cluster), 1.01);
  }
  EXPECT_EQ(cluster.fewest_active_replicas, 2);
}

TEST(PlannerTest, NineFoldSkewFitsAtOnePointFourTimesSteadyMemory) {
  std::vector<uint64_t> two_sizes(kShardCount, kTestSegmentBytes);
  std::fill_n(two_sizes.begin(), 6, 9 * kTestSegmentBytes);
  std::vector<uint64_t> linear_sizes(kShardCount);
  for (uint32_t shard = 0; shard < kShardCount; ++shard) {
    linear_sizes[shard] = kTestSegmentBytes * (1 + (shard % 9));
  }
  for (const auto& sizes : {MakeSkewedSizes(kShardCount, 9), two_sizes, linear_sizes}) {
    TestCluster cluster = StartCluster(12, 1.4, MakeCandidate("v1", "a", sizes));
    for (int round = 1; round <= 5; ++round) {
      SCOPED_TRACE(fmt::format("first size {}, round {}", sizes[0], round));
      EXPECT_LT(MeasureImbalance(cluster), 1.15);
      ASSERT_OK(cluster.CompleteRollout(MakeCandidate(fmt::format("w{}", round), "b", sizes)));
      ExpectReplicasInDistinctZones(cluster);
    }
    EXPECT_EQ(cluster.fewest_active_replicas, 2);
  }
}

// The sixth rollout evicts an extra replica of the staged version to reach min_replicas.
TEST(PlannerTest, StagingDoesNotMoveAnEvictedExtraReplica) {
  constexpr uint64_t kSeed = 207;
  TestCluster cluster =
      StartCluster(12, 1.55, MakeCandidate("v1", "a", MakeSkewedSizes(24, 9, kSeed)));
  for (uint64_t round = 1; round <= 6; ++round) {
    const std::vector<uint64_t> sizes = MakeSkewedSizes(24, 9, (7 * kSeed) + round);
    ASSERT_OK(cluster.CompleteRollout(MakeCandidate(fmt::format("w{}", round), "b", sizes)));
    ExpectReplicasInDistinctZones(cluster);
  }
}

TEST(PlannerTest, SingleReplicaNodesNeedTwiceTheMemoryOrSpareNodes) {
  TestCluster doubled = StartCluster(144, 2);
  EXPECT_OK(doubled.CompleteRollout(MakeEvenVersion("v2", 1)));
  EXPECT_EQ(MeasureFanOut(doubled), kShardCount);

  TestCluster with_spares = StartCluster(144, 1.4);
  EXPECT_THAT(with_spares.BeginRollout(MakeEvenVersion("v2", 1)),
              HasError(absl::StatusCode::kResourceExhausted, "48 replicas"));
  for (uint32_t index = 0; index < 48; ++index) {
    with_spares.AddNode(index % 3, with_spares.GetNode(0).limit_bytes);
  }
  for (const std::string name : {"v2", "v3", "v4"}) {
    ASSERT_OK(with_spares.CompleteRollout(MakeEvenVersion(name, 1)));
    ExpectReplicasInDistinctZones(with_spares);
  }
  EXPECT_EQ(with_spares.fewest_active_replicas, 2);
}

TEST(PlannerTest, RefusesWithTheShortfallAndChangesNothing) {
  TestCluster cluster = StartCluster(12, 1.3);
  EXPECT_THAT(cluster.BeginRollout(MakeEvenVersion("v2")),
              HasError(absl::StatusCode::kResourceExhausted, "12 replicas"));
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.write_count, 0);
}

TEST(PlannerTest, WaitsForASuspectNodeAndRefusesWithoutALostOne) {
  TestCluster cluster = StartCluster(12, 1.4);
  cluster.GetNode(0).live = false;
  EXPECT_OK(cluster.PredictWaves(MakeEvenVersion("v2")));
  cluster.AdvanceTime(kGracePeriod);
  EXPECT_THAT(cluster.PredictWaves(MakeEvenVersion("v2")),
              HasError(absl::StatusCode::kResourceExhausted, "11 available nodes of 12"));
}

TEST(PlannerTest, NamesTheNodeCountWhenThatIsTheCause) {
  EXPECT_THAT(TestCluster(1).BeginRollout(MakeEvenVersion("v1")),
              HasError(absl::StatusCode::kResourceExhausted, "needs 2 nodes"));
}

TEST(PlannerTest, RefusesAFirstVersionWhoseReplicasDoNotAllFit) {
  TestCluster cluster(3);
  for (auto& [name, node] : cluster.nodes) node.limit_bytes = 40 * kTestSegmentBytes;
  EXPECT_THAT(cluster.BeginRollout(MakeEvenVersion("v1")),
              HasError(absl::StatusCode::kResourceExhausted, "replicas=3"));
}

TEST(PlannerTest, DryRunPredictsTheLoadsAndThePeaks) {
  TestCluster cluster = StartCluster(12, 1.4);
  const Candidate version = MakeEvenVersion("v2", 1);
  const absl::StatusOr<v1::RolloutPlan> plan = cluster.PredictWaves(version);
  ASSERT_OK(plan);
  std::vector<uint32_t> loaded_counts;
  for (const v1::PlannedWave& wave : plan->waves())
    loaded_counts.push_back(wave.loaded_replica_count());
  EXPECT_THAT(loaded_counts, testing::ElementsAre(2, 30, 64, 48));
  ASSERT_OK(cluster.CompleteRollout(version));
  for (const v1::PlannedNode& node : plan->nodes()) {
    EXPECT_EQ(node.peak_index_bytes(), cluster.nodes[node.name()].peak_bytes);
    EXPECT_EQ(node.final_index_bytes(), cluster.GetAssignedBytes(node.name()));
  }
}

TEST(PlannerTest, RefreshLoadsOnlyTheChangedSegments) {
  Candidate base = MakeEvenVersion("v1");
  TestCluster cluster = StartCluster(12, 1.4, base);
  for (uint32_t round = 1; round <= 20; ++round) {
    base = MakeRefresh(fmt::format("r{}", round), base, {0, 1, 2, 3, 4, 5 + round});
    ASSERT_OK(cluster.CompleteRollout(base));
    ASSERT_EQ(cluster.CountLoads(), round * 18);
    EXPECT_LT(MeasureImbalance(cluster), 1.01);
  }
  EXPECT_EQ(cluster.fewest_active_replicas, 3);
}

TEST(PlannerTest, SlightlyUnevenShardsCauseNoMoves) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Candidate base = MakeCandidate("v1", "a", MakeSkewedSizes(kShardCount, 1.3, seed));
    TestCluster cluster(seed % 2 == 0 ? 6 : 12);
    ASSERT_OK(cluster.CompleteRollout(base));
    ASSERT_OK(cluster.CompleteRollout(MakeRefresh("r1", base, {0, 1, 2, 3, 4, 5})));
    EXPECT_EQ(cluster.CountLoads(), (kShardCount + 6) * 3) << "seed " << seed;
  }
}

TEST(PlannerTest, RefreshTrimsUnchangedReplicasWhenNoMemoryIsFree) {
  const Candidate base = MakeEvenVersion("v1");
  TestCluster cluster = StartCluster(12, 1.01, base);
  ASSERT_OK(cluster.CompleteRollout(MakeRefresh("r1", base, {0, 1, 2, 3, 4, 5})));
  ExpectReplicasInDistinctZones(cluster);
  EXPECT_EQ(cluster.fewest_active_replicas, 2);
}

// The node crashes after each number of steps, and returns empty before or after the grace period.
TEST(PlannerTest, RationedRolloutFinishesAfterANodeReturnsEmpty) {
  for (const Duration absence : {kGracePeriod / 2, 2 * kGracePeriod}) {
    for (int step_count = 0; step_count < 12; ++step_count) {
      SCOPED_TRACE(fmt::format("absence {} s, step_count {}", ToSeconds(absence), step_count));
      TestCluster cluster = StartCluster(12, 1.4);
      ASSERT_OK(cluster.BeginRollout(MakeEvenVersion("v2", 1)));
      for (int step = 0; step < step_count; ++step) cluster.RunStep();
      TestNode& node = cluster.GetNode(step_count);
      node.live = false;
      node.warm_digests.clear();
      cluster.AdvanceTime(absence);
      EXPECT_GE(cluster.fewest_active_replicas, 1);
      if (absence > kGracePeriod) {
        EXPECT_GE(cluster.GetStatus().active().min_serving_replica_count(), 2);
      }
      node.live = true;
      cluster.AdvanceTime(10min);
      EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
      ExpectReplicasInDistinctZones(cluster);
      EXPECT_LT(MeasureImbalance(cluster), 1.1);
    }
  }
}

// Some reserves leave room for four replicas of each version, but not for six of the larger one.
TEST(PlannerTest, ReserveForWritesThatSavesNoMemoryMovesNoReplica) {
  std::vector<uint64_t> sizes = MakeEvenSizes(kShardCount, 1);
  for (uint64_t& size_bytes : sizes) size_bytes -= size_bytes / 50;
  for (int percentage = 10; percentage <= 14; ++percentage) {
    TestCluster cluster = StartCluster(12, 1.4);
    for (auto& [name, node] : cluster.nodes) node.live_bytes = sizes[0] * percentage / 50;
    cluster.RunUntilStable();
    ASSERT_OK(cluster.CompleteRollout(MakeCandidate("v2", "space-v2", sizes)));
    cluster.AdvanceTime(10min);
    EXPECT_EQ(cluster.CountLoads(), 3 * kShardCount) << percentage;
  }
}

TEST(PlannerTest, TableThatRetiresAVersionAssignsTheLastReplicas) {
  TestCluster cluster = StartCluster(12, 1.4);
  const uint64_t steady_bytes = cluster.GetAssignedBytes(cluster.nodes.begin()->first);
  ASSERT_OK(cluster.BeginRollout(MakeEvenVersion("v2", 1)));
  cluster.RunUntilStable();
  ASSERT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_ACTIVE);
  ASSERT_OK(cluster.ApplyCommand(RetireNow));
  for (const auto& [name, node] : cluster.nodes)
    EXPECT_NEAR(cluster.GetAssignedBytes(name), steady_bytes, 0.02 * steady_bytes) << name;
  cluster.RunUntilStable();
  ExpectReplicasInDistinctZones(cluster);
}

TEST(PlannerTest, OnlyTheTrimWaitsForPrefetches) {
  for (const double memory_factor : {1.4, 2.5}) {
    TestCluster cluster = StartCluster(12, memory_factor);
    cluster.GetNode(3).is_prefetching = true;
    ASSERT_OK(cluster.BeginRollout(MakeEvenVersion("v2", 1)));
    cluster.AdvanceTime(10s);
    EXPECT_GT(cluster.CountLoads(), 2);
    EXPECT_EQ(cluster.fewest_active_replicas, 3);
    EXPECT_EQ(cluster.GetRollout().phase() == v1::ROLLOUT_PHASE_STAGING, memory_factor < 2);
    cluster.GetNode(3).is_prefetching = false;
    cluster.AdvanceTime(10min);
    EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
  }
}

TEST(PlannerTest, WaitsWithoutTrimmingWhileTheVersionCannotFit) {
  TestCluster cluster = StartCluster(12, 1.4);
  ASSERT_OK(cluster.BeginRollout(MakeEvenVersion("v2", 1)));
  cluster.GetNode(5).live = false;
  cluster.AdvanceTime(2 * kGracePeriod);
  EXPECT_THAT(cluster.GetRollout().waiting_for(), HasSubstr("or the return of node-5"));
  EXPECT_EQ(cluster.fewest_active_replicas, 2);
}

TEST(PlannerTest, FinishesWithOneFailedNodeAtOnePointFiveTimesSteadyMemory) {
  for (int step_count = 0; step_count < 8; ++step_count) {
    SCOPED_TRACE(step_count);
    TestCluster cluster = StartCluster(12, 1.51);
    ASSERT_OK(cluster.BeginRollout(MakeEvenVersion("v2", 1)));
    for (int step = 0; step < step_count; ++step) cluster.RunStep();
    cluster.GetNode(step_count).live = false;
    cluster.AdvanceTime(2 * kGracePeriod);
    EXPECT_EQ(cluster.GetTable().epoch(), 2) << cluster.GetRollout().waiting_for();
  }
}

TEST(PlannerTest, RepairsAfterTheGracePeriodAndRebalancesAfterTheReturn) {
  TestCluster cluster = StartCluster(12, 1.4);
  cluster.GetNode(0).live = false;
  cluster.AdvanceTime(kGracePeriod - 1s);
  EXPECT_EQ(cluster.CountLoads(), 0);
  cluster.AdvanceTime(1s);
  EXPECT_EQ(cluster.CountLoads(), 12);
  ExpectReplicasInDistinctZones(cluster);
  EXPECT_GT(cluster.GetAssignedBytes("node-0"), 0);

  cluster.GetNode(0).live = true;
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.CountLoads(), 12);
  ExpectReplicasInDistinctZones(cluster);
  EXPECT_LT(MeasureImbalance(cluster), 1.01);
}

TEST(PlannerTest, LossOfAZoneAddsNoReplicasToTheOthers) {
  TestCluster cluster = StartCluster(12, 2);
  for (const uint32_t index : {0, 3, 6, 9}) cluster.GetNode(index).live = false;
  cluster.AdvanceTime(2 * kGracePeriod);
  EXPECT_EQ(cluster.CountLoads(), 0);
  EXPECT_OK(cluster.CompleteRollout(MakeEvenVersion("v2")));
  ExpectReplicasInDistinctZones(cluster, 2);
}

TEST(PlannerTest, MovesReplicasOntoAddedNodesWithoutLoweringTheCount) {
  TestCluster cluster = StartCluster(6, 1.4);
  for (uint32_t index = 0; index < 6; ++index) cluster.AddNode(index % 3);
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.CountLoads(), 72);
  EXPECT_EQ(cluster.fewest_active_replicas, 3);
  ExpectReplicasInDistinctZones(cluster);
  EXPECT_LT(MeasureImbalance(cluster), 1.01);
}

TEST(PlannerTest, SeparatesReplicasWhenZonesAreAdded) {
  TestCluster cluster(3, {}, 1);
  ASSERT_OK(cluster.CompleteRollout(MakeEvenVersion("v1")));
  cluster.AddNode(1);
  cluster.AddNode(2);
  cluster.RunUntilStable();
  ExpectReplicasInDistinctZones(cluster);
  EXPECT_EQ(cluster.fewest_active_replicas, 3);
}

TEST(PlannerTest, DrainReplacesEachReplicaBeforeItIsRemoved) {
  TestCluster cluster = StartCluster(12, 1.4);
  ASSERT_OK(DrainNode(cluster, "node-0"));
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.GetAssignedBytes("node-0"), 0);
  EXPECT_EQ(cluster.fewest_active_replicas, 3);
  ExpectReplicasInDistinctZones(cluster);
}

TEST(PlannerTest, DrainsAndRepairsWhileAVersionIsHeld) {
  TestCluster cluster = StartCluster(12, 5);
  v1::RolloutOptions options;
  options.set_hold(true);
  ASSERT_OK(cluster.BeginRollout(MakeEvenVersion("v2", 1), options));
  cluster.RunUntilStable();
  ASSERT_OK(DrainNode(cluster, "node-0"));
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.GetAssignedBytes("node-0"), 0);
  EXPECT_EQ(cluster.fewest_active_replicas, 3);

  cluster.GetNode(1).live = false;
  cluster.RunUntilStable();
  cluster.AdvanceTime(kGracePeriod);
  cluster.RunUntilStable();
  ExpectReplicasInDistinctZones(cluster);
  EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_STAGED);
}

TEST(PlannerTest, DrainsADeadNodeAfterTheGracePeriod) {
  for (const uint32_t node_count : {3, 12}) {
    TestCluster cluster = StartCluster(node_count, 1.4);
    cluster.GetNode(0).live = false;
    ASSERT_OK(DrainNode(cluster, "node-0"));
    cluster.RunUntilStable();
    cluster.AdvanceTime(kGracePeriod);
    cluster.RunUntilStable();
    EXPECT_EQ(cluster.GetAssignedBytes("node-0"), 0) << node_count;
  }
}

TEST(PlannerTest, AcceptsAVersionThatKeepsMinReplicasWhileANodeIsDrained) {
  TestCluster cluster = StartCluster(6, 1.7);
  ASSERT_OK(DrainNode(cluster, "node-0"));
  cluster.RunUntilStable();
  EXPECT_OK(cluster.PredictWaves(MakeEvenVersion("v2", 1)));
}

TEST(PlannerTest, ActivatesNothingWhileTwoHostsWithoutAZoneAreMissing) {
  TestCluster cluster(6);
  for (auto& [name, node] : cluster.nodes) node.zone = "default";
  ASSERT_OK(cluster.CompleteRollout(MakeEvenVersion("v1")));
  cluster.GetNode(0).live = cluster.GetNode(1).live = false;
  cluster.RunUntilStable();
  cluster.AdvanceTime(kGracePeriod);
  ASSERT_OK(cluster.BeginRollout(MakeEvenVersion("v2", 1)));
  cluster.RunUntilStable();
  EXPECT_EQ(GetActive(cluster.GetTable()).name(), "v1");
  cluster.GetNode(1).live = true;
  cluster.RunUntilStable();
  EXPECT_EQ(GetActive(cluster.GetTable()).name(), "v2");
}

TEST(PlannerTest, DrainWithoutFreeMemoryStopsAtMinReplicas) {
  TestCluster cluster = StartCluster(3, 1.4);
  ASSERT_OK(DrainNode(cluster, "node-0"));
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.GetAssignedBytes("node-0"), 0);
  EXPECT_THAT(DrainNode(cluster, "node-1"),
              HasError(absl::StatusCode::kFailedPrecondition, "min_replicas=2"));
  EXPECT_EQ(cluster.fewest_active_replicas, 2);
}

}  // namespace
}  // namespace lockstep::controller

// P13: every step of a rollout carries the peak with one node down.

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <map>
#include <random>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Pair;
using ::testing::SizeIs;

constexpr uint32_t kShardCount = 48;
constexpr double kQuerySeconds = 300e-6;

Candidate MakeVersion(uint64_t number) {
  const std::string name = fmt::format("v{}", number);
  return MakeCandidate(name, name, MakeEvenSizes(kShardCount, number));
}

// Every node has one thread, of which the peak keeps `utilization` busy. By default, each copy has
// a zone.
TestCluster StartCluster(uint32_t node_count, uint32_t replicas, double utilization,
                         double memory_factor = 1.4, uint32_t zone_count = 0) {
  TestCluster cluster(node_count, {.placement = {.replicas = replicas}},
                      zone_count > 0 ? zone_count : replicas);
  EXPECT_OK(cluster.CompleteRollout(MakeVersion(1)));
  for (auto& [name, node] : cluster.nodes) node.busy_thread_count = utilization;
  cluster.routers.at("router-0").query_qps = node_count * utilization / kQuerySeconds;
  cluster.LimitMemory(memory_factor);
  return cluster;
}

// Returns how many live nodes serve each number of shards of `version`.
std::map<uint32_t, uint32_t> CountNodesByShardCount(const TestCluster& cluster,
                                                    const internal::VersionEntry& version) {
  std::map<std::string, uint32_t> shard_counts;
  for (const auto& holders : cluster.ListHolders(version)) {
    for (const std::string& name : holders) ++shard_counts[name];
  }
  std::map<uint32_t, uint32_t> node_counts;
  for (const auto& [name, shard_count] : shard_counts) ++node_counts[shard_count];
  return node_counts;
}

uint32_t CountWholeCopies(const TestCluster& cluster, const internal::VersionEntry& version) {
  return CountNodesByShardCount(cluster, version)[kShardCount];
}

size_t CountFewestReplicas(const TestCluster& cluster, const internal::VersionEntry& version) {
  return std::ranges::min(cluster.ListHolders(version), {}, &std::vector<std::string>::size).size();
}

void SetFallbackQps(TestCluster& cluster, double qps) {
  cluster.routers.at("router-0").fallback_qps = qps;
  cluster.routers.at("router-0").fallback_idle_seconds = qps > 0 ? 0 : 1e9;
}

TEST(CapacityTest, WholeCatalogNodesKeepHalfOfTheCopiesWholeForEachVersion) {
  TestCluster cluster = StartCluster(12, 12, 0.37);
  for (uint64_t number = 2; number <= 3; ++number) {
    ASSERT_OK(cluster.BeginRollout(MakeVersion(number), MakeHoldOptions()));
    cluster.RunUntilStable();
    EXPECT_EQ(CountWholeCopies(cluster, GetActive(cluster.GetTable())), 6);
    EXPECT_EQ(CountFewestReplicas(cluster, GetActive(cluster.GetTable())), 8);
    EXPECT_THAT(CountNodesByShardCount(cluster, GetStaged(cluster.GetTable())),
                ElementsAre(Pair(16, 6), Pair(48, 6)));
    EXPECT_THAT(cluster.ListHolders(GetStaged(cluster.GetTable())), Each(SizeIs(8)));
    ASSERT_OK(cluster.ApplyCommand(MakeActivateCommand(GetStaged(cluster.GetTable()).name())));
    cluster.AdvanceTime(1h);
    ASSERT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
  }
  EXPECT_EQ(cluster.CountLoads(), 2 * 12 * kShardCount);
}

TEST(CapacityTest, TrimmedCopiesStayInServiceUntilTheirTurn) {
  TestCluster cluster = StartCluster(12, 12, 0.37);
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  // No time passes, so only the first node's turn can come.
  for (int step = 0; step < 100; ++step) cluster.RunStep();
  EXPECT_GE(cluster.CountWithdrawingNodes(), 5);
  EXPECT_GE(CountWholeCopies(cluster, GetActive(cluster.GetTable())), 11);
  cluster.RunUntilStable();
  EXPECT_EQ(CountWholeCopies(cluster, GetActive(cluster.GetTable())), 6);
}

TEST(CapacityTest, ReplacesWholeCopiesWithoutSpareMemory) {
  for (const uint32_t nodes_per_copy : {2, 3}) {
    TestCluster cluster = StartCluster(6 * nodes_per_copy, 6, 0.3, 1.02);
    ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
    cluster.RunUntilStable();
    for (const auto& version : {GetActive(cluster.GetTable()), GetStaged(cluster.GetTable())}) {
      EXPECT_THAT(CountNodesByShardCount(cluster, version),
                  ElementsAre(Pair(kShardCount / nodes_per_copy, 3 * nodes_per_copy)));
    }
  }
}

TEST(CapacityTest, WholeCatalogNodesWithoutSpareMemoryKeepHalfOfEachVersion) {
  TestCluster cluster = StartCluster(6, 6, 0.3, 1.02);
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster.RunUntilStable();
  for (const auto& version : {GetActive(cluster.GetTable()), GetStaged(cluster.GetTable())})
    EXPECT_THAT(CountNodesByShardCount(cluster, version), ElementsAre(Pair(24, 6)));
}

TEST(CapacityTest, SplitCopiesStayBesideWithSomeNodesWhole) {
  TestCluster cluster = StartCluster(12, 6, 0.3);
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster.RunUntilStable();
  EXPECT_THAT(CountNodesByShardCount(cluster, GetStaged(cluster.GetTable())),
              ElementsAre(Pair(8, 4), Pair(16, 4), Pair(24, 4)));
  EXPECT_EQ(CountFewestReplicas(cluster, GetActive(cluster.GetTable())), 4);
}

TEST(CapacityTest, DryRunPredictsTheCapacityOfEachWave) {
  const absl::StatusOr<v1::RolloutPlan> plan =
      StartCluster(12, 6, 0.3, 1.02).PredictWaves(MakeVersion(2));
  ASSERT_OK(plan);
  EXPECT_NEAR(plan->peak_qps() * kQuerySeconds, 12 * 0.3, 0.01);
  // In busy threads: those of the copies without a failed node.
  EXPECT_NEAR(plan->capacity_qps() * kQuerySeconds, 10, 0.1);
  // The canary unloads two replicas, and the main wave half of the copies.
  EXPECT_GT(plan->waves(0).capacity_qps() * kQuerySeconds, 8);
  EXPECT_NEAR(plan->waves(1).capacity_qps() * kQuerySeconds, 4, 0.1);
}

TEST(CapacityTest, RefusesWhatCannotCarryThePeakUnlessForcedOrThePeakHasPassed) {
  TestCluster cluster = StartCluster(12, 6, 0.49, 1.02);
  EXPECT_THAT(cluster.BeginRollout(MakeVersion(2)),
              HasError(StatusCode::kResourceExhausted,
                       "add 1 to the cores and the --threads of each node"));
  EXPECT_EQ(cluster.write_count, 0);

  v1::RolloutOptions force;
  force.set_force(true);
  EXPECT_OK(TestCluster(cluster).BeginRollout(MakeVersion(2), force));

  cluster.routers.at("router-0").query_qps = 0;
  cluster.AdvanceTime(26h);
  EXPECT_OK(cluster.CompleteRollout(MakeVersion(2)));
}

TEST(CapacityTest, RefusesWhatCannotCarryAPeakThatCameWhileANodeWasDown) {
  TestCluster cluster = StartCluster(12, 6, 0.01, 1.02);
  cluster.cpu_seconds_per_shard_query["v1"] = kQuerySeconds / kShardCount;
  cluster.RunUntilStable();
  TestRouter& router = cluster.routers.at("router-0");
  cluster.GetNode(0).live = false;
  router.query_qps *= 49;
  cluster.RunUntilStable();
  router.query_qps /= 49;
  cluster.GetNode(0).live = true;
  cluster.RunUntilStable();
  EXPECT_THAT(cluster.BeginRollout(MakeVersion(2)),
              HasError(StatusCode::kResourceExhausted, "cannot carry the 24-hour peak"));
}

// The failure of a whole node leaves two thirds of its shards to one mirror.
TEST(CapacityTest, ThreeMirrorsCarryTwoFifthsOfTheirCapacityThroughARollout) {
  EXPECT_OK(StartCluster(24, 3, 0.38).BeginRollout(MakeVersion(2)));
  EXPECT_THAT(StartCluster(24, 3, 0.42).BeginRollout(MakeVersion(2)),
              HasError(StatusCode::kResourceExhausted, "cannot carry the 24-hour peak"));
}

// The loads are those of 24 servers with 7 threads each, which answered about 62,000 QPS at two
// replicas. See journal/replica-layout.md.
TEST(CapacityTest, PeakHourNeedsForceOnlyNearTheMeasuredCapacityOfTwoReplicas) {
  const auto begin_rollout = [](double qps, double busy_thread_count) {
    constexpr double kThreadCount = 7;
    TestCluster cluster = StartCluster(24, 3, 0);
    for (auto& [name, node] : cluster.nodes)
      node.busy_thread_count = busy_thread_count / 24 / kThreadCount;
    cluster.routers.at("router-0").query_qps = qps / kThreadCount;
    cluster.RunUntilStable();
    return cluster.BeginRollout(MakeVersion(2));
  };
  EXPECT_OK(begin_rollout(40'000, 53.5));
  EXPECT_THAT(begin_rollout(80'000, 91),
              HasError(StatusCode::kResourceExhausted, "cannot carry the 24-hour peak"));
}

TEST(CapacityTest, AcceptsAnyPeakIfTheRolloutTakesNoCapacity) {
  EXPECT_OK(StartCluster(6, 3, 0.9, 2.1).CompleteRollout(MakeVersion(2)));
  TestCluster cluster = StartCluster(12, 12, 0.9);
  EXPECT_OK(cluster.CompleteRollout(MakeRefresh("r1", MakeVersion(1), {0, 1, 2, 3, 4, 5})));
  EXPECT_EQ(cluster.fewest_active_replicas, 12);
}

TEST(CapacityTest, RefreshUsesEveryLiveNodeWhileOneIsDown) {
  TestCluster cluster = StartCluster(12, 12, 0.37);
  cluster.GetNode(1).live = false;
  ASSERT_OK(cluster.BeginRollout(MakeRefresh("r1", MakeVersion(1), {0, 1, 2, 3, 4, 5})));
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.GetTable().epoch(), 2);
  EXPECT_EQ(cluster.fewest_active_replicas, 11);
}

TEST(CapacityTest, OldCopiesAreReleasedAsTheirTrafficFalls) {
  TestCluster cluster = StartCluster(24, 12, 0.3, 1.02);
  const double peak_qps = cluster.routers.at("router-0").query_qps;
  SetFallbackQps(cluster, peak_qps);
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2)));
  for (const auto& [share, copy_count] : {std::pair(1.0, 6), {0.25, 5}, {0.01, 2}}) {
    SetFallbackQps(cluster, share * peak_qps);
    cluster.AdvanceTime(1h);
    EXPECT_EQ(CountFewestReplicas(cluster, GetPrevious(cluster.GetTable())), copy_count) << share;
    EXPECT_GE(CountFewestReplicas(cluster, GetActive(cluster.GetTable())), 11 - copy_count)
        << share;
  }
}

TEST(CapacityTest, RollbackWithinTheRetentionFindsTheOldCapacity) {
  TestCluster cluster = StartCluster(12, 12, 0.37);
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2)));
  cluster.AdvanceTime(119s);
  ASSERT_OK(cluster.ApplyCommand(MakeRollbackFromCommand(GetActive(cluster.GetTable()).name())));
  EXPECT_EQ(GetActive(cluster.GetTable()).name(), "v1");
  EXPECT_EQ(CountWholeCopies(cluster, GetActive(cluster.GetTable())), 6);
  cluster.AdvanceTime(1min);
  EXPECT_EQ(CountWholeCopies(cluster, GetActive(cluster.GetTable())), 12);
}

TEST(CapacityTest, ActivationDoesNotWaitForANodeThatReturnedEmpty) {
  for (const uint32_t index : {0, 1}) {
    TestCluster cluster = StartCluster(12, 12, 0.37);
    cluster.GetNode(index).warm_digests.clear();
    cluster.GetNode(index).stalled = true;
    ASSERT_OK(cluster.BeginRollout(MakeVersion(2)));
    for (int wave = 0; wave < 4; ++wave) cluster.AdvanceTime(10s);
    EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_ACTIVE);
    EXPECT_EQ(CountWholeCopies(cluster, GetPrevious(cluster.GetTable())), 6);
    EXPECT_EQ(CountWholeCopies(cluster, GetActive(cluster.GetTable())), 5);
  }
}

TEST(CapacityTest, NoMirrorsAreTrimmedWhileTheTrimOfOthersWaitsForANodeThatReturnedEmpty) {
  for (const uint32_t index : {0, 1, 2}) {
    SCOPED_TRACE(index);
    TestCluster cluster = StartCluster(12, 3, 0.3);
    cluster.GetNode(index).warm_digests.clear();
    cluster.GetNode(index).stalled = true;
    ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
    for (int wave = 0; wave < 6; ++wave) cluster.AdvanceTime(10s);
    EXPECT_THAT(CountNodesByShardCount(cluster, GetActive(cluster.GetTable())),
                ElementsAre(Pair(12, 11)));
    cluster.GetNode(index).stalled = false;
    cluster.AdvanceTime(1min);
    EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_STAGED);
  }
}

TEST(CapacityTest, ActivationWaitsForANodeThatThePeakNeeds) {
  TestCluster cluster = StartCluster(12, 6, 0.32, 1.02);
  cluster.GetNode(0).stalled = true;
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2)));
  for (int wave = 0; wave < 4; ++wave) cluster.AdvanceTime(10s);
  EXPECT_EQ(cluster.GetTable().epoch(), 1);
  cluster.GetNode(0).stalled = false;
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.GetTable().epoch(), 2);
}

TEST(CapacityTest, LossOfAZoneInAnyPhaseLeavesHalfOfTheOtherCopiesWhole) {
  const TestCluster steady = StartCluster(12, 12, 0.2, 1.4, 3);
  for (uint32_t step_count = 0; step_count < 9; ++step_count) {
    SCOPED_TRACE(step_count);
    TestCluster cluster = steady;
    ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
    for (uint32_t step = 0; step < step_count; ++step) cluster.RunStep();
    for (uint32_t index = step_count % 3; index < 12; index += 3)
      cluster.GetNode(index).live = false;
    cluster.AdvanceTime(1min);
    EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_STAGED);
    EXPECT_EQ(CountWholeCopies(cluster, GetActive(cluster.GetTable())), 4);
    EXPECT_EQ(CountWholeCopies(cluster, GetStaged(cluster.GetTable())), 4);
  }
}

// TestCluster stops the process if the planner exceeds a limit or does not settle.
TEST(CapacityTest, RandomClustersFinishTheirRolloutsDespiteAFailure) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint32_t replicas = 3 + (random() % 6);
    const uint32_t node_count = replicas * (1 + (random() % 2));
    const double skew = random() % 4 == 0 ? 4 : 1.1;
    const auto make_version = [&](const std::string& name) {
      return MakeCandidate(name, name,
                           MakeSkewedSizes(random() % 2 == 0 ? 12 : 24, skew, random()));
    };
    TestCluster cluster(node_count, {.placement = {.replicas = replicas}},
                        random() % 2 == 0 ? replicas : 3);
    ASSERT_OK(cluster.CompleteRollout(make_version("v1")));
    for (auto& [name, node] : cluster.nodes) node.busy_thread_count = 0.1;
    cluster.routers.at("router-0").query_qps = 1000;
    cluster.LimitMemory(1.05 + (0.1 * (random() % 10)));
    for (const std::string name : {"v2", "v3"}) {
      if (!cluster.BeginRollout(make_version(name)).ok()) continue;
      for (uint64_t step = random() % 16; step > 0; --step) cluster.RunStep();
      TestNode& node = cluster.GetNode(random() % node_count);
      node.live = false;
      node.warm_digests.clear();
      cluster.AdvanceTime(1min);
      node.live = node.stalled = true;
      cluster.AdvanceTime(1min);
      node.stalled = false;
      cluster.AdvanceTime(1h);
      ASSERT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE)
          << cluster.GetRollout().waiting_for();
      EXPECT_GE(cluster.fewest_active_replicas, 1);
    }
  }
}

struct Shape {
  uint32_t node_count;
  uint32_t replicas;
  // What each shard of the active version keeps with all nodes live.
  uint32_t fewest_replicas;
};

class NodeFailureTest : public testing::TestWithParam<Shape> {};

// The node crashes after each number of steps, which spans every phase, and returns empty.
TEST_P(NodeFailureTest, CostsOneReplicaInEveryPhase) {
  const TestCluster steady = StartCluster(GetParam().node_count, GetParam().replicas, 0.25);
  v1::RolloutOptions options;
  options.set_retain_ms(0);
  for (uint32_t step_count = 0; step_count < 20; ++step_count) {
    SCOPED_TRACE(step_count);
    TestCluster cluster = steady;
    ASSERT_OK(cluster.BeginRollout(MakeVersion(2), options));
    for (uint32_t step = 0; step < step_count; ++step) {
      if (cluster.GetRollout().phase() == v1::ROLLOUT_PHASE_ACTIVE &&
          HasPrevious(cluster.GetTable()))
        ASSERT_OK(cluster.ApplyCommand(RetireNow));
      cluster.RunStep();
    }
    TestNode& node = cluster.GetNode(step_count % GetParam().node_count);
    node.live = false;
    node.warm_digests.clear();
    cluster.AdvanceTime(1min);
    node.live = true;
    cluster.AdvanceTime(1min);
    EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
    EXPECT_GE(cluster.fewest_active_replicas, GetParam().fewest_replicas - 1);
    EXPECT_THAT(cluster.ListHolders(GetActive(cluster.GetTable())),
                Each(SizeIs(GetParam().replicas)));
  }
}

INSTANTIATE_TEST_SUITE_P(OneToThreeNodesPerCopy, NodeFailureTest,
                         testing::Values(Shape{12, 12, 8}, Shape{12, 6, 4}, Shape{6, 3, 2},
                                         Shape{9, 3, 2}));

// The measured load of 24 servers with 7 threads each, scaled to one thread.
constexpr double kPeakHourThreadCount = 7;
TestCluster StartPeakHourCluster() {
  TestCluster cluster = StartCluster(24, 3, 0);
  for (auto& [name, node] : cluster.nodes) {
    node.busy_thread_count = 91 / (24 * kPeakHourThreadCount);
    // Of 192 cores, 23 did other work and 20 were stolen. The slowest hosts had 2 to 3.7 of those.
    const double stolen_core_count = name == "node-0" ? 2 : (20.0 - 2) / 23;
    node.nominal_thread_count = (192 - 23) / (24 * kPeakHourThreadCount);
    node.available_thread_count =
        node.nominal_thread_count - (stolen_core_count / kPeakHourThreadCount);
  }
  cluster.routers.at("router-0").query_qps = 80'000 / kPeakHourThreadCount;
  cluster.RunUntilStable();
  return cluster;
}

// An expected failure; see docs/known-issues.md.
TEST(CapacityTest, PeakHourNeedsNoForce) {
  const absl::Status status = StartPeakHourCluster().BeginRollout(MakeVersion(2)).status();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()) << status, "cannot carry the 24-hour peak");
}

// What the main wave carried with all nodes up.
constexpr double kMeasuredWaveQps = 59'000;

v1::PlannedWave PredictWorstPeakHourWave() {
  TestCluster cluster = StartPeakHourCluster();
  // Admits the rollout. The cost of a query stays that of the peak hour.
  for (auto& [name, node] : cluster.nodes) node.busy_thread_count /= 2;
  cluster.routers.at("router-0").query_qps /= 2;
  cluster.AdvanceTime(26h);
  const absl::StatusOr<v1::RolloutPlan> plan = cluster.PredictWaves(MakeVersion(2));
  EXPECT_OK(plan);
  if (!plan.ok() || plan->waves().empty()) return {};
  return std::ranges::min(plan->waves(), {}, &v1::PlannedWave::capacity_qps);
}

// The gate uses the prediction with one node down, for which there is no measurement.
TEST(CapacityTest, PredictionIsAtMostTheMeasuredCapacityOfAWave) {
  const double capacity_qps = PredictWorstPeakHourWave().capacity_qps() * kPeakHourThreadCount;
  EXPECT_LE(capacity_qps, kMeasuredWaveQps);
  EXPECT_GE(capacity_qps, 0.8 * kMeasuredWaveQps);
}

// An expected failure; see docs/known-issues.md.
TEST(CapacityTest, PredictionWithAllNodesIsWithinATenthOfTheMeasuredCapacityOfAWave) {
  const double capacity_qps = PredictWorstPeakHourWave().full_capacity_qps() * kPeakHourThreadCount;
  EXPECT_GE(capacity_qps, 0.9 * kMeasuredWaveQps);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(capacity_qps, 1.1 * kMeasuredWaveQps), "kMeasuredWaveQps");
}

TEST(CapacityTest, ShardsOfSaturatedMirrorsGetAReplicaOnAnIdleNode) {
  TestCluster cluster = StartCluster(24, 3, 0.5);
  const auto list_holders = [&] { return cluster.ListHolders(GetActive(cluster.GetTable()))[0]; };
  const std::vector<std::string> slow_nodes = list_holders();
  for (const std::string& name : slow_nodes) {
    cluster.nodes.at(name).busy_thread_count = 1;
    cluster.nodes.at(name).cost_factors["v1"] = 3;
  }
  cluster.cpu_seconds_per_shard_query["v1"] = kQuerySeconds / kShardCount;
  for (int step = 0; step < 6; ++step) cluster.AdvanceTime(10min);
  EXPECT_NE(list_holders(), slow_nodes);
}

// Returns the fewest bytes that a node has free after changes have grown beside a held version.
uint64_t GrowChangesBesideHeldVersion(TestCluster& cluster) {
  EXPECT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster.RunUntilStable();
  for (uint64_t live_bytes = kTestSegmentBytes; live_bytes <= 8 * kTestSegmentBytes;
       live_bytes += kTestSegmentBytes) {
    for (auto& [name, node] : cluster.nodes) node.live_bytes = live_bytes;
    cluster.AdvanceTime(1min);
  }
  EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_STAGED);
  uint64_t free_bytes = UINT64_MAX;
  for (const auto& [name, node] : cluster.nodes)
    free_bytes = std::min(free_bytes, node.limit_bytes - cluster.GetAssignedBytes(name));
  return free_bytes;
}

TEST(CapacityTest, ReplicasAboveTheMinimumYieldToGrowingChanges) {
  TestCluster cluster = StartCluster(6, 3, 0.01, /*memory_factor=*/2.1);
  EXPECT_GE(GrowChangesBesideHeldVersion(cluster), 10 * kTestSegmentBytes);
  EXPECT_GE(CountFewestReplicas(cluster, GetActive(cluster.GetTable())), 2);
  ASSERT_OK(cluster.ApplyCommand(MakeActivateCommand("v2")));
  cluster.AdvanceTime(1h);
  EXPECT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_COMPLETE);
  EXPECT_EQ(CountFewestReplicas(cluster, GetActive(cluster.GetTable())), 3);
}

TEST(CapacityTest, ReplicasThatThePeakNeedsDoNotYieldToChanges) {
  TestCluster cluster = StartCluster(6, 3, 0.6, /*memory_factor=*/2.1);
  GrowChangesBesideHeldVersion(cluster);
  EXPECT_EQ(CountFewestReplicas(cluster, GetActive(cluster.GetTable())), 3);
}

// An expected failure; see docs/known-issues.md.
TEST(CapacityTest, RolloutFreesTheChangesThatFillTheSpareMemory) {
  TestCluster cluster = StartCluster(6, 3, 0.01);
  for (auto& [name, node] : cluster.nodes)
    node.live_bytes = 0.9 * (node.limit_bytes - cluster.GetAssignedBytes(name));
  cluster.RunUntilStable();
  const absl::Status status = cluster.BeginRollout(MakeVersion(2)).status();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()) << status, "changes take");
}

// An expected failure; see docs/known-issues.md.
TEST(CapacityTest, WavesLeaveMemoryForTheWritesDuringARollout) {
  TestCluster cluster = StartCluster(6, 3, 0.01);
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster.RunUntilStable();
  ASSERT_EQ(cluster.GetRollout().phase(), v1::ROLLOUT_PHASE_STAGED);
  // A quarter of the 0.4 times the steady bytes that each node had free.
  for (auto& [name, node] : cluster.nodes) node.live_bytes = node.limit_bytes / 14;
  cluster.AdvanceTime(1min);
  const auto is_full = [&](const auto& entry) {
    const auto& [name, node] = entry;
    return cluster.GetAssignedBytes(name) + node.live_bytes > node.limit_bytes;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(std::ranges::count_if(cluster.nodes, is_full), 0), "is_full");
}

}  // namespace
}  // namespace lockstep::controller

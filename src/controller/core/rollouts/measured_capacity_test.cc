// The gate on nodes that report less, or more, than a core for each search thread.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <regex>

#include "common/testing/assertions.h"
#include "common/units.h"
#include "controller/testing/rollout_fixture.h"

namespace lockstep::controller {
namespace {

constexpr double kQuerySeconds = 300e-6;
constexpr uint32_t kNodeCount = 12;

Candidate MakeVersion(uint64_t number) {
  const std::string name = fmt::format("v{}", number);
  return MakeCandidate(name, name, MakeEvenSizes(24, number));
}

TestCluster StartCluster(double busy_thread_count, double available_thread_count) {
  TestCluster cluster(kNodeCount, {.placement = {.replicas = 3}}, 3);
  EXPECT_OK(cluster.CompleteRollout(MakeVersion(1)));
  for (auto& [name, node] : cluster.nodes) {
    node.busy_thread_count = busy_thread_count;
    node.available_thread_count = available_thread_count;
    node.cpu_seconds_per_search_cost = 1e-9;
  }
  cluster.routers.at("router-0").query_qps = kNodeCount * busy_thread_count / kQuerySeconds;
  cluster.LimitMemory(1.4);
  cluster.RunUntilStable();
  return cluster;
}

// Returns the first group of `pattern` in the refusal of a rollout.
std::string FindInRefusal(TestCluster& cluster, const std::string& pattern) {
  const std::string message(cluster.BeginRollout(MakeVersion(2)).status().message());
  std::smatch match;
  EXPECT_TRUE(std::regex_search(message, match, std::regex(pattern))) << message;
  return match.str(1);
}

TEST(MeasuredCapacityTest, GateCountsTheAvailableThreads) {
  EXPECT_OK(StartCluster(0.3, 1).BeginRollout(MakeVersion(2)));
  EXPECT_THAT(StartCluster(0.3, 0.6).BeginRollout(MakeVersion(2)),
              HasError(absl::StatusCode::kResourceExhausted, "cannot carry the 24-hour peak"));
  EXPECT_OK(StartCluster(0.6, 1.8).BeginRollout(MakeVersion(2)));
}

TEST(MeasuredCapacityTest, SlowNodeLimitsItsMirrors) {
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    TestCluster cluster = StartCluster(0.3, 1);
    if (index % 2 == 0) {
      cluster.GetNode(index).available_thread_count /= 2;
    } else {
      cluster.GetNode(index).cpu_seconds_per_search_cost *= 2;
    }
    cluster.RunUntilStable();
    const v1::ClusterStatus status = cluster.GetStatus();
    // Each of four sets of mirrors has a quarter of the work.
    EXPECT_NEAR(status.full_capacity_qps() * kQuerySeconds, 4 * 2.5, 0.3) << index;
    // A node with fewer threads is healthy, and a slow CPU is a fault.
    EXPECT_NEAR(status.capacity_qps() * kQuerySeconds, 4 * (index % 2 == 0 ? 1.5 : 1.8), 0.2)
        << index;
  }
}

TEST(MeasuredCapacityTest, HostWithStolenTimeCountsAsTheFailedNode) {
  for (uint32_t index = 0; index < 3; ++index) {
    TestCluster cluster = StartCluster(0.25, 1);
    cluster.GetNode(index).nominal_thread_count = 1;
    cluster.GetNode(index).available_thread_count = 0.4;
    cluster.RunUntilStable();
    EXPECT_OK(TestCluster(cluster).BeginRollout(MakeVersion(2))) << index;
    cluster.GetNode(index).nominal_thread_count = 0.1;
    cluster.GetNode(index).available_thread_count = 0.1;
    cluster.RunUntilStable();
    EXPECT_FALSE(cluster.BeginRollout(MakeVersion(2)).ok()) << index;
  }
}

// A steady sub-query costs 75 us: 20 for its messages, 11 for its list, and 44 for six shards. With
// 43% of the queries for four shards and 23% for the other two, the whole node is as busy as its
// mirrors: 33.6 us per query, against 25.
TEST(MeasuredCapacityTest, TwoReplicasPayForTheSecondListAtAnySpeedOfTheSampleQueries) {
  for (const double sample_seconds : {1e-6, 5e-6}) {
    TestCluster cluster = StartCluster(0.2, 1);
    cluster.cpu_seconds_per_shard_query["v1"] = sample_seconds;
    // A fifth of a search for six shards.
    cluster.fixed_cost_share = 0.6;
    cluster.RunUntilStable();
    const absl::StatusOr<v1::RolloutPlan> plan = cluster.PredictWaves(MakeVersion(2));
    ASSERT_OK(plan);
    const v1::PlannedWave wave =
        std::ranges::min(plan->waves(), {}, &v1::PlannedWave::full_capacity_qps);
    EXPECT_NEAR(wave.full_capacity_qps() / plan->full_capacity_qps(), 0.745, 0.01);
  }
}

TEST(MeasuredCapacityTest, NodeWithFewerShardsIsNoSlowerForItsFixedCost) {
  TestCluster cluster = StartCluster(0.2, 1);
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster.RunUntilStable();
  const double capacity_qps = cluster.GetStatus().capacity_qps();
  for (const auto& holders : cluster.ListHolders(cluster.GetTable().active_versions(0))) {
    for (const std::string& name : holders)
      cluster.nodes.at(name).cpu_seconds_per_search_cost *= 0.9;
  }
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.GetStatus().capacity_qps(), capacity_qps);
}

TEST(MeasuredCapacityTest, CoresThatTheRefusalNamesAdmitTheRollout) {
  for (const double busy_thread_count : {1.7, 2.5, 3.5}) {
    TestCluster cluster = StartCluster(busy_thread_count, 4);
    cluster.GetNode(5).available_thread_count = 2.5;
    cluster.RunUntilStable();
    EXPECT_EQ(FindInRefusal(cluster, "slower than the mean: (\\S+) at 6.%"), "node-5");
    const int core_count = std::stoi(FindInRefusal(cluster, "add (\\d+) to the cores"));
    for (auto& [name, node] : cluster.nodes) node.available_thread_count *= (4.0 + core_count) / 4;
    cluster.RunUntilStable();
    EXPECT_OK(cluster.CompleteRollout(MakeVersion(2)));
  }
}

TEST(MeasuredCapacityTest, MemoryThatTheRefusalNamesKeepsAllReplicasBesideTheChanges) {
  TestCluster cluster = StartCluster(0.6, 1);
  for (auto& [name, node] : cluster.nodes) node.live_bytes = kTestSegmentBytes / 2;
  cluster.RunUntilStable();
  const absl::StatusOr<uint64_t> added_bytes =
      ParseSize(FindInRefusal(cluster, "--index-memory-limit by (.*) to hold"));
  ASSERT_OK(added_bytes);
  for (auto& [name, node] : cluster.nodes) node.limit_bytes += *added_bytes;
  cluster.RunUntilStable();
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2), MakeHoldOptions()));
  cluster.RunUntilStable();
  EXPECT_GE(cluster.GetStatus().capacity_qps(), cluster.GetStatus().peak_qps());
  for (const auto& [name, node] : cluster.nodes)
    EXPECT_LE(cluster.GetAssignedBytes(name) + (2 * node.live_bytes), node.limit_bytes);
}

TEST(MeasuredCapacityTest, LoadThatMovesBetweenRoutersCountsOnceInThePeak) {
  TestCluster cluster(3);
  ASSERT_OK(cluster.CompleteRollout(MakeVersion(1)));
  cluster.routers.at("router-0").query_qps = 1000;
  cluster.AdvanceTime(std::chrono::seconds(10));
  ASSERT_NEAR(cluster.GetStatus().peak_qps(), 1000, 100);
  // The old router's window ends later.
  cluster.routers.at("router-1").query_qps = 1000;
  cluster.AdvanceTime(std::chrono::milliseconds(500));
  cluster.routers.at("router-0").query_qps = 0;
  cluster.AdvanceTime(std::chrono::seconds(10));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(cluster.GetStatus().peak_qps(), 1100), "peak_qps");
}

TEST(MeasuredCapacityTest, ForcedRolloutKeepsTheReserveForWrites) {
  TestCluster cluster = StartCluster(0.6, 1);
  v1::RolloutOptions options = MakeHoldOptions();
  options.set_force(true);
  ASSERT_OK(cluster.BeginRollout(MakeVersion(2), options));
  EXPECT_TRUE(cluster.GetTable().controller().has_live_reserve_bytes());
}

}  // namespace
}  // namespace lockstep::controller

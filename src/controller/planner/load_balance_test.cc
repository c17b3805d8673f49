#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "common/testing/assertions.h"
#include "controller/testing/test_cluster.h"

namespace lockstep::controller {
namespace {

constexpr uint32_t kShardCount = 48;
constexpr uint64_t kCellShardsHash = 7;

class LoadBalanceTest : public ::testing::Test {
 protected:
  TestCluster& StartCluster(uint32_t node_count, double memory_factor) {
    cluster_.emplace(node_count);
    version_.version.set_cell_shards_hash(kCellShardsHash);
    EXPECT_OK(cluster_->CompleteRollout(version_));
    cluster_->RationMemory(memory_factor);
    return *cluster_;
  }

  // Six shards from `first_hot_shard` on have three times the load of the others.
  void ReportLoads(uint32_t first_hot_shard, float rate = 1000) {
    internal::ShardLoads& loads = cluster_->routers["router-0"].shard_loads;
    loads.Clear();
    loads.set_cell_shards_hash(kCellShardsHash);
    for (uint32_t shard = 0; shard < kShardCount; ++shard)
      loads.add_loads(shard - first_hot_shard < 6 ? 3 * rate : rate);
    cluster_->RunUntilStable();
  }

  std::vector<std::vector<std::string>> ListHolders() const {
    return cluster_->ListHolders(cluster_->GetTable().active());
  }

  // The busiest node's load over the mean.
  double MeasureImbalance() {
    std::map<std::string, double> loads;
    const auto holders = ListHolders();
    const auto& shard_loads = cluster_->routers["router-0"].shard_loads.loads();
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      for (const std::string& name : holders[shard])
        loads[name] += shard_loads[shard] / holders[shard].size();
    }
    return std::ranges::max(loads | std::views::values) * loads.size() /
           std::reduce(shard_loads.begin(), shard_loads.end());
  }

  void ExpectEveryShardInThreeZones() {
    for (const auto& holders : ListHolders()) {
      std::set<std::string> zones;
      for (const std::string& name : holders) zones.insert(cluster_->nodes[name].zone);
      EXPECT_EQ(zones.size(), 3);
    }
  }

  Candidate version_ = MakeCandidate("v1", "a", MakeEvenSizes(kShardCount));
  std::optional<TestCluster> cluster_;
};

TEST_F(LoadBalanceTest, ExtraReplicasFollowTheHotShards) {
  for (const auto& [node_count, memory_factor] : {std::pair(144, 3.0), std::pair(24, 1.4)}) {
    StartCluster(node_count, memory_factor);
    for (const uint32_t first_hot_shard : {0, 20}) {
      ReportLoads(first_hot_shard);
      EXPECT_LT(MeasureImbalance(), 1.45) << node_count << " nodes";
      ExpectEveryShardInThreeZones();
    }
    ReportLoads(kShardCount);
    EXPECT_LT(MeasureImbalance(), 1.25) << node_count << " nodes";
  }
}

TEST_F(LoadBalanceTest, NoiseAndLowRatesChangeNothing) {
  TestCluster& cluster = StartCluster(144, 3);
  ReportLoads(0, /*rate=*/10);
  EXPECT_EQ(cluster.CountLoads(), 0);
  ReportLoads(0);
  const uint64_t write_count = cluster.write_count;
  cluster.routers["router-0"].shard_loads.set_loads(1, 3400);
  cluster.ReplaceLeader();
  cluster.RunUntilStable();
  EXPECT_EQ(cluster.write_count, write_count);
}

TEST_F(LoadBalanceTest, ExtraReplicasYieldToRolloutsAndRepairs) {
  TestCluster& cluster = StartCluster(24, 1.4);
  ReportLoads(0);
  ASSERT_GT(cluster.CountLoads(), 0);
  cluster.GetNode(0).live = cluster.GetNode(3).live = false;
  cluster.RunUntilStable();
  cluster.AdvanceTime(CoreOptions().repair_grace_period);
  cluster.RunUntilStable();
  ExpectEveryShardInThreeZones();
  cluster.GetNode(0).live = cluster.GetNode(3).live = true;
  cluster.RunUntilStable();

  ASSERT_OK(cluster.CompleteRollout(MakeRefresh("refresh", version_, {0, 1, 2})));
  EXPECT_LT(MeasureImbalance(), 1.45);
  ASSERT_OK(cluster.CompleteRollout(MakeCandidate("v2", "b", MakeEvenSizes(kShardCount, 1))));
  EXPECT_THAT(ListHolders(), ::testing::Each(::testing::SizeIs(3)));
  EXPECT_GE(cluster.fewest_active_replicas, 2);
}

}  // namespace
}  // namespace lockstep::controller

#include "tools/capacity/cluster_size.h"

#include "common/testing/assertions.h"

namespace lockstep::capacity {
namespace {

constexpr uint64_t kGiB = uint64_t{1} << 30;

Demand MakeDemand(double peak_qps) {
  return {.peak_qps = peak_qps,
          .search_time = std::chrono::microseconds(100),
          .overhead_per_host = std::chrono::microseconds(100),
          .version_size_bytes = 24 * kGiB};
}

TEST(ClusterSizeTest, AsManyHostsAsReplicasHoldTwoWholeVersions) {
  const ClusterSize size = *ChooseClusterSize(MakeDemand(80'000));
  EXPECT_EQ(size.host_count, 3);
  EXPECT_EQ(size.hosts_per_query, 1);
  EXPECT_DOUBLE_EQ(size.busy_core_count, 16);
  EXPECT_DOUBLE_EQ(size.utilization, 0.5);
  EXPECT_EQ(size.index_memory_limit_bytes, 48 * kGiB);
}

TEST(ClusterSizeTest, AWiderClusterPaysTheOverheadOnMoreHosts) {
  // No host fits two whole versions. Two hosts per query make 32 busy cores, 67% of three hosts.
  Demand demand = MakeDemand(100'000);
  demand.sub_query_time = std::chrono::microseconds(20);
  demand.max_host_memory_bytes = 32 * kGiB;
  const ClusterSize size = *ChooseClusterSize(demand);
  EXPECT_EQ(size.host_count, 5);
  EXPECT_DOUBLE_EQ(size.busy_core_count, 32);
}

TEST(ClusterSizeTest, AHigherPeakNeverNeedsFewerHosts) {
  uint32_t host_count = 0;
  for (double peak_qps = 1000; peak_qps < 1e6; peak_qps *= 1.05) {
    const ClusterSize size = *ChooseClusterSize(MakeDemand(peak_qps));
    EXPECT_GE(size.host_count, host_count) << peak_qps;
    host_count = size.host_count;
  }
}

TEST(ClusterSizeTest, MemoryCanDecideTheHostCount) {
  Demand demand = MakeDemand(100);
  demand.max_host_memory_bytes = 20 * kGiB;
  const ClusterSize size = *ChooseClusterSize(demand);
  EXPECT_EQ(size.host_count, 7);
  EXPECT_EQ(size.index_memory_limit_bytes, 17 * kGiB);
}

TEST(ClusterSizeTest, AnExpensiveSearchGetsMoreReplicasInsteadOfMoreHostsPerQuery) {
  Demand demand = MakeDemand(80'000);
  demand.search_time = std::chrono::milliseconds(4);
  const ClusterSize size = *ChooseClusterSize(demand);
  EXPECT_EQ(size.host_count, 37);
  EXPECT_EQ(size.hosts_per_query, 3);
  EXPECT_EQ(size.replica_count, 13);
}

TEST(ClusterSizeTest, RefusesADemandThatNoClusterMeets) {
  EXPECT_THAT(ChooseClusterSize(MakeDemand(1e7)),
              HasError(absl::StatusCode::kOutOfRange, "even 768 hosts"));
}

}  // namespace
}  // namespace lockstep::capacity

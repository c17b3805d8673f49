// Rollouts of versions that cost more than the active one.

#include <bit>

#include "controller/testing/core_fixture.h"

namespace lockstep::controller {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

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
    for (const double staged_factor : {5.0, 2.5}) {
      EXPECT_EQ(RollOutAfterOverload(node_mask, {{"v1", 5}, {"v2", staged_factor}}),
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

}  // namespace
}  // namespace lockstep::controller

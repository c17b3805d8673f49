// Hedges and failover under load.

#include <algorithm>
#include <cmath>

#include "common/testing/assertions.h"
#include "router/core/queries/sub_query.h"
#include "router/testing/dispatcher_fixture.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

TEST_F(DispatcherTest, HedgesALateFrameAsOneFrame) {
  FakeCluster& cluster = StartCluster({}, {48, 3, 1, 1});
  for (FakeNode& node : cluster.nodes) {
    node.shard_time = 1us;
    node.straggler_probability = 1;
  }
  const Results results = cluster.StartCalls(MakeRequest(1), 20);
  cluster.AdvanceTime(5ms);
  for (FakeNode& node : cluster.nodes) node.straggler_probability = 0;
  for (const CallResult* result : results) EXPECT_LT(cluster.WaitForCall(*result).latency, 15ms);
  const Statistics statistics = cluster.engine.TakeStatistics();
  // The third cancels the first.
  EXPECT_EQ(statistics.frame_count, 3);
  EXPECT_EQ(statistics.sub_query_count, 40);
  EXPECT_EQ(statistics.hedge_win_count, 20);
}

TEST_F(DispatcherTest, GrowingQueuesCauseNoHedgeStorm) {
  FakeCluster& cluster = StartCluster();
  EXPECT_EQ(GetLateFraction(RunLoad(0.85 * kCapacityQps, 3s)), 0);
  EXPECT_LT(GetExtraWork(cluster.engine.TakeStatistics()), 0.01);
}

TEST_F(DispatcherTest, HedgingHidesStragglersAmong144Nodes) {
  for (const HedgingMode mode : {HedgingMode::kOff, HedgingMode::kAdaptive}) {
    FakeCluster& cluster = StartCluster({.hedging = mode}, {48, 3, 48, 1});
    for (FakeNode& node : cluster.nodes) node.straggler_probability = 0.01;
    RunLoad(500, 100ms);
    const double late_fraction = GetLateFraction(RunLoad(500, 2s));
    EXPECT_NEAR(late_fraction, mode == HedgingMode::kOff ? 0.38 : 0,
                mode == HedgingMode::kOff ? 0.05 : 0.001);
    EXPECT_LT(GetExtraWork(cluster.engine.TakeStatistics()), 0.1);
  }
}

TEST_F(DispatcherTest, HedgesAStragglerSoonAfterItsSiblingsHaveAnswered) {
  FakeCluster& cluster = StartCluster({}, {48, 3, 48, 1});
  // Slow periods of the whole network raise the hedge delay.
  Duration link_delay = 8ms;
  cluster.transmit_frame = [&](NodeIndex, bool, TimePoint now) { return now + link_delay; };
  RunLoad(200, 1s);
  ASSERT_GT(cluster.engine.GetHedgeDelay(), 16ms);
  link_delay = 1ms;
  cluster.AdvanceTime(50ms);
  const CallResult& result = cluster.StartCall({MakeRequest(1)});
  for (const NodeIndex node : cluster.ListReplicas(0))
    cluster.nodes[node].straggler_probability = 1;
  cluster.AdvanceTime(2ms);
  for (FakeNode& node : cluster.nodes) node.straggler_probability = 0;
  EXPECT_LT(cluster.WaitForCall(result).latency, 6ms);
}

TEST_F(DispatcherTest, HedgeDelayIgnoresASlowPeriodBeforeAPause) {
  FakeCluster& cluster = StartCluster();
  Duration link_delay = 30ms;
  cluster.transmit_frame = [&](NodeIndex, bool, TimePoint now) { return now + link_delay; };
  RunLoad(1000, 3s);
  link_delay = 1ms;
  cluster.AdvanceTime(60s);
  RunLoad(10, 6s);
  EXPECT_LT(cluster.engine.GetHedgeDelay(), 10ms);
}

TEST_F(DispatcherTest, DoesNotHedgeAmongTheSlowReplicasOfOneShard) {
  FakeCluster& cluster = StartCluster({}, {48, 3, 48, 1});
  // These three are 70% busy.
  for (const NodeIndex node : cluster.ListReplicas(0)) cluster.nodes[node].shard_time = 840us;
  RunLoad(500, 1s);
  const Results results = RunLoad(500, 4s);
  EXPECT_EQ(CountFailures(results), 0);
  EXPECT_LT(cluster.engine.TakeStatistics().hedge_count, 0.1 * results.size());
}

TEST_F(DispatcherTest, HedgesToAPeerWhoseLastReplyWasSlow) {
  FakeCluster& cluster = StartCluster({}, {1, 2, 1, 1, /*is_server=*/true});
  cluster.transmit_frame = [](NodeIndex node, bool, TimePoint now) {
    return node == 0 ? now : now + 1ms;
  };
  RunLoad(100, 1s);
  // The peer answers one query after a stall, and is then avoided.
  cluster.nodes[0].max_queue_delay = Duration(-1);
  cluster.nodes[1].busy_until = cluster.GetTime() + 200ms;
  EXPECT_OK(cluster.RunSearch(MakeRequest(1)));
  cluster.nodes[0].max_queue_delay = Duration::max();
  cluster.AdvanceTime(kSlowStartDuration);
  RunLoad(100, 1s);
  cluster.nodes[0].straggler_probability = 1;
  EXPECT_LT(cluster.WaitForCall(cluster.StartCall({MakeRequest(1)})).latency, 30ms);
}

TEST_F(DispatcherTest, AsksTheOnlyReplicaAgainAndCancelsTheLoser) {
  FakeCluster& cluster = StartCluster({}, {1, 1, 1, 1});
  cluster.nodes[0].straggler_probability = 1;
  cluster.ScheduleEvent(5ms, [&] { cluster.nodes[0].straggler_probability = 0; });
  EXPECT_LT(cluster.WaitForCall(cluster.StartCall({MakeRequest(1)})).latency, 30ms);
  cluster.AdvanceTime(15ms);
  EXPECT_THAT(cluster.nodes[0].cancelled_request_ids,
              ::testing::ElementsAre(cluster.nodes[0].received_request_ids[0]));
}

TEST_F(DispatcherTest, BudgetBoundsTheExtraWork) {
  for (const double budget : {0.08, EngineOptions().hedge_budget}) {
    FakeCluster& cluster = StartCluster({.hedge_budget = budget});
    for (FakeNode& node : cluster.nodes) node.straggler_probability = 0.3;
    EXPECT_EQ(CountFailures(RunLoad(1000, 2s)), 0);
    const Statistics statistics = cluster.engine.TakeStatistics();
    EXPECT_LT(GetExtraWork(statistics), budget + 0.02);
    EXPECT_GT(statistics.denied_hedge_count, 0);
  }
}

TEST_F(DispatcherTest, OneFailedNodeDelaysFewQueries) {
  const std::vector<std::function<void(FakeCluster&)>> faults = {
      [](FakeCluster& cluster) { cluster.KillNode(0); },
      [](FakeCluster& cluster) { cluster.nodes[0].state = FakeNode::State::kPaused; },
      [](FakeCluster& cluster) { cluster.nodes[0].shard_time = 5 * kShardTime; }};
  for (const auto& inject_fault : faults) {
    FakeCluster& cluster = StartCluster();
    RunLoad(0.6 * kCapacityQps, 500ms);
    cluster.ScheduleEvent(100ms, [&] { inject_fault(cluster); });
    const Results results = RunLoad(0.6 * kCapacityQps, 2s);
    EXPECT_EQ(CountFailures(results), 0);
    EXPECT_LT(GetLateFraction(results), 0.01);
    EXPECT_LT(GetShare(0), 0.4);
  }
}

TEST_F(DispatcherTest, EmptyBudgetDoesNotPreventLeavingAPausedNode) {
  FakeCluster& cluster = StartCluster({.hedge_budget = 0});
  for (FakeNode& node : cluster.nodes) node.straggler_probability = 0.1;
  RunLoad(1000, 1s);
  ASSERT_GT(cluster.engine.TakeStatistics().denied_hedge_count, 0);
  for (FakeNode& node : cluster.nodes) node.straggler_probability = 0;
  RunLoad(1000, 1s);
  cluster.nodes[0].state = FakeNode::State::kPaused;
  EXPECT_EQ(GetLateFraction(RunLoad(1000, 1s), 50ms), 0);
}

}  // namespace
}  // namespace lockstep::router

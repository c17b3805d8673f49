// Replica choice, hedging and admission control under load. All times are virtual.

#include <algorithm>
#include <cmath>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "router/core/queries/sub_query.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;
using Results = std::vector<const CallResult*>;

constexpr FakeCluster::Layout kTwelveNodes = {.shard_count = 48, .rows_per_shard = 1};
// A query takes 4 of the 12 nodes for 1 ms each, which gives a capacity of 3,000 QPS.
constexpr Duration kShardTime = Duration(1ms) / (12 + FakeCluster::kOverheadShardCount);
constexpr double kCapacityQps = 3000;

double GetLateFraction(const Results& results, Duration threshold = 30ms) {
  const auto is_late = [&](const CallResult* result) {
    return !result->status.ok() || result->latency > threshold;
  };
  return static_cast<double>(std::ranges::count_if(results, is_late)) / results.size();
}

size_t CountFailures(const Results& results) {
  return std::ranges::count_if(results, [](const auto* result) { return !result->status.ok(); });
}

double GetExtraWork(const Statistics& statistics) {
  return static_cast<double>(statistics.hedged_shard_count) /
         static_cast<double>(statistics.shard_count - statistics.hedged_shard_count);
}

class DispatcherTest : public ::testing::Test {
 protected:
  FakeCluster& StartCluster(const EngineOptions& options = {},
                            const FakeCluster::Layout& layout = kTwelveNodes) {
    cluster_.emplace(layout, options);
    for (FakeNode& node : cluster_->nodes) node.shard_time = kShardTime;
    return *cluster_;
  }

  Results RunLoad(double qps, Duration duration) {
    for (FakeNode& node : cluster_->nodes) node.received_queries.clear();
    cluster_->engine.TakeStatistics();
    return cluster_->RunLoad(MakeRequest(1), qps, duration);
  }

  // Returns the node's sub-queries in the last load, relative to the mean of all nodes.
  double GetShare(NodeIndex node) const {
    size_t total = 0;
    for (const FakeNode& other : cluster_->nodes) total += other.received_queries.size();
    return static_cast<double>(cluster_->nodes[node].received_queries.size()) *
           cluster_->nodes.size() / total;
  }

  std::optional<FakeCluster> cluster_;
};

TEST_F(DispatcherTest, TouchesFewNodesAndLoadsThemEvenly) {
  FakeCluster& cluster = StartCluster();
  const Results results = RunLoad(0.6 * kCapacityQps, 2s);
  EXPECT_LT(cluster.engine.TakeStatistics().sub_query_count, 4.4 * results.size());
  for (NodeIndex node = 0; node < 12; ++node) EXPECT_NEAR(GetShare(node), 1, 0.15);
}

TEST_F(DispatcherTest, BatchesStayInOneZoneIfTheZonesCutTheCatalogDifferently) {
  FakeCluster& cluster = StartCluster({}, {48, 3, 8, 1});
  const Results results = RunLoad(0.8 * kCapacityQps, 1s);
  const Statistics statistics = cluster.engine.TakeStatistics();
  EXPECT_LT(statistics.sub_query_count - statistics.hedge_count, 8.1 * results.size());
}

// As around an activation: nodes 0 to 2 keep `kept_count` of their 16 shards, and nodes 3 to 5 hold
// all 48.
void AssignWholeAndPartialCopies(FakeCluster& cluster, int kept_count) {
  for (int node = 0; node < 6; ++node) {
    auto& assignments = *cluster.table.mutable_nodes(node)->mutable_assignments();
    assignments.Clear();
    for (int shard = 0; shard < 48; ++shard) {
      if (node < 3 && (shard / 16 != node || shard % 16 >= kept_count)) continue;
      assignments.Add()->set_segment_digest(GetActive(cluster.table).segments(shard).digest());
      assignments.rbegin()->set_routable(true);
    }
  }
  cluster.PublishTable();
}

size_t CountForwarded(const Results& results) {
  return std::ranges::count_if(results, [](const CallResult* result) {
    return result->status.ok() && result->batch.responses(0).was_forwarded();
  });
}

TEST_F(DispatcherTest, QueriesGoEvenlyToTheWholeCopies) {
  // A server without the version, and a router that could use the partial copy.
  for (const bool is_server : {true, false}) {
    FakeCluster& cluster = StartCluster({}, {48, 2, 3, 1, is_server});
    AssignWholeAndPartialCopies(cluster, is_server ? 0 : 16);
    for (FakeNode& node : cluster.nodes) node.shard_time = 10us;
    cluster.AdvanceTime(kSlowStartDuration);
    const Results results = RunLoad(2000, 1s);
    EXPECT_EQ(CountForwarded(results), is_server ? results.size() : 0);
    EXPECT_LT(cluster.engine.TakeStatistics().sub_query_count, 1.1 * results.size());
    for (const NodeIndex node : {4, 5}) EXPECT_NEAR(GetShare(node) / GetShare(3), 1, 0.15);
    EXPECT_EQ(ListIds(results.back()->batch.responses(0)), cluster.SearchByBruteForce("v1", 1));
  }
}

TEST_F(DispatcherTest, PartialCopiesTakeWhatTheWholeOnesCannot) {
  FakeCluster& cluster = StartCluster({}, {48, 2, 3, 1, /*is_server=*/true});
  AssignWholeAndPartialCopies(cluster, 16);
  // The whole copies carry 5,770 QPS, and the partial one 5,000.
  for (FakeNode& node : cluster.nodes) node.shard_time = 10us;
  cluster.AdvanceTime(kSlowStartDuration);
  const Results results = RunLoad(8000, 2s);
  EXPECT_EQ(GetLateFraction(results), 0);
  EXPECT_EQ(CountForwarded(results), results.size());
}

TEST_F(DispatcherTest, NodeThatEveryQueryNeedsLeavesItsOtherShardsToAMirror) {
  // As in a rollout, node 1 has 32 of the 48 shards, and node 2 the rest.
  FakeCluster& cluster = StartCluster({}, {48, 3, 1, 1});
  *cluster.table.mutable_nodes(2)->mutable_assignments() = cluster.table.nodes(1).assignments();
  cluster.table.mutable_nodes(1)->mutable_assignments()->DeleteSubrange(32, 16);
  cluster.table.mutable_nodes(2)->mutable_assignments()->DeleteSubrange(0, 32);
  cluster.PublishTable();
  for (FakeNode& node : cluster.nodes) node.shard_time = 10us;
  cluster.KillNode(1);
  cluster.AdvanceTime(kSlowStartDuration);
  // Node 0 carries 2,780 QPS with 32 shards, and 1,920 with all.
  EXPECT_EQ(GetLateFraction(RunLoad(2400, 2s)), 0);
}

TEST_F(DispatcherTest, ServerOfAScatteredVersionAndRouterDoNotReportForwarding) {
  for (const bool is_server : {false, true}) {
    StartCluster({}, {48, 3, is_server ? 4U : 1U, 1, is_server});
    EXPECT_EQ(CountForwarded(RunLoad(100, 1s)), 0);
  }
}

TEST_F(DispatcherTest, QueriesOfOneGroupShareTheirFrames) {
  FakeCluster& cluster = StartCluster();
  cluster.StartCall(std::vector(16, MakeRequest(1)));
  const Statistics statistics = cluster.engine.TakeStatistics();
  EXPECT_EQ(statistics.sub_query_count, 16 * statistics.frame_count);
}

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

TEST_F(DispatcherTest, FewQueriesNeedASecondRound) {
  for (const uint32_t node_count : {4, 8, 16, 48}) {
    // The probability that a node holds at least its limit of the top 300.
    const double share = 1.0 / node_count;
    const uint32_t limit = ComputeLimit(300, share, EngineOptions().truncation_margin);
    double probability = 1;
    double term = std::pow(1 - share, 300);
    for (uint32_t count = 0; count < limit; ++count) {
      probability -= term;
      term *= (300.0 - count) / (count + 1) * share / (1 - share);
    }
    EXPECT_LT(node_count * probability, 0.001) << node_count;
  }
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

TEST_F(DispatcherTest, HedgeDelayForgetsASlowPeriodAfterAPause) {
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

TEST_F(DispatcherTest, RecoveredNodeStartsSlowlyAndRegainsItsShare) {
  FakeCluster& cluster = StartCluster();
  cluster.KillNode(0);
  RunLoad(0.5 * kCapacityQps, 200ms);
  cluster.nodes[0].state = FakeNode::State::kRunning;
  RunLoad(0.5 * kCapacityQps, 500ms);
  EXPECT_LT(GetShare(0), 0.5);
  RunLoad(0.5 * kCapacityQps, kSlowStartDuration);
  RunLoad(0.5 * kCapacityQps, 1s);
  EXPECT_NEAR(GetShare(0), 1, 0.2);
}

TEST_F(DispatcherTest, NewlyRoutableReplicasStartSlowly) {
  FakeCluster& cluster = StartCluster();
  for (const bool is_routable : {false, true}) {
    for (auto& assignment : *cluster.table.mutable_nodes(0)->mutable_assignments()) {
      assignment.set_routable(is_routable);
    }
    cluster.PublishTable();
  }
  RunLoad(0.5 * kCapacityQps, 500ms);
  EXPECT_LT(GetShare(0), 0.5);
}

TEST_F(DispatcherTest, StoppingNodeGetsNoNewSubQueries) {
  StartCluster().nodes[0].stopping = true;
  RunLoad(1000, 100ms);
  RunLoad(1000, 100ms);
  EXPECT_EQ(GetShare(0), 0);
}

TEST_F(DispatcherTest, ShedsOverloadAndRecovers) {
  StartCluster();
  RunLoad(0.5 * kCapacityQps, 1s);
  const Results results = RunLoad(2 * kCapacityQps, 4s);
  EXPECT_GT(results.size() - CountFailures(results), 0.9 * kCapacityQps * 4);
  // The answers stay fast, and only the calls of the first half second wait long for their error.
  const auto count_slow = [&](bool is_answered) {
    return std::ranges::count_if(results, [&](const CallResult* result) {
      return result->status.ok() == is_answered && result->latency > 100ms;
    });
  };
  EXPECT_EQ(count_slow(true), 0);
  EXPECT_LT(count_slow(false), 0.6 * kCapacityQps);
  for (const CallResult* result : results) {
    ASSERT_TRUE(result->status.ok() || absl::IsResourceExhausted(result->status));
  }
  EXPECT_EQ(GetLateFraction(RunLoad(0.5 * kCapacityQps, 1s)), 0);
}

TEST_F(DispatcherTest, ShedsBeforeTheNodesRefuseEvenWithoutHistory) {
  FakeCluster& cluster = StartCluster();
  for (FakeNode& node : cluster.nodes) node.max_queue_delay = 250ms;
  cluster.ScheduleEvent(1s, [&] { cluster.engine.TakeStatistics(); });
  const Results results = RunLoad(5 * kCapacityQps, 4s);
  EXPECT_GT(results.size() - CountFailures(results), 0.85 * kCapacityQps * 4);
  EXPECT_EQ(cluster.engine.TakeStatistics().node_overloaded_count, 0);
}

TEST_F(DispatcherTest, SheddingEndsAlthoughQueriesTakeLongerThanTheTarget) {
  StartCluster({.overload_latency = 2ms});
  EXPECT_GT(CountFailures(RunLoad(2 * kCapacityQps, 1s)), 0);
  RunLoad(0.2 * kCapacityQps, 2s);
  EXPECT_EQ(CountFailures(RunLoad(0.2 * kCapacityQps, 1s)), 0);
}

TEST_F(DispatcherTest, DoesNotShedABacklogAfterAnIdlePeriod) {
  FakeCluster& cluster = StartCluster();
  RunLoad(0.2, 60s);
  RunLoad(0.5 * kCapacityQps, 10ms);
  for (FakeNode& node : cluster.nodes) node.busy_until += 170ms;
  EXPECT_EQ(CountFailures(RunLoad(0.5 * kCapacityQps, 2s)), 0);
}

TEST_F(DispatcherTest, DefersNoGroupOfCallsOnceAStallHasEnded) {
  FakeCluster& cluster = StartCluster();
  for (FakeNode& node : cluster.nodes) node.shard_time = 2us;
  for (int group = 0; group < 200; ++group) {
    if (group == 50) {
      for (FakeNode& node : cluster.nodes) node.busy_until = cluster.GetTime() + 100ms;
    }
    if (group == 100) cluster.engine.TakeStatistics();
    cluster.StartCalls(MakeRequest(1), 30);
    cluster.AdvanceTime(40ms);
  }
  const StageSums stages = cluster.engine.TakeStatistics().all_stages;
  EXPECT_EQ(stages.query_count, 3000);
  EXPECT_EQ(stages.times.wait, Duration());
}

TEST_F(DispatcherTest, BriefQueuesOnAllNodesDeferNoCall) {
  FakeCluster& cluster = StartCluster();
  for (FakeNode& node : cluster.nodes) node.shard_time = 25us;
  for (int group = 0; group < 400; ++group) {
    if (group % 50 == 25) {
      for (FakeNode& node : cluster.nodes) node.busy_until = cluster.GetTime() + 40ms;
    }
    cluster.StartCalls(MakeRequest(1), 8);
    cluster.AdvanceTime(FromSeconds(std::exponential_distribution(100.0)(cluster.random)));
  }
  EXPECT_EQ(cluster.engine.TakeStatistics().all_stages.times.wait, Duration());
}

TEST_F(DispatcherTest, LeavesANodeWhoseQueueOtherRoutersHaveFilled) {
  for (NodeIndex node = 0; node < 24; node += 4) {
    FakeCluster& cluster = StartCluster({}, {48, 3, 8, 1});
    for (FakeNode& other : cluster.nodes) other.shard_time = 50us;
    Results results;
    for (int group = 0; group < 200; ++group) {
      if (group == 100) cluster.engine.TakeStatistics();
      if (group >= 100) cluster.nodes[node].busy_until = cluster.GetTime() + 60ms;
      std::ranges::copy(cluster.StartCalls(MakeRequest(1), 4), std::back_inserter(results));
      cluster.AdvanceTime(10ms);
    }
    cluster.AdvanceTime(1s);
    EXPECT_LT(GetLateFraction(results), 0.01) << node;
    EXPECT_EQ(cluster.engine.TakeStatistics().all_stages.times.wait, Duration()) << node;
  }
}

TEST_F(DispatcherTest, CallsWithShortTimeoutsDoNotGetOthersShed) {
  for (const uint32_t timeout_ms : {1, 25, 40, 100}) {
    FakeCluster& cluster = StartCluster();
    RunLoad(0.5 * kCapacityQps, 1s);
    for (FakeNode& node : cluster.nodes) node.busy_until += 170ms;
    v1::SearchRequest request = MakeRequest(1);
    request.set_timeout_ms(timeout_ms);
    Results short_calls;
    for (Duration delay = 5ms; delay < 400ms; delay += 5ms)
      cluster.ScheduleEvent(delay, [&] { short_calls.push_back(&cluster.StartCall({request})); });
    EXPECT_EQ(CountFailures(RunLoad(0.5 * kCapacityQps, 2s)), 0) << timeout_ms << " ms";
    EXPECT_TRUE(std::ranges::any_of(
        short_calls,
        [](const CallResult* result) { return absl::IsResourceExhausted(result->status); }))
        << timeout_ms << " ms";
  }
}

TEST_F(DispatcherTest, DemotedQueriesAreNotHedgedAndDoNotDelayOthers) {
  FakeCluster& cluster = StartCluster();
  for (FakeNode& node : cluster.nodes) node.straggler_probability = 0.01;
  RunLoad(0.5 * kCapacityQps, 1s);
  v1::SearchRequest request = MakeRequest(1);
  request.mutable_vectors(0)->set_values(0, -1);
  Results costly_calls;
  for (Duration delay = 0ms; delay < 1500ms; delay += 2ms) {
    cluster.ScheduleEvent(delay, [&] { costly_calls.push_back(&cluster.StartCall({request})); });
  }
  const Results results = RunLoad(0.5 * kCapacityQps, 2s);
  EXPECT_EQ(GetLateFraction(results), 0);
  size_t costly_shard_count = 0;
  for (const FakeNode& node : cluster.nodes) {
    for (const internal::SubQuery& query : node.received_queries) {
      if (query.vector(0) < 0) costly_shard_count += query.shards_size();
    }
  }
  EXPECT_EQ(costly_shard_count, 48 * costly_calls.size());
  for (const CallResult* result : costly_calls) {
    ASSERT_OK(result->status);
    ASSERT_EQ(ListIds(result->batch.responses(0)), cluster.SearchByBruteForce("v1", 1, {}, -1));
  }
}

TEST_F(DispatcherTest, DoesNotShedExpensiveQueriesOrABurst) {
  FakeCluster& cluster = StartCluster();
  Results burst(600);
  for (const CallResult*& result : burst) result = &cluster.StartCall({MakeRequest(1)});
  for (const CallResult* result : burst) EXPECT_OK(cluster.WaitForCall(*result).status);
  EXPECT_OK(cluster.WaitForCall(cluster.StartCall(std::vector(5000, MakeRequest(1)))).status);

  for (FakeNode& node : cluster.nodes) node.shard_time = 150 * kShardTime;
  EXPECT_EQ(CountFailures(RunLoad(4, 60s)), 0);
}

TEST_F(DispatcherTest, AnswersAShortBurstInTheOrderOfItsArrival) {
  FakeCluster& cluster = StartCluster({.hedging = HedgingMode::kOff}, {1, 1, 1, 1});
  // The node answers 5,000 queries a second, so the burst ends with a queue of 20 ms.
  cluster.nodes[0].shard_time = 40us;
  RunLoad(2000, 1s);
  Results results;
  for (int call = 0; call < 1000; ++call) {
    results.push_back(&cluster.StartCall({MakeRequest(1)}));
    cluster.AdvanceTime(call < 600 ? 167us : 250us);
  }
  for (const CallResult* result : results) EXPECT_LT(cluster.WaitForCall(*result).latency, 25ms);
}

TEST_F(DispatcherTest, StartsABacklogOverSeveralTurnsWithoutWaiting) {
  FakeCluster& cluster = StartCluster({}, {1, 1, 1, 1});
  const Results results = cluster.StartCalls(MakeRequest(1), 500);
  EXPECT_LT(cluster.engine.TakeStatistics().sub_query_count, 200);
  cluster.AdvanceTime(1us);
  EXPECT_GT(cluster.engine.TakeStatistics().sub_query_count, 300);
  for (const CallResult* result : results) EXPECT_OK(cluster.WaitForCall(*result).status);
}

TEST_F(DispatcherTest, StagesAddUpAndNameTheCauseOfASlowQuery) {
  FakeCluster& cluster = StartCluster({.slow_query_threshold = 5ms}, {1, 1, 1, 1});
  cluster.nodes[0].straggler_probability = 1;
  cluster.ScheduleEvent(5ms, [&] { cluster.nodes[0].straggler_probability = 0; });
  const Duration latency = cluster.WaitForCall(cluster.StartCall({MakeRequest(1)})).latency;
  EXPECT_OK(cluster.RunSearch(MakeRequest(1)));
  const Statistics statistics = cluster.engine.TakeStatistics();
  EXPECT_EQ(statistics.all_stages.query_count, 2);
  ASSERT_EQ(statistics.slow_queries.size(), 1);
  const QueryTrace& trace = statistics.slow_queries[0];
  EXPECT_EQ(trace.stages.GetTotal(), latency);
  EXPECT_EQ(trace.stages.retry, 10ms);
  EXPECT_NEAR(ToSeconds(trace.stages.network), ToSeconds(FakeCluster::kRoundTrip), 1e-5);
  EXPECT_EQ(trace.stages.last_attempt, AttemptKind::kHedge);
  EXPECT_THAT(statistics.all_stages.last_attempt_counts, ::testing::ElementsAre(1, 1, 0, 0));
  EXPECT_EQ(trace.version, "v1");
  EXPECT_EQ(trace.slowest_node, cluster.table.nodes(0).name());
}

}  // namespace
}  // namespace lockstep::router

// Replica choice under load.

#include <algorithm>
#include <cmath>

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "router/core/queries/sub_query.h"
#include "router/testing/dispatcher_fixture.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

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

// Four sets of three mirrors. Nodes 1 to 3 also have two shards each of set 0.
class AuxiliaryReplicaTest : public DispatcherTest {
 protected:
  static constexpr std::array<NodeIndex, 3> kFirstSet = {0, 4, 8};

  AuxiliaryReplicaTest() {
    FakeCluster& cluster = StartCluster({}, {24, 3, 4, 2});
    for (int node = 0; node < 12; ++node) {
      auto& assignments = *cluster.table.mutable_nodes(node)->mutable_assignments();
      assignments.Clear();
      for (int shard = 0; shard < 24; ++shard) {
        const bool is_auxiliary = shard < 6 && node == 1 + shard / 2;
        if (!is_auxiliary && shard / 6 != node % 4) continue;
        internal::Assignment& assignment = *assignments.Add();
        assignment.set_segment_digest(GetActive(cluster.table).segments(shard).digest());
        assignment.set_routable(true);
        assignment.set_is_auxiliary(is_auxiliary);
      }
      cluster.nodes[node].shard_time = 25us;
    }
    cluster.PublishTable();
    cluster.AdvanceTime(kSlowStartDuration);
  }

  // Returns the share of the last load's searches of shard 0 that its auxiliary replica got.
  double GetAuxiliaryShare(const Results& results) const {
    return std::ranges::count_if(cluster_->nodes[1].received_queries,
                                 [](const auto& query) { return query.shards(0) == 0; }) /
           static_cast<double>(results.size());
  }
};

TEST_F(AuxiliaryReplicaTest, IdleSetKeepsItsLoad) {
  const Results results = RunLoad(1000, 2s);
  EXPECT_LT(GetAuxiliaryShare(results), 0.02);
  for (NodeIndex node = 0; node < 12; ++node) EXPECT_NEAR(GetShare(node), 1, 0.15);
}

TEST_F(AuxiliaryReplicaTest, TakesWhatASaturatedSetCannot) {
  // The set carries 2,000 QPS.
  for (const NodeIndex node : kFirstSet) cluster_->nodes[node].shard_time = 150us;
  const Results results = RunLoad(3500, 2s);
  EXPECT_EQ(GetLateFraction(results), 0);
  EXPECT_LT(GetAuxiliaryShare(results), 0.9);
}

TEST_F(AuxiliaryReplicaTest, AnswersAloneAndSharesTheFrameOfItsNode) {
  FakeCluster& cluster = *cluster_;
  for (const NodeIndex node : {0, 4, 8, 5, 9}) cluster.KillNode(node);
  cluster.AdvanceTime(1s);
  for (int count = 0; count < 20; ++count) {
    cluster.nodes[1].received_queries.clear();
    const absl::StatusOr<v1::SearchResponse> response = cluster.RunSearch(MakeRequest(40));
    ASSERT_OK(response);
    EXPECT_EQ(ListIds(*response), cluster.SearchByBruteForce("v1", 40));
    ASSERT_EQ(cluster.nodes[1].received_queries.size(), 1);
    EXPECT_THAT(cluster.nodes[1].received_queries[0].shards(),
                ::testing::ElementsAre(0, 1, 6, 7, 8, 9, 10, 11));
  }
}

TEST_F(DispatcherTest, SlowMirrorGetsNoMoreThanItCarriesBehindALongRoundTrip) {
  FakeCluster& cluster = StartCluster({.hedging = HedgingMode::kOff}, {1, 3, 1, 1});
  cluster.transmit_frame = [](NodeIndex, bool, TimePoint now) { return now + 10ms; };
  // The mirrors carry 50, 500 and 500 QPS.
  for (FakeNode& node : cluster.nodes) node.shard_time = 400us;
  cluster.nodes[0].shard_time *= 10;
  RunLoad(400, 2s);
  EXPECT_LT(GetLateFraction(RunLoad(400, 10s), 50ms), 0.025);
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

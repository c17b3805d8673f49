// The deferral and the shedding of calls under load.

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <cmath>

#include "common/testing/assertions.h"
#include "router/testing/dispatcher_fixture.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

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

TEST_F(DispatcherTest, LimitDoesNotSplitGroupsOfCalls) {
  FakeCluster& cluster = StartCluster({.hedging = HedgingMode::kOff});
  // 4,000 QPS.
  for (int group = 0; group < 1500; ++group) {
    if (group == 750) cluster.engine.TakeStatistics();
    cluster.StartCalls(MakeRequest(1), 8);
    cluster.AdvanceTime(2ms);
  }
  const Statistics statistics = cluster.engine.TakeStatistics();
  EXPECT_GT(statistics.all_stages.times.wait, Duration());
  EXPECT_GT(statistics.sub_query_count, 7 * statistics.frame_count);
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

// Stops node `node` for `duration` in each `period`, from `offset` on, for `total_duration`.
void ScheduleStalls(FakeCluster& cluster, NodeIndex node, Duration offset, Duration duration,
                    Duration period, Duration total_duration) {
  for (Duration delay = offset; delay < total_duration; delay += period) {
    cluster.ScheduleEvent(delay, [&cluster, node, duration] {
      TimePoint& busy_until = cluster.nodes[node].busy_until;
      busy_until = std::max(busy_until, cluster.GetTime()) + duration;
    });
  }
}

// Starts `request` once in each `period` for `total_duration`, and appends to `results`.
void ScheduleCalls(FakeCluster& cluster, const v1::SearchRequest& request, Duration period,
                   Duration total_duration, Results& results) {
  for (Duration delay = period; delay < total_duration; delay += period) {
    cluster.ScheduleEvent(
        delay, [&cluster, &results, request] { results.push_back(&cluster.StartCall({request})); });
  }
}

// As after the loss of a zone in a rollout: every query needs each of eight nodes.
class SoleReplicaTest : public DispatcherTest {
 protected:
  static constexpr double kSoleCapacityQps = 4000;

  SoleReplicaTest() {
    FakeCluster& cluster = StartCluster({}, {8, 1, 8, 1});
    for (FakeNode& node : cluster.nodes) node.shard_time = 50us;
    cluster.transmit_frame = [](NodeIndex, bool, TimePoint now) { return now + 5ms; };
    RunLoad(0.2 * kSoleCapacityQps, 1s);
  }

  // Half of the nodes lose a fifth to a quarter of their time.
  void StallNodes(Duration total_duration) {
    for (NodeIndex node = 0; node < 4; ++node) {
      ScheduleStalls(*cluster_, node, node * 70ms, 50ms + node * 15ms, 230ms + node * 60ms,
                     total_duration);
    }
  }
};

TEST_F(SoleReplicaTest, RepeatedStallsShedNothing) {
  StallNodes(5s);
  const Results results = RunLoad(0.2 * kSoleCapacityQps, 5s);
  EXPECT_EQ(CountFailures(results), 0);
  EXPECT_EQ(GetLateFraction(results, 150ms), 0);
}

TEST_F(SoleReplicaTest, SheddingEndsAlthoughStallsContinue) {
  StallNodes(6s);
  EXPECT_GT(CountFailures(RunLoad(1.5 * kSoleCapacityQps, 1s)), 0);
  RunLoad(0.2 * kSoleCapacityQps, 2s);
  EXPECT_EQ(CountFailures(RunLoad(0.2 * kSoleCapacityQps, 2s)), 0);
}

TEST_F(SoleReplicaTest, StallsInTurnsAreNotAStandingQueue) {
  StallNodes(5s);
  EXPECT_EQ(CountFailures(RunLoad(0.6 * kSoleCapacityQps, 5s)), 0);
}

TEST_F(SoleReplicaTest, CallsWithShortTimeoutsDoNotGetOthersShedInStalls) {
  StallNodes(5s);
  v1::SearchRequest request = MakeRequest(1);
  request.set_timeout_ms(20);
  Results short_calls;
  ScheduleCalls(*cluster_, request, 20ms, 5s, short_calls);
  EXPECT_EQ(CountFailures(RunLoad(0.5 * kSoleCapacityQps, 5s)), 0);
}

TEST_F(SoleReplicaTest, RefusedCallsAreNotAnExcessOfArrivals) {
  StallNodes(5s);
  Results refused_calls;
  ScheduleCalls(*cluster_, MakeRequest(1, "unknown-space"), 701us, 5s, refused_calls);
  EXPECT_EQ(CountFailures(RunLoad(0.5 * kSoleCapacityQps, 5s)), 0);
  EXPECT_EQ(CountFailures(refused_calls), refused_calls.size());
}

TEST_F(DispatcherTest, LastingSlightOverloadHoldsAShortQueue) {
  for (const double load_ratio : {1.05, 1.1, 1.2}) {
    StartCluster();
    const Results results = RunLoad(load_ratio * kCapacityQps, 6s);
    const Results second_half(results.begin() + std::ssize(results) / 2, results.end());
    const double answered_count = second_half.size() - CountFailures(second_half);
    EXPECT_GT(answered_count, 0.95 * kCapacityQps * 3) << load_ratio;
    const auto is_slow_answer = [](const CallResult* result) {
      return result->status.ok() && result->latency > 60ms;
    };
    EXPECT_LT(std::ranges::count_if(second_half, is_slow_answer), 0.01 * answered_count)
        << load_ratio;
  }
}

TEST_F(DispatcherTest, SlightOverloadQueuesNoCallBeyondItsShortTimeout) {
  FakeCluster& cluster = StartCluster();
  v1::SearchRequest request = MakeRequest(1);
  request.set_timeout_ms(100);
  Results short_calls;
  ScheduleCalls(cluster, request, 10ms, 3s, short_calls);
  RunLoad(1.05 * kCapacityQps, 4s);
  for (const CallResult* result : short_calls) {
    ASSERT_TRUE(result->status.ok() || absl::IsResourceExhausted(result->status)) << result->status;
  }
  EXPECT_LT(CountFailures(short_calls), 0.2 * short_calls.size());
}

// An expected failure; see the README's known issues.
TEST_F(DispatcherTest, SaturatedNodeThatRepliesWithinTheTimeoutCausesNoPartialAnswer) {
  const auto run_search = [&](bool allows_partial) {
    FakeCluster& cluster =
        StartCluster({}, {.shard_count = 2, .zone_count = 1, .nodes_per_zone = 2});
    RunLoad(100, 1s);
    // The event loop of node 1 reads each frame, including a ping, after 20 ms.
    cluster.transmit_frame = [](NodeIndex node, bool is_reply, TimePoint now) {
      return now + (node == 1 && !is_reply ? 20ms : 1ms);
    };
    v1::SearchRequest request = MakeRequest(1);
    request.set_timeout_ms(30);
    request.set_allow_partial(allows_partial);
    return cluster.RunSearch(request);
  };
  ASSERT_OK(run_search(/*allows_partial=*/false));
  const absl::StatusOr<v1::SearchResponse> response = run_search(/*allows_partial=*/true);
  ASSERT_OK(response);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(response->missing_shards_size(), 0), "missing_shards_size");
}

TEST_F(DispatcherTest, SlowSearchesMeetTheLatencyTargetAtTwiceTheCapacity) {
  constexpr Duration kSearchTime = 15ms;
  Results answers;
  FakeCluster& cluster = StartCluster({.hedging = HedgingMode::kOff}, {1, 1, 1, 1});
  cluster.nodes[0].shard_time = kSearchTime / (1 + FakeCluster::kOverheadShardCount);
  for (const CallResult* result : RunLoad(2 / ToSeconds(kSearchTime), 9s)) {
    if (result->status.ok()) answers.push_back(result);
  }
  ASSERT_GT(answers.size(), 400);
  EXPECT_LE(GetLateFraction(answers, 100ms), 0.01);
}

}  // namespace
}  // namespace lockstep::router

// The correctness of one query's answer: rounds, coverage and failed replicas.

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::literals;
using absl::StatusCode;
using internal::ReplyFrame;
using internal::RequestFrame;
using internal::SubQuery;
using internal::SubReply;

class QueryRunnerTest : public ::testing::Test {
 protected:
  void ExpectTrueAnswer(int k) {
    const absl::StatusOr<v1::SearchResponse> response = cluster_.RunSearch(MakeRequest(k));
    ASSERT_OK(response);
    EXPECT_EQ(ListIds(*response), cluster_.SearchByBruteForce("v1", k));
  }

  void EditAllReplies(const std::function<void(const SubQuery&, SubReply&)>& edit_reply) {
    for (FakeNode& node : cluster_.nodes) node.edit_reply = edit_reply;
  }

  // The nodes lack the requested shards for which `is_absent` is true.
  void RemoveReplicas(const std::function<bool(NodeIndex, uint32_t, const SubQuery&)>& is_absent) {
    for (NodeIndex node = 0; node < cluster_.nodes.size(); ++node) {
      cluster_.nodes[node].edit_frame = [=, this](const RequestFrame& request, ReplyFrame& frame) {
        for (const uint32_t shard : request.shards()) {
          if (!is_absent(node, shard, cluster_.nodes[node].received_queries.back())) continue;
          frame.mutable_replies(0)->set_code(internal::SUB_REPLY_CODE_NOT_RESIDENT);
          frame.add_absent_shards(shard);
        }
      };
    }
  }

  FakeCluster cluster_{{.rows_per_shard = 100}, {}};
};

TEST_F(QueryRunnerTest, RefusesMalformedHitValues) {
  v1::SearchRequest request = MakeRequest(10);
  request.mutable_filter()->add_any_of_groups()->add_tags("a");
  ASSERT_OK(cluster_.RunSearch(request));
  EditAllReplies([](const SubQuery&, SubReply& reply) { reply.set_hit_values("not a record"); });
  EXPECT_EQ(cluster_.RunSearch(request).status().code(), StatusCode::kUnavailable);
}

TEST_F(QueryRunnerTest, ReturnsTheTopKForAnyK) {
  for (const int k : {1, 2, 17, 300, 1200, 10'000}) ExpectTrueAnswer(k);
}

TEST_F(QueryRunnerTest, AsksAgainWhenOneShardHoldsTheWholeAnswer) {
  for (index::Hit& item : cluster_.items["v1"][5]) item.score += 1000;
  ExpectTrueAnswer(90);
  const Statistics statistics = cluster_.engine.TakeStatistics();
  EXPECT_EQ(statistics.second_round_count, 1);
  EXPECT_EQ(statistics.sub_query_count, 5);
}

TEST_F(QueryRunnerTest, SendsTheWholeKWithEachPartialLimit) {
  int sub_query_count = 0;
  EditAllReplies([&](const SubQuery& query, SubReply&) {
    ++sub_query_count;
    EXPECT_EQ(query.k(), 100);
    EXPECT_LT(query.limit(), 50);
  });
  ExpectTrueAnswer(100);
  EXPECT_EQ(sub_query_count, 4);
}

TEST_F(QueryRunnerTest, DropsIdsThatTheNodesHaveNotBlockedYet) {
  for (const uint64_t id : cluster_.SearchByBruteForce("v1", 200)) cluster_.blocked_ids.insert(id);
  cluster_.PublishTable();
  ExpectTrueAnswer(10);
  EXPECT_GE(cluster_.engine.TakeStatistics().blocked_hit_count, 200);
}

TEST_F(QueryRunnerTest, SearchesByItemIdAndOmitsTheItem) {
  const std::vector<uint64_t> best = cluster_.SearchByBruteForce("v1", 12);
  v1::SearchRequest request;
  request.set_k(10);
  request.set_item_id(best[0]);
  request.add_exclude_ids(best[1]);
  EXPECT_EQ(ListIds(cluster_.RunSearch(request).value()),
            std::vector(best.begin() + 2, best.end()));
  request.set_item_id(7);
  EXPECT_THAT(cluster_.RunSearch(request), HasError(StatusCode::kNotFound, "item_id 7"));

  for (const NodeIndex node : cluster_.ListReplicas(0)) cluster_.KillNode(node);
  request.set_allow_partial(true);
  EXPECT_THAT(cluster_.RunSearch(request), HasError(StatusCode::kUnavailable, "shard 0"));
}

TEST_F(QueryRunnerTest, AsksAgainIfABlockedHitMayHaveDisplacedItsGroup) {
  internal::AttributeSchema& attribute =
      *EditActive(cluster_.table).mutable_columns()->add_attributes();
  attribute.set_name("seller");
  attribute.set_type("string");
  const uint64_t blocked_id = cluster_.SearchByBruteForce("v1", 1)[0];
  cluster_.blocked_ids = {blocked_id};
  cluster_.PublishTable();
  for (FakeNode& node : cluster_.nodes) {
    node.edit_reply = [&](const internal::SubQuery&, SubReply& reply) {
      if (!reply.ids().empty() && reply.ids(0) == blocked_id) {
        reply.mutable_ids()->Truncate(1);
        reply.mutable_scores()->Truncate(1);
        reply.set_truncated(false);
      }
      // An empty field for each hit.
      reply.mutable_hit_values()->resize(sizeof(uint16_t) * reply.ids_size());
    };
  }
  v1::SearchRequest request = MakeRequest(100);
  request.mutable_group_limit()->set_attribute("seller");
  request.mutable_group_limit()->set_max_count(1);
  EXPECT_EQ(ListIds(cluster_.RunSearch(request).value()), cluster_.SearchByBruteForce("v1", 100));
}

TEST_F(QueryRunnerTest, ListsAShardThatAnswersOnlyTheFirstPassAndKeepsItsHit) {
  internal::AttributeSchema& attribute =
      *EditActive(cluster_.table).mutable_columns()->add_attributes();
  attribute.set_name("seller");
  attribute.set_type("string");
  for (index::Hit& item : cluster_.items["v1"][5]) item.score += 1000;
  cluster_.PublishTable();
  EditAllReplies([](const SubQuery& query, SubReply& reply) {
    const bool is_first_pass = query.attribute_query().full_groups().empty();
    // The first pass has only hits of group "a", and the second only hits without a group.
    for (int i = 0; i < reply.ids_size(); ++i)
      reply.mutable_hit_values()->append(is_first_pass ? "\1\0a"sv : "\0\0"sv);
  });
  RemoveReplicas([](NodeIndex, uint32_t shard, const SubQuery& query) {
    return shard == 5 && !query.attribute_query().full_groups().empty();
  });
  v1::SearchRequest request = MakeRequest(10);
  request.set_allow_partial(true);
  request.mutable_group_limit()->set_attribute("seller");
  request.mutable_group_limit()->set_max_count(1);
  const v1::SearchResponse response = cluster_.RunSearch(request).value();
  EXPECT_THAT(response.missing_shards(), ::testing::ElementsAre(5));
  std::vector<uint64_t> expected_ids = cluster_.SearchByBruteForce("v1", 9, {5});
  expected_ids.insert(expected_ids.begin(), cluster_.SearchByBruteForce("v1", 1)[0]);
  EXPECT_EQ(ListIds(response), expected_ids);
}

TEST_F(QueryRunnerTest, NeverMergesAReplyThatFailsACheck) {
  const std::vector<std::function<void(ReplyFrame&)>> corruptions = {
      [](ReplyFrame& frame) { frame.set_manifest_digest("v0"); },
      [](ReplyFrame& frame) { frame.mutable_shards()->RemoveLast(); },
      [](ReplyFrame& frame) { frame.set_shards(0, 99); },
      [](ReplyFrame& frame) { frame.mutable_replies(0)->mutable_scores()->RemoveLast(); },
      [](ReplyFrame& frame) { frame.mutable_replies(0)->set_scores(1, 1e9); },
      [](ReplyFrame& frame) { frame.mutable_replies(0)->set_scores(0, NAN); },
      [](ReplyFrame& frame) {
        frame.mutable_replies(0)->set_code(internal::SUB_REPLY_CODE_INVALID);
      }};
  for (const auto& corrupt_frame : corruptions) {
    for (FakeNode& node : cluster_.nodes) {
      node.edit_frame = [&](const RequestFrame&, ReplyFrame& frame) { corrupt_frame(frame); };
    }
    EXPECT_THAT(cluster_.RunSearch(MakeRequest(10)), HasError(StatusCode::kUnavailable, "shard"));
    EXPECT_GT(cluster_.engine.TakeStatistics().invalid_reply_count, 0);
    for (NodeIndex node = 8; node < 12; ++node) cluster_.nodes[node].edit_frame = nullptr;
    ExpectTrueAnswer(10);
  }
}

TEST_F(QueryRunnerTest, StillUsesTheOtherShardsOfANodeThatLacksOne) {
  RemoveReplicas(
      [](NodeIndex node, uint32_t shard, const SubQuery&) { return shard % 3 != node / 4; });
  ExpectTrueAnswer(50);
  EXPECT_GT(cluster_.engine.TakeStatistics().not_resident_count, 0);
}

TEST_F(QueryRunnerTest, ReportsOverloadWhenEveryReplicaSheds) {
  EditAllReplies([](const SubQuery&, SubReply& reply) {
    reply.set_code(internal::SUB_REPLY_CODE_OVERLOADED);
  });
  EXPECT_THAT(cluster_.RunSearch(MakeRequest(1)),
              HasError(StatusCode::kResourceExhausted, "overloaded"));
  EXPECT_GT(cluster_.engine.TakeStatistics().node_overloaded_count, 0);
}

TEST_F(QueryRunnerTest, NamesAShardWhoseReplicasAreDeadAndRecovers) {
  for (const NodeIndex node : cluster_.ListReplicas(7)) cluster_.KillNode(node);
  v1::SearchRequest request = MakeRequest(40);
  const CallResult& result = cluster_.WaitForCall(cluster_.StartCall({request}));
  EXPECT_THAT(result.status, HasError(StatusCode::kUnavailable, "shard 7"));
  EXPECT_LT(result.latency, 20ms);

  request.set_allow_partial(true);
  const v1::SearchResponse partial = cluster_.RunSearch(request).value();
  EXPECT_THAT(partial.missing_shards(), ::testing::ElementsAre(7));
  EXPECT_EQ(ListIds(partial), cluster_.SearchByBruteForce("v1", 40, {7}));
  EXPECT_EQ(cluster_.engine.TakeStatistics().partial_count, 1);

  cluster_.nodes[cluster_.ListReplicas(7)[0]].state = FakeNode::State::kRunning;
  cluster_.AdvanceTime(200ms);
  ExpectTrueAnswer(40);
}

TEST_F(QueryRunnerTest, GivesUpOnAShardWhoseReplicasArePaused) {
  for (const NodeIndex node : cluster_.ListReplicas(7)) {
    cluster_.nodes[node].state = FakeNode::State::kPaused;
  }
  v1::SearchRequest request = MakeRequest(40);
  request.set_allow_partial(true);
  EXPECT_EQ(ListIds(cluster_.RunSearch(request).value()),
            cluster_.SearchByBruteForce("v1", 40, {7}));
  request.set_allow_partial(false);
  request.set_timeout_ms(100);
  EXPECT_THAT(cluster_.RunSearch(request), HasError(StatusCode::kDeadlineExceeded, "shard 7"));
  cluster_.AdvanceTime(1s);
  EXPECT_THAT(cluster_.RunSearch(request), HasError(StatusCode::kUnavailable, "shard 7"));
}

TEST_F(QueryRunnerTest, PartialAnswerNeedsAtLeastOneShard) {
  for (NodeIndex node = 0; node < 12; ++node) cluster_.KillNode(node);
  v1::SearchRequest request = MakeRequest(1);
  request.set_allow_partial(true);
  EXPECT_THAT(cluster_.RunSearch(request), HasError(StatusCode::kUnavailable, "shard 0, 1, 2"));
  EXPECT_THAT(std::string(cluster_.RunSearch(request).status().message()),
              testing::ContainsRegex(", 6, 7 and [0-9]+ more of version"));
}

TEST_F(QueryRunnerTest, FailsOverWhenANodeLeavesTheTable) {
  for (NodeIndex node = 0; node < 8; ++node) cluster_.nodes[node].state = FakeNode::State::kPaused;
  std::vector<const CallResult*> results(10);
  for (const CallResult*& result : results) result = &cluster_.StartCall({MakeRequest(5)});
  cluster_.table.mutable_nodes()->DeleteSubrange(0, 8);
  cluster_.PublishTable();
  for (const CallResult* result : results) {
    EXPECT_OK(cluster_.WaitForCall(*result).status);
    EXPECT_LT(result->latency, 10ms);
  }
}

TEST_F(QueryRunnerTest, SendsTheRemainingTimeToTheNodes) {
  v1::SearchRequest request = MakeRequest(1);
  request.set_timeout_ms(70);
  EditAllReplies(
      [](const SubQuery& query, SubReply&) { EXPECT_EQ(query.timeout_microseconds(), 70'000); });
  EXPECT_OK(cluster_.RunSearch(request));
}

// Hedges split and overlap shard sets while second rounds, refusals and lost connections occur.
TEST(QueryRunnerRandomTest, EveryAnswerIsTheTopKOfTheShardsThatItCovers) {
  const uint64_t first_seed = std::random_device()();
  for (uint64_t seed = first_seed; seed < first_seed + 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FakeCluster cluster({}, {.hedging = static_cast<HedgingMode>(seed % 2),
                             .hedge_budget = 2,
                             .truncation_margin = 0,
                             .seed = seed});
    cluster.blocked_ids.insert(cluster.SearchByBruteForce("v1", 1).front());
    cluster.PublishTable();
    for (NodeIndex node = 0; node < cluster.nodes.size(); ++node) {
      cluster.nodes[node].straggler_probability = 0.3;
      cluster.nodes[node].edit_reply = [&](const SubQuery&, SubReply& reply) {
        if (cluster.random() % 8 == 0) reply.set_code(internal::SUB_REPLY_CODE_NOT_RESIDENT);
      };
      const Duration failure_time = cluster.random() % 1000 * 1ms;
      cluster.ScheduleEvent(failure_time, [&, node] { cluster.KillNode(node); });
      cluster.ScheduleEvent(failure_time + 50ms,
                            [&, node] { cluster.nodes[node].state = FakeNode::State::kRunning; });
    }
    v1::SearchRequest request = MakeRequest(1 + static_cast<int>(seed % 60));
    request.set_allow_partial(true);
    request.set_timeout_ms(5000);
    for (const CallResult* result : cluster.RunLoad(request, 100, 1s)) {
      ASSERT_OK(result->status);
      const v1::SearchResponse& response = result->batch.responses(0);
      const std::set missing(response.missing_shards().begin(), response.missing_shards().end());
      ASSERT_EQ(ListIds(response), cluster.SearchByBruteForce("v1", request.k(), missing));
    }
  }
}

// The queries of a batch differ in k, rounds and timeout, and single replies of a frame fail.
TEST(QueryRunnerRandomTest, QueriesOfOneBatchEndIndependently) {
  const uint64_t first_seed = std::random_device()();
  for (uint64_t seed = first_seed; seed < first_seed + 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FakeCluster cluster({}, {.hedge_budget = 2, .truncation_margin = 0, .seed = seed});
    for (NodeIndex node = 0; node < cluster.nodes.size(); ++node) {
      cluster.nodes[node].straggler_probability = 0.2;
      // The last zone always answers correctly.
      if (node >= 8) continue;
      cluster.nodes[node].edit_reply = [&](const SubQuery&, SubReply& reply) {
        if (cluster.random() % 8 == 0) reply.add_scores(1);
      };
      cluster.ScheduleEvent(cluster.random() % 1000 * 1ms, [&, node] { cluster.KillNode(node); });
    }
    std::vector<std::pair<v1::SearchRequest, const CallResult*>> calls;
    for (int group = 0; group < 20; ++group) {
      cluster.ScheduleEvent(group * 25ms, [&] {
        for (int count = 0; count < 12; ++count) {
          v1::SearchRequest request = MakeRequest(1 + static_cast<int>(cluster.random() % 60));
          request.set_timeout_ms(count % 4 == 0 ? 5 : 60'000);
          calls.emplace_back(request, &cluster.SubmitCall({request}));
        }
      });
    }
    cluster.AdvanceTime(10s);
    for (const auto& [request, result] : calls) {
      ASSERT_TRUE(result->is_finished);
      if (request.timeout_ms() == 5 && !result->status.ok()) continue;
      ASSERT_OK(result->status);
      ASSERT_EQ(ListIds(result->batch.responses(0)), cluster.SearchByBruteForce("v1", request.k()));
    }
    const Statistics statistics = cluster.engine.TakeStatistics();
    EXPECT_GT(statistics.sub_query_count, 2 * statistics.frame_count);
  }
}

}  // namespace
}  // namespace lockstep::router

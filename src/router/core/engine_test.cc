// Version choice, epoch pinning, restarts and the report.

#include "cluster/testing/default_alias.h"
#include "common/testing/assertions.h"
#include "router/core/reporting/report_builder.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class EngineTest : public ::testing::Test {
 protected:
  // The nodes have dropped v1, and know a newer table than the router.
  void RetireOnNodes() {
    for (FakeNode& node : cluster_.nodes) {
      node.table_number = cluster_.table.number() + 1;
      node.edit_reply = [](const internal::SubQuery& query, internal::SubReply& reply) {
        if (query.manifest_digest() == "v1") reply.set_code(internal::SUB_REPLY_CODE_NOT_RESIDENT);
      };
    }
  }

  FakeCluster cluster_;
};

TEST_F(EngineTest, PrefersTheActiveSpaceAndFallsBackToThePrevious) {
  cluster_.ActivateVersion(cluster_.AddVersion("v2", "b"));
  v1::SearchRequest request = MakeRequest(10, "a");
  const v1::SearchResponse fallback = cluster_.RunSearch(request).value();
  EXPECT_EQ(ListIds(fallback), cluster_.SearchByBruteForce("v1", 10));
  EXPECT_EQ(
      std::tuple(fallback.version(), fallback.space(), fallback.epoch(), fallback.version_epoch()),
      std::tuple("v1", "a", 2, 1));

  request.MergeFrom(MakeRequest(10, "b"));
  EXPECT_EQ(ListIds(cluster_.RunSearch(request).value()), cluster_.SearchByBruteForce("v2", 10));
  EXPECT_EQ(cluster_.engine.TakeStatistics().fallback_count, 1);
  EXPECT_THAT(cluster_.RunSearch(MakeRequest(10, "c")),
              HasError(StatusCode::kFailedPrecondition, R"(serves space "b" and "a")"));
}

TEST_F(EngineTest, RefusesInvalidRequestsWithoutAskingNodes) {
  using Edit = std::function<void(v1::SearchRequest&)>;
  const std::vector<std::pair<Edit, std::string>> cases = {
      {[](auto& request) { request.set_k(0); }, "k is 0"},
      {[](auto& request) { request.clear_vectors(); }, "exactly one"},
      {[](auto& request) {
         for (int count = 0; count < 8; ++count) request.MergeFrom(MakeRequest(1));
       },
       "9 entries in space"},
      {[](auto& request) { request.mutable_vectors(0)->add_values(1); }, "dimension 2"},
      {[](auto& request) { request.mutable_vectors(0)->set_values(0, NAN); }, "vectors[0]"},
      {[](auto& request) { request.mutable_vectors(0)->set_values(0, 1e30F); }, "vectors[0]"},
      {[](auto& request) { request.mutable_filter()->add_any_of(std::string(2000, 'x')); },
       "2000"}};
  for (const auto& [edit_request, text] : cases) {
    v1::SearchRequest request = MakeRequest(1);
    edit_request(request);
    EXPECT_THAT(cluster_.RunSearch(request), HasError(StatusCode::kInvalidArgument, text));
  }
  EXPECT_THAT(cluster_.StartCall(std::vector(401, MakeRequest(10'000))).status,
              HasError(StatusCode::kInvalidArgument, "sum of k"));
  EXPECT_EQ(cluster_.engine.TakeStatistics().sub_query_count, 0);
}

TEST_F(EngineTest, WaitsBrieflyForTheNextSpaceAndForMinEpoch) {
  EditStaged(cluster_.table) = cluster_.AddVersion("v2", "b");
  cluster_.PublishTable();
  v1::SearchRequest ahead = MakeRequest(10, "a");
  ahead.set_min_epoch(2);
  for (const v1::SearchRequest& request : {MakeRequest(10, "b"), ahead}) {
    const CallResult& result = cluster_.WaitForCall(cluster_.StartCall({request}));
    EXPECT_EQ(result.status.code(), StatusCode::kUnavailable);
    EXPECT_LT(result.latency, 500ms);
  }
  cluster_.ScheduleEvent(50ms, [&] { cluster_.ActivateVersion(GetStaged(cluster_.table)); });
  const CallResult& result =
      cluster_.WaitForCall(cluster_.StartCall({MakeRequest(10, "b"), ahead}));
  ASSERT_OK(result.status);
  for (const v1::SearchResponse& response : result.batch.responses())
    EXPECT_EQ(response.epoch(), 2);
}

TEST_F(EngineTest, WaitingCallDiscoversANewerTableOnAnIdleConnection) {
  for (FakeNode& node : cluster_.nodes) node.table_number = 9;
  v1::SearchRequest request = MakeRequest(1);
  request.set_min_epoch(2);
  cluster_.WaitForCall(cluster_.StartCall({request}));
  EXPECT_FALSE(cluster_.table_fetches.empty());
}

TEST_F(EngineTest, RouterWithoutRecentContactCatchesUpBeforeItAnswers) {
  cluster_.nodes[7].table_number = cluster_.table.number() + 1;
  cluster_.nodes[0].state = FakeNode::State::kPaused;
  cluster_.AdvanceTime(5s);
  EXPECT_THAT(cluster_.RunSearch(MakeRequest(1)), HasError(StatusCode::kUnavailable, "missed"));
  EXPECT_THAT(cluster_.table_fetches, ::testing::Contains(7));
  cluster_.ScheduleEvent(50ms, [&] { cluster_.ActivateVersion(cluster_.AddVersion("v2", "a")); });
  EXPECT_EQ(cluster_.RunSearch(MakeRequest(1)).value().version(), "v2");
}

TEST_F(EngineTest, SilentNodeDelaysASurveyOnlyBriefly) {
  cluster_.nodes[0].state = FakeNode::State::kPaused;
  cluster_.AdvanceTime(5s);
  const CallResult& result = cluster_.WaitForCall(cluster_.StartCall({MakeRequest(1)}));
  EXPECT_OK(result.status);
  EXPECT_LT(result.latency, 120ms);
}

TEST_F(EngineTest, RefusesASpaceOnlyAfterANodeHasConfirmedTheTable) {
  const CallResult& refused = cluster_.WaitForCall(cluster_.StartCall({MakeRequest(1, "b")}));
  EXPECT_EQ(refused.status.code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(refused.latency, FakeCluster::kRoundTrip);

  for (FakeNode& node : cluster_.nodes) node.state = FakeNode::State::kPaused;
  EXPECT_THAT(cluster_.RunSearch(MakeRequest(1, "b")),
              HasError(StatusCode::kUnavailable, "confirm"));
}

TEST_F(EngineTest, CatchesUpBeforeItRefusesASpace) {
  for (FakeNode& node : cluster_.nodes) node.table_number = 2;
  cluster_.ScheduleEvent(100ms, [&] { cluster_.ActivateVersion(cluster_.AddVersion("v2", "b")); });
  EXPECT_OK(cluster_.RunSearch(MakeRequest(1, "b")));
  EXPECT_FALSE(cluster_.table_fetches.empty());
}

TEST_F(EngineTest, WaitsForTheActiveManifestInsteadOfUsingThePreviousVersion) {
  const internal::VersionEntry version = cluster_.AddVersion("v2", "a");
  auto prepared = cluster_.prepared_versions.extract("v2");
  cluster_.ActivateVersion(version);
  EXPECT_THAT(cluster_.engine.GetStatus().prepared_manifest_digests, ElementsAre("v1"));
  EXPECT_THAT(cluster_.RunSearch(MakeRequest(1)), HasError(StatusCode::kUnavailable, "loading"));
  cluster_.ScheduleEvent(500ms, [&] {
    cluster_.prepared_versions.insert(std::move(prepared));
    cluster_.PublishTable();
  });
  EXPECT_EQ(cluster_.RunSearch(MakeRequest(1)).value().version(), "v2");
}

TEST_F(EngineTest, BatchKeepsItsEpochAndDelaysTheDrain) {
  const CallResult& result = cluster_.StartCall(std::vector(1000, MakeRequest(3)));
  cluster_.ActivateVersion(cluster_.AddVersion("v2", "a"));
  EXPECT_EQ(cluster_.engine.GetStatus().drained_table_number, 1);
  const uint64_t revision = cluster_.engine.GetStatusRevision();
  ASSERT_OK(cluster_.WaitForCall(result).status);
  ASSERT_EQ(result.batch.responses_size(), 1000);
  for (const v1::SearchResponse& response : result.batch.responses()) {
    ASSERT_EQ(response.version(), "v1");
  }
  EXPECT_EQ(cluster_.engine.GetStatus().drained_table_number, 2);
  EXPECT_NE(cluster_.engine.GetStatusRevision(), revision);
}

TEST_F(EngineTest, PartialQueryThatRestartsLateStillWaitsForRunningNodes) {
  const std::vector<NodeIndex> paused_nodes = cluster_.ListReplicas(0);
  for (const NodeIndex node : paused_nodes) cluster_.nodes[node].state = FakeNode::State::kPaused;
  for (FakeNode& node : cluster_.nodes) node.table_number = cluster_.table.number() + 1;
  cluster_.transmit_frame = [](NodeIndex, bool, TimePoint now) { return now + 400ms; };
  v1::SearchRequest request = MakeRequest(5);
  request.set_allow_partial(true);
  request.set_timeout_ms(10'000);
  const CallResult& result = cluster_.StartCall({request});
  cluster_.AdvanceTime(4900ms);
  cluster_.PublishTable();
  ASSERT_OK(cluster_.WaitForCall(result).status);
  EXPECT_EQ(cluster_.engine.TakeStatistics().restart_count, 1);
  for (const uint32_t shard : result.batch.responses(0).missing_shards()) {
    EXPECT_THAT(cluster_.ListReplicas(shard), testing::IsSubsetOf(paused_nodes));
  }
}

TEST_F(EngineTest, LaterRoundsOfAPartialQueryStillWaitForRunningNodes) {
  cluster_.RunLoad(MakeRequest(5), 1000, 1s);
  // Each round returns blocked hits, which takes another.
  for (const uint64_t id : cluster_.SearchByBruteForce("v1", 100)) cluster_.blocked_ids.insert(id);
  cluster_.PublishTable();
  const std::vector<NodeIndex> paused_nodes = cluster_.ListReplicas(0);
  for (const NodeIndex node : paused_nodes) cluster_.nodes[node].state = FakeNode::State::kPaused;
  cluster_.ScheduleEvent(400ms, [&] {
    cluster_.transmit_frame = [](NodeIndex, bool, TimePoint now) { return now + 25ms; };
  });
  cluster_.engine.TakeStatistics();
  v1::SearchRequest request = MakeRequest(5);
  request.set_allow_partial(true);
  request.set_timeout_ms(1000);
  const CallResult& result = cluster_.WaitForCall(cluster_.StartCall({request}));
  ASSERT_OK(result.status);
  EXPECT_GT(cluster_.engine.TakeStatistics().second_round_count, 0);
  EXPECT_EQ(result.batch.responses(0).ids_size(), 5);
  for (const uint32_t shard : result.batch.responses(0).missing_shards()) {
    EXPECT_THAT(cluster_.ListReplicas(shard), testing::IsSubsetOf(paused_nodes));
  }
}

TEST_F(EngineTest, LaterRoundsOfAPartialQueryCountTheEarlierSilenceOfANode) {
  cluster_.RunLoad(MakeRequest(5), 1000, 1s);
  // Each round returns blocked hits, which takes another.
  for (const uint64_t id : cluster_.SearchByBruteForce("v1", 100)) cluster_.blocked_ids.insert(id);
  cluster_.PublishTable();
  const auto pause_replicas = [&](uint32_t shard) {
    for (const NodeIndex node : cluster_.ListReplicas(shard)) {
      cluster_.nodes[node].state = FakeNode::State::kPaused;
    }
  };
  v1::SearchRequest request = MakeRequest(5);
  request.set_allow_partial(true);
  request.set_timeout_ms(1000);
  pause_replicas(0);
  const CallResult& result = cluster_.StartCall({request});
  // These replicas answer the first round, and another query finds them silent before the second.
  cluster_.AdvanceTime(100ms);
  pause_replicas(1);
  pause_replicas(2);
  cluster_.StartCall({request});
  ASSERT_OK(cluster_.WaitForCall(result).status);
  EXPECT_THAT(result.batch.responses(0).missing_shards(), testing::IsSupersetOf({0, 1, 2}));
  EXPECT_LT(result.latency, 650ms);
}

// Raises the hedge delay to 150 ms, pauses the replicas of shard 0, and runs a partial query.
const CallResult& RunPartialQueryWithALongHedgeDelay(FakeCluster& cluster, uint32_t timeout_ms) {
  // Most sub-queries wait, as beside nodes that pause repeatedly.
  cluster.transmit_frame = [](NodeIndex node, bool is_reply, TimePoint now) {
    return now + (is_reply && node % 4 != 0 ? 150ms : 1ms);
  };
  for (int count = 0; count < 100; ++count) EXPECT_OK(cluster.RunSearch(MakeRequest(5)));
  cluster.transmit_frame = [](NodeIndex, bool, TimePoint now) { return now + 1ms; };
  cluster.AdvanceTime(1s);
  for (const NodeIndex node : cluster.ListReplicas(0)) {
    cluster.nodes[node].state = FakeNode::State::kPaused;
  }
  v1::SearchRequest request = MakeRequest(5);
  request.set_allow_partial(true);
  request.set_timeout_ms(timeout_ms);
  return cluster.WaitForCall(cluster.StartCall({request}));
}

// Expects that `result` lacks shard 0, and no shard with a replica on another node.
void ExpectOnlyPausedShardsMissing(FakeCluster& cluster, const CallResult& result) {
  ASSERT_OK(result.status);
  EXPECT_THAT(result.batch.responses(0).missing_shards(), testing::Contains(0));
  for (const uint32_t shard : result.batch.responses(0).missing_shards()) {
    EXPECT_THAT(cluster.ListReplicas(shard), testing::IsSubsetOf(cluster.ListReplicas(0)));
  }
}

TEST_F(EngineTest, PartialQueryOmitsOnlyPausedShardsAfterALongHedgeDelay) {
  ExpectOnlyPausedShardsMissing(cluster_, RunPartialQueryWithALongHedgeDelay(cluster_, 800));
}

TEST_F(EngineTest, PartialQueryAbandonsASilentNodeDespiteALongHedgeDelay) {
  ExpectOnlyPausedShardsMissing(cluster_, RunPartialQueryWithALongHedgeDelay(cluster_, 200));
}

TEST_F(EngineTest, RestartsTheWholeBatchOnANewerTable) {
  v1::SearchRequest request = MakeRequest(5);
  request.set_allow_partial(true);
  const CallResult& result = cluster_.StartCall(std::vector(1000, request));
  cluster_.AdvanceTime(10ms);
  RetireOnNodes();
  cluster_.AdvanceTime(100ms);
  EXPECT_FALSE(cluster_.table_fetches.empty());
  cluster_.ActivateVersion(cluster_.AddVersion("v2", "a"));
  ASSERT_OK(cluster_.WaitForCall(result).status);
  ASSERT_EQ(result.batch.responses_size(), 1000);
  for (const v1::SearchResponse& response : result.batch.responses()) {
    ASSERT_EQ(ListIds(response), cluster_.SearchByBruteForce("v2", 5));
  }
  EXPECT_EQ(cluster_.engine.TakeStatistics().restart_count, 1);
}

TEST_F(EngineTest, FailsIfTheNewerTableNeverArrives) {
  RetireOnNodes();
  EXPECT_THAT(cluster_.RunSearch(MakeRequest(1)), HasError(StatusCode::kUnavailable, "shard"));
}

TEST_F(EngineTest, FailCallsEndsRunningAndWaitingCalls) {
  v1::SearchRequest waiting = MakeRequest(1);
  waiting.set_min_epoch(5);
  const std::array results = {&cluster_.StartCall({MakeRequest(1)}),
                              &cluster_.StartCall({waiting})};
  cluster_.engine.FailCalls(absl::UnavailableError("stopping"), TimePoint(1h + 2ms));
  cluster_.AdvanceTime(1s);
  for (const CallResult* result : results) EXPECT_TRUE(absl::IsUnavailable(result->status));
  EXPECT_EQ(cluster_.engine.GetCallCount(), 0);
}

TEST_F(EngineTest, VersionIsPreparedOnlyWhileEveryShardIsReachable) {
  EXPECT_THAT(cluster_.engine.GetStatus().prepared_manifest_digests, ElementsAre("v1"));
  for (const NodeIndex node : cluster_.ListReplicas(0)) cluster_.KillNode(node);
  cluster_.AdvanceTime(10ms);
  EXPECT_THAT(cluster_.engine.GetStatus().prepared_manifest_digests, IsEmpty());
}

TEST(ReportBuilderTest, ReportsWhatHoldsForEveryEngine) {
  const TimePoint start;
  ReportBuilder builder(2, start);
  internal::RoutingTable table;
  table.set_number(7);
  EditPrevious(table).set_activation_epoch(1);
  builder.SetStatus(0, {7, {"v1", "v2"}});
  builder.SetStatus(1, {5, {"v2"}});
  builder.AddStatistics(
      {.latency_seconds = {0.25, 0.5}, .fallback_count = 1, .requested_previous_epochs = {1}},
      start + 1s);
  internal::RouterReport report = builder.BuildReport(table, {}, start + 2s);
  EXPECT_EQ(report.table_number(), 7);
  EXPECT_EQ(report.drained_table_number(), 5);
  EXPECT_THAT(report.prepared_manifest_digests(), ElementsAre("v2"));
  EXPECT_EQ(std::tuple(report.query_qps(), report.fallback_qps(), report.p99_seconds()),
            std::tuple(1, 0.5, 0.5));
  EXPECT_EQ(report.previous_versions(0).idle_seconds(), 1);

  EditPrevious(table).set_activation_epoch(2);
  EXPECT_EQ(builder.BuildReport(table, {}, start + 2100ms).previous_versions(0).idle_seconds(), 0);
}

TEST_F(EngineTest, StagedVersionGivesNoPartialAnswer) {
  EditStaged(cluster_.table) = cluster_.AddVersion("v2", "b");
  cluster_.PublishTable();
  v1::SearchRequest request = MakeRequest(10, "b");
  request.set_version("v2");
  request.set_allow_partial(true);
  EXPECT_OK(cluster_.RunSearch(request));
  for (internal::NodeEntry& node : *cluster_.table.mutable_nodes()) {
    for (internal::Assignment& assignment : *node.mutable_assignments()) {
      if (assignment.segment_digest() == GetStaged(cluster_.table).segments(0).digest())
        assignment.set_routable(false);
    }
  }
  cluster_.PublishTable();
  EXPECT_THAT(cluster_.RunSearch(request), HasError(StatusCode::kUnavailable, "shard 0"));
}

}  // namespace
}  // namespace lockstep::router

// The choice of a query's log position, through the engine.

#include <gtest/gtest-spi.h>

#include "common/testing/assertions.h"
#include "router/core/reporting/report_builder.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;

// Each of the three zones has two nodes, and one replica of each shard.
constexpr FakeCluster::Layout kLayout = {.shard_count = 4, .nodes_per_zone = 2};

class PinningTest : public ::testing::Test {
 protected:
  static void ReportZones(FakeCluster& cluster,
                          const std::vector<std::optional<uint64_t>>& positions) {
    for (NodeIndex node = 0; node < cluster.nodes.size(); ++node) {
      cluster.ReportLogPosition(node, positions[node / kLayout.nodes_per_zone]);
    }
    cluster.AdvanceTime(FakeCluster::kRoundTrip / 2);
  }
  void ReportZones(const std::vector<std::optional<uint64_t>>& positions) {
    ReportZones(cluster_, positions);
  }

  // The router's own log ends at `position`, which the leader confirms now.
  void ConfirmPosition(uint64_t position, uint64_t term = 0) {
    status_.history.mutable_end()->set_position(position);
    status_.history.mutable_end()->set_term(term);
    status_.history.clear_term_starts();
    status_.history.add_term_starts()->set_position(1);
    status_.history.mutable_term_starts(0)->set_term(term);
    std::erase_if(status_.confirmations,
                  [&](const auto& confirmation) { return confirmation.position >= position; });
    status_.confirmations.push_back({position, cluster_.GetTime()});
    options_.shared_pins->SetLogStatus(std::make_shared<change_log::FollowerStatus>(status_));
  }

  uint64_t SearchPosition(const std::string& space = "a") {
    const absl::StatusOr<v1::SearchResponse> response = cluster_.RunSearch(MakeRequest(5, space));
    EXPECT_OK(response);
    return response.ok() ? response->log_position() : 0;
  }

  std::shared_ptr<PositionWatch> WatchPosition(uint64_t position) {
    auto watch = std::make_shared<PositionWatch>();
    watch->position = position;
    cluster_.engine.WatchPosition(watch);
    cluster_.engine.RunDueWork(cluster_.GetTime());
    return watch;
  }

  const EngineOptions options_;
  FakeCluster cluster_{kLayout, options_};
  change_log::FollowerStatus status_;
};

TEST_F(PinningTest, PinsWhatAllReplicasHaveAndAsksAllOfThem) {
  ReportZones({9, 7, 5});
  for (int count = 0; count < 20; ++count) ASSERT_EQ(SearchPosition(), 5);
  for (const FakeNode& node : cluster_.nodes) EXPECT_FALSE(node.received_queries.empty());
}

TEST_F(PinningTest, DoesNotAskAReplicaThatLagsUntilItHasThePin) {
  ReportZones({6, 6, 5});
  cluster_.AdvanceTime(kMaxReplicaLag);
  for (const uint64_t position : {5, 6}) {
    ReportZones({9, 7, position});
    for (int count = 0; count < 10; ++count) ASSERT_EQ(SearchPosition(), 7);
  }
  EXPECT_THAT(cluster_.nodes[4].received_queries, testing::IsEmpty());
  EXPECT_THAT(cluster_.nodes[5].received_queries, testing::IsEmpty());
}

TEST_F(PinningTest, ThreadWithOlderReportsAsksAllReplicas) {
  FakeCluster other_thread(kLayout, options_);
  ReportZones({8, 8, 8});
  EXPECT_EQ(SearchPosition(), 8);
  ReportZones(other_thread, {8, 0, 0});
  for (FakeNode& node : other_thread.nodes) node.log_position = 8;
  for (const CallResult* result : other_thread.RunLoad(MakeRequest(5), 1000, 50ms)) {
    EXPECT_EQ(result->batch.responses(0).log_position(), 8);
  }
  for (const FakeNode& node : other_thread.nodes) EXPECT_FALSE(node.received_queries.empty());
}

TEST_F(PinningTest, TheSlowestShardDecides) {
  ReportZones({9, 9, 9});
  for (const NodeIndex node : cluster_.ListReplicas(0)) cluster_.ReportLogPosition(node, 4);
  cluster_.AdvanceTime(1s);
  EXPECT_EQ(SearchPosition(), 4);
  cluster_.AdvanceTime(1s);
  for (const FakeNode& node : cluster_.nodes) EXPECT_EQ(node.oldest_pinned_log_position, 4);
  ReportZones({9, 9, 9});
  EXPECT_EQ(SearchPosition(), 9);
  cluster_.AdvanceTime(1100ms);
  for (const FakeNode& node : cluster_.nodes) EXPECT_FALSE(node.oldest_pinned_log_position);
}

TEST_F(PinningTest, PassesOverReplicasThatLagOrHaveNotCaughtUp) {
  ReportZones({9, 5, std::nullopt});
  EXPECT_EQ(SearchPosition(), 5);
  cluster_.AdvanceTime(kMaxReplicaLag);
  EXPECT_EQ(SearchPosition(), 9);
  EXPECT_THAT(cluster_.nodes[4].received_queries, testing::IsEmpty());
}

TEST_F(PinningTest, EverySubQueryOfAQueryHasOnePosition) {
  ReportZones({3, 3, 3});
  for (FakeNode& node : cluster_.nodes) node.straggler_probability = 0.5;
  v1::SearchRequest request;
  request.set_k(20);
  request.set_item_id(cluster_.items["v1"][0][0].id);
  const CallResult& result = cluster_.StartCall({request});
  for (uint64_t position = 4; !result.is_finished; ++position) {
    ReportZones({position, position, position});
  }
  ASSERT_OK(result.status);
  EXPECT_EQ(result.batch.responses(0).log_position(), 3);
  size_t sub_query_count = 0;
  for (const FakeNode& node : cluster_.nodes) {
    sub_query_count += node.received_queries.size();
    for (const internal::SubQuery& query : node.received_queries)
      EXPECT_EQ(query.log_position(), 3);
  }
  EXPECT_GT(sub_query_count, 2 * kLayout.nodes_per_zone);
}

TEST_F(PinningTest, NeverMergesAReplyOfAnotherEntry) {
  ReportZones({3, 3, 3});
  for (const bool changes_term : {false, true}) {
    for (FakeNode& node : cluster_.nodes) {
      node.edit_frame = [=](const internal::RequestFrame&, internal::ReplyFrame& reply) {
        changes_term ? reply.set_log_term(8) : reply.set_log_position(4);
      };
    }
    EXPECT_EQ(cluster_.RunSearch(MakeRequest(5)).status().code(), StatusCode::kUnavailable);
  }
}

TEST_F(PinningTest, ThreadWithOlderReportsDoesNotGoBack) {
  FakeCluster other_thread(kLayout, options_);
  ReportZones(other_thread, {3, 3, 3});
  EXPECT_EQ(other_thread.RunSearch(MakeRequest(5)).value().log_position(), 3);
  ReportZones({8, 8, 3});
  cluster_.AdvanceTime(kMaxReplicaLag);
  EXPECT_EQ(SearchPosition(), 8);
  for (NodeIndex node = 0; node < 4; ++node) other_thread.nodes[node].log_position = 8;
  EXPECT_EQ(other_thread.RunSearch(MakeRequest(5)).value().log_position(), 8);
}

TEST_F(PinningTest, WaitsForALaggingReplicaInsteadOfGoingBack) {
  ReportZones({8, 8, 3});
  cluster_.AdvanceTime(kMaxReplicaLag);
  EXPECT_EQ(SearchPosition(), 8);
  for (NodeIndex node = 0; node < 4; ++node) cluster_.KillNode(node);
  cluster_.AdvanceTime(100ms);
  EXPECT_THAT(cluster_.RunSearch(MakeRequest(5)),
              HasError(StatusCode::kUnavailable, "has log position 8"));
  EXPECT_LT(cluster_.nodes[4].received_queries.size(), 10);
  cluster_.ScheduleEvent(50ms, [&] {
    for (const NodeIndex node : {4, 5}) cluster_.ReportLogPosition(node, 8);
  });
  EXPECT_EQ(SearchPosition(), 8);
}

TEST_F(PinningTest, ActivationDoesNotGoBack) {
  ReportZones({8, 8, 3});
  cluster_.AdvanceTime(kMaxReplicaLag);
  EXPECT_EQ(SearchPosition(), 8);
  for (NodeIndex node = 0; node < 4; ++node) cluster_.KillNode(node);
  cluster_.ActivateVersion(cluster_.AddVersion("v2", "a"));
  cluster_.AdvanceTime(100ms);
  EXPECT_EQ(cluster_.RunSearch(MakeRequest(5)).status().code(), StatusCode::kUnavailable);
  ReportZones({8, 8, 8});
  EXPECT_EQ(SearchPosition(), 8);
}

TEST_F(PinningTest, LossOfTheOnlyReplicaThatIsAheadFailsNoQuery) {
  ReportZones({8, 3, 3});
  cluster_.AdvanceTime(kMaxReplicaLag);
  EXPECT_EQ(SearchPosition(), 3);
  cluster_.KillNode(0);
  cluster_.KillNode(1);
  cluster_.AdvanceTime(100ms);
  EXPECT_EQ(SearchPosition(), 3);
}

// An expected failure; see docs/known-issues.md.
TEST_F(PinningTest, LossOfTheFasterOfTwoReplicasFailsNoQuery) {
  ReportZones({8, 3, std::nullopt});
  cluster_.AdvanceTime(kMaxReplicaLag);
  SearchPosition();
  cluster_.KillNode(0);
  cluster_.KillNode(1);
  cluster_.AdvanceTime(100ms);
  const bool is_answered = cluster_.RunSearch(MakeRequest(5)).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_answered), "is_answered");
}

TEST_F(PinningTest, RestartsAQueryWhosePositionIsNoLongerKept) {
  ReportZones({3, 3, 3});
  for (const bool allows_partial : {false, true}) {
    v1::SearchRequest request = MakeRequest(10);
    request.set_allow_partial(allows_partial);
    const CallResult& result = cluster_.StartCall({request});
    const uint64_t position = allows_partial ? 30 : 20;
    for (FakeNode& node : cluster_.nodes) node.log_position = position;
    for (const NodeIndex node : cluster_.ListReplicas(0)) {
      cluster_.nodes[node].oldest_log_position = position;
    }
    ASSERT_OK(cluster_.WaitForCall(result).status);
    EXPECT_EQ(result.batch.responses(0).log_position(), position);
    EXPECT_EQ(ListIds(result.batch.responses(0)), cluster_.SearchByBruteForce("v1", 10));
    EXPECT_LT(result.latency, 20ms);
  }
}

TEST_F(PinningTest, LongQueryAsksTheNodesToKeepItsPosition) {
  ReportZones({3, 3, 3});
  for (FakeNode& node : cluster_.nodes) node.shard_time = 1s;
  v1::SearchRequest request = MakeRequest(1);
  request.set_timeout_ms(60'000);
  const CallResult& result = cluster_.StartCall({request});
  ReportZones({9, 9, 9});
  cluster_.AdvanceTime(2100ms);
  for (const FakeNode& node : cluster_.nodes) EXPECT_EQ(node.oldest_pinned_log_position, 3);
  ASSERT_OK(cluster_.WaitForCall(result).status);
  cluster_.AdvanceTime(1100ms);
  for (const FakeNode& node : cluster_.nodes) EXPECT_FALSE(node.oldest_pinned_log_position);
}

TEST_F(PinningTest, EachRequestOfABatchHasItsOwnPosition) {
  const CallResult& result = cluster_.StartCall(std::vector(1000, MakeRequest(5)));
  for (uint64_t position = 1; !result.is_finished; ++position) {
    ReportZones({position, position, position});
  }
  ASSERT_OK(result.status);
  const auto& responses = result.batch.responses();
  EXPECT_TRUE(std::ranges::is_sorted(responses, {}, &v1::SearchResponse::log_position));
  EXPECT_GT(responses[999].log_position(), responses[0].log_position());
}

TEST_F(PinningTest, MinLogPositionWaitsForAQuarterOfTheTimeout) {
  v1::SearchRequest request = MakeRequest(5);
  request.set_min_log_position(6);
  const CallResult& failed = cluster_.WaitForCall(cluster_.StartCall({request}));
  EXPECT_THAT(failed.status, HasError(StatusCode::kUnavailable, "behind min_log_position 6"));
  EXPECT_NEAR(ToSeconds(failed.latency), 0.25, 0.01);

  const CallResult& result = cluster_.StartCall({request});
  cluster_.AdvanceTime(30ms);
  EXPECT_EQ(SearchPosition(), 0);
  // The wait outlasts the time after which the third replica lags.
  ReportZones({6, 6, 0});
  ASSERT_OK(cluster_.WaitForCall(result).status);
  EXPECT_EQ(result.batch.responses(0).log_position(), 6);
}

TEST_F(PinningTest, AnswersDuringAnOutageAndSaysHowStale) {
  ConfirmPosition(4);
  ReportZones({4, 4, 4});
  EXPECT_EQ(cluster_.RunSearch(MakeRequest(5)).value().staleness_ms(), 1);
  cluster_.AdvanceTime(3s);
  EXPECT_NEAR(cluster_.RunSearch(MakeRequest(5)).value().staleness_ms(), 3000, 10);

  v1::SearchRequest request = MakeRequest(5);
  request.set_max_staleness_ms(500);
  EXPECT_THAT(cluster_.RunSearch(request),
              HasError(StatusCode::kUnavailable, "above max_staleness_ms 500"));
  cluster_.ScheduleEvent(100ms, [&] { ConfirmPosition(4); });
  EXPECT_LE(cluster_.RunSearch(request).value().staleness_ms(), 10);
}

TEST_F(PinningTest, ConfirmationOfALaterPositionDoesNotMakeAnAnswerFresh) {
  ConfirmPosition(4);
  ReportZones({4, 4, 4});
  cluster_.AdvanceTime(2s);
  ConfirmPosition(5);
  EXPECT_GE(cluster_.RunSearch(MakeRequest(5)).value().staleness_ms(), 2000);
}

TEST_F(PinningTest, GoesBackAfterARestoreAndAvoidsTheNodesOfTheLostTerm) {
  ConfirmPosition(9);
  ReportZones({9, 9, 9});
  EXPECT_EQ(SearchPosition(), 9);
  EXPECT_TRUE(WatchPosition(9)->visibility.HasBeenNotified());
  cluster_.AdvanceTime(2s);
  ConfirmPosition(5, /*term=*/7);
  internal::MergedFork& fork = *status_.history.add_merged_forks();
  fork.add_term_ends()->set_position(9);
  ConfirmPosition(5, /*term=*/7);
  for (NodeIndex node = 0; node < 4; ++node) cluster_.nodes[node].log_term = 7;
  ReportZones({5, 5, 9});
  cluster_.AdvanceTime(kMaxReplicaLag);
  for (int count = 0; count < 20; ++count) ASSERT_EQ(SearchPosition(), 5);
}

TEST_F(PinningTest, WatchEndsOnceEveryVersionIsAtThePosition) {
  cluster_.ActivateVersion(cluster_.AddVersion("v2", "b"));
  const auto watch = WatchPosition(6);
  ReportZones({6, 6, 5});
  EXPECT_FALSE(watch->visibility.HasBeenNotified());
  ReportZones({6, 6, 6});
  EXPECT_TRUE(watch->visibility.HasBeenNotified());
  EXPECT_EQ(SearchPosition("a"), 6);
  EXPECT_EQ(SearchPosition("b"), 6);
}

TEST_F(PinningTest, WatchOutlastsAShardThatIsPausedAndThenNoAnswerIsOlder) {
  for (const NodeIndex node : cluster_.ListReplicas(0)) {
    cluster_.nodes[node].state = FakeNode::State::kPaused;
  }
  const auto watch = WatchPosition(6);
  for (NodeIndex node = 0; node < cluster_.nodes.size(); ++node) {
    if (cluster_.nodes[node].state == FakeNode::State::kRunning)
      cluster_.ReportLogPosition(node, 6);
  }
  cluster_.AdvanceTime(2s);
  EXPECT_TRUE(watch->visibility.HasBeenNotified());
  for (const NodeIndex node : cluster_.ListReplicas(0)) {
    cluster_.nodes[node].state = FakeNode::State::kRunning;
    cluster_.ReportLogPosition(node, 0);
  }
  cluster_.AdvanceTime(10ms);
  EXPECT_EQ(cluster_.RunSearch(MakeRequest(5)).status().code(), StatusCode::kUnavailable);
  ReportZones({6, 6, 6});
  EXPECT_EQ(SearchPosition(), 6);
}

TEST_F(PinningTest, VisiblePointHoldsQueriesOnlyOnceItIsAdopted) {
  status_.is_caught_up = true;
  ConfirmPosition(5);
  ReportZones({5, 5, 5});
  internal::LogPoint point;
  point.set_position(8);
  EXPECT_TRUE(options_.shared_pins->OfferVisiblePoint(point, cluster_.GetTime()));
  EXPECT_EQ(SearchPosition(), 5);
  options_.shared_pins->AdoptOfferedPoint();
  ReportZones({8, 8, 5});
  EXPECT_EQ(SearchPosition(), 8);
  EXPECT_FALSE(options_.shared_pins->OfferVisiblePoint(point, cluster_.GetTime()));
}

TEST_F(PinningTest, VisiblePointThatTheLogHasLostHoldsNoQueryAndNoRegistration) {
  ReportZones({5, 5, 5});
  internal::LogPoint point;
  point.set_position(8);
  point.set_term(7);
  // The router has not caught up, so it answers nothing yet.
  EXPECT_FALSE(options_.shared_pins->OfferVisiblePoint(point, cluster_.GetTime()));
  options_.shared_pins->AdoptOfferedPoint();
  cluster_.AdvanceTime(2s);
  status_.is_caught_up = true;
  ConfirmPosition(5);
  EXPECT_EQ(SearchPosition(), 5);
  EXPECT_FALSE(options_.shared_pins->OfferVisiblePoint(point, cluster_.GetTime()));
  options_.shared_pins->AdoptOfferedPoint();
  EXPECT_EQ(SearchPosition(), 5);
}

TEST(LogReportTest, PositionChangesOnceASecondAndStateAtOnce) {
  const TimePoint start;
  ReportBuilder builder(1, start);
  internal::LogReport log;
  log.set_is_caught_up(true);
  EXPECT_TRUE(builder.BuildReport({}, log, start).log().is_caught_up());
  log.mutable_end()->set_position(4);
  EXPECT_EQ(builder.BuildReport({}, log, start + 900ms).log().end().position(), 0);
  EXPECT_EQ(builder.BuildReport({}, log, start + 1s).log().end().position(), 4);
  log.set_is_diverged(true);
  EXPECT_TRUE(builder.BuildReport({}, log, start + 1001ms).log().is_diverged());
}

TEST_F(PinningTest, QueryOfOneVersionDoesNotPassTheReplicasOfAnother) {
  const internal::VersionEntry version = cluster_.AddVersion("v2", "b");
  // Node 0 has all of v2 and none of v1.
  for (internal::NodeEntry& node : *cluster_.table.mutable_nodes()) {
    for (internal::Assignment& assignment : *node.mutable_assignments()) {
      assignment.set_routable(assignment.segment_digest().starts_with("v1"));
    }
  }
  internal::NodeEntry& fast_node = *cluster_.table.mutable_nodes(0);
  fast_node.clear_assignments();
  for (const internal::SegmentEntry& segment : version.segments()) {
    internal::Assignment& assignment = *fast_node.add_assignments();
    assignment.set_segment_digest(segment.digest());
    assignment.set_routable(true);
  }
  cluster_.ActivateVersion(version);
  ReportZones({3, 3, 3});
  cluster_.ReportLogPosition(0, 8);
  cluster_.AdvanceTime(2 * kMaxReplicaLag);
  EXPECT_EQ(SearchPosition("b"), 3);
  EXPECT_EQ(SearchPosition("a"), 3);
}

TEST_F(PinningTest, NoAnswerPrecedesTheExportOfAShard) {
  for (auto& [digest, prepared] : cluster_.prepared_versions) {
    auto refresh = std::make_shared<PreparedVersion>(*prepared);
    refresh->export_position = 8;
    prepared = std::move(refresh);
  }
  cluster_.PublishTable();
  ReportZones({3, 3, 3});
  // The log has lost the export's position.
  EXPECT_EQ(SearchPosition(), 3);
  ConfirmPosition(8);
  EXPECT_EQ(cluster_.RunSearch(MakeRequest(5, "a")).status().code(), StatusCode::kUnavailable);
  ReportZones({8, 8, 8});
  EXPECT_EQ(SearchPosition(), 8);
}

TEST_F(PinningTest, NewRouterAnswersFromTheEndOfItsLog) {
  status_.is_caught_up = true;
  ConfirmPosition(8);
  ReportZones({8, 8, 3});
  EXPECT_EQ(SearchPosition(), 8);
}

TEST_F(PinningTest, AnotherVersionDoesNotGoBack) {
  cluster_.ActivateVersion(cluster_.AddVersion("v2", "b"));
  ReportZones({8, 8, 3});
  cluster_.AdvanceTime(kMaxReplicaLag);
  ASSERT_EQ(SearchPosition("b"), 8);
  for (NodeIndex node = 0; node < 4; ++node) cluster_.KillNode(node);
  cluster_.AdvanceTime(100ms);
  EXPECT_EQ(cluster_.RunSearch(MakeRequest(5, "a")).status().code(), StatusCode::kUnavailable);
  for (NodeIndex node = 4; node < cluster_.nodes.size(); ++node)
    cluster_.ReportLogPosition(node, 8);
  cluster_.AdvanceTime(FakeCluster::kRoundTrip);
  EXPECT_EQ(SearchPosition("a"), 8);
}

}  // namespace
}  // namespace lockstep::router

// Takedowns that reach the router during a call, or only its nodes.

#include "common/testing/assertions.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

std::vector<uint64_t> ListIdsAfterBest(const FakeCluster& cluster, size_t k) {
  std::vector<uint64_t> ids = cluster.SearchByBruteForce("v1", k + 1);
  ids.erase(ids.begin());
  return ids;
}

TEST(EngineTakedownTest, RunningCallOmitsTheItemAndKeepsItsEpoch) {
  for (const int request_count : {1, 4, 1000}) {
    FakeCluster cluster;
    const std::vector<uint64_t> expected_ids = ListIdsAfterBest(cluster, 5);
    const CallResult& result = cluster.StartCall(std::vector(request_count, MakeRequest(5)));
    cluster.AdvanceTime(request_count == 1000 ? 10ms : 1ms);
    ASSERT_FALSE(result.is_finished);
    cluster.blocked_ids = {cluster.SearchByBruteForce("v1", 1).front()};
    cluster.ActivateVersion(cluster.AddVersion("v2", "a"));
    ASSERT_OK(cluster.WaitForCall(result).status);
    ASSERT_EQ(result.batch.responses_size(), request_count);
    for (const v1::SearchResponse& response : result.batch.responses()) {
      ASSERT_EQ(ListIds(response), expected_ids);
      ASSERT_EQ(response.epoch(), 1);
    }
  }
}

TEST(EngineTakedownTest, TakedownOfAnotherItemRepeatsNoQuery) {
  std::vector<uint64_t> sub_query_counts;
  for (const bool has_takedown : {false, true}) {
    FakeCluster cluster;
    const CallResult& result = cluster.StartCall({MakeRequest(5)});
    if (has_takedown) cluster.blocked_ids = {cluster.SearchByBruteForce("v1", 200).back()};
    cluster.PublishTable();
    ASSERT_OK(cluster.WaitForCall(result).status);
    sub_query_counts.push_back(cluster.engine.TakeStatistics().sub_query_count);
  }
  EXPECT_EQ(sub_query_counts[0], sub_query_counts[1]);
}

TEST(EngineTakedownTest, OmitsAHitThatOnlyTheNodesKnowToBeBlocked) {
  FakeCluster cluster;
  const uint64_t best_id = cluster.SearchByBruteForce("v1", 1).front();
  for (FakeNode& node : cluster.nodes) {
    node.edit_reply = [&](const internal::SubQuery&, internal::SubReply& reply) {
      if (std::ranges::count(reply.ids(), best_id) > 0) reply.add_blocked_ids(best_id);
    };
  }
  for (const int k : {1, 30}) {
    EXPECT_EQ(ListIds(cluster.RunSearch(MakeRequest(k)).value()), ListIdsAfterBest(cluster, k));
  }
}

TEST(EngineTakedownTest, RunningCallOmitsAnItemThatOnlyTheNodesBlock) {
  for (const int request_count : {1, 4, 1000}) {
    FakeCluster cluster;
    const uint64_t best_id = cluster.SearchByBruteForce("v1", 1).front();
    const CallResult& result = cluster.StartCall(std::vector(request_count, MakeRequest(5)));
    cluster.AdvanceTime(request_count == 1000 ? 10ms : 1010us);
    for (FakeNode& node : cluster.nodes) {
      if (request_count == 1000) cluster.AdvanceTime(2ms);
      node.blocklist_sequence = 1'000'000;
      node.edit_reply = [&](const internal::SubQuery&, internal::SubReply& reply) {
        if (std::ranges::count(reply.ids(), best_id) > 0) reply.add_blocked_ids(best_id);
      };
    }
    ASSERT_FALSE(result.is_finished);
    ASSERT_OK(cluster.WaitForCall(result).status);
    for (const v1::SearchResponse& response : result.batch.responses()) {
      ASSERT_EQ(ListIds(response), ListIdsAfterBest(cluster, 5)) << request_count;
    }
  }
}

TEST(EngineTakedownTest, ConfirmsNoBlocklistBeforeEarlierResponsesAreSent) {
  FakeCluster cluster;
  std::shared_ptr<const void> guard;
  absl::Status status = absl::UnknownError("the call has not finished");
  SearchCall call = {.arrival_time = cluster.GetTime(), .blocklist_guard = &guard};
  *call.batch.add_requests() = MakeRequest(5);
  call.on_finish = [&](const absl::Status& result, v1::BatchSearchResponse&) { status = result; };
  cluster.engine.StartCall(std::move(call), cluster.GetTime());
  cluster.engine.RunDueWork(cluster.GetTime());
  cluster.AdvanceTime(100ms);
  ASSERT_OK(status);

  cluster.blocklist_sequence = 1;
  cluster.PublishTable();
  cluster.AdvanceTime(1s);
  EXPECT_EQ(cluster.engine.GetStatus().blocklist_sequence, 0);
  const uint64_t revision = cluster.engine.GetStatusRevision();
  guard.reset();
  cluster.AdvanceTime(10ms);
  EXPECT_EQ(cluster.engine.GetStatus().blocklist_sequence, 1);
  EXPECT_NE(cluster.engine.GetStatusRevision(), revision);
}

TEST(EngineTakedownTest, SlowlyEncodedResponsesAreCheckedAgain) {
  enum class Event : uint8_t {
    kNone,
    kTakedown,
    kTakedownWithLease,
    kTakedownOnNodes,
    kTakedownDuringPause
  };
  for (const Event event : {Event::kNone, Event::kTakedown, Event::kTakedownWithLease,
                            Event::kTakedownOnNodes, Event::kTakedownDuringPause}) {
    SCOPED_TRACE(static_cast<int>(event));
    // A takedown waits for the response of a router with a lease.
    const bool has_lease = event == Event::kTakedownWithLease;
    const bool is_repeated = event != Event::kNone && !has_lease;
    FakeCluster cluster({}, {.has_held_lease_since = [=](TimePoint) { return has_lease; }});
    const std::vector<uint64_t> expected_ids =
        is_repeated ? ListIdsAfterBest(cluster, 5) : cluster.SearchByBruteForce("v1", 5);
    const uint64_t best_id = cluster.SearchByBruteForce("v1", 1).front();
    absl::Status status = absl::UnknownError("the call has not finished");
    v1::BatchSearchResponse encoded;
    int encoding_count = 0;
    SearchCall call = {.is_batch = true, .arrival_time = cluster.GetTime()};
    for (int index = 0; index < 20; ++index) *call.batch.add_requests() = MakeRequest(5);
    call.start_encoding = [&](v1::BatchSearchResponse& responses) {
      encoded = std::exchange(responses, {});
      ++encoding_count;
      return true;
    };
    call.poll_encoding = [&,
                          end_time = cluster.GetTime() + 3s](v1::BatchSearchResponse& responses) {
      if (cluster.GetTime() >= end_time) responses = encoded;
      return cluster.GetTime() >= end_time;
    };
    call.on_finish = [&](const absl::Status& result, v1::BatchSearchResponse&) { status = result; };
    cluster.engine.StartCall(std::move(call), cluster.GetTime());
    cluster.engine.RunDueWork(cluster.GetTime());
    cluster.AdvanceTime(100ms);
    ASSERT_EQ(encoding_count, 1);

    if (event == Event::kTakedown || has_lease) {
      cluster.blocked_ids = {best_id};
      cluster.PublishTable();
    } else if (event != Event::kNone) {
      for (FakeNode& node : cluster.nodes) {
        node.blocklist_sequence = 1;
        node.edit_reply = [&](const internal::SubQuery&, internal::SubReply& reply) {
          if (std::ranges::count(reply.ids(), best_id) > 0) reply.add_blocked_ids(best_id);
        };
      }
    }
    if (event == Event::kTakedownDuringPause) cluster.PauseRouter(3s);
    cluster.AdvanceTime(4s);
    ASSERT_OK(status);
    EXPECT_EQ(encoding_count, is_repeated ? 2 : 1);
    ASSERT_EQ(encoded.responses_size(), 20);
    for (const v1::SearchResponse& response : encoded.responses()) {
      EXPECT_EQ(ListIds(response), expected_ids);
    }
  }
}

TEST(EngineTakedownTest, RepliesFromBeforeAPauseReturnNoBlockedItem) {
  for (const int request_count : {1, 4}) {
    FakeCluster cluster;
    const uint64_t best_id = cluster.SearchByBruteForce("v1", 1).front();
    cluster.transmit_frame = [end_time = cluster.GetTime() + 3s](NodeIndex, bool is_reply,
                                                                 TimePoint now) {
      return is_reply ? std::max(now + 1ms, end_time) : now + 1ms;
    };
    v1::SearchRequest request = MakeRequest(5);
    request.set_timeout_ms(30'000);
    const CallResult& result = cluster.StartCall(std::vector(request_count, request));
    cluster.AdvanceTime(2s);
    for (FakeNode& node : cluster.nodes) {
      node.blocklist_sequence = 1'000'000;
      node.edit_reply = [&](const internal::SubQuery&, internal::SubReply& reply) {
        if (std::ranges::count(reply.ids(), best_id) > 0) reply.add_blocked_ids(best_id);
      };
    }
    ASSERT_OK(cluster.WaitForCall(result).status);
    for (const v1::SearchResponse& response : result.batch.responses()) {
      EXPECT_EQ(ListIds(response), ListIdsAfterBest(cluster, 5)) << request_count;
    }
  }
}

TEST(EngineTakedownTest, PauseRepeatsNoRequestWhoseTimeoutHasPassed) {
  FakeCluster cluster;
  v1::SearchRequest request = MakeRequest(5);
  request.set_timeout_ms(30'000);
  std::vector requests(1000, request);
  requests.front().set_timeout_ms(1000);
  const CallResult& result = cluster.StartCall(requests);
  cluster.AdvanceTime(20ms);
  ASSERT_FALSE(result.is_finished);
  cluster.PauseRouter(2300ms);
  ASSERT_OK(cluster.WaitForCall(result).status);
}

TEST(EngineTakedownTest, RouterThatIsCutOffSendsNoPartialAnswer) {
  for (const bool is_cut_off : {false, true}) {
    FakeCluster cluster;
    for (const NodeIndex node : cluster.ListReplicas(0)) {
      cluster.nodes[node].state = FakeNode::State::kPaused;
    }
    v1::SearchRequest request = MakeRequest(5);
    request.set_allow_partial(true);
    request.set_timeout_ms(10'000);
    const CallResult& result = cluster.StartCall({request});
    cluster.AdvanceTime(500ms);
    for (FakeNode& node : cluster.nodes) {
      if (is_cut_off) node.state = FakeNode::State::kPaused;
    }
    EXPECT_EQ(cluster.WaitForCall(result).status.code(),
              is_cut_off ? absl::StatusCode::kUnavailable : absl::StatusCode::kOk);
  }
}

TEST(EngineTakedownTest, SlowQueryOnRunningNodesIsNotRepeated) {
  FakeCluster cluster({.shard_count = 1, .zone_count = 1, .nodes_per_zone = 1},
                      {.hedging = HedgingMode::kOff});
  cluster.nodes[0].shard_time = 8s;
  v1::SearchRequest request = MakeRequest(5);
  request.set_timeout_ms(200'000);
  ASSERT_OK(cluster.RunSearch(request).status());
  EXPECT_EQ(cluster.nodes[0].received_queries.size(), 1);
}

TEST(EngineTakedownTest, NodesWithDifferentListsRepeatNoLaterQuery) {
  FakeCluster cluster;
  for (FakeNode& node : cluster.nodes) node.blocklist_sequence = 1'000'000;
  cluster.nodes[0].blocklist_sequence = 0;
  ASSERT_OK(cluster.RunSearch(MakeRequest(1)).status());
  for (int count = 0; count < 20; ++count) {
    const CallResult& result = cluster.WaitForCall(cluster.StartCall({MakeRequest(1)}));
    ASSERT_OK(result.status);
    EXPECT_LT(result.latency, 2 * FakeCluster::kRoundTrip);
  }
}

TEST(EngineTakedownTest, NodeOfAnotherClusterGetsNoQueryAndDelaysNone) {
  FakeCluster cluster;
  cluster.nodes[0].cluster_hash = 7;
  cluster.nodes[0].table_number = cluster.table.number() + 1000;
  // An idle router asks all nodes for their table.
  cluster.AdvanceTime(5s);
  for (int count = 0; count < 20; ++count) ASSERT_OK(cluster.RunSearch(MakeRequest(5)).status());
  EXPECT_TRUE(cluster.nodes[0].received_queries.empty());
  EXPECT_TRUE(cluster.table_fetches.empty());
}

TEST(EngineTakedownTest, UnidentifiedNodeAtTheAddressOfAMissingOneDelaysNoQuery) {
  FakeCluster cluster;
  cluster.table.mutable_nodes(0)->set_suspect(true);
  cluster.PublishTable();
  cluster.nodes[0].table_number = cluster.table.number() + 1000;
  cluster.AdvanceTime(5s);
  for (int count = 0; count < 20; ++count) ASSERT_OK(cluster.RunSearch(MakeRequest(5)).status());
  EXPECT_TRUE(cluster.table_fetches.empty());
}

TEST(EngineTakedownTest, FetchesTheTableOfAnUnidentifiedMissingNodeIfAllOthersAreDown) {
  FakeCluster cluster;
  cluster.table.mutable_nodes(0)->set_suspect(true);
  cluster.PublishTable();
  cluster.nodes[0].table_number = cluster.table.number() + 1;
  for (NodeIndex node = 1; node < cluster.nodes.size(); ++node) cluster.KillNode(node);
  cluster.AdvanceTime(5s);
  EXPECT_FALSE(cluster.RunSearch(MakeRequest(5)).ok());
  EXPECT_THAT(cluster.table_fetches, ::testing::Contains(0));
}

}  // namespace
}  // namespace lockstep::router

// Takedowns that reach the router before its nodes, and nodes of another cluster.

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

TEST(EngineTakedownTest, BlockedItemIsNotFoundThoughTheNodesReturnItsVector) {
  FakeCluster cluster;
  v1::SearchRequest request;
  request.set_k(5);
  request.set_item_id(cluster.SearchByBruteForce("v1", 1).front());
  ASSERT_OK(cluster.RunSearch(request));
  cluster.blocked_ids = {request.item_id()};
  cluster.PublishTable();
  EXPECT_THAT(cluster.RunSearch(request), HasError(absl::StatusCode::kNotFound, "is not in"));
}

// The nodes may have applied a removal that the router lacks.
TEST(EngineTakedownTest, ListThatTheNodesHaveAppliedHidesNoHit) {
  FakeCluster cluster;
  const std::vector<uint64_t> expected_ids = cluster.SearchByBruteForce("v1", 5);
  cluster.blocked_ids = {expected_ids.front()};
  cluster.blocklist_position = 1;
  cluster.PublishTable();
  for (NodeIndex node = 0; node < cluster.nodes.size(); ++node) cluster.ReportLogPosition(node, 2);
  cluster.AdvanceTime(FakeCluster::kRoundTrip);
  EXPECT_EQ(ListIds(cluster.RunSearch(MakeRequest(5)).value()), expected_ids);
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

TEST(EngineTakedownTest, SlowQueryOnRunningNodesIsNotRepeated) {
  FakeCluster cluster({.shard_count = 1, .zone_count = 1, .nodes_per_zone = 1},
                      {.hedging = HedgingMode::kOff});
  cluster.nodes[0].shard_time = 8s;
  v1::SearchRequest request = MakeRequest(5);
  request.set_timeout_ms(200'000);
  ASSERT_OK(cluster.RunSearch(request).status());
  EXPECT_EQ(cluster.nodes[0].received_queries.size(), 1);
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

TEST(EngineTakedownTest, TableOfANodeThatCannotAnswerDelaysNoQuery) {
  FakeCluster cluster;
  cluster.nodes[0].log_position.reset();
  cluster.nodes[0].table_number = cluster.table.number() + 1000;
  cluster.AdvanceTime(5s);
  for (int count = 0; count < 20; ++count) ASSERT_OK(cluster.RunSearch(MakeRequest(5)).status());
  EXPECT_TRUE(cluster.table_fetches.empty());
}

TEST(EngineTakedownTest, UnidentifiedNodeAtTheAddressOfAMissingOneDelaysNoQuery) {
  FakeCluster cluster;
  cluster.table.mutable_nodes(0)->set_suspect(true);
  cluster.PublishTable();
  cluster.nodes[0].table_number = cluster.table.number() + 1000;
  cluster.ReportLogPosition(0, 1000);
  cluster.AdvanceTime(5s);
  for (int count = 0; count < 20; ++count) ASSERT_OK(cluster.RunSearch(MakeRequest(5)).status());
  EXPECT_TRUE(cluster.nodes[0].received_queries.empty());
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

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

}  // namespace
}  // namespace lockstep::router

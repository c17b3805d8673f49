#include "common/testing/assertions.h"
#include "router/core/calls/call_cost.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;

class BulkCallTest : public testing::Test {
 protected:
  // The number of queries that the nodes have received, if each covers all shards once.
  size_t CountQueries(bool is_bulk) const {
    size_t shard_count = 0;
    for (const FakeNode& node : cluster_.nodes) {
      for (const internal::SubQuery& query : node.received_queries) {
        if (query.is_bulk() == is_bulk) shard_count += query.shards_size();
      }
    }
    return shard_count / FakeCluster::Layout().shard_count;
  }

  const std::vector<v1::SearchRequest> large_batch_ = std::vector(10'000, MakeRequest(3));
  FakeCluster cluster_;
};

TEST(CallCostTest, ClassifiesByCostAndNotByMethod) {
  const auto is_bulk = [](int request_count, int k, int excluded_count) {
    v1::SearchRequest request = MakeRequest(k);
    request.mutable_exclude_ids()->Resize(excluded_count, 0);
    v1::BatchSearchRequest batch;
    for (int index = 0; index < request_count; ++index) *batch.add_requests() = request;
    return IsBulkCall(batch);
  };
  EXPECT_FALSE(is_bulk(1, 1000, 2000));
  EXPECT_FALSE(is_bulk(16, 300, 0));
  EXPECT_TRUE(is_bulk(17, 1, 0));
  EXPECT_TRUE(is_bulk(1, 10'000, 0));
  EXPECT_TRUE(is_bulk(1, 1, 100'000));
}

TEST_F(BulkCallTest, CallsShareOneWindow) {
  for (int index = 0; index < 8; ++index) cluster_.StartCall(large_batch_);
  cluster_.AdvanceTime(FakeCluster::kRoundTrip * 3 / 4);
  EXPECT_EQ(CountQueries(true), 128);
  EXPECT_EQ(CountQueries(false), 0);
}

TEST_F(BulkCallTest, OrdinaryCallsNarrowTheWindow) {
  cluster_.StartCall({MakeRequest(3)});
  cluster_.StartCall(large_batch_);
  cluster_.AdvanceTime(FakeCluster::kRoundTrip * 3 / 4);
  EXPECT_EQ(CountQueries(true), 32);
  EXPECT_EQ(CountQueries(false), 1);
}

TEST_F(BulkCallTest, SendsOneLongExclusionListAtATime) {
  v1::SearchRequest request = MakeRequest(3);
  for (uint64_t id = 0; id < 100'000; ++id) request.add_exclude_ids(id);
  cluster_.StartCall(std::vector(4, request));
  cluster_.AdvanceTime(FakeCluster::kRoundTrip * 3 / 4);
  EXPECT_EQ(CountQueries(true), 1);
}

TEST_F(BulkCallTest, SmallBatchOvertakesALargeOne) {
  const CallResult& large = cluster_.StartCall(large_batch_);
  EXPECT_OK(cluster_.WaitForCall(cluster_.StartCall(std::vector(100, MakeRequest(3)))).status);
  EXPECT_FALSE(large.is_finished);
  EXPECT_OK(cluster_.WaitForCall(large).status);
}

TEST_F(BulkCallTest, CancellationStopsTheQueriesAndFreesTheWindow) {
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(true);
  EXPECT_TRUE(absl::IsCancelled(cluster_.StartCall(large_batch_, is_cancelled).status));
  *is_cancelled = false;
  const CallResult& result = cluster_.StartCall(large_batch_, is_cancelled);
  *is_cancelled = true;
  EXPECT_TRUE(absl::IsCancelled(cluster_.WaitForCall(result).status));
  cluster_.AdvanceTime(1s);
  const size_t query_count = CountQueries(true);
  EXPECT_LT(query_count, 1000);
  cluster_.StartCall(large_batch_);
  cluster_.AdvanceTime(FakeCluster::kRoundTrip * 3 / 4);
  EXPECT_NEAR(CountQueries(true) - query_count, 128, 1);
}

TEST_F(BulkCallTest, CallOutsideTheWindowKeepsItsDeadline) {
  for (FakeNode& node : cluster_.nodes) node.shard_time = 1s;
  v1::SearchRequest request = MakeRequest(3);
  request.set_timeout_ms(100'000);
  cluster_.StartCall(std::vector(1000, request));
  request.set_timeout_ms(100);
  const CallResult& result = cluster_.WaitForCall(cluster_.StartCall(std::vector(20, request)));
  EXPECT_THAT(result.status, HasError(absl::StatusCode::kDeadlineExceeded, "0 of 20 requests"));
  EXPECT_LE(result.latency, 110ms);
}

TEST_F(BulkCallTest, LeavesAPausedNode) {
  cluster_.nodes[0].state = FakeNode::State::kPaused;
  EXPECT_OK(cluster_.WaitForCall(cluster_.StartCall(large_batch_)).status);
}

}  // namespace
}  // namespace lockstep::router

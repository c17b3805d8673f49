#include "common/testing/assertions.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

class RelayGroupsTest : public ::testing::Test {
 protected:
  // Returns the number of sub-queries.
  uint64_t ExpectTrueAnswer() {
    const absl::StatusOr<v1::SearchResponse> response = cluster_.RunSearch(MakeRequest(50));
    EXPECT_EQ(ListIds(response.value_or(v1::SearchResponse())),
              cluster_.SearchByBruteForce("v1", 50));
    return cluster_.engine.TakeStatistics().sub_query_count;
  }

  FakeCluster cluster_{{.shard_count = 36, .nodes_per_zone = 36}, {.fan_out = FanOut::kTwoLevels}};
};

TEST_F(RelayGroupsTest, AsksTheSquareRootOfTheNodes) { EXPECT_EQ(ExpectTrueAnswer(), 6); }

TEST_F(RelayGroupsTest, AsksTheReplicasOfARefusedRelay) {
  for (FakeNode& node : cluster_.nodes) {
    node.edit_reply = [](const internal::SubQuery& query, internal::SubReply& reply) {
      if (query.is_relayed()) reply.set_code(internal::SUB_REPLY_CODE_NOT_RESIDENT);
    };
  }
  EXPECT_GE(ExpectTrueAnswer(), 6 + 36);
}

}  // namespace
}  // namespace lockstep::router

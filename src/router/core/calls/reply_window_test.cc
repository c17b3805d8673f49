#include "common/testing/assertions.h"
#include "router/testing/fake_cluster.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;

constexpr size_t kMaxReplyBytes = 1 << 20;
constexpr int kLargeK = 5000;

class ReplyWindowTest : public ::testing::Test {
 protected:
  std::vector<const CallResult*> StartBurst(Duration timeout) {
    v1::SearchRequest request = MakeRequest(kLargeK);
    request.set_timeout_ms(timeout / 1ms);
    return cluster_.StartCalls(request, 100);
  }

  FakeCluster cluster_{{.shard_count = 2, .zone_count = 1, .nodes_per_zone = 1},
                       {.max_reply_bytes = kMaxReplyBytes}};
  FakeNode& node_ = cluster_.nodes[0];
};

TEST_F(ReplyWindowTest, BurstIsAnsweredWithBoundedRepliesInFlight) {
  const std::vector<const CallResult*> results = StartBurst(10s);
  EXPECT_LE((cluster_.engine.TakeStatistics().sub_query_count - 1) * kLargeK * sizeof(index::Hit),
            kMaxReplyBytes);
  for (const CallResult* result : results) EXPECT_OK(cluster_.WaitForCall(*result).status);
}

TEST_F(ReplyWindowTest, SmallCallStartsWhileLargeOnesWait) {
  StartBurst(10s);
  cluster_.engine.TakeStatistics();
  cluster_.StartCall({MakeRequest(10)});
  EXPECT_EQ(cluster_.engine.TakeStatistics().sub_query_count, 1);
}

TEST_F(ReplyWindowTest, WaitingCallIsShedAtHalfItsTimeout) {
  node_.state = FakeNode::State::kPaused;
  const CallResult& result = cluster_.WaitForCall(*StartBurst(400ms).back());
  EXPECT_THAT(result.status, HasError(StatusCode::kResourceExhausted, "replies"));
  EXPECT_GE(result.latency, 200ms);
  EXPECT_LT(result.latency, 220ms);
}

TEST_F(ReplyWindowTest, StoppingFailsTheWaitingCalls) {
  const std::vector<const CallResult*> results = StartBurst(10s);
  EXPECT_EQ(cluster_.engine.GetCallCount(), results.size());
  cluster_.engine.FailCalls(absl::UnavailableError("stopping"), TimePoint(2h));
  for (const CallResult* result : results) EXPECT_TRUE(absl::IsUnavailable(result->status));
}

}  // namespace
}  // namespace lockstep::router

#include "client/search_client.h"

#include "common/testing/assertions.h"
#include "lockstep/v1/search.grpc.pb.h"
#include "net/grpc.h"
#include "net/testing/call_token.h"

namespace lockstep::client {
namespace {

using absl::StatusCode;

class FakeRouter final : public v1::SearchService::Service {
 public:
  explicit FakeRouter(uint16_t port = 0)
      : server_(*StartGrpcServer({.port = port}, {}, Audience::kClients,
                                 [this](auto& builder) { builder.RegisterService(this); })) {}
  ~FakeRouter() override { StopGrpcServer(*server_.server, {}); }

  uint16_t GetPort() const { return server_.port; }
  std::string GetAddress() const { return FormatAddress({.port = server_.port}); }

  grpc::Status Search(grpc::ServerContext* context, const v1::SearchRequest* request,
                      v1::SearchResponse* response) override {
    ++call_count;
    min_epoch = request->min_epoch();
    WaitUntil([&] { return !paused || context->IsCancelled(); });
    if (requires_token) return ToGrpcStatus(CheckCallToken(*context, "secret"));
    response->set_epoch(7);
    response->mutable_scores()->Resize(request->k(), 1);
    return ToGrpcStatus(absl::Status(code, "injected 100% é"));
  }

  grpc::Status GetEpoch(grpc::ServerContext* /*context*/, const v1::GetEpochRequest* /*request*/,
                        v1::EpochInfo* info) override {
    info->set_epoch(epoch);
    return grpc::Status::OK;
  }

  std::atomic<uint64_t> epoch = 7;
  std::atomic<int> call_count = 0;
  std::atomic<uint64_t> min_epoch = 0;
  std::atomic<bool> paused = false;
  std::atomic<bool> requires_token = false;
  std::atomic<StatusCode> code = StatusCode::kOk;

 private:
  GrpcServer server_;
};

v1::SearchRequest MakeRequest(uint32_t timeout_ms = 20'000) {
  v1::SearchRequest request;
  request.set_timeout_ms(timeout_ms);
  return request;
}

class SearchClientTest : public testing::Test {
 protected:
  std::optional<FakeRouter> first_{std::in_place};
  std::optional<FakeRouter> second_{std::in_place};
  SearchClientOptions options_{.router_addresses = {first_->GetAddress(), second_->GetAddress()}};
};

TEST_F(SearchClientTest, PausedRouterFailsNoQueryAndIsUsedAgain) {
  SearchClient client(options_);
  first_->paused = true;
  for (int call = 0; call < 200; ++call) ASSERT_OK(client.Search(MakeRequest()));
  EXPECT_LT(first_->call_count, 20);
  first_->paused = false;
  EXPECT_TRUE(
      WaitUntil([&] { return client.Search(MakeRequest()).ok() && first_->call_count > 50; }));
}

TEST_F(SearchClientTest, GetEpochReturnsNoEpochBelowThatOfAnAnswer) {
  SearchClient client(options_);
  ASSERT_OK(client.Search(MakeRequest()));
  first_->epoch = 6;
  for (int answer_count = 0; answer_count < 20; ++answer_count) {
    absl::StatusOr<v1::EpochInfo> info;
    ASSERT_TRUE(WaitUntil([&] { return (info = client.GetEpoch()).ok(); }));
    EXPECT_EQ(info->epoch(), 7);
  }
  second_->epoch = 6;
  EXPECT_FALSE(client.GetEpoch().ok());
}

TEST_F(SearchClientTest, RollingRestartFailsNoQuery) {
  SearchClient client(options_);
  const uint16_t port = first_->GetPort();
  first_.reset();
  for (int call = 0; call < 20; ++call) ASSERT_OK(client.Search(MakeRequest()));
  first_.emplace(port);
  second_.reset();
  for (int call = 0; call < 20; ++call) ASSERT_OK(client.Search(MakeRequest()));
}

TEST_F(SearchClientTest, WaitsForARestartedRouterWhileTheOtherIsPaused) {
  SearchClient client(options_);
  const uint16_t port = first_->GetPort();
  first_.reset();
  for (int call = 0; call < 4; ++call) ASSERT_OK(client.Search(MakeRequest()));
  second_->paused = true;
  first_.emplace(port);
  ASSERT_OK(client.Search(MakeRequest()));
}

TEST_F(SearchClientTest, RouterWithAStaleTableFailsNoQuery) {
  SearchClient client(options_);
  for (const StatusCode code : {StatusCode::kFailedPrecondition, StatusCode::kNotFound}) {
    first_->code = code;
    for (int call = 0; call < 10; ++call) ASSERT_OK(client.Search(MakeRequest()));
  }
  second_.reset();
  for (int call = 0; call < 4; ++call) {
    EXPECT_THAT(client.Search(MakeRequest()), HasError(StatusCode::kNotFound, "injected"));
  }
}

TEST_F(SearchClientTest, ShedCallsCauseNoRetryStorm) {
  first_->code = second_->code = StatusCode::kResourceExhausted;
  options_.hedging.enabled = false;
  options_.hedging.min_delay = options_.hedging.max_delay;
  SearchClient client(options_);
  for (int call = 0; call < 1000; ++call) {
    ASSERT_THAT(client.Search(MakeRequest()), HasError(StatusCode::kResourceExhausted, "injected"));
  }
  EXPECT_LE(first_->call_count + second_->call_count, 1150);
}

TEST_F(SearchClientTest, ReportsErrorsAndTimeouts) {
  SearchClient client(options_);
  for (const StatusCode code : {StatusCode::kInvalidArgument, StatusCode::kUnavailable}) {
    first_->code = second_->code = code;
    EXPECT_THAT(client.Search(MakeRequest()), HasError(code, "injected"));
  }
  first_->paused = second_->paused = true;
  EXPECT_THAT(client.Search(MakeRequest(10)), HasError(StatusCode::kDeadlineExceeded, ""));
  first_.reset();
  second_.reset();
  EXPECT_THAT(client.Search(MakeRequest()), HasError(StatusCode::kUnavailable, ""));
}

TEST_F(SearchClientTest, SendsTheHighestEpochAndTheToken) {
  SearchClient client(
      {.router_addresses = {first_->GetAddress()}, .security = {.search_token = "secret"}});
  ASSERT_OK(client.Search(MakeRequest()));
  EXPECT_EQ(first_->min_epoch, 0);
  first_->requires_token = true;
  ASSERT_OK(client.Search(MakeRequest()));
  EXPECT_EQ(first_->min_epoch, 7);
}

TEST_F(SearchClientTest, BacklogOfCallsDoesNotStarveReplies) {
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = start_time + std::chrono::seconds(20);
  std::optional<absl::Status> reply_status;
  {
    auto dispatcher = CallDispatcher::Create(options_.router_addresses, {}, {});
    // Each of these calls expires in the queue and submits the next, so the queue is never empty.
    std::function<void()> submit_expired_call = [&] {
      dispatcher->SubmitCall({.submit_time = start_time,
                              .deadline = start_time,
                              .on_result = [&](const auto&, const auto&) {
                                if (!reply_status && Clock::now() < deadline) submit_expired_call();
                              }});
    };
    std::atomic<bool> has_reply = false;
    for (int call = 0; call < 2000; ++call) submit_expired_call();
    dispatcher->SubmitCall({"/lockstep.v1.SearchService/Search", std::string(5, '\0'), start_time,
                            deadline, [&](const auto& payload, const auto&) {
                              // After the deadline the queue drains, and any reply gets through.
                              EXPECT_LT(Clock::now(), deadline);
                              reply_status = payload.status();
                              has_reply = true;
                            }});
    EXPECT_TRUE(WaitUntil([&] { return has_reply.load(); }));
    dispatcher.reset();
  }
  ASSERT_OK(reply_status.value_or(absl::UnknownError("no reply")));
}

TEST_F(SearchClientTest, EveryCallOfABacklogGetsOneReply) {
  constexpr int kCallCount = 2000;
  int reply_count = 0;
  {
    SearchClient client(options_);
    // Submitting from a callback queues all calls before the client's thread starts any.
    client.StartSearch(MakeRequest(), [&](const auto&) {
      for (int call = 0; call < kCallCount; ++call) {
        client.StartSearch(MakeRequest(), [&](const auto&) { ++reply_count; });
      }
    });
  }
  EXPECT_EQ(reply_count, kCallCount);
}

TEST_F(SearchClientTest, CarriesLargeMessagesAndEncodedErrors) {
  SearchClient client(options_);
  v1::SearchRequest request = MakeRequest();
  request.set_k(100'000);
  request.add_vectors()->mutable_values()->Resize(1'000'000, 1);
  const auto response = client.Search(request);
  ASSERT_OK(response);
  EXPECT_EQ(response->scores_size(), 100'000);
  first_->code = second_->code = StatusCode::kInvalidArgument;
  EXPECT_THAT(client.Search(MakeRequest()), HasError(StatusCode::kInvalidArgument, "100% é"));
}

TEST(SearchClientAddressTest, ReportsAnInvalidAddress) {
  SearchClient client({.router_addresses = {"no-port"}});
  EXPECT_THAT(client.Search(MakeRequest()), HasError(StatusCode::kInvalidArgument, "no-port"));
}

TEST_F(SearchClientTest, DestructorWaitsForEveryCallback) {
  int answer_count = 0;
  {
    SearchClient client(options_);
    for (int call = 0; call < 50; ++call) {
      client.StartSearch(MakeRequest(),
                         [&](const auto& reply) { answer_count += reply.response.ok(); });
    }
  }
  EXPECT_EQ(answer_count, 50);
}

}  // namespace
}  // namespace lockstep::client

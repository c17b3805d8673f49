#include "router/api/write_forwarder.h"

#include <future>

#include "absl/synchronization/notification.h"
#include "common/testing/assertions.h"
#include "lockstep/internal/change_log.grpc.pb.h"
#include "net/grpc.h"

namespace lockstep::router {
namespace {

using namespace std::chrono_literals;
using absl::StatusCode;

// Answers every write with `code`; with `is_blocking`, only after ReleaseCalls.
class FakeController final : public internal::LogService::Service {
 public:
  explicit FakeController(grpc::StatusCode code, bool is_blocking = false)
      : code_(code),
        server_(StartGrpcServer({"127.0.0.1", 0}, {}, Audience::kCluster, [this](auto& builder) {
                  builder.RegisterService(this);
                }).value()) {
    if (!is_blocking) ReleaseCalls();
  }
  ~FakeController() override {
    ReleaseCalls();
    StopGrpcServer(*server_.server, 0s);
  }

  std::string GetAddress() const { return FormatAddress({"127.0.0.1", server_.port}); }
  int GetCallCount() const { return call_count_; }
  void ReleaseCalls() {
    if (!release_.HasBeenNotified()) release_.Notify();
  }

  grpc::Status AppendWrite(grpc::ServerContext* /*context*/, const v1::WriteRequest* /*request*/,
                           v1::WriteResponse* response) override {
    ++call_count_;
    release_.WaitForNotification();
    response->set_log_position(5);
    return {code_, "the controller's message"};
  }

 private:
  const grpc::StatusCode code_;
  std::atomic<int> call_count_ = 0;
  absl::Notification release_;
  GrpcServer server_;
};

class WriteForwarderTest : public ::testing::Test {
 protected:
  using Result = std::future<absl::StatusOr<v1::WriteResponse>>;

  void SetLeader(const FakeController& controller) {
    const absl::MutexLock lock(&mutex_);
    leader_address_ = controller.GetAddress();
  }

  void StartForwarder(const ServerOptions& server) {
    forwarder_.emplace(
        server,
        [this] {
          const absl::MutexLock lock(&mutex_);
          return leader_address_;
        },
        [](const auto& /*watch*/) {},
        [](const auto&... /*arguments*/) { return absl::OkStatus(); });
  }

  Result StartWrite(const std::string& producer_id = "", Duration timeout = 30s) {
    if (!forwarder_) StartForwarder({});
    const auto promise = std::make_shared<std::promise<absl::StatusOr<v1::WriteResponse>>>();
    Result result = promise->get_future();
    forwarder_->StartJob(
        {.parse_request =
             [this, producer_id](v1::WriteRequest& request, MemoryReservation&) {
               ++dequeued_count_;
               request.set_producer_id(producer_id);
               if (has_changes_) request.add_changes();
               return size_t{0};
             },
         .deadline = Clock::now() + timeout,
         .is_cancelled = std::make_shared<std::atomic<bool>>(),
         .send_response = [promise](auto response) { promise->set_value(std::move(response)); }});
    return result;
  }

  absl::Mutex mutex_;
  std::string leader_address_ ABSL_GUARDED_BY(mutex_);
  std::atomic<size_t> dequeued_count_ = 0;
  bool has_changes_ = false;
  FakeController leader_{grpc::OK};
  std::optional<WriteForwarder> forwarder_;
};

TEST_F(WriteForwarderTest, WaitsForALeaderWithinTheDeadline) {
  EXPECT_THAT(StartWrite("", 300ms).get(),
              HasError(StatusCode::kUnavailable, "was not applied: the cluster has no leader"));
  Result result = StartWrite();
  const FakeController standby(grpc::UNIMPLEMENTED);
  SetLeader(standby);
  ASSERT_TRUE(WaitUntil([&] { return standby.GetCallCount() >= 2; }));
  SetLeader(leader_);
  EXPECT_EQ(result.get().value().log_position(), 5);
  EXPECT_EQ(leader_.GetCallCount(), 1);
}

TEST_F(WriteForwarderTest, ResendsAWriteThatMayHaveBeenAppliedOnlyWithAProducerId) {
  const FakeController failing(grpc::UNAVAILABLE);
  SetLeader(failing);
  EXPECT_THAT(StartWrite().get(), HasError(StatusCode::kUnavailable, "may have been applied"));
  EXPECT_EQ(failing.GetCallCount(), 1);
  Result result = StartWrite("producer");
  ASSERT_TRUE(WaitUntil([&] { return failing.GetCallCount() >= 3; }));
  SetLeader(leader_);
  EXPECT_OK(result.get());
}

TEST_F(WriteForwarderTest, ErrorOfAProxyMeansThatTheWriteMayHaveBeenApplied) {
  for (const grpc::StatusCode code : {grpc::INTERNAL, grpc::UNKNOWN}) {
    const FakeController failing(code);
    SetLeader(failing);
    EXPECT_THAT(StartWrite().get(), HasError(StatusCode::kUnavailable, "may have been applied"));
    EXPECT_EQ(failing.GetCallCount(), 1);
  }
}

TEST_F(WriteForwarderTest, LeavesAStalledLeaderOnlyWithAProducerId) {
  FakeController stalled(grpc::OK, /*is_blocking=*/true);
  SetLeader(stalled);
  Result anonymous_result = StartWrite();
  Result result = StartWrite("producer");
  ASSERT_TRUE(WaitUntil([&] { return stalled.GetCallCount() == 2; }));
  SetLeader(leader_);
  EXPECT_OK(result.get());
  stalled.ReleaseCalls();
  EXPECT_OK(anonymous_result.get());
  EXPECT_EQ(leader_.GetCallCount(), 1);
}

TEST_F(WriteForwarderTest, DelaysAWriteWhileAnEarlierOneIsNotVisible) {
  SetLeader(leader_);
  has_changes_ = true;
  const TimePoint start_time = Clock::now();
  EXPECT_OK(StartWrite().get());
  std::this_thread::sleep_for(300ms);
  EXPECT_OK(StartWrite().get());
  EXPECT_GE(Clock::now() - start_time, 5s);
}

TEST_F(WriteForwarderTest, PassesARefusalToTheClient) {
  const FakeController refusing(grpc::FAILED_PRECONDITION);
  SetLeader(refusing);
  EXPECT_THAT(StartWrite("producer").get(),
              HasError(StatusCode::kFailedPrecondition, "the controller's message"));
  EXPECT_EQ(refusing.GetCallCount(), 1);
}

TEST_F(WriteForwarderTest, RefusesWritesBeyondItsQueueAndAnswersTheOthersAtShutdown) {
  constexpr size_t kThreadCount = 64;
  constexpr size_t kQueueCapacity = 1024;
  std::vector<Result> results;
  while (results.size() < kThreadCount) results.push_back(StartWrite());
  // A thread that dequeued its first write later would free a slot in the full queue.
  ASSERT_TRUE(WaitUntil([&] { return dequeued_count_ == kThreadCount; }));
  while (results.size() < kThreadCount + kQueueCapacity) results.push_back(StartWrite());
  for (size_t index = results.size(); index < 1200; ++index) {
    ASSERT_THAT(StartWrite().get(), HasError(StatusCode::kResourceExhausted, "queue"));
  }
  forwarder_.reset();
  for (Result& result : results) {
    ASSERT_THAT(result.get(), HasError(StatusCode::kUnavailable, "was not applied"));
  }
}

TEST_F(WriteForwarderTest, BeyondLoopbackNeedsATokenOrInsecure) {
  SetLeader(leader_);
  StartForwarder({.listen_host = "0.0.0.0", .security = {.search_token = "search"}});
  EXPECT_THAT(StartWrite().get(), HasError(StatusCode::kPermissionDenied, "--write-token-file"));
  StartForwarder({.listen_host = "0.0.0.0", .security = {.insecure = true}});
  EXPECT_OK(StartWrite().get());
  StartForwarder({.listen_host = "0.0.0.0", .security = {.write_token = "write"}});
  EXPECT_EQ(forwarder_->GetToken(), "write");
  EXPECT_OK(StartWrite().get());
  EXPECT_EQ(leader_.GetCallCount(), 2);
}

}  // namespace
}  // namespace lockstep::router

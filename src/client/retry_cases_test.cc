// Runs tests/retry_cases.json, which the Python client also passes. In each case, three routers
// first shed `shed_call_count` calls, and then give `results` to the attempts of one call in order.

#include <fstream>
#include <nlohmann/json.hpp>

#include "absl/synchronization/mutex.h"
#include "client/search_client.h"
#include "common/testing/assertions.h"
#include "lockstep/v1/search.grpc.pb.h"
#include "net/grpc.h"

namespace lockstep::client {
namespace {

// The results of the next attempts, on whichever router they arrive. Without one, a router sheds.
class ResultScript {
 public:
  void SetResults(std::vector<std::string> results) {
    const absl::MutexLock lock(&mutex_);
    results_ = std::move(results);
    attempt_count_ = 0;
  }

  grpc::Status TakeResult() {
    const absl::MutexLock lock(&mutex_);
    const size_t index = attempt_count_++;
    for (int code = 0; index < results_.size(); ++code) {
      if (absl::StatusCodeToString(static_cast<absl::StatusCode>(code)) == results_[index]) {
        return {static_cast<grpc::StatusCode>(code), ""};
      }
    }
    return {grpc::StatusCode::RESOURCE_EXHAUSTED, ""};
  }

  size_t GetAttemptCount() const {
    const absl::MutexLock lock(&mutex_);
    return attempt_count_;
  }

 private:
  mutable absl::Mutex mutex_;
  std::vector<std::string> results_ ABSL_GUARDED_BY(mutex_);
  size_t attempt_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

class ScriptedRouter final : public v1::SearchService::Service {
 public:
  explicit ScriptedRouter(ResultScript& script)
      : script_(script),
        server_(*StartGrpcServer({}, {}, Audience::kClients,
                                 [this](auto& builder) { builder.RegisterService(this); })) {}
  ~ScriptedRouter() override { StopGrpcServer(*server_.server, {}); }

  std::string GetAddress() const { return FormatAddress({.port = server_.port}); }

  grpc::Status Search(grpc::ServerContext*, const v1::SearchRequest*,
                      v1::SearchResponse*) override {
    return script_.TakeResult();
  }

 private:
  ResultScript& script_;
  GrpcServer server_;
};

TEST(RetryCasesTest, ClientFollowsTheTable) {
  ResultScript script;
  const ScriptedRouter first(script);
  const ScriptedRouter second(script);
  const ScriptedRouter third(script);
  const SearchClientOptions options = {
      .router_addresses = {first.GetAddress(), second.GetAddress(), third.GetAddress()},
      .hedging = {.min_delay = std::chrono::minutes(1), .max_delay = std::chrono::minutes(1)}};
  v1::SearchRequest request;
  request.set_timeout_ms(20'000);
  const auto cases = nlohmann::json::parse(std::ifstream(LOCKSTEP_RETRY_CASES_PATH));
  ASSERT_FALSE(cases.empty());
  for (const nlohmann::json& entry : cases) {
    SCOPED_TRACE(entry.dump());
    SearchClient client(options);
    script.SetResults({});
    for (int call = 0; call < entry.value("shed_call_count", 0); ++call) {
      ASSERT_TRUE(absl::IsResourceExhausted(client.Search(request).status()));
    }
    script.SetResults(entry["results"]);
    EXPECT_EQ(absl::StatusCodeToString(client.Search(request).status().code()),
              entry.value("code", ""));
    EXPECT_EQ(script.GetAttemptCount(), entry["results"].size());
  }
}

}  // namespace
}  // namespace lockstep::client

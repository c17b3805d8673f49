#if __has_feature(thread_sanitizer)

#include <array>
#include <atomic>
#include <thread>

#include "common/testing/assertions.h"
#include "lockstep/v1/search.grpc.pb.h"
#include "net/grpc.h"

namespace lockstep {
namespace {

class RacyService final : public v1::SearchService::Service {
 public:
  grpc::Status Search(grpc::ServerContext* /*context*/, const v1::SearchRequest* /*request*/,
                      v1::SearchResponse* /*response*/) override {
    RaceInTurns(0);
    return grpc::Status::OK;
  }

  // ThreadSanitizer misses some races, so two threads take turns to write many variables.
  void RaceInTurns(size_t first_turn) {
    for (size_t turn = first_turn; turn < 2 * unguarded_counts_.size(); turn += 2) {
      while (turn_.load(std::memory_order_relaxed) != turn) std::this_thread::yield();
      ++unguarded_counts_[turn / 2];
      turn_.store(turn + 1, std::memory_order_relaxed);
    }
  }

 private:
  std::array<uint64_t, 32> unguarded_counts_ = {};
  // Relaxed, so that it orders no access.
  std::atomic<size_t> turn_ = 0;
};

void RaceWithHandler() {
  RacyService service;
  const GrpcServer server = *StartGrpcServer(
      {}, {}, Audience::kClients, [&](auto& builder) { builder.RegisterService(&service); });
  const std::jthread caller([&] {
    grpc::ClientContext context;
    v1::SearchResponse response;
    v1::SearchService::NewStub(CreateChannel(FormatAddress({.port = server.port}), {}))
        ->Search(&context, {}, &response);
  });
  service.RaceInTurns(1);
  std::abort();
}

TEST(GrpcDeathTest, SuppressionsOfThreadSanitizerDoNotExemptHandlers) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(RaceWithHandler(), "ThreadSanitizer: data race");
}

}  // namespace
}  // namespace lockstep

#endif

// Sends unary gRPC calls to a set of routers, with hedging and failover.

#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/generic/generic_stub.h>

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "client/attempt_policy.h"
#include "net/security.h"

namespace lockstep::client {

struct CallInfo {
  // When the first attempt started.
  TimePoint send_time;
  // The index of the router that sent the result.
  size_t router = 0;
  uint32_t hedge_count = 0;
  uint32_t retry_count = 0;
};

struct UnaryCall {
  // "/package.Service/Method"; it must outlive the call.
  const std::string* method = nullptr;
  grpc::ByteBuffer request;
  TimePoint submit_time;
  TimePoint deadline;
  // Runs once, on the dispatcher's thread.
  std::function<void(absl::Status, grpc::ByteBuffer&, const CallInfo&)> on_result;
};

// Owns one thread and one connection per router. All call state belongs to that thread, so only
// submission takes a lock. The public methods are thread-safe.
class CallDispatcher {
 public:
  CallDispatcher(const std::vector<std::string>& router_addresses, const Security& security,
                 const HedgingOptions& hedging);
  // Waits for the submitted calls, each of which ends by its deadline.
  ~CallDispatcher();

  void SubmitCall(UnaryCall call);
  // Waits until all routers are connected or `timeout` passes.
  void WaitForConnections(Duration timeout);

 private:
  struct Call;
  enum class AttemptKind { kNormal, kProbe, kWaitForConnection };
  struct Attempt {
    std::shared_ptr<Call> call;
    std::list<Attempt>::iterator position;
    size_t router = 0;
    AttemptKind kind = AttemptKind::kNormal;
    grpc::ClientContext context;
    std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
    grpc::ByteBuffer response;
    grpc::Status status;
  };
  struct HedgeCandidate {
    TimePoint last_attempt_time;
    std::shared_ptr<Call> call;
  };

  void RunEventLoop();
  void WakeEventLoop();
  // Returns false if there was no event before `deadline`.
  bool HandleNextEvent(gpr_timespec deadline);
  std::vector<UnaryCall> TakeSubmittedCalls();
  void StartCall(UnaryCall unary);
  void StartAttempt(const std::shared_ptr<Call>& call, size_t router, AttemptKind kind);
  void HandleAttemptResult(Attempt& attempt);
  // Returns whether the call has an attempt left after a transient failure.
  bool RetryCall(const std::shared_ptr<Call>& call, absl::StatusCode code);
  void RetryDisconnectedRouters(const std::shared_ptr<Call>& call);
  void StartDueHedges();
  gpr_timespec GetNextHedgeTime();

  const std::string token_;
  std::vector<std::shared_ptr<grpc::Channel>> channels_;
  std::vector<grpc::GenericStub> stubs_;
  grpc::CompletionQueue completion_queue_;
  AttemptPolicy policy_;
  std::list<Attempt> attempts_;
  std::deque<HedgeCandidate> hedge_candidates_;

  std::mutex mutex_;
  std::deque<UnaryCall> submitted_calls_;
  grpc::Alarm wake_alarm_;
  bool is_sleeping_ = false;
  bool wake_pending_ = false;
  bool stopping_ = false;

  std::thread thread_;
};

}  // namespace lockstep::client

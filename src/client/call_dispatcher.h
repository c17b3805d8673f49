// Sends unary gRPC calls to a set of routers, with hedging and failover.

#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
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
  // Above 1 if every router failed the call at first.
  uint32_t round_count = 1;
};

struct UnaryCall {
  // "/package.Service/Method". The text must outlive the dispatcher.
  std::string_view method;
  // One message, encoded by rpc::AppendMessage.
  std::string body;
  TimePoint submit_time;
  TimePoint deadline;
  // Runs once, on the dispatcher's thread, with the serialized response.
  std::function<void(const absl::StatusOr<std::string>&, const CallInfo&)> on_result;
  // Optional. An error replaces the response of an attempt, as if the router had sent that error.
  std::function<absl::Status(const std::string&)> check_response;
};

// Owns one thread and one connection per router. All call state belongs to that thread, so only
// submission takes a lock. Thread-safe. The destructor waits for the submitted calls, each of which
// ends by its deadline.
class CallDispatcher {
 public:
  static std::unique_ptr<CallDispatcher> Create(const std::vector<std::string>& router_addresses,
                                                const Security& security,
                                                const HedgingOptions& hedging);
  virtual ~CallDispatcher() = default;

  virtual void SubmitCall(UnaryCall call) = 0;
  // Runs `task` on the dispatcher's thread at `time`, unless the dispatcher is destroyed first.
  virtual void ScheduleTask(TimePoint time, std::function<void()> task) = 0;
  // Waits until each router has been connected, or `timeout` passes.
  virtual void WaitForConnections(Duration timeout) = 0;
};

}  // namespace lockstep::client

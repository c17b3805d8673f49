// A gRPC server for a service of unary methods that block, such as the controller's. Unlike the
// gRPC library's server, it checks the token and the size of a request before it reads the message.

#pragma once

#include <google/protobuf/descriptor.h>
#include <google/protobuf/message.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "common/status.h"
#include "common/time.h"
#include "net/address.h"
#include "net/security.h"

namespace lockstep::rpc {

struct BlockingCall {
  // Returns whether the client has left, the deadline has passed, or the server is stopping.
  bool IsCancelled() const {
    return *is_closed || Clock::now() >= deadline || stop_token.stop_requested();
  }

  std::string peer_address;
  std::shared_ptr<const std::atomic<bool>> is_closed;
  TimePoint deadline;
  std::stop_token stop_token;
};

// Runs on a thread of its own. The messages have the types that the method declares.
using BlockingHandler = std::function<absl::Status(
    const BlockingCall&, const google::protobuf::Message& request, google::protobuf::Message&)>;

// `service` must outlive the server.
template <typename Service, typename Request, typename Response>
BlockingHandler BindHandler(Service& service,
                            absl::Status (Service::*method)(const BlockingCall&, const Request&,
                                                            Response&)) {
  return [&service, method](const BlockingCall& call, const google::protobuf::Message& request,
                            google::protobuf::Message& response) {
    return (service.*method)(call, dynamic_cast<const Request&>(request),
                             dynamic_cast<Response&>(response));
  };
}

struct BlockingServerOptions {
  Address address;
  Security security;
  // Required by the service's methods, and not by health checking or reflection. Empty for none.
  std::string token;
  const google::protobuf::ServiceDescriptor* service = nullptr;
  // By method name; one for every method.
  std::map<std::string, BlockingHandler> handlers;
};

// Serves from Start until destruction, which cancels the running handlers and waits for them.
class BlockingServer {
 public:
  static absl::StatusOr<std::unique_ptr<BlockingServer>> Start(BlockingServerOptions options);
  virtual ~BlockingServer() = default;

  virtual uint16_t GetPort() const = 0;
  // Closes the port, and waits until `deadline` for the calls in progress.
  virtual void DrainCalls(TimePoint deadline) = 0;
};

}  // namespace lockstep::rpc

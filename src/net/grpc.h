// The gRPC settings that all servers and clients share.

#pragma once

#include <grpcpp/grpcpp.h>

#include <functional>
#include <memory>
#include <string>

#include "common/time.h"
#include "net/address.h"
#include "net/security.h"

namespace lockstep {

struct GrpcServer {
  std::unique_ptr<grpc::Server> server;
  uint16_t port = 0;
};

// Starts a server with health checking and reflection. `configure` registers its services.
// The library parses a request before a service can check its token, so this is for the cluster's
// own processes. Their requests have at most 4 MiB and are not compressed.
absl::StatusOr<GrpcServer> StartGrpcServer(
    const Address& address, const Security& security, Audience audience,
    const std::function<void(grpc::ServerBuilder&)>& configure);

// Cancels the calls that are still running after `grace_period`, and waits for their handlers.
void StopGrpcServer(grpc::Server& server, Duration grace_period);

// During a call, a channel sends a ping after `interval_ms` without data, and closes its connection
// if the ping has no reply within `timeout_ms`.
struct KeepaliveOptions {
  // etcd closes a connection that pings more often than every 5 s, or without a call.
  int interval_ms = 10'000;
  int timeout_ms = 10'000;
};

// Returns a channel with its own connection. It reconnects within 1 s of a server's return, and
// keepalive pings detect a silent server during a call.
std::shared_ptr<grpc::Channel> CreateChannel(const std::string& address, const Security& security,
                                             grpc::ChannelArguments arguments = {},
                                             KeepaliveOptions keepalive = {});

// Sets the deadline and, unless `token` is empty, the authorization metadata.
void PrepareCall(grpc::ClientContext& context, Duration timeout, const std::string& token = "");

grpc::Status ToGrpcStatus(const absl::Status& status);
absl::Status FromGrpcStatus(const grpc::Status& status);

}  // namespace lockstep

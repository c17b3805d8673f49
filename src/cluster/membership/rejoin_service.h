// The server and the client of RejoinService.

#pragma once

#include <functional>

#include "lockstep/internal/peer.grpc.pb.h"
#include "net/grpc.h"

namespace lockstep::cluster {

// Register it with a server for Audience::kCluster. Thread-safe.
class RejoinService final : public internal::RejoinService::Service {
 public:
  // Returns AnnounceRestartResponse.log_position.
  using Handler = std::function<absl::StatusOr<uint64_t>(const internal::RestartedNode&)>;

  explicit RejoinService(Handler record_restart) : record_restart_(std::move(record_restart)) {}

  grpc::Status AnnounceRestart(grpc::ServerContext* /*context*/,
                               const internal::RestartedNode* request,
                               internal::AnnounceRestartResponse* response) override {
    const absl::StatusOr<uint64_t> position = record_restart_(*request);
    response->set_log_position(position.value_or(0));
    return ToGrpcStatus(position.status());
  }

 private:
  const Handler record_restart_;
};

// Returns AnnounceRestartResponse.log_position. Blocks for at most 500 ms.
inline absl::StatusOr<uint64_t> AnnounceRestart(const std::string& address,
                                                const Security& security,
                                                const internal::RestartedNode& node) {
  grpc::ClientContext context;
  PrepareCall(context, std::chrono::milliseconds(500));
  internal::AnnounceRestartResponse response;
  internal::RejoinService::Stub stub(CreateChannel(address, security));
  LOCKSTEP_RETURN_IF_ERROR(FromGrpcStatus(stub.AnnounceRestart(&context, node, &response)));
  return response.log_position();
}

}  // namespace lockstep::cluster

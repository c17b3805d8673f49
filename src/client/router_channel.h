#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/client_connection.h"
#include "common/backoff.h"
#include "net/security.h"

namespace lockstep::client {

// They run on the io_context's thread, never inside a call to the channel.
struct ChannelHandlers {
  std::function<void(UnaryResult)> on_result;
  std::function<void()> on_connect;
};

// Sends requests to one router, and connects as needed. After a failed connection attempt it
// reconnects with backoff, within 1 s of the router's return, and until then requests fail at once.
//
// Not thread-safe: one thread runs the io_context and makes all calls. The io_context must stop
// before the channel is destroyed.
class RouterChannel {
 public:
  RouterChannel(boost::asio::io_context& context, const std::string& address,
                const Security& security, ChannelHandlers handlers);

  // Does nothing if the channel is connected, connecting or in backoff.
  void Connect();
  // With `wait_for_connection`, a request outlasts failed connection attempts.
  void StartRequest(const UnaryRequest& request, bool wait_for_connection);
  // The result may still arrive if it was already due.
  void CancelRequest(uint64_t id);
  bool IsConnected() const { return connection_ != nullptr && connection_->IsEstablished(); }

 private:
  struct QueuedRequest {
    UnaryRequest request;
    bool wait_for_connection = false;
  };

  void OpenConnection();
  void HandleEvent(ClientConnection& connection);
  void HandleConnectFailure(const absl::Status& status);
  void FailRequest(uint64_t id, const absl::Status& status);

  boost::asio::io_context& context_;
  const ChannelHandlers handlers_;
  const absl::StatusOr<Address> address_;
  const absl::StatusOr<std::shared_ptr<boost::asio::ssl::context>> tls_context_;
  const SessionOptions session_options_;
  // Takes new requests once it is established.
  std::shared_ptr<ClientConnection> connection_;
  // Connections that only finish their requests, after a GOAWAY.
  std::vector<std::shared_ptr<ClientConnection>> draining_connections_;
  std::map<uint64_t, QueuedRequest> queued_requests_;
  // The error of the last connection attempt.
  absl::Status connect_status_;
  size_t failure_count_ = 0;
  bool has_reported_connection_ = false;
  Backoff backoff_;
  boost::asio::steady_timer reconnect_timer_;
};

}  // namespace lockstep::client

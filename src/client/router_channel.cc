#include "client/router_channel.h"

#include <boost/asio/post.hpp>

#include "net/socket.h"

namespace lockstep::client {

RouterChannel::RouterChannel(boost::asio::io_context& context, const std::string& address,
                             const Security& security, ChannelHandlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      address_(ParseAddress(address)),
      tls_context_(MakeClientTlsContext(security)),
      session_options_{.authority = address,
                       .uses_tls = !security.certificate_authority.empty(),
                       .token = security.search_token},
      backoff_(std::chrono::milliseconds(100), std::chrono::milliseconds(800)),
      reconnect_timer_(context) {
  // An invalid configuration fails every request, without a connection attempt.
  connect_status_.Update(address_.status());
  connect_status_.Update(tls_context_.status());
}

void RouterChannel::Connect() {
  if (connection_ == nullptr && connect_status_.ok()) OpenConnection();
}

void RouterChannel::StartRequest(const UnaryRequest& request, bool wait_for_connection) {
  if (IsConnected() && connection_->AcceptsRequests()) return connection_->StartRequest(request);
  if (!connect_status_.ok() && !wait_for_connection)
    return FailRequest(request.id, connect_status_);
  queued_requests_[request.id] = {request, wait_for_connection};
  Connect();
}

void RouterChannel::CancelRequest(uint64_t id) {
  if (queued_requests_.erase(id) > 0) return;
  if (connection_ != nullptr) connection_->CancelRequest(id);
  for (const auto& connection : draining_connections_) connection->CancelRequest(id);
}

void RouterChannel::OpenConnection() {
  has_reported_connection_ = false;
  connection_ = std::make_shared<ClientConnection>(
      context_, session_options_, *tls_context_,
      [this](ClientConnection& connection) { HandleEvent(connection); });
  connection_->Connect(*address_, failure_count_);
}

void RouterChannel::HandleEvent(ClientConnection& connection) {
  if (&connection == connection_.get() && !connection.AcceptsRequests()) {
    draining_connections_.push_back(std::exchange(connection_, nullptr));
    if (!has_reported_connection_) {
      HandleConnectFailure(connection.IsOpen()
                               ? absl::UnavailableError(fmt::format("{} refused the connection",
                                                                    session_options_.authority))
                               : connection.GetCloseStatus());
    } else if (!queued_requests_.empty()) {
      OpenConnection();
    }
  } else if (IsConnected() && !std::exchange(has_reported_connection_, true)) {
    connect_status_ = absl::OkStatus();
    backoff_.Reset();
    for (const auto& [id, queued] : std::exchange(queued_requests_, {})) {
      connection_->StartRequest(queued.request);
    }
    handlers_.on_connect();
  }
  for (UnaryResult& result : connection.TakeResults()) handlers_.on_result(std::move(result));
  std::erase_if(draining_connections_, [](const auto& draining) { return !draining->IsOpen(); });
}

void RouterChannel::HandleConnectFailure(const absl::Status& status) {
  connect_status_ = status;
  ++failure_count_;
  std::erase_if(queued_requests_, [&](const auto& entry) {
    if (!entry.second.wait_for_connection) FailRequest(entry.first, status);
    return !entry.second.wait_for_connection;
  });
  reconnect_timer_.expires_after(backoff_.TakeDelay());
  reconnect_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) OpenConnection();
  });
}

void RouterChannel::FailRequest(uint64_t id, const absl::Status& status) {
  boost::asio::post(context_, [this, id, status] { handlers_.on_result({id, status}); });
}

}  // namespace lockstep::client

#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "client/client_session.h"
#include "net/address.h"

namespace lockstep::client {

// Carries a ClientSession over TCP or TLS. It closes when connecting takes 3 s, or when the server
// is silent for 3 s after a request: after packet loss, TCP's retransmission backoff can stall a
// connection for far longer than the loss lasted, and a new connection has no backoff.
//
// Not thread-safe: one thread runs the io_context and makes all calls.
class ClientConnection : public std::enable_shared_from_this<ClientConnection> {
 public:
  // `on_event` runs when the session may have new results or a new state, and after the connection
  // closes. It never runs inside a call to a public method. Null `tls_context` selects plain TCP.
  ClientConnection(boost::asio::io_context& context, const SessionOptions& options,
                   std::shared_ptr<boost::asio::ssl::context> tls_context,
                   std::function<void(ClientConnection&)> on_event);

  // Tries the host's addresses in turn, beginning with number `first_endpoint` modulo their count.
  void Connect(const Address& address, size_t first_endpoint);

  // Everything that is started or cancelled in one turn of the event loop leaves in one write.
  void StartRequest(const UnaryRequest& request);
  void CancelRequest(uint64_t id);

  std::vector<UnaryResult> TakeResults() { return session_.TakeResults(); }
  bool IsEstablished() const { return session_.IsEstablished(); }
  bool AcceptsRequests() const { return IsOpen() && session_.AcceptsRequests(); }
  bool IsOpen() const { return close_status_.ok(); }
  const absl::Status& GetCloseStatus() const { return close_status_; }

 private:
  // Closes the connection if `task` throws.
  void SpawnTask(boost::asio::awaitable<void> task);
  boost::asio::awaitable<void> OpenAndRead(Address address, size_t first_endpoint);
  boost::asio::awaitable<void> StartTls(std::string host);
  boost::asio::awaitable<void> WriteOutput();
  boost::asio::awaitable<void> WatchSilence();
  void ScheduleWrite();
  void CloseSocket(const absl::Status& cause);

  const std::string authority_;
  const std::shared_ptr<boost::asio::ssl::context> tls_context_;
  const std::function<void(ClientConnection&)> on_event_;
  ClientSession session_;
  boost::asio::ip::tcp::socket socket_;
  std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls_stream_;
  boost::asio::steady_timer silence_timer_;
  std::string output_;
  absl::Status close_status_;
  // False until the handshake ends, and while a write is scheduled or in progress.
  bool can_write_ = false;
  bool has_output_ = true;
  // Whether a request has started since the last input.
  bool expects_input_ = true;
  int silent_tick_count_ = 0;
};

}  // namespace lockstep::client

#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/grpc_server/session.h"

namespace lockstep::rpc {

// Moves bytes between a client's socket and a Session. The responses of one turn of the event loop
// leave in one system call. It keeps itself alive until it closes. Not thread-safe.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // `tls_context` may be null. `on_close` is called once, on the socket's thread.
  Connection(boost::asio::ip::tcp::socket socket,
             std::shared_ptr<boost::asio::ssl::context> tls_context,
             std::function<void()> on_close);

  void StartServing(std::shared_ptr<const MethodTable> methods);
  // Closes the connection after the calls that the client starts before it learns of this.
  void DrainCalls();

 private:
  // Calls `function` with the TLS stream or the socket.
  template <typename Function>
  auto UseStream(const Function& function) {
    return tls_stream_ ? function(*tls_stream_) : function(socket_);
  }

  void StartReading();
  void ReceiveInput(size_t byte_count);
  void ScheduleWrite();
  void WriteOutput();
  void WatchProgress();
  // Replaces the timer's pending action.
  void SetTimer(Duration delay, std::function<void()> action);
  void CloseSocket();

  boost::asio::ip::tcp::socket socket_;
  const std::shared_ptr<boost::asio::ssl::context> tls_context_;
  std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls_stream_;
  const std::function<void()> on_close_;
  boost::asio::steady_timer timer_;
  std::shared_ptr<Session> session_;
  std::vector<char> input_;
  std::string output_;
  bool has_received_ = false;
  // A write is posted or in progress, or the TLS handshake is.
  bool is_writing_ = true;
  bool is_closing_ = false;
};

}  // namespace lockstep::rpc

#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "net/listener/protocol_session.h"

namespace lockstep {

// Moves bytes between a client's socket and a session. The responses of one turn of the event loop
// leave in one system call. It keeps itself alive until it closes. Not thread-safe.
class ClientConnection final : public std::enable_shared_from_this<ClientConnection>,
                               private SessionHost {
 public:
  // `tls_context` may be null. `on_close` is called once, on the socket's thread.
  ClientConnection(boost::asio::ip::tcp::socket socket,
                   std::shared_ptr<boost::asio::ssl::context> tls_context,
                   std::function<void()> on_close);

  void StartServing(const SessionFactory& make_session);
  // Closes the connection after the calls that the client starts before it learns of this.
  void DrainCalls();
  void CloseSocket();

  // When the client last sent a valid query; the clock's origin if it never has.
  TimePoint GetLastQueryTime() const { return last_query_time_; }

 private:
  using Timer = boost::asio::steady_timer;
  using Action = void (ClientConnection::*)();

  // Calls `function` with the TLS stream or the socket.
  template <typename Function>
  auto UseStream(const Function& function) {
    return tls_stream_ ? function(*tls_stream_) : function(socket_);
  }

  void ScheduleWrite() override;
  void SetWakeTime(TimePoint time) override;
  std::string GetPeerAddress() const override;

  void StartReading();
  void ReceiveInput(size_t byte_count);
  // Returns true if the input since `start_time` has used up the connection's share of the thread.
  // Reading then resumes by itself.
  bool ThrottleInput(TimePoint& start_time);
  void HandleReadError(const boost::system::error_code& error);
  void WriteOutput();
  void CheckProgress();
  void RefuseNewCalls();
  void WakeSession() { session_->HandleTimer(Clock::now()); }
  // Replaces the timer's pending action.
  void SetTimer(Timer& timer, Duration delay, Action action);

  boost::asio::ip::tcp::socket socket_;
  const std::shared_ptr<boost::asio::ssl::context> tls_context_;
  std::optional<boost::asio::ssl::stream<boost::asio::ip::tcp::socket&>> tls_stream_;
  const std::function<void()> on_close_;
  Timer lifetime_timer_;
  Timer session_timer_;
  Timer read_timer_;
  Timer write_timer_;
  std::shared_ptr<ProtocolSession> session_;
  // Uninitialized, so that an idle connection has no resident pages.
  std::unique_ptr<char[]> input_;  // NOLINT(modernize-avoid-c-arrays)
  std::string output_;
  // Since the last pause, or since the output was empty.
  size_t written_bytes_ = 0;
  TimePoint last_query_time_;
  // Spent on input other than valid queries, since the last such query or pause.
  Duration unproductive_time_{};
  bool has_received_ = false;
  bool has_finished_handshake_ = false;
  // The session accepts no input, and no read is in progress.
  bool is_read_paused_ = false;
  // A write is posted or in progress, or the TLS handshake is.
  bool is_writing_ = true;
  bool is_closing_ = false;
};

}  // namespace lockstep

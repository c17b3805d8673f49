#include "net/listener/client_connection.h"

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "net/address.h"
#include "net/listener/refusals.h"

namespace lockstep {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr size_t kReadBytes = 32 << 10;
// Bounds the time for which a connection that sends queries holds the event loop.
constexpr int kMaxReadsPerTurn = 256;
// After this much time on other input, a connection is not read for as long again.
constexpr Duration kMaxUnproductiveTime = std::chrono::microseconds(500);
// The measured time includes preemptions of the thread, so the pause is bounded.
constexpr Duration kMaxReadPause = std::chrono::milliseconds(5);
// After this much of a long output, a pause lets the event loop do other work.
constexpr size_t kMaxWriteBytes = 1 << 20;
constexpr Duration kWritePause = std::chrono::microseconds(250);
// A ping's acknowledgement follows the output that is unsent, in the kernel and in the current
// part, and gRPC clients close the connection if it is late.
constexpr int kMaxUnsentBytes = 16 << 10;
constexpr size_t kPartBytes = 32 << 10;
// Longer than a round trip: the time for the client to learn of a shutdown.
constexpr Duration kShutdownDelay = std::chrono::milliseconds(250);

// The kernel closes the connection of a client that has vanished or reads nothing, after a minute.
void ConfigureSocket(asio::ip::tcp::socket& socket) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000);
  error_code ignored;
  std::ignore = socket.non_blocking(true, ignored);
}

}  // namespace

ClientConnection::ClientConnection(asio::ip::tcp::socket socket,
                                   std::shared_ptr<asio::ssl::context> tls_context,
                                   std::function<void()> on_close)
    : socket_(std::move(socket)),
      tls_context_(std::move(tls_context)),
      on_close_(std::move(on_close)),
      lifetime_timer_(socket_.get_executor()),
      session_timer_(socket_.get_executor()),
      read_timer_(socket_.get_executor()),
      write_timer_(socket_.get_executor()),
      // NOLINTNEXTLINE(modernize-avoid-c-arrays)
      input_(std::make_unique_for_overwrite<char[]>(kReadBytes)) {}

void ClientConnection::StartServing(const SessionFactory& make_session) {
  session_ = make_session(*this);
  ConfigureSocket(socket_);
  SetTimer(lifetime_timer_, kProgressInterval, &ClientConnection::CheckProgress);
  const auto start_session = [this, self = shared_from_this()](const error_code& error) {
    if (error) return CloseSocket();
    has_finished_handshake_ = true;
    StartReading();
    WriteOutput();
  };
  if (tls_context_ == nullptr) return start_session({});
  tls_stream_.emplace(socket_, *tls_context_);
  tls_stream_->async_handshake(asio::ssl::stream_base::server, start_session);
}

void ClientConnection::StartReading() {
  is_read_paused_ = !is_closing_ && !session_->AcceptsInput();
  if (is_read_paused_) return;
  UseStream([this](auto& stream) {
    stream.async_read_some(
        asio::buffer(input_.get(), kReadBytes),
        [this, self = shared_from_this()](const error_code& error, size_t byte_count) {
          if (error) return HandleReadError(error);
          if (socket_.is_open()) ReceiveInput(byte_count);
        });
  });
}

// Reads until the socket is empty. Under overload the backlog is then in the engine, where
// admission control sees it, and not in the kernel, where requests would expire unseen.
void ClientConnection::ReceiveInput(size_t byte_count) {
  has_received_ = true;
  const TimePoint now = Clock::now();
  TimePoint start_time = now;
  for (int read_count = 1;; ++read_count) {
    if (!is_closing_ && !session_->ReceiveBytes({input_.get(), byte_count}, now).ok()) {
      CountDisconnect(DisconnectReason::kProtocolError);
      return CloseSocket();
    }
    if (session_->TakeQuerySurplus() > 0) {
      last_query_time_ = now;
      unproductive_time_ = {};
      start_time = TimePoint::max();
    } else if (ThrottleInput(start_time)) {
      return;
    }
    // TLS returns one record at a time.
    if (read_count == kMaxReadsPerTurn || (byte_count < kReadBytes && !tls_stream_)) break;
    if (!session_->AcceptsInput()) break;
    error_code error;
    byte_count = UseStream([&](auto& stream) {
      return stream.read_some(asio::buffer(input_.get(), kReadBytes), error);
    });
    if (error == asio::error::would_block) break;
    if (error) return HandleReadError(error);
  }
  StartReading();
}

bool ClientConnection::ThrottleInput(TimePoint& start_time) {
  const TimePoint now = Clock::now();
  unproductive_time_ += now - std::min(now, std::exchange(start_time, now));
  if (unproductive_time_ < kMaxUnproductiveTime) return false;
  SetTimer(read_timer_, std::min(kMaxReadPause, std::exchange(unproductive_time_, {})),
           &ClientConnection::StartReading);
  return true;
}

void ClientConnection::HandleReadError(const error_code& error) {
  if (error != asio::error::eof || is_closing_ || !session_->ReceiveEndOfInput()) {
    return CloseSocket();
  }
  // No read is pending that would report a reset.
  socket_.async_wait(asio::socket_base::wait_error,
                     [this, self = shared_from_this()](const error_code&) { CloseSocket(); });
}

void ClientConnection::ScheduleWrite() {
  if (std::exchange(is_writing_, true)) return;
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->WriteOutput(); });
}

void ClientConnection::WriteOutput() {
  output_.clear();
  if (!socket_.is_open() || !session_->TakeOutput(output_, kPartBytes).ok()) return CloseSocket();
  if (is_read_paused_) StartReading();
  if (!output_.empty()) {
    return UseStream([this](auto& stream) {
      asio::async_write(
          stream, asio::buffer(output_),
          [this, self = shared_from_this()](const error_code& error, size_t byte_count) {
            if (error) return CloseSocket();
            written_bytes_ += byte_count;
            if (written_bytes_ < kMaxWriteBytes) return WriteOutput();
            written_bytes_ = 0;
            SetTimer(write_timer_, kWritePause, &ClientConnection::WriteOutput);
          });
    });
  }
  written_bytes_ = 0;
  if (!session_->IsFinished()) {
    is_writing_ = false;
    return;
  }
  is_closing_ = true;
  if (is_read_paused_) StartReading();
  error_code ignored;
  std::ignore = socket_.shutdown(asio::socket_base::shutdown_send, ignored);
  SetTimer(lifetime_timer_, session_->GetLingerTime(), &ClientConnection::CloseSocket);
}

void ClientConnection::DrainCalls() {
  if (is_closing_ || !socket_.is_open()) return;
  session_->AnnounceShutdown();
  SetTimer(lifetime_timer_, kShutdownDelay, &ClientConnection::RefuseNewCalls);
}

void ClientConnection::RefuseNewCalls() {
  if (!has_finished_handshake_) return CloseSocket();
  session_->RefuseNewCalls();
}

void ClientConnection::CheckProgress() {
  if (has_finished_handshake_ && session_->CheckProgress(std::exchange(has_received_, false))) {
    if (!is_writing_) output_.shrink_to_fit();
    return SetTimer(lifetime_timer_, kProgressInterval, &ClientConnection::CheckProgress);
  }
  CountDisconnect(DisconnectReason::kStalled);
  CloseSocket();
}

void ClientConnection::SetWakeTime(TimePoint time) {
  SetTimer(session_timer_, time - Clock::now(), &ClientConnection::WakeSession);
}

std::string ClientConnection::GetPeerAddress() const {
  error_code error;
  const asio::ip::tcp::endpoint endpoint = socket_.remote_endpoint(error);
  return error ? "" : FormatAddress({endpoint.address().to_string(), endpoint.port()});
}

void ClientConnection::SetTimer(Timer& timer, Duration delay, Action action) {
  if (!socket_.is_open()) return;
  timer.expires_after(delay);
  timer.async_wait([this, self = shared_from_this(), &timer, expiry = timer.expiry(),
                    action](const error_code& error) {
    // A handler that was already queued when the timer was set again reports no error.
    if (!error && socket_.is_open() && timer.expiry() == expiry) (this->*action)();
  });
}

void ClientConnection::CloseSocket() {
  if (!socket_.is_open()) return;
  error_code ignored;
  std::ignore = socket_.close(ignored);
  for (Timer* timer : {&lifetime_timer_, &session_timer_, &read_timer_, &write_timer_}) {
    timer->cancel();
  }
  on_close_();
}

}  // namespace lockstep

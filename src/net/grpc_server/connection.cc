#include "net/grpc_server/connection.h"

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "common/metrics.h"

namespace lockstep::rpc {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr size_t kReadBytes = 32 << 10;
// Bounds the time for which one connection holds the event loop.
constexpr int kMaxReadsPerTurn = 256;
constexpr size_t kMaxWriteBytes = 1 << 20;
// A client that owes input is disconnected after one to two of these intervals without any.
constexpr Duration kProgressInterval = std::chrono::seconds(15);
// Longer than a round trip: the time for the client to learn of a shutdown, or to read its last
// responses. Closing a socket that has unread input would discard them.
constexpr Duration kShutdownDelay = std::chrono::milliseconds(250);

// The kernel closes the connection of a client that has vanished or reads nothing, after a minute.
void ConfigureSocket(asio::ip::tcp::socket& socket) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(socket.native_handle(), level, name, &value, sizeof value);
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 60'000);
  socket.non_blocking(true);
}

void CountRejection() {
  static prometheus::Counter& counter =
      GetCounter("lockstep_router_rejected_connections_total",
                 "gRPC connections closed for a protocol error or a stalled request.");
  counter.Increment();
}

}  // namespace

Connection::Connection(asio::ip::tcp::socket socket,
                       std::shared_ptr<asio::ssl::context> tls_context,
                       std::function<void()> on_close)
    : socket_(std::move(socket)),
      tls_context_(std::move(tls_context)),
      on_close_(std::move(on_close)),
      timer_(socket_.get_executor()),
      input_(kReadBytes) {}

void Connection::StartServing(std::shared_ptr<const MethodTable> methods) {
  session_ = std::make_shared<Session>(std::move(methods), [this] { ScheduleWrite(); });
  ConfigureSocket(socket_);
  WatchProgress();
  const auto start_session = [this, self = shared_from_this()](const error_code& error) {
    if (error) return CloseSocket();
    StartReading();
    WriteOutput();
  };
  if (tls_context_ == nullptr) return start_session({});
  tls_stream_.emplace(socket_, *tls_context_);
  tls_stream_->async_handshake(asio::ssl::stream_base::server, start_session);
}

void Connection::StartReading() {
  UseStream([this](auto& stream) {
    stream.async_read_some(asio::buffer(input_), [this, self = shared_from_this()](
                                                     const error_code& error, size_t byte_count) {
      if (error) return CloseSocket();
      ReceiveInput(byte_count);
    });
  });
}

// Reads until the socket is empty. Under overload the backlog is then in the engine, where
// admission control sees it, and not in the kernel, where requests would expire unseen.
void Connection::ReceiveInput(size_t byte_count) {
  has_received_ = true;
  const TimePoint now = Clock::now();
  for (int read_count = 1;; ++read_count) {
    if (!is_closing_ && !session_->ReceiveBytes({input_.data(), byte_count}, now).ok()) {
      CountRejection();
      return CloseSocket();
    }
    // TLS returns one record at a time.
    if (read_count == kMaxReadsPerTurn || (byte_count < input_.size() && !tls_stream_)) break;
    error_code error;
    byte_count =
        UseStream([&](auto& stream) { return stream.read_some(asio::buffer(input_), error); });
    if (error == asio::error::would_block) break;
    if (error) return CloseSocket();
  }
  StartReading();
}

void Connection::ScheduleWrite() {
  if (std::exchange(is_writing_, true)) return;
  asio::post(socket_.get_executor(), [self = shared_from_this()] { self->WriteOutput(); });
}

void Connection::WriteOutput() {
  output_.clear();
  if (!socket_.is_open() || !session_->TakeOutput(output_, kMaxWriteBytes).ok()) {
    return CloseSocket();
  }
  if (!output_.empty()) {
    return UseStream([this](auto& stream) {
      // The default completion condition would write 64 KiB at a time.
      asio::async_write(
          stream, asio::buffer(output_),
          [](const error_code& error, size_t) { return error ? 0 : 2 * kMaxWriteBytes; },
          [this, self = shared_from_this()](const error_code& error, size_t) {
            if (error) return CloseSocket();
            WriteOutput();
          });
    });
  }
  if (!session_->IsFinished()) {
    is_writing_ = false;
    return;
  }
  is_closing_ = true;
  error_code ignored;
  std::ignore = socket_.shutdown(asio::socket_base::shutdown_send, ignored);
  SetTimer(kShutdownDelay, [this] { CloseSocket(); });
}

void Connection::DrainCalls() {
  if (is_closing_ || !socket_.is_open()) return;
  session_->AnnounceShutdown();
  SetTimer(kShutdownDelay, [this] {
    if (!session_->HasStarted()) return CloseSocket();
    session_->RefuseNewCalls();
  });
}

void Connection::WatchProgress() {
  SetTimer(kProgressInterval, [this] {
    const bool owes_input = !session_->HasStarted() || session_->HasIncompleteMessage();
    if (std::exchange(has_received_, false) || !owes_input) return WatchProgress();
    CountRejection();
    CloseSocket();
  });
}

void Connection::SetTimer(Duration delay, std::function<void()> action) {
  timer_.expires_after(delay);
  timer_.async_wait([this, self = shared_from_this(), expiry = timer_.expiry(),
                     action = std::move(action)](const error_code& error) {
    // A handler that was already queued when the timer was set again reports no error.
    if (!error && socket_.is_open() && timer_.expiry() == expiry) action();
  });
}

void Connection::CloseSocket() {
  if (!socket_.is_open()) return;
  error_code ignored;
  std::ignore = socket_.close(ignored);
  timer_.cancel();
  on_close_();
}

}  // namespace lockstep::rpc

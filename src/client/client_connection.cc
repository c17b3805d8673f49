#include "client/client_connection.h"

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "common/units.h"
#include "net/resolver.h"

namespace lockstep::client {
namespace {

namespace asio = boost::asio;
using asio::use_awaitable;
using asio::ip::tcp;

constexpr size_t kReadBytes = 256 << 10;
// Silence is counted in timer ticks, so that a pause of this process counts as one tick.
constexpr Duration kTickInterval = std::chrono::milliseconds(500);
constexpr int kPingTickCount = 2;
constexpr int kCloseTickCount = 6;

}  // namespace

ClientConnection::ClientConnection(asio::io_context& context, const SessionOptions& options,
                                   std::shared_ptr<asio::ssl::context> tls_context,
                                   std::function<void(ClientConnection&)> on_event)
    : authority_(options.authority),
      tls_context_(std::move(tls_context)),
      on_event_(std::move(on_event)),
      session_(options),
      socket_(context),
      silence_timer_(context) {}

void ClientConnection::Connect(const Address& address, size_t first_endpoint) {
  SpawnTask(OpenAndRead(address, first_endpoint));
  SpawnTask(WatchSilence());
}

void ClientConnection::StartRequest(const UnaryRequest& request) {
  session_.StartRequest(request, Clock::now());
  expects_input_ = true;
  ScheduleWrite();
}

void ClientConnection::CancelRequest(uint64_t id) {
  session_.CancelRequest(id);
  ScheduleWrite();
}

void ClientConnection::SpawnTask(asio::awaitable<void> task) {
  // co_spawn may start the task at once, which would call on_event_ inside a public method.
  asio::post(socket_.get_executor(), [self = shared_from_this(), task = std::move(task)]() mutable {
    asio::co_spawn(self->socket_.get_executor(), std::move(task), [self](std::exception_ptr error) {
      try {
        if (error) std::rethrow_exception(std::move(error));
      } catch (const boost::system::system_error& failure) {
        self->CloseSocket(absl::UnavailableError(failure.code().message()));
      }
    });
  });
}

asio::awaitable<void> ClientConnection::OpenAndRead(Address address, size_t first_endpoint) {
  Endpoints endpoints = co_await AwaitEndpoints(socket_.get_executor(), address, use_awaitable);
  if (!IsOpen()) co_return;
  std::ranges::rotate(endpoints, endpoints.begin() + first_endpoint % endpoints.size());
  co_await asio::async_connect(socket_, endpoints, use_awaitable);
  socket_.set_option(tcp::no_delay(true));
  if (tls_context_) co_await StartTls(address.host);
  can_write_ = true;
  ScheduleWrite();

  std::vector<char> input(kReadBytes);
  while (IsOpen()) {
    auto read = tls_stream_ ? tls_stream_->async_read_some(asio::buffer(input), use_awaitable)
                            : socket_.async_read_some(asio::buffer(input), use_awaitable);
    const size_t byte_count = co_await std::move(read);
    expects_input_ = false;
    silent_tick_count_ = 0;
    if (const absl::Status status = session_.ReceiveBytes({input.data(), byte_count});
        !status.ok()) {
      co_return CloseSocket(status);
    }
    if (IsOpen()) on_event_(*this);
    if (session_.HasOutput()) ScheduleWrite();
  }
}

asio::awaitable<void> ClientConnection::StartTls(std::string host) {
  constexpr std::array<unsigned char, 3> kProtocols = {2, 'h', '2'};
  SSL* handle = tls_stream_.emplace(socket_, *tls_context_).native_handle();
  SSL_set_alpn_protos(handle, kProtocols.data(), kProtocols.size());
  boost::system::error_code is_name;
  std::ignore = asio::ip::make_address(host, is_name);
  if (is_name) SSL_set_tlsext_host_name(handle, host.c_str());
  tls_stream_->set_verify_callback(asio::ssl::host_name_verification(host));
  co_await tls_stream_->async_handshake(asio::ssl::stream_base::client, use_awaitable);
}

void ClientConnection::ScheduleWrite() {
  has_output_ = true;
  if (std::exchange(can_write_, false)) SpawnTask(WriteOutput());
}

asio::awaitable<void> ClientConnection::WriteOutput() {
  while (IsOpen() && std::exchange(has_output_, false)) {
    output_.clear();
    if (const absl::Status status = session_.TakeOutput(output_); !status.ok()) {
      co_return CloseSocket(status);
    }
    for (asio::const_buffer rest = asio::buffer(output_); rest.size() > 0;) {
      auto write = tls_stream_ ? tls_stream_->async_write_some(rest, use_awaitable)
                               : socket_.async_write_some(rest, use_awaitable);
      rest += co_await std::move(write);
    }
    // nghttp2 fails a request that was queued when GOAWAY arrived only as it tries to send it.
    if (IsOpen()) on_event_(*this);
  }
  can_write_ = true;
}

asio::awaitable<void> ClientConnection::WatchSilence() {
  while (IsOpen()) {
    silence_timer_.expires_after(kTickInterval);
    co_await silence_timer_.async_wait(use_awaitable);
    if (!session_.HasRequests() && !session_.AcceptsRequests()) {
      co_return CloseSocket(absl::UnavailableError("the server accepts no more requests"));
    }
    if (!expects_input_ && !session_.HasRequests()) continue;
    ++silent_tick_count_;
    if (silent_tick_count_ == kPingTickCount) {
      session_.SendPing();
      expects_input_ = true;
      ScheduleWrite();
    } else if (silent_tick_count_ == kCloseTickCount) {
      CloseSocket(absl::UnavailableError(fmt::format(
          "the server sent nothing for {}", FormatDuration(kCloseTickCount * kTickInterval))));
    }
  }
}

void ClientConnection::CloseSocket(const absl::Status& cause) {
  if (!IsOpen()) return;
  close_status_ = AddContext(
      cause, fmt::format("{} {}", IsEstablished() ? "lost the connection to" : "cannot connect to",
                         authority_));
  boost::system::error_code ignored;
  std::ignore = socket_.close(ignored);
  silence_timer_.cancel();
  session_.FailAllRequests(close_status_);
  on_event_(*this);
}

}  // namespace lockstep::client

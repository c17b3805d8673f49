#include "net/frames/frame_connection.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <optional>

#include "common/units.h"
#include "net/frames/frame_codec.h"
#include "net/resolver.h"

namespace lockstep::frames {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// Silence is counted in timer ticks, so that a pause of this process counts as one tick.
constexpr int kSilentTickLimit = 5;
constexpr size_t kRetainedOutputBytes = 1 << 20;

class AsioFrameConnection final : public FrameConnection,
                                  public std::enable_shared_from_this<AsioFrameConnection> {
 public:
  AsioFrameConnection(tcp::socket socket, ConnectionOptions options, ConnectionHandlers handlers)
      : options_(std::move(options)),
        handlers_(std::move(handlers)),
        socket_(std::move(socket)),
        timer_(socket_.get_executor()),
        decoder_(options_.max_frame_bytes) {
    if (options_.tls_context) tls_stream_.emplace(socket_, *options_.tls_context);
  }

  void StartClient(const Address& address) {
    is_client_ = true;
    if (tls_stream_) {
      tls_stream_->set_verify_mode(asio::ssl::verify_peer);
      tls_stream_->set_verify_callback(asio::ssl::host_name_verification(address.host));
    }
    ScheduleTick();
    ResolveAddress(socket_.get_executor(), address,
                   MakeContinuation(
                       "resolve", [this](const Endpoints& endpoints) { ConnectToAny(endpoints); }));
  }

  void StartServer() {
    ScheduleTick();
    PostToLoop([this] { StartHandshake(); });
  }

  void SendFrame(const google::protobuf::MessageLite& message) override {
    if (closed_) return;
    if (GetBufferedBytes() > options_.max_output_bytes) {
      return FailConnection(absl::ResourceExhaustedError(
          fmt::format("the peer has not read {} bytes of output", GetBufferedBytes())));
    }
    if (absl::Status status = AppendFrame(message, options_.max_frame_bytes, queued_output_);
        !status.ok()) {
      return FailConnection(std::move(status));
    }
    ScheduleFlush();
  }

  void RequestFlush() override {
    flush_requested_ = true;
    ScheduleFlush();
  }

  size_t GetBufferedBytes() const override {
    return queued_output_.size() + writing_output_.size() - written_bytes_;
  }

  void Close() override {
    report_close_ = false;
    FailConnection(absl::CancelledError());
  }

 private:
  // A completion handler that keeps the connection alive, closes it on an error, and
  // otherwise passes the operation's results to `next`.
  template <typename Next>
  struct Continuation {
    std::shared_ptr<AsioFrameConnection> connection;
    const char* operation;
    Next next;

    template <typename... Results>
    void operator()(const error_code& error, const Results&... results) {
      if (connection->closed_) return;
      if (!error) return next(results...);
      connection->FailConnection(
          absl::UnavailableError(fmt::format("{}: {}", operation, error.message())));
    }
  };

  template <typename Next>
  Continuation<Next> MakeContinuation(const char* operation, Next next) {
    return {shared_from_this(), operation, std::move(next)};
  }

  template <typename Function>
  void PostToLoop(Function function) {
    asio::post(socket_.get_executor(), [self = shared_from_this(), function] {
      if (!self->closed_) function();
    });
  }

  void ConnectToAny(const Endpoints& endpoints) {
    asio::async_connect(
        socket_, endpoints,
        MakeContinuation("connect", [this](const tcp::endpoint&) { StartHandshake(); }));
  }

  void StartHandshake() {
    // A socket that refuses the option is already broken, which the first read reports.
    error_code ignored;
    std::ignore = socket_.set_option(tcp::no_delay(true), ignored);
    if (!tls_stream_) return FinishOpening();
    tls_stream_->async_handshake(
        is_client_ ? asio::ssl::stream_base::client : asio::ssl::stream_base::server,
        MakeContinuation("TLS handshake", [this] { FinishOpening(); }));
  }

  void FinishOpening() {
    open_ = true;
    StartRead();
    if (handlers_.on_open) handlers_.on_open();
    FlushOutput();
  }

  void StartRead() {
    const std::span<char> space = decoder_.PrepareRead();
    const auto buffer = asio::buffer(space.data(), space.size());
    auto handler =
        MakeContinuation("read", [this](size_t byte_count) { DeliverFrames(byte_count); });
    if (tls_stream_) return tls_stream_->async_read_some(buffer, std::move(handler));
    socket_.async_read_some(buffer, std::move(handler));
  }

  void DeliverFrames(size_t byte_count) {
    decoder_.CommitRead(byte_count);
    while (!closed_) {
      const auto frame = decoder_.TakeFrame();
      if (!frame.ok()) return FailConnection(frame.status());
      if (!frame->has_value()) return StartRead();
      silent_tick_count_ = 0;
      handlers_.on_frame(**frame);
    }
  }

  bool CanWrite() const { return open_ && !closed_ && writing_output_.empty(); }

  // While the connection cannot write, the end of the handshake or of the write flushes.
  void ScheduleFlush() {
    if (!CanWrite() || std::exchange(flush_scheduled_, true)) return;
    PostToLoop([this] { FlushOutput(); });
  }

  void FlushOutput() {
    // Set during on_flush, so that its SendFrame schedules no second flush.
    flush_scheduled_ = true;
    if (CanWrite() && std::exchange(flush_requested_, false) && handlers_.on_flush) {
      handlers_.on_flush();
    }
    flush_scheduled_ = false;
    if (CanWrite() && !queued_output_.empty()) {
      writing_output_.swap(queued_output_);
      WriteRemainder();
    }
    if (flush_requested_) ScheduleFlush();
  }

  void WriteRemainder() {
    const auto buffer = asio::buffer(writing_output_) + written_bytes_;
    auto handler =
        MakeContinuation("write", [this](size_t byte_count) { FinishWrite(byte_count); });
    if (tls_stream_) return tls_stream_->async_write_some(buffer, std::move(handler));
    socket_.async_write_some(buffer, std::move(handler));
  }

  void FinishWrite(size_t byte_count) {
    written_bytes_ += byte_count;
    if (written_bytes_ < writing_output_.size()) return WriteRemainder();
    written_bytes_ = 0;
    writing_output_.clear();
    if (writing_output_.capacity() > kRetainedOutputBytes) writing_output_.shrink_to_fit();
    FlushOutput();
  }

  void ScheduleTick() {
    timer_.expires_after(options_.silence_timeout / kSilentTickLimit);
    timer_.async_wait(MakeContinuation("timer", [this] { CheckSilence(); }));
  }

  void CheckSilence() {
    const int full_silent_tick_count = silent_tick_count_++;
    if (full_silent_tick_count >= kSilentTickLimit) {
      return FailConnection(absl::DeadlineExceededError(
          fmt::format("no frame arrived for {}", FormatDuration(options_.silence_timeout))));
    }
    if (is_client_ && open_ && full_silent_tick_count > 0) {
      AppendEmptyFrame(queued_output_);
      ScheduleFlush();
    }
    ScheduleTick();
  }

  void FailConnection(absl::Status status) {
    if (std::exchange(closed_, true)) return;
    error_code ignored;
    std::ignore = socket_.close(ignored);
    timer_.cancel();
    // Posted, because one of the handlers may be running.
    asio::post(socket_.get_executor(), [self = shared_from_this(), status = std::move(status)] {
      const ConnectionHandlers handlers = std::exchange(self->handlers_, {});
      if (self->report_close_) handlers.on_close(status);
    });
  }

  const ConnectionOptions options_;
  ConnectionHandlers handlers_;
  tcp::socket socket_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_stream_;
  asio::steady_timer timer_;
  FrameDecoder decoder_;
  std::string queued_output_;
  // Not empty exactly while a write is in progress.
  std::string writing_output_;
  size_t written_bytes_ = 0;
  int silent_tick_count_ = 0;
  bool is_client_ = false;
  bool open_ = false;
  bool closed_ = false;
  bool report_close_ = true;
  bool flush_requested_ = false;
  bool flush_scheduled_ = false;
};

}  // namespace

std::shared_ptr<FrameConnection> FrameConnection::Connect(asio::io_context& context,
                                                          const Address& address,
                                                          ConnectionOptions options,
                                                          ConnectionHandlers handlers) {
  auto connection = std::make_shared<AsioFrameConnection>(tcp::socket(context), std::move(options),
                                                          std::move(handlers));
  connection->StartClient(address);
  return connection;
}

std::shared_ptr<FrameConnection> FrameConnection::Accept(tcp::socket socket,
                                                         ConnectionOptions options,
                                                         ConnectionHandlers handlers) {
  auto connection = std::make_shared<AsioFrameConnection>(std::move(socket), std::move(options),
                                                          std::move(handlers));
  connection->StartServer();
  return connection;
}

}  // namespace lockstep::frames

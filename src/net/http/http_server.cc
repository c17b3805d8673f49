#include "net/http/http_server.h"

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/strand.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/metrics.h"
#include "common/process.h"
#include "net/socket.h"

namespace lockstep {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

constexpr uint64_t kMaxBodyBytes = 32 << 20;
constexpr auto kIdleTimeout = std::chrono::seconds(120);
constexpr auto kTransferTimeout = std::chrono::seconds(30);
constexpr auto kLingerTimeout = std::chrono::seconds(2);

unsigned GetHttpStatusCode(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kInvalidArgument:
    case absl::StatusCode::kOutOfRange:
      return 400;
    case absl::StatusCode::kUnauthenticated:
      return 401;
    case absl::StatusCode::kPermissionDenied:
      return 403;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kFailedPrecondition:
    case absl::StatusCode::kAborted:
      return 409;
    case absl::StatusCode::kResourceExhausted:
      return 429;
    case absl::StatusCode::kUnavailable:
      return 503;
    case absl::StatusCode::kDeadlineExceeded:
      return 504;
    default:
      return 500;
  }
}

HttpResponse MakeRefusal(unsigned status_code, const std::string& message) {
  HttpResponse response = MakeErrorResponse(absl::InvalidArgumentError(message));
  response.status_code = status_code;
  return response;
}

HttpResponse MakeStatusResponse(const absl::Status& status) {
  return status.ok() ? HttpResponse{.content_type = "text/plain", .body = "ok\n"}
                     : MakeErrorResponse(absl::UnavailableError(status.message()));
}

void AddBuiltInRoutes(HttpServerOptions& options) {
  const auto add_route = [&](const char* path, const auto& make_response) {
    options.routes.push_back(
        {"GET", path, "", [make_response](const std::string&, const HttpResponder& respond) {
           respond(make_response());
         }});
  };
  add_route("/healthz", [] { return MakeStatusResponse(absl::OkStatus()); });
  add_route("/readyz", [check = options.check_readiness] {
    return MakeStatusResponse(check ? check() : absl::OkStatus());
  });
  add_route("/metrics", [] {
    GetGauge("lockstep_process_resident_bytes", "Resident set size.").Set(GetResidentSetBytes());
    GetGauge("lockstep_process_cpu_seconds", "CPU time since the process started.")
        .Set(ToSeconds(GetProcessCpuTime()));
    return HttpResponse{.content_type = "text/plain; version=0.0.4", .body = SerializeMetrics()};
  });
}

template <typename Stream>
asio::awaitable<void> WriteResponse(Stream& stream, HttpResponse response, bool keep_alive) {
  http::response<http::string_body> message;
  message.result(response.status_code);
  message.set(http::field::content_type, response.content_type);
  message.set("X-Content-Type-Options", "nosniff");
  if (response.status_code == 401) message.set(http::field::www_authenticate, "Bearer");
  message.set(http::field::connection, keep_alive ? "keep-alive" : "close");
  message.body() = std::move(response.body);
  message.prepare_payload();
  beast::get_lowest_layer(stream).expires_after(kTransferTimeout);
  co_await http::async_write(stream, message, asio::use_awaitable);
}

// Closing a socket that has unread input resets it, and the client could lose the last response.
asio::awaitable<void> DiscardInput(beast::tcp_stream& stream) {
  stream.socket().shutdown(asio::socket_base::shutdown_send);
  stream.expires_after(kLingerTimeout);
  std::vector<char> discarded(65536);
  while (true) co_await stream.async_read_some(asio::buffer(discarded), asio::use_awaitable);
}

class BeastHttpServer final : public HttpServer {
 public:
  explicit BeastHttpServer(HttpServerOptions options) : options_(std::move(options)) {}

  ~BeastHttpServer() override {
    context_->stop();
    threads_.clear();
  }

  absl::Status StartListening() {
    AddBuiltInRoutes(options_);
    LOCKSTEP_ASSIGN_OR_RETURN(tls_context_,
                              MakeServerTlsContext(options_.security, Audience::kClients));
    LOCKSTEP_ASSIGN_OR_RETURN(acceptor_, OpenAcceptor(*context_, options_.address));
    port_ = acceptor_->local_endpoint().port();
    asio::co_spawn(*context_, AcceptConnections(), asio::detached);
    for (uint32_t index = 0; index < options_.thread_count; ++index) {
      threads_.emplace_back([this] {
        SetThreadName("http");
        context_->run();
      });
    }
    return absl::OkStatus();
  }

  uint16_t GetPort() const override { return port_; }

 private:
  asio::awaitable<void> AcceptConnections() {
    while (true) {
      const asio::any_io_executor strand = asio::make_strand(*context_);
      auto [error, socket] =
          co_await acceptor_->async_accept(strand, asio::as_tuple(asio::use_awaitable));
      if (error) {
        // Without a pause, a process that is out of descriptors would spin.
        asio::steady_timer timer(*context_, std::chrono::milliseconds(50));
        co_await timer.async_wait(asio::use_awaitable);
        continue;
      }
      // An I/O error ends the coroutine by an exception, which closes the connection.
      asio::co_spawn(strand, ServeConnection(beast::tcp_stream(std::move(socket))), asio::detached);
    }
  }

  asio::awaitable<void> ServeConnection(beast::tcp_stream stream) {
    stream.socket().set_option(asio::ip::tcp::no_delay(true));
    if (tls_context_ == nullptr) {
      co_await ServeRequests(stream);
    } else {
      beast::ssl_stream<beast::tcp_stream&> tls_stream(stream, *tls_context_);
      stream.expires_after(kTransferTimeout);
      co_await tls_stream.async_handshake(asio::ssl::stream_base::server, asio::use_awaitable);
      co_await ServeRequests(tls_stream);
    }
    co_await DiscardInput(stream);
  }

  template <typename Stream>
  asio::awaitable<void> ServeRequests(Stream& stream) {
    beast::flat_buffer buffer;
    // Beast reads no more than the buffer's capacity at a time, and starts at 512 bytes.
    buffer.reserve(16384);
    for (bool keep_alive = true; keep_alive;) {
      http::request_parser<http::string_body> parser;
      parser.body_limit(kMaxBodyBytes);
      HttpResponse response = co_await ReadAndHandleRequest(stream, buffer, parser);
      keep_alive = parser.is_done() && parser.keep_alive();
      co_await WriteResponse(stream, std::move(response), keep_alive);
    }
  }

  template <typename Stream>
  asio::awaitable<HttpResponse> ReadAndHandleRequest(
      Stream& stream, beast::flat_buffer& buffer, http::request_parser<http::string_body>& parser) {
    try {
      beast::get_lowest_layer(stream).expires_after(kIdleTimeout);
      co_await http::async_read_header(stream, buffer, parser, asio::use_awaitable);
      const absl::StatusOr<const HttpRoute*> route = FindRoute(parser.get());
      if (!route.ok()) co_return MakeErrorResponse(route.status());

      beast::get_lowest_layer(stream).expires_after(kTransferTimeout);
      if (beast::iequals(parser.get()[http::field::expect], "100-continue")) {
        const http::response<http::empty_body> interim(http::status::continue_, 11);
        co_await http::async_write(stream, interim, asio::use_awaitable);
      }
      if (!parser.is_done()) co_await http::async_read(stream, buffer, parser, asio::use_awaitable);
      co_return co_await CallHandler(**route, parser.get().body());
    } catch (const boost::system::system_error& error) {
      if (error.code() == http::error::body_limit) {
        co_return MakeRefusal(413, fmt::format("the body exceeds {} bytes", kMaxBodyBytes));
      }
      const bool is_malformed =
          error.code().category() == make_error_code(http::error::bad_target).category() &&
          error.code() != http::error::end_of_stream;
      if (!is_malformed) throw;
      co_return MakeRefusal(400, "malformed HTTP request: " + error.code().message());
    }
  }

  absl::StatusOr<const HttpRoute*> FindRoute(
      const http::request<http::string_body>& request) const {
    const std::string_view method = request.method_string();
    const std::string_view target = request.target();
    const std::string_view path = target.substr(0, target.find('?'));
    for (const HttpRoute& route : options_.routes) {
      if (route.method != method || route.path != path) continue;
      LOCKSTEP_RETURN_IF_ERROR(
          CheckAuthorization(request[http::field::authorization], route.token));
      return &route;
    }
    return absl::NotFoundError(fmt::format("no route for {} {}", method, path));
  }

  // The responder holds weak references only: the coroutine must be destroyed with the event loop.
  asio::awaitable<HttpResponse> CallHandler(const HttpRoute& route, const std::string& body) {
    struct PendingResponse {
      asio::steady_timer completion;
      HttpResponse response;
    };
    const auto pending = std::make_shared<PendingResponse>(
        asio::steady_timer(co_await asio::this_coro::executor, TimePoint::max()));
    route.handler(body, [weak_context = std::weak_ptr(context_),
                         weak_pending = std::weak_ptr(pending)](HttpResponse response) {
      const auto context = weak_context.lock();
      const auto target = context ? weak_pending.lock() : nullptr;
      if (target == nullptr) return;
      asio::post(target->completion.get_executor(),
                 [target, response = std::move(response)]() mutable {
                   target->response = std::move(response);
                   target->completion.cancel();
                 });
    });
    co_await pending->completion.async_wait(asio::as_tuple(asio::use_awaitable));
    co_return std::move(pending->response);
  }

  HttpServerOptions options_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  std::shared_ptr<asio::io_context> context_ = std::make_shared<asio::io_context>();
  std::optional<asio::ip::tcp::acceptor> acceptor_;
  uint16_t port_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace

HttpResponse MakeErrorResponse(const absl::Status& status) {
  const nlohmann::json body = {{"code", absl::StatusCodeToString(status.code())},
                               {"message", std::string(status.message())}};
  return {.status_code = GetHttpStatusCode(status.code()),
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(HttpServerOptions options) {
  auto server = std::make_unique<BeastHttpServer>(std::move(options));
  LOCKSTEP_RETURN_IF_ERROR(server->StartListening());
  return server;
}

}  // namespace lockstep

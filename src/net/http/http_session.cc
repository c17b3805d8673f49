#include "net/http/http_session.h"

#include <fmt/chrono.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>

#include "net/call_outcome.h"
#include "net/listener/memory_budget.h"
#include "net/listener/refusals.h"

namespace lockstep {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

// A body is handed to the parser as it arrives, so this bounds pipelined requests and chunk
// headers.
constexpr size_t kMaxBufferedInputBytes = 64 << 10;
// In units of kProgressInterval.
constexpr int kMaxIdleTickCount = 8;
constexpr int kMaxTransferTickCount = 2;
// The start of every response.
constexpr std::string_view kVersion = "HTTP/1.1 ";

const std::string& GetDate() {
  thread_local std::time_t formatted_time = 0;
  thread_local std::string date;
  if (const std::time_t now = std::time(nullptr); std::exchange(formatted_time, now) != now) {
    date = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now));
  }
  return date;
}

// `target` has the origin form or the absolute form (RFC 9112, section 3.2).
std::string_view GetTargetPath(std::string_view target) {
  target = target.substr(0, target.find('?'));
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!beast::iequals(target.substr(0, scheme.size()), scheme)) continue;
    const size_t path_offset = target.find('/', scheme.size());
    return path_offset == std::string_view::npos ? "/" : target.substr(path_offset);
  }
  return target;
}

class HttpSession final : public ProtocolSession, public std::enable_shared_from_this<HttpSession> {
 public:
  HttpSession(std::span<const HttpRoute> routes, SessionHost& host, TaskPoster post_task)
      : routes_(routes), host_(host), link_(std::make_shared<Link>(std::move(post_task))) {}
  ~HttpSession() override { link_->is_cancelled = true; }

  absl::Status ReceiveBytes(std::string_view bytes, TimePoint) override {
    if (state_ == State::kFinished) return absl::OkStatus();
    input_ += bytes;
    ParseInput();
    return absl::OkStatus();
  }

  // A client may shut down its side after the request and still wait for the response. One that has
  // closed its socket answers the first bytes of the response with a reset, which cancels the call.
  bool ReceiveEndOfInput() override {
    has_end_of_input_ = true;
    if (state_ == State::kHandling && !std::exchange(has_sent_version_, true)) {
      head_ += kVersion;
      host_.ScheduleWrite();
    }
    return state_ == State::kHandling || state_ == State::kWriting;
  }

  bool AcceptsInput() const override { return input_.size() < kMaxBufferedInputBytes; }
  int TakeQuerySurplus() override { return std::exchange(handled_count_, 0); }

  absl::Status TakeOutput(std::string& output, size_t max_bytes) override {
    output += head_;
    head_.clear();
    if (state_ != State::kWriting) return absl::OkStatus();
    const std::string_view part =
        std::string_view(body_).substr(sent_bytes_, max_bytes - std::min(max_bytes, output.size()));
    output += part;
    sent_bytes_ += part.size();
    if (sent_bytes_ < body_.size()) return absl::OkStatus();
    std::string().swap(body_);
    memory_.Shrink(0);
    SetState(keeps_alive_ ? State::kIdle : State::kFinished);
    ParseInput();
    return absl::OkStatus();
  }

  bool IsFinished() const override {
    if (state_ == State::kIdle && refuses_new_calls_) return true;
    return state_ == State::kFinished || (has_end_of_input_ && state_ <= State::kReading);
  }

  // After a refusal, the client may still be sending the body.
  Duration GetLingerTime() const override {
    return state_ == State::kFinished ? std::chrono::seconds(2) : Duration::zero();
  }

  bool CheckProgress(bool) override {
    return state_ == State::kHandling ||
           ++tick_count_ <= (state_ == State::kIdle ? kMaxIdleTickCount : kMaxTransferTickCount);
  }

  void AnnounceShutdown() override { is_draining_ = true; }

  void RefuseNewCalls() override {
    refuses_new_calls_ = true;
    host_.ScheduleWrite();
  }

 private:
  enum class State : uint8_t { kIdle, kReading, kHandling, kWriting, kFinished };

  // What a responder needs on another thread.
  struct Link {
    TaskPoster post_task;
    std::atomic<bool> is_cancelled = false;
  };

  void SetState(State state) {
    state_ = state;
    tick_count_ = 0;
  }

  void ParseInput() {
    if (state_ == State::kIdle && !input_.empty()) {
      SetState(State::kReading);
      // The limit depends on the route, which the header names.
      parser_.emplace().body_limit(UINT32_MAX);
      route_ = nullptr;
    }
    size_t offset = 0;
    while (state_ == State::kReading && offset < input_.size()) {
      beast::error_code error;
      offset += parser_->put(boost::asio::buffer(input_) + offset, error);
      if (error == http::error::need_more && input_.size() - offset < kMaxBufferedInputBytes) break;
      if (error == http::error::body_limit) {
        RefuseLargeBody();
      } else if (error) {
        RefuseRequest(RefusalReason::kMalformed,
                      absl::InvalidArgumentError("malformed HTTP request: " + error.message()));
      } else if (parser_->is_header_done() && (route_ != nullptr || AcceptHeader()) &&
                 AcceptBodySize() && parser_->is_done()) {
        CallHandler();
      }
    }
    input_.erase(0, offset);
  }

  // Sets `route_`, or refuses the request.
  bool AcceptHeader() {
    const auto& request = parser_->get();
    const std::string_view method =
        request.method() == http::verb::head ? "GET" : request.method_string();
    const std::string_view path = GetTargetPath(request.target());
    std::string allowed_methods;
    for (const HttpRoute& route : routes_) {
      if (route.path != path) continue;
      if (route.method == method) route_ = &route;
      allowed_methods += (allowed_methods.empty() ? "" : ", ") + route.method;
    }
    if (route_ == nullptr) {
      const auto status = absl::NotFoundError(fmt::format("no route for {} {}", method, path));
      if (allowed_methods.empty()) return RefuseRequest(RefusalReason::kUnknownMethod, status);
      return RefuseRequest(RefusalReason::kUnknownMethod, status, 405,
                           fmt::format("Allow: {}\r\n", allowed_methods));
    }
    if (const absl::Status status =
            CheckAuthorization(request[http::field::authorization], route_->token);
        !status.ok()) {
      return RefuseRequest(RefusalReason::kUnauthenticated, status);
    }
    if (const auto encoding = request[http::field::content_encoding];
        !encoding.empty() && !beast::iequals(encoding, "identity")) {
      return RefuseRequest(RefusalReason::kMalformed,
                           absl::InvalidArgumentError("Content-Encoding must be identity"), 415);
    }
    if (!AcceptBodySize()) return false;
    if (beast::iequals(request[http::field::expect], "100-continue")) {
      head_ = "HTTP/1.1 100 Continue\r\n\r\n";
      host_.ScheduleWrite();
    }
    return true;
  }

  // The parser allocates an announced body at once. A chunked one grows by doubling.
  bool AcceptBodySize() {
    const std::string& body = parser_->get().body();
    const size_t announced_bytes = parser_->content_length().value_or(0);
    if (std::max(announced_bytes, body.size()) > route_->max_body_bytes) return RefuseLargeBody();
    const absl::Status status = memory_.Resize(std::max(announced_bytes, body.capacity()));
    return status.ok() || RefuseRequest(RefusalReason::kMemoryLimit, status);
  }

  bool RefuseLargeBody() {
    const size_t max_bytes = route_ != nullptr ? route_->max_body_bytes : UINT32_MAX;
    return RefuseRequest(
        RefusalReason::kTooLarge,
        absl::InvalidArgumentError(fmt::format("the body exceeds {} bytes", max_bytes)), 413);
  }

  // Returns false. A `status_code` of 0 selects the usual one for `status`.
  bool RefuseRequest(RefusalReason reason, const absl::Status& status, unsigned status_code = 0,
                     std::string_view extra_headers = {}) {
    HttpResponse response = MakeErrorResponse(CountRefusal(Protocol::kHttp, reason, status));
    if (status_code != 0) response.status_code = status_code;
    FinishRequest();
    SendResponse(std::move(response), extra_headers);
    return false;
  }

  void FinishRequest() {
    keeps_alive_ = parser_->is_done() && parser_->keep_alive();
    omits_body_ = parser_->is_header_done() && parser_->get().method() == http::verb::head;
    parser_.reset();
    SetState(State::kHandling);
  }

  void CallHandler() {
    std::string body = std::move(parser_->get().body());
    HttpResponder responder = {.is_cancelled = {link_, &link_->is_cancelled},
                               .traceparent = parser_->get()["traceparent"]};
    responder.send_response = [link = link_, self = weak_from_this()](HttpResponse response) {
      link->post_task([self, response = std::move(response)]() mutable {
        if (const auto session = self.lock()) session->SendResponse(std::move(response));
      });
    };
    FinishRequest();
    ++handled_count_;
    route_->handler(std::move(body), std::move(responder));
  }

  void SendResponse(HttpResponse response, std::string_view extra_headers = {}) {
    if (const absl::Status status = CountRefusal(Protocol::kHttp, RefusalReason::kMemoryLimit,
                                                 memory_.Resize(response.body.size()));
        !status.ok()) {
      const bool is_write = route_ != nullptr && route_->is_write;
      response = MakeErrorResponse(is_write ? DescribeDroppedWriteResponse(status) : status);
    }
    keeps_alive_ &= !is_draining_;
    if (!std::exchange(has_sent_version_, false)) head_ += kVersion;
    fmt::format_to(
        std::back_inserter(head_),
        "{} {}\r\nDate: {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n"
        "X-Content-Type-Options: nosniff\r\nConnection: {}\r\n{}{}\r\n",
        response.status_code,
        std::string_view(http::obsolete_reason(http::int_to_status(response.status_code))),
        GetDate(), response.content_type, response.body.size(),
        keeps_alive_ ? "keep-alive" : "close", extra_headers,
        response.status_code == 401 ? "WWW-Authenticate: Bearer\r\n" : "");
    if (!omits_body_) body_ = std::move(response.body);
    sent_bytes_ = 0;
    SetState(State::kWriting);
    host_.ScheduleWrite();
  }

  const std::span<const HttpRoute> routes_;
  SessionHost& host_;
  const std::shared_ptr<Link> link_;
  // Covers the body of the request, then that of the response.
  MemoryReservation memory_;
  State state_ = State::kIdle;
  // The calls of CheckProgress in this state.
  int tick_count_ = 0;
  int handled_count_ = 0;
  bool has_end_of_input_ = false;
  // The next response's kVersion is already in the output.
  bool has_sent_version_ = false;
  bool is_draining_ = false;
  bool refuses_new_calls_ = false;

  // Received and not yet parsed.
  std::string input_;
  std::optional<http::request_parser<http::string_body>> parser_;
  const HttpRoute* route_ = nullptr;
  bool keeps_alive_ = false;
  bool omits_body_ = false;

  std::string head_;
  std::string body_;
  size_t sent_bytes_ = 0;
};

}  // namespace

std::shared_ptr<ProtocolSession> MakeHttpSession(std::span<const HttpRoute> routes,
                                                 SessionHost& host, TaskPoster post_task) {
  return std::make_shared<HttpSession>(routes, host, std::move(post_task));
}

}  // namespace lockstep

#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/time.h"
#include "net/address.h"
#include "net/security.h"

namespace lockstep {

struct HttpResponse {
  unsigned status_code = 200;
  std::string content_type = "application/json";
  std::string body;
};

// Returns the HTTP status for `status` with the body {"code": ..., "message": ...}.
HttpResponse MakeErrorResponse(const absl::Status& status);

// The client's side of one request. It may outlive the server.
struct HttpResponder {
  // Sends the response. Must be called exactly once, from any thread.
  void operator()(HttpResponse response) const { send_response(std::move(response)); }

  std::function<void(HttpResponse)> send_response;
  // Becomes true when the client closes the connection.
  std::shared_ptr<const std::atomic<bool>> is_cancelled;
  // The header of that name; empty if absent.
  std::string traceparent;
};

struct HttpRoute {
  // A GET route also answers HEAD.
  std::string method;
  std::string path;
  // The bearer token that the route requires; empty for none.
  std::string token;
  // Runs on a server thread and must not block.
  std::function<void(std::string body, HttpResponder respond)> handler;
  size_t max_body_bytes = 64 << 10;
  // A failure after the handler's call must not look like a refusal of the request.
  bool is_write = false;
};

struct HttpServerOptions {
  Address address;
  Security security;
  // GET /healthz, /readyz and /metrics are always served, without a token.
  std::vector<HttpRoute> routes;
  // Decides /readyz.
  std::function<absl::Status()> check_readiness;
  uint32_t thread_count = 1;
  // As in ListenerOptions.
  size_t max_connection_count = 0;
};

// An asynchronous HTTP/1.1 server with limits on the size and the duration of a request. It serves
// from Start until destruction.
class HttpServer {
 public:
  static absl::StatusOr<std::unique_ptr<HttpServer>> Start(HttpServerOptions options);
  virtual ~HttpServer() = default;

  virtual uint16_t GetPort() const = 0;
  // Closes the port, and waits until `deadline` for the responses in progress.
  virtual void DrainCalls(TimePoint deadline) = 0;
};

}  // namespace lockstep

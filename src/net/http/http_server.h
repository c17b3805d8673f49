#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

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

// Sends the response. Must be called exactly once, from any thread.
using HttpResponder = std::function<void(HttpResponse)>;

struct HttpRoute {
  std::string method;
  std::string path;
  // The bearer token that the route requires; empty for none.
  std::string token;
  // Runs on a server thread and must not block.
  std::function<void(const std::string& body, HttpResponder respond)> handler;
};

struct HttpServerOptions {
  Address address;
  Security security;
  // GET /healthz, /readyz and /metrics are always served, without a token.
  std::vector<HttpRoute> routes;
  // Decides /readyz.
  std::function<absl::Status()> check_readiness;
  uint32_t thread_count = 1;
};

// An asynchronous HTTP/1.1 server with limits on the size and the duration of a request. It serves
// from Start until destruction. A responder may outlive it.
class HttpServer {
 public:
  static absl::StatusOr<std::unique_ptr<HttpServer>> Start(HttpServerOptions options);
  virtual ~HttpServer() = default;

  virtual uint16_t GetPort() const = 0;
};

}  // namespace lockstep

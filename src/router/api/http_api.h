#pragma once

#include <functional>
#include <string>
#include <vector>

#include "net/http/http_server.h"
#include "router/api/bulk_call_runner.h"
#include "router/api/write_forwarder.h"
#include "router/core/calls/search_call.h"

namespace lockstep::router {

// The functions are called on the HTTP server's threads.
struct HttpApiBackend {
  std::function<void(SearchCall)> submit_call;
  std::function<absl::StatusOr<v1::EpochInfo>()> get_epoch;
  // These outlive the HTTP server.
  const BulkCallRunner& bulk_runner;
  WriteForwarder& write_forwarder;
};

// Returns the routes for /v1/search, /v1/batch_search and /v1/epoch, which need `token`, and for
// /v1/write.
std::vector<HttpRoute> MakeApiRoutes(const HttpApiBackend& backend, const std::string& token);

}  // namespace lockstep::router

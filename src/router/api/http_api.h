#pragma once

#include <functional>
#include <string>
#include <vector>

#include "net/http/http_server.h"
#include "router/core/search_call.h"

namespace lockstep::router {

// Both are called on the HTTP server's threads.
struct HttpApiBackend {
  std::function<void(SearchCall)> submit_call;
  std::function<absl::StatusOr<v1::EpochInfo>()> get_epoch;
};

// Returns the routes for /v1/search, /v1/batch_search and /v1/epoch.
std::vector<HttpRoute> MakeApiRoutes(const HttpApiBackend& backend, const std::string& token);

}  // namespace lockstep::router

// The controller's read-only status page.

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/status.h"
#include "lockstep/v1/admin.pb.h"
#include "net/http/http_server.h"

namespace lockstep::status_page {

// Returns the routes of the page, whose files hold no data and need no token, and of
// GET /v1/status, which requires `admin_token`. `get_status` runs on an HTTP server thread.
std::vector<HttpRoute> MakeRoutes(const std::string& admin_token,
                                  std::function<absl::StatusOr<v1::ClusterStatus>()> get_status);

}  // namespace lockstep::status_page

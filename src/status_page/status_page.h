// The controller's read-only status page.

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/status.h"
#include "lockstep/v1/admin.pb.h"
#include "net/http/http_server.h"

namespace lockstep::status_page {

struct LeaderPage {
  std::string name;
  // Empty if that controller has not published it.
  std::string url;
};

// Returns the routes of the page, whose files hold no data and need no token, and of GET /v1/status
// and GET /v1/leader, which require `admin_token`. The functions run on an HTTP server thread.
std::vector<HttpRoute> MakeRoutes(const std::string& admin_token,
                                  std::function<absl::StatusOr<v1::ClusterStatus>()> get_status,
                                  std::function<absl::StatusOr<LeaderPage>()> get_leader);

}  // namespace lockstep::status_page

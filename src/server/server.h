// The server: a router and a node in one process, on the same event loops.

#pragma once

#include <stop_token>

#include "node/node.h"
#include "router/router.h"

namespace lockstep::server {

// Serves until `stop_token` is stopped, and then drains. Fails only during start-up.
// `router_options.thread_count` event loops carry both roles, and `node_options.thread_count`
// threads take the searches for which a loop has no time.
absl::Status RunServer(const ServerOptions& server, uint16_t peer_port,
                       const router::RouterOptions& router_options,
                       const node::NodeOptions& node_options, const std::stop_token& stop_token);

}  // namespace lockstep::server

#pragma once

#include <cstdint>
#include <stop_token>

#include "common/status.h"
#include "net/server_options.h"
#include "router/core/options.h"

namespace lockstep::router {

struct RouterOptions {
  ServerOptions server;
  // The port of PeerService; 0 takes a free one.
  uint16_t peer_port = 0;
  uint32_t thread_count = 1;
  EngineOptions engine;
};

// Serves until `stop_token` is stopped, then finishes the calls in flight.
absl::Status RunRouter(const RouterOptions& options, const std::stop_token& stop_token);

}  // namespace lockstep::router

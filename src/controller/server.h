#pragma once

#include <stop_token>

#include "common/status.h"
#include "controller/core/snapshot.h"
#include "controller/monitoring/monitor.h"
#include "net/server_options.h"

namespace lockstep::controller {

struct ControllerOptions {
  ServerOptions server;
  CoreOptions core;
  // The port of LogService; 0 takes a free one.
  uint16_t log_port = 0;
  MonitorOptions monitor;
};

// Runs a controller until `stop_token` is stopped.
absl::Status RunController(const ControllerOptions& options, const std::stop_token& stop_token);

}  // namespace lockstep::controller

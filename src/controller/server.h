#pragma once

#include <functional>
#include <stop_token>

#include "common/status.h"
#include "controller/core/snapshot.h"
#include "controller/monitoring/monitor.h"
#include "net/server_options.h"
#include "store/store.h"

namespace lockstep::controller {

struct ControllerOptions {
  ServerOptions server;
  CoreOptions core;
  // The port of LogService; 0 takes a free one.
  uint16_t log_port = 0;
  MonitorOptions monitor;
};

// Returns an error if no log may be started in the store.
using StoreCheck = std::function<absl::Status(store::Store&)>;

// Runs a controller until `stop_token` is stopped.
absl::Status RunController(const ControllerOptions& options, const StoreCheck& check_store,
                           const std::stop_token& stop_token);

}  // namespace lockstep::controller

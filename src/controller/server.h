#pragma once

#include <stop_token>
#include <string>

#include "common/status.h"
#include "controller/core/snapshot.h"
#include "net/server_options.h"

namespace lockstep::controller {

struct ControllerOptions {
  ServerOptions server;
  CoreOptions core;
  // The cluster to continue from the store after the loss of etcd and of every disk; usually empty.
  std::string recovered_cluster_id;
};

// Runs a controller until `stop_token` is stopped.
absl::Status RunController(const ControllerOptions& options, const std::stop_token& stop_token);

}  // namespace lockstep::controller

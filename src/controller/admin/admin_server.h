#pragma once

#include "controller/admin/admin_service.h"
#include "controller/monitoring/command_log.h"
#include "net/grpc_server/blocking_server.h"

namespace lockstep::controller {

// Serves `service` to holders of the admin token, and records its commands in `log`. Both must
// outlive the server.
absl::StatusOr<std::unique_ptr<rpc::BlockingServer>> StartAdminServer(const ServerOptions& options,
                                                                      AdminService& service,
                                                                      CommandLog& log);

}  // namespace lockstep::controller

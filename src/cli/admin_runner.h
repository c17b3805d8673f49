// What the commands that call the controller share.

#pragma once

#include <functional>

#include "cli/command.h"
#include "cli/flags/cluster_flags.h"
#include "client/admin_client.h"

namespace lockstep::cli {

// Adds the cluster flags and --controller-timeout to `command`. The returned runner connects to the
// controllers and calls `run_command`. A command that also needs the routers passes its own
// `flags`.
CommandRunner MakeAdminRunner(
    CLI::App& command, std::function<absl::Status(client::AdminClient&)> run_command,
    const std::shared_ptr<ClusterFlags>& flags = std::make_shared<ClusterFlags>());

}  // namespace lockstep::cli

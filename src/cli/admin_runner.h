// What the commands that talk to the controller share.

#pragma once

#include <functional>

#include "cli/command.h"
#include "client/admin_client.h"

namespace lockstep::cli {

// Adds the cluster flags and --controller-timeout to `command`. The returned runner connects to the
// controllers and calls `run_command`.
CommandRunner MakeAdminRunner(CLI::App& command,
                              std::function<absl::Status(client::AdminClient&)> run_command);

}  // namespace lockstep::cli

#include "cli/admin_runner.h"

#include <memory>

namespace lockstep::cli {

CommandRunner MakeAdminRunner(CLI::App& command,
                              std::function<absl::Status(client::AdminClient&)> run_command,
                              const std::shared_ptr<ClusterFlags>& flags) {
  auto options = std::make_shared<client::AdminClientOptions>();
  AddClusterFlags(command, *flags);
  AddDurationFlag(command, "--controller-timeout", options->election_timeout,
                  "How long to look for the elected controller");
  return [flags, options, run_command = std::move(run_command)]() -> absl::Status {
    if (flags->cluster_file.empty() && flags->controller_addresses.empty()) {
      throw CLI::RequiredError("--cluster or --controller-addresses");
    }
    LOCKSTEP_ASSIGN_OR_RETURN(options->controller_addresses, GetControllerAddresses(*flags));
    options->security = flags->security;
    client::AdminClient admin(*options);
    return run_command(admin);
  };
}

}  // namespace lockstep::cli

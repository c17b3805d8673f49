#include <spdlog/spdlog.h>

#include <memory>

#include "cli/admin_runner.h"

namespace lockstep::cli {
namespace {

CommandRunner ConfigureRestore(CLI::App& command) {
  auto without = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--without", *without,
                  "Proceed without this node or router, which cannot be reached; repeatable")
      ->type_name("NAME")
      ->allow_extra_args(false);
  return MakeAdminRunner(command, [without](client::AdminClient& admin) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::RestoreResponse response, admin.RestoreLog(*without));
    fmt::print("recovered {} log entries; the log ends at position {}, epoch {}\n",
               response.recovered_entry_count(), response.log_position(), response.epoch());
    for (const std::string& name : *without) {
      spdlog::warn("proceeded without {}; entries that only it holds stay lost until it returns",
                   name);
    }
    for (const std::string& warning : response.warnings()) spdlog::warn("{}", warning);
    if (response.omissions().empty()) return absl::OkStatus();
    for (const std::string& omission : response.omissions()) fmt::print("left out: {}\n", omission);
    return absl::DataLossError(
        "the restore is complete, except for the lost changes that it has listed; repeat those "
        "that are still needed");
  });
}

const Command kRestoreCommand(
    "restore", "After restoring the store from a backup, recover the later log entries",
    ConfigureRestore);

}  // namespace
}  // namespace lockstep::cli

// The command that lists and deletes aliases.

#include <memory>

#include "cli/admin_runner.h"
#include "cli/status_format.h"

namespace lockstep::cli {
namespace {

struct AliasFlags {
  std::string action;
  std::string name;
  bool json = false;
};

absl::Status RunAlias(client::AdminClient& admin, const AliasFlags& flags) {
  if (flags.action == "delete") {
    LOCKSTEP_RETURN_IF_ERROR(admin.DeleteAlias(flags.name));
    fmt::print("alias {} is deleted\n", flags.name);
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto status, admin.GetStatus(/*omit_replicas=*/true));
  fmt::print("{}",
             flags.json ? ConvertToJson(status)["aliases"].dump() + "\n" : FormatAliases(status));
  return absl::OkStatus();
}

CommandRunner ConfigureAlias(CLI::App& command) {
  const auto flags = std::make_shared<AliasFlags>();
  command.add_option("ACTION", flags->action, "list or delete")
      ->required()
      ->check(CLI::IsMember({"list", "delete"}));
  command.add_option("NAME", flags->name, "The alias to delete, with all its resident versions");
  command.add_flag("--json", flags->json, "Print the list as a JSON array");
  command.parse_complete_callback([flags] {
    if (flags->action == "delete" && flags->name.empty()) throw CLI::RequiredError("NAME");
    if (flags->action == "list" && !flags->name.empty())
      throw CLI::ValidationError("`alias list` takes no NAME");
  });
  return MakeAdminRunner(command,
                         [flags](client::AdminClient& admin) { return RunAlias(admin, *flags); });
}

const Command kAliasCommand("alias",
                            "List the aliases, each of which serves one model, or delete one",
                            ConfigureAlias);

}  // namespace
}  // namespace lockstep::cli

#include <fmt/ranges.h>

#include <memory>
#include <vector>

#include "cli/admin_runner.h"
#include "cli/id_arguments.h"

namespace lockstep::cli {
namespace {

using client::AdminClient;

struct BlocklistFlags {
  std::string action;
  std::vector<std::string> id_arguments;
  std::string file;
};

absl::StatusOr<std::vector<uint64_t>> CollectIds(const BlocklistFlags& flags) {
  std::vector<uint64_t> ids;
  if (!flags.file.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(ids, ReadIdFile(flags.file));
  }
  for (const std::string& argument : flags.id_arguments) {
    const absl::StatusOr<uint64_t> id = ParseId(argument);
    if (!id.ok()) throw CLI::ValidationError("ID", std::string(id.status().message()));
    ids.push_back(*id);
  }
  return ids;
}

absl::Status UpdateBlocklist(AdminClient& admin, const BlocklistFlags& flags) {
  if (flags.id_arguments.empty() && flags.file.empty()) throw CLI::RequiredError("ID or --file");
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, CollectIds(flags));
  v1::UpdateBlocklistRequest request;
  request.set_replace(flags.action == "replace");
  (flags.action == "remove" ? request.mutable_removed_ids() : request.mutable_added_ids())
      ->Add(ids.begin(), ids.end());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto response, admin.UpdateBlocklist(std::move(request)));
  if (response.has_unconfirmed_routers()) {
    fmt::print(
        stderr,
        "not every router has confirmed the change: one without a lease may not apply it yet\n");
  }
  fmt::print("the blocklist holds {} ids\n", response.blocked_id_count());
  return absl::OkStatus();
}

absl::Status PrintBlocklist(AdminClient& admin, const BlocklistFlags& flags) {
  if (!flags.id_arguments.empty()) throw CLI::ExtrasError(flags.id_arguments);
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::ListBlocklistResponse response, admin.ListBlocklist());
  if (!response.ids().empty()) fmt::print("{}\n", fmt::join(response.ids(), "\n"));
  return absl::OkStatus();
}

CommandRunner ConfigureBlocklist(CLI::App& command) {
  auto flags = std::make_shared<BlocklistFlags>();
  command
      .add_option("ACTION", flags->action, "add or remove ids, replace the whole list, or list it")
      ->required()
      ->check(CLI::IsMember({"add", "remove", "replace", "list"}));
  command.add_option("ID", flags->id_arguments, "Item ids");
  command.add_option("--file", flags->file, "A text file with one id a line; - is standard input");
  return MakeAdminRunner(command, [flags](AdminClient& admin) {
    return flags->action == "list" ? PrintBlocklist(admin, *flags) : UpdateBlocklist(admin, *flags);
  });
}

const Command kBlocklistCommand("blocklist", "Keep items out of every answer, in every version",
                                ConfigureBlocklist);

}  // namespace
}  // namespace lockstep::cli

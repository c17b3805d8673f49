#include <memory>
#include <vector>

#include "cli/admin_runner.h"
#include "cli/flags/id_arguments.h"
#include "version/column_schema.h"

namespace lockstep::cli {
namespace {

using client::AdminClient;

struct BlocklistFlags {
  std::string action;
  std::vector<std::string> id_arguments;
  std::string file;
  bool allows_unblocking = false;
};

absl::StatusOr<IdTypes> FetchIdTypes(AdminClient& admin) {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::ClusterStatus status,
                            admin.GetStatus(/*omit_replicas=*/true));
  return GetIdTypes(status);
}

absl::StatusOr<cluster::BlockedItems> CollectIds(const BlocklistFlags& flags, IdTypes types) {
  cluster::BlockedItems items;
  if (!flags.file.empty()) LOCKSTEP_RETURN_IF_ERROR(ReadIdFile(flags.file, types, items));
  for (const std::string& argument : flags.id_arguments) {
    if (const absl::Status status = AppendId(argument, types, items); !status.ok()) {
      throw CLI::ValidationError("ID", std::string(status.message()));
    }
  }
  return items;
}

absl::Status UpdateBlocklist(AdminClient& admin, const BlocklistFlags& flags) {
  if (flags.id_arguments.empty() && flags.file.empty()) throw CLI::RequiredError("ID or --file");
  const bool removes = flags.action == "remove";
  LOCKSTEP_ASSIGN_OR_RETURN(IdTypes types, FetchIdTypes(admin));
  // The integer 7 is also the id of the string "7", whose takedown must outlast that of "007".
  types.requires_canonical_integers = removes && types.has_strings;
  // The list may still hold string ids of a version that is no longer resident.
  if (removes) types.has_strings = true;
  LOCKSTEP_ASSIGN_OR_RETURN(const cluster::BlockedItems items, CollectIds(flags, types));
  v1::UpdateBlocklistRequest request;
  const bool replaces = flags.action == "replace";
  request.set_replace(replaces && flags.allows_unblocking);
  request.set_replace_without_unblocking(replaces && !flags.allows_unblocking);
  if (replaces && items.ids.empty() && items.string_ids.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "--file {} holds no id, so `replace` would unblock every item; use `remove`", flags.file));
  }
  (removes ? request.mutable_removed_ids() : request.mutable_added_ids())
      ->Add(items.ids.begin(), items.ids.end());
  (removes ? request.mutable_removed_string_ids() : request.mutable_added_string_ids())
      ->Add(items.string_ids.begin(), items.string_ids.end());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto response, admin.UpdateBlocklist(std::move(request)));
  fmt::print("the blocklist holds {} ids\n", response.blocked_id_count());
  return absl::OkStatus();
}

absl::Status PrintBlocklist(AdminClient& admin, const BlocklistFlags& flags) {
  if (!flags.id_arguments.empty()) throw CLI::ExtrasError(flags.id_arguments);
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::ListBlocklistResponse response, admin.ListBlocklist());
  LOCKSTEP_ASSIGN_OR_RETURN(const IdTypes types, FetchIdTypes(admin));
  const v1::IdType id_type =
      types.has_signed && !types.has_unsigned ? v1::ID_TYPE_SIGNED : v1::ID_TYPE_UNSIGNED;
  for (const uint64_t id : response.ids())
    fmt::print("{}\n", version::FormatIntegerId(id, id_type));
  for (const std::string& string_id : response.string_ids()) fmt::print("{}\n", string_id);
  return absl::OkStatus();
}

CommandRunner ConfigureBlocklist(CLI::App& command) {
  auto flags = std::make_shared<BlocklistFlags>();
  command
      .add_option("ACTION", flags->action, "add or remove ids, replace the whole list, or list it")
      ->required()
      ->check(CLI::IsMember({"add", "remove", "replace", "list"}));
  AddIdArguments(command, flags->id_arguments);
  command.add_option("--file", flags->file, "A text file with one id a line; - is standard input");
  command.add_flag("--allow-unblock", flags->allows_unblocking,
                   "Let `replace` unblock the ids that its input lacks");
  return MakeAdminRunner(command, [flags](AdminClient& admin) {
    return flags->action == "list" ? PrintBlocklist(admin, *flags) : UpdateBlocklist(admin, *flags);
  });
}

const Command kBlocklistCommand("blocklist", "Keep items out of every answer, in every version",
                                ConfigureBlocklist);

}  // namespace
}  // namespace lockstep::cli

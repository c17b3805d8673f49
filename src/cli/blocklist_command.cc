#include <fmt/ranges.h>

#include <algorithm>
#include <memory>
#include <set>
#include <vector>

#include "cli/admin_runner.h"
#include "cli/id_arguments.h"
#include "common/process.h"

namespace lockstep::cli {
namespace {

using client::AdminClient;

constexpr Duration kConfirmationTimeout = std::chrono::seconds(2);
constexpr Duration kPollInterval = std::chrono::milliseconds(10);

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

absl::StatusOr<std::set<std::string>> ListRouters(AdminClient& admin, bool only_confirmed) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto status, admin.GetStatus(/*omit_replicas=*/true));
  std::set<std::string> names;
  for (const v1::RouterStatus& router : status.routers()) {
    if (router.blocklist_confirmed() || !only_confirmed) names.insert(router.name());
  }
  return names;
}

// The change is durable already, so a router that lags is reported and fails nothing. A router
// whose lease has expired may still serve, so the absence of routers is no confirmation.
void WaitForRouters(AdminClient& admin, const std::set<std::string>& routers) {
  const TimePoint deadline = Clock::now() + kConfirmationTimeout;
  while (!routers.empty() && Clock::now() < deadline) {
    const auto confirmed_routers = ListRouters(admin, /*only_confirmed=*/true);
    if (confirmed_routers.ok() && std::ranges::includes(*confirmed_routers, routers)) return;
    SleepFor(kPollInterval, {});
  }
  fmt::print(stderr, "the change is saved, but not every router has confirmed it yet\n");
}

absl::Status UpdateBlocklist(AdminClient& admin, const BlocklistFlags& flags) {
  if (flags.id_arguments.empty() && flags.file.empty()) throw CLI::RequiredError("ID or --file");
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids, CollectIds(flags));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto routers, ListRouters(admin, /*only_confirmed=*/false));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t blocked_id_count, flags.action == "add"
                                                                 ? admin.UpdateBlocklist(ids, {})
                                                                 : admin.UpdateBlocklist({}, ids));
  WaitForRouters(admin, routers);
  fmt::print("the blocklist holds {} ids\n", blocked_id_count);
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
  command.add_option("ACTION", flags->action, "add or remove ids, or list them one a line")
      ->required()
      ->check(CLI::IsMember({"add", "remove", "list"}));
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

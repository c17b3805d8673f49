// The commands that print the cluster's state: status and history.

#include <unistd.h>

#include <cstdio>
#include <memory>

#include "cli/admin_runner.h"
#include "cli/status_format.h"
#include "common/process.h"

namespace lockstep::cli {
namespace {

constexpr Duration kWatchInterval = std::chrono::seconds(1);
constexpr const char* kClearScreen = "\x1b[H\x1b[2J";

struct StatusFlags {
  bool json = false;
  bool watch = false;
};

absl::Status PrintStatus(client::AdminClient& admin, const StatusFlags& flags) {
  LOCKSTEP_ASSIGN_OR_RETURN(const v1::ClusterStatus status, admin.GetStatus());
  if (flags.json) {
    fmt::print("{}\n", ConvertToJson(status).dump());
  } else {
    if (flags.watch) fmt::print("{}", isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n");
    fmt::print("{}", FormatClusterStatus(status));
  }
  return std::fflush(stdout) == 0 ? absl::OkStatus() : MakeErrnoStatus("cannot write the status");
}

// Outlasts an outage of the controllers, which is when the status is watched most.
absl::Status WatchStatus(client::AdminClient& admin, const StatusFlags& flags) {
  while (true) {
    const absl::Status status = PrintStatus(admin, flags);
    if (absl::IsUnavailable(status)) {
      fmt::print(stderr, "{}\n", status);
    } else {
      LOCKSTEP_RETURN_IF_ERROR(status);
    }
    SleepFor(kWatchInterval, {});
  }
}

CommandRunner ConfigureStatus(CLI::App& command) {
  auto flags = std::make_shared<StatusFlags>();
  command.add_flag("--json", flags->json, "Print one line of JSON");
  command.add_flag("--watch", flags->watch, "Print the status every second until interrupted");
  return MakeAdminRunner(command, [flags](client::AdminClient& admin) {
    return flags->watch ? WatchStatus(admin, *flags) : PrintStatus(admin, *flags);
  });
}

CommandRunner ConfigureHistory(CLI::App& command) {
  auto json = std::make_shared<bool>(false);
  command.add_flag("--json", *json, "Print a JSON array");
  return MakeAdminRunner(command, [json](client::AdminClient& admin) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto status, admin.GetStatus(/*omit_replicas=*/true));
    fmt::print("{}",
               *json ? ConvertToJson(status)["history"].dump() + "\n" : FormatHistory(status));
    return absl::OkStatus();
  });
}

const Command kStatusCommand("status", "Show the versions, the rollout, the routers and the nodes",
                             ConfigureStatus);
const Command kHistoryCommand("history", "List the latest epochs and their versions",
                              ConfigureHistory);

}  // namespace
}  // namespace lockstep::cli

// The commands that take a node out of the cluster: drain-node, undrain-node and remove-node.

#include <algorithm>
#include <memory>

#include "cli/admin_runner.h"
#include "common/process.h"

namespace lockstep::cli {
namespace {

using client::AdminClient;

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
// The controller may take a few polls to start the next wave.
constexpr int kReportedStallPollCount = 8;

std::shared_ptr<std::string> AddNodeArgument(CLI::App& command) {
  auto node = std::make_shared<std::string>();
  command.add_option("NODE", *node, "The node's name")->required();
  return node;
}

bool IsMoving(const v1::ReplicaStatus& replica) {
  return replica.state() != v1::REPLICA_STATE_SERVING &&
         replica.state() != v1::REPLICA_STATE_FAILED && replica.state() != v1::REPLICA_STATE_DOWN;
}

// Returns what lets a drain continue, or nothing while a replica loads or unloads.
std::string DescribeStall(const v1::ClusterStatus& status) {
  for (const v1::NodeStatus& node : status.nodes()) {
    if (std::ranges::any_of(node.replicas(), IsMoving)) return "";
  }
  std::string text = "no replica is moving; if the other nodes lack index memory, add a node";
  for (const v1::AliasStatus& alias : status.aliases()) {
    if (alias.has_previous())
      text += fmt::format(", or retire the previous version {}", alias.previous().version());
    if (alias.has_next())
      text += fmt::format(", or abort the rollout of version {}", alias.next().version());
  }
  return text;
}

absl::Status WaitForDrain(AdminClient& admin, const std::string& name) {
  int stalled_poll_count = 0;
  for (int shown_replica_count = 0;; SleepFor(kPollInterval, {})) {
    LOCKSTEP_ASSIGN_OR_RETURN(const v1::ClusterStatus status, admin.GetStatus());
    const auto node = std::ranges::find(status.nodes(), name, &v1::NodeStatus::name);
    if (node == status.nodes().end() || node->replicas().empty()) break;
    if (!node->draining()) {
      return absl::FailedPreconditionError(fmt::format("node '{}' was undrained", name));
    }
    if (std::exchange(shown_replica_count, node->replicas_size()) != node->replicas_size()) {
      fmt::print(stderr, "{} holds {} replicas\n", name, shown_replica_count);
    }
    const std::string stall = DescribeStall(status);
    stalled_poll_count = stall.empty() ? 0 : stalled_poll_count + 1;
    if (stalled_poll_count == kReportedStallPollCount) fmt::print(stderr, "{}\n", stall);
  }
  fmt::print("{} is drained\n", name);
  return absl::OkStatus();
}

CommandRunner ConfigureDrain(CLI::App& command) {
  auto node = AddNodeArgument(command);
  auto no_wait = std::make_shared<bool>(false);
  command.add_flag("--no-wait", *no_wait, "Return before the replicas have moved");
  return MakeAdminRunner(command, [node, no_wait](AdminClient& admin) {
    LOCKSTEP_RETURN_IF_ERROR(admin.DrainNode(*node));
    return *no_wait ? absl::OkStatus() : WaitForDrain(admin, *node);
  });
}

CommandRunner ConfigureUndrain(CLI::App& command) {
  auto node = AddNodeArgument(command);
  return MakeAdminRunner(command, [node](AdminClient& admin) { return admin.UndrainNode(*node); });
}

CommandRunner ConfigureRemove(CLI::App& command) {
  auto node = AddNodeArgument(command);
  return MakeAdminRunner(command, [node](AdminClient& admin) { return admin.RemoveNode(*node); });
}

const Command kDrainCommand("drain-node", "Move a node's replicas to other nodes", ConfigureDrain);
const Command kUndrainCommand("undrain-node", "Let a drained node take replicas again",
                              ConfigureUndrain);
const Command kRemoveCommand("remove-node", "Remove a stopped node and rebuild its replicas now",
                             ConfigureRemove);

}  // namespace
}  // namespace lockstep::cli

#include "controller/core/nodes/takedown_confirmation.h"

#include <set>

#include "change_log/history.h"
#include "controller/core/nodes/membership.h"

namespace lockstep::controller {
namespace {

bool HasConfirmed(const internal::LogReport& report, const internal::LogHistory& history,
                  uint64_t takedown_position) {
  // Such a node answers nothing until it has the entry of a later restore.
  if (report.is_diverged()) return change_log::HoldsLostEntries(history, report.end());
  // After a restore of the store, the position may be that of a lost entry.
  return report.takedown_position() >= takedown_position &&
         change_log::ContainsPoint(history, report.end());
}

}  // namespace

std::set<std::string> ListStoppedAddresses(const Snapshot& snapshot) {
  std::set<std::string> addresses;
  for (const internal::NodeEntry& node : snapshot.table->nodes()) {
    if (node.has_stopped()) addresses.insert(node.grpc_address());
  }
  for (const auto& [name, report] : snapshot.reports.nodes) addresses.erase(report->grpc_address());
  for (const auto& [name, report] : snapshot.reports.routers) {
    addresses.erase(report->peer_address());
  }
  return addresses;
}

std::vector<std::string> ListUnconfirmedNodes(const Snapshot& snapshot, uint64_t takedown_position,
                                              const std::set<std::string>& open_addresses) {
  std::set<std::string> names;
  // A node that has stopped catches up before it answers again.
  for (const internal::NodeEntry& node : snapshot.table->nodes()) {
    if (node.has_stopped() && !open_addresses.contains(node.grpc_address())) continue;
    const auto report = snapshot.reports.nodes.find(node.name());
    if (report == snapshot.reports.nodes.end() ||
        report->second->grpc_address() != node.grpc_address()) {
      names.insert(node.name());
    }
  }
  // One that is shutting down answers until its report is deleted.
  for (const auto& [name, report] : snapshot.reports.nodes) {
    if (cluster::FindNode(*snapshot.table, name) != nullptr &&
        !HasConfirmed(report->log(), snapshot.log->history(), takedown_position)) {
      names.insert(name);
    }
  }
  return {names.begin(), names.end()};
}

absl::Status MakeUnconfirmedTakedownError(std::span<const std::string> node_names) {
  return absl::AbortedError(fmt::format(
      "the change is saved, but these nodes have not confirmed it and may still return the items: "
      "{}; restart or reconnect them, or run `remove-node NAME` for one that has stopped "
      "permanently, and repeat the command",
      FormatNames(node_names)));
}

}  // namespace lockstep::controller

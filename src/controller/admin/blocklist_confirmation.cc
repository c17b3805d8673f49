#include "controller/admin/blocklist_confirmation.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "cluster/blocklist/blocklist.h"
#include "common/units.h"
#include "controller/core/membership.h"
#include "index/columns/string_ids.h"

namespace lockstep::controller {
namespace {

// Outlasts the lease of a router that has stopped.
constexpr Duration kConfirmationTimeout = std::chrono::seconds(15);
// For routers without a lease. It covers the delay of the nodes' reports.
constexpr Duration kProbeInterval = std::chrono::seconds(1);
constexpr int kProbeRoundCount = 4;

using AddressesByName = std::map<std::string, std::string>;

std::string FormatKeys(const AddressesByName& processes) {
  const auto names = processes | std::views::keys;
  return FormatNames(std::vector<std::string>(names.begin(), names.end()));
}

// From 2^63 on, an integer is not the id of its decimal string, so only routers match the two.
bool AddsStringIds(const v1::UpdateBlocklistRequest& request, const internal::RoutingTable& table) {
  const auto has_string_ids = [](const internal::VersionEntry* version) {
    return version->columns().id_type() == v1::ID_TYPE_STRING;
  };
  return !request.added_string_ids().empty() ||
         (std::ranges::any_of(request.added_ids(), index::IsHashedId) &&
          std::ranges::any_of(cluster::ListVersions(table), has_string_ids));
}

// The processes that have not confirmed a blocklist, as of the last snapshot. Not thread-safe.
class Confirmations {
 public:
  Confirmations(const Snapshot& first, const v1::UpdateBlocklistRequest& request)
      : table_number_(first.table->number()),
        has_string_ids_(AddsStringIds(request, *first.table)) {
    for (const internal::KnownRouter& router : first.table->controller().routers()) {
      routers_[router.name()] = router.grpc_address();
    }
    for (const auto& [name, report] : first.reports.routers)
      routers_[name] = report->grpc_address();
    for (const internal::NodeEntry& node : first.table->nodes()) {
      nodes_[node.name()] = node.grpc_address();
    }
  }

  void RecordSnapshot(const Snapshot& snapshot) {
    accepted_digests_.insert(cluster::GetBlocklistDigest(*snapshot.table));
    waiting_routers_.clear();
    for (const auto& [name, report] : snapshot.reports.routers) {
      if (report->table_number() >= table_number_ &&
          accepted_digests_.contains(report->blocklist_digest())) {
        routers_.erase(name);
      } else {
        waiting_routers_[name] = report->grpc_address();
      }
    }
    for (const auto& [name, report] : snapshot.reports.nodes) {
      if (report->table_number() >= table_number_ &&
          accepted_digests_.contains(report->blocklist_digest())) {
        nodes_.erase(name);
      }
    }
  }

  // A process that is stopped reads the current table when it starts. Each probe may take a second,
  // so those of a kind end at the first process that may be running.
  void RemoveStoppedProcesses(const StoppedProcessProbe& is_stopped) {
    for (AddressesByName* processes : {&routers_, &nodes_}) {
      while (!IsItemUnreachable() && !processes->empty() &&
             is_stopped(processes->begin()->second)) {
        processes->erase(processes->begin());
      }
    }
  }

  // Those that hold a lease.
  const AddressesByName& GetWaitingRouters() const { return waiting_routers_; }

  bool HaveLiveNodesConfirmed(const Snapshot& snapshot) const {
    return std::ranges::none_of(snapshot.reports.nodes | std::views::keys,
                                [&](const std::string& name) { return nodes_.contains(name); });
  }

  // A router gets its hits from nodes, which omit the blocked integer ids but not the string ids.
  bool IsItemUnreachable() const {
    return routers_.empty() || (nodes_.empty() && !has_string_ids_);
  }

  std::string DescribeUnconfirmed() const {
    return fmt::format("routers {}{}{}", FormatKeys(routers_), nodes_.empty() ? "" : " and nodes ",
                       FormatKeys(nodes_));
  }

 private:
  const uint64_t table_number_;
  const bool has_string_ids_;
  std::set<std::string> accepted_digests_;
  AddressesByName routers_;
  AddressesByName nodes_;
  AddressesByName waiting_routers_;
};

absl::Status WaitForRoutersWithoutLease(Leader& leader, Confirmations& confirmations,
                                        const StoppedProcessProbe& is_stopped) {
  // A router that was shut down is unknown, but may have restarted without etcd. So the nodes get
  // one interval even if every known router has confirmed.
  const auto is_unreachable = [&](const LeaderState& state) {
    confirmations.RecordSnapshot(state.snapshot);
    return confirmations.IsItemUnreachable() &&
           confirmations.HaveLiveNodesConfirmed(state.snapshot);
  };
  for (int round = 0; round < kProbeRoundCount; ++round) {
    confirmations.RemoveStoppedProcesses(is_stopped);
    LOCKSTEP_RETURN_IF_ERROR(leader.WaitForState(kProbeInterval, is_unreachable).status());
    if (confirmations.IsItemUnreachable()) return absl::OkStatus();
  }
  return absl::AbortedError(fmt::format(
      "the change is saved, and every router with a lease applies it, but {} have not confirmed it "
      "and may still return the items; reconnect or stop them, or run `remove-node NAME` for one "
      "whose host is gone, and repeat the command",
      confirmations.DescribeUnconfirmed()));
}

}  // namespace

absl::StatusOr<v1::UpdateBlocklistResponse> WaitForBlocklistConfirmation(
    Leader& leader, const v1::UpdateBlocklistRequest& request,
    const StoppedProcessProbe& is_stopped) {
  // A router that is missing from a snapshot after the write registers only with the new list.
  LOCKSTEP_RETURN_IF_ERROR(leader.RunStep());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer first, leader.GetState());
  Confirmations confirmations(first->snapshot, request);
  const auto is_confirmed = [&](const LeaderState& state) {
    confirmations.RecordSnapshot(state.snapshot);
    return confirmations.GetWaitingRouters().empty();
  };
  LOCKSTEP_RETURN_IF_ERROR(leader.WaitForState(kConfirmationTimeout, is_confirmed).status());
  if (!confirmations.GetWaitingRouters().empty()) {
    return absl::AbortedError(fmt::format(
        "the change is saved, but these routers have not applied it within {}: {}; see their logs, "
        "and repeat the command to wait again",
        FormatDuration(kConfirmationTimeout), FormatKeys(confirmations.GetWaitingRouters())));
  }
  if (!request.added_ids().empty() || !request.added_string_ids().empty()) {
    LOCKSTEP_RETURN_IF_ERROR(WaitForRoutersWithoutLease(leader, confirmations, is_stopped));
  }
  v1::UpdateBlocklistResponse response;
  response.set_blocked_id_count(cluster::CountBlockedItems(*first->snapshot.table));
  return response;
}

}  // namespace lockstep::controller

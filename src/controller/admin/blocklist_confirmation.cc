#include "controller/admin/blocklist_confirmation.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "cluster/blocklist.h"
#include "common/units.h"
#include "controller/core/membership.h"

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

// The processes that have not confirmed a blocklist, as of the last snapshot. Not thread-safe.
class Confirmations {
 public:
  explicit Confirmations(const Snapshot& first) : table_number_(first.table->number()) {
    for (const internal::KnownRouter& router : first.table->controller().routers()) {
      routers_[router.name()] = router.grpc_address();
    }
    for (const auto& [name, report] : first.reports.routers)
      routers_[name] = report->grpc_address();
    for (const internal::NodeEntry& node : first.table->nodes()) {
      nodes_[node.name()] = node.grpc_address();
    }
    const internal::BlocklistDelta& delta = first.table->blocklist_delta();
    has_string_ids_ = delta.has_string_blob() || !delta.added_string_ids().empty();
  }

  void RecordSnapshot(const Snapshot& snapshot) {
    accepted_digests_.insert(cluster::GetBlocklistDigest(*snapshot.table));
    waiting_routers_.clear();
    for (const auto& [name, report] : snapshot.reports.routers) {
      if (report->table_number() >= table_number_ &&
          (accepted_digests_.contains(report->blocklist_digest()) ||
           cluster::AppliesBlocklist(*report, *snapshot.table))) {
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
  bool has_string_ids_ = false;
  std::set<std::string> accepted_digests_;
  AddressesByName routers_;
  AddressesByName nodes_;
  AddressesByName waiting_routers_;
};

absl::Status WaitForRoutersWithoutLease(Leader& leader, Confirmations& confirmations,
                                        const StoppedProcessProbe& is_stopped) {
  const auto is_unreachable = [&](const LeaderState& state) {
    confirmations.RecordSnapshot(state.snapshot);
    return confirmations.IsItemUnreachable();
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
    Leader& leader, bool adds_ids, const StoppedProcessProbe& is_stopped) {
  // A router that is missing from a snapshot after the write registers only with the new list.
  LOCKSTEP_RETURN_IF_ERROR(leader.RunStep());
  LOCKSTEP_ASSIGN_OR_RETURN(const LeaderStatePointer first, leader.GetState());
  Confirmations confirmations(first->snapshot);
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
  if (adds_ids) {
    LOCKSTEP_RETURN_IF_ERROR(WaitForRoutersWithoutLease(leader, confirmations, is_stopped));
  }
  v1::UpdateBlocklistResponse response;
  response.set_blocked_id_count(cluster::CountBlockedItems(*first->snapshot.table));
  return response;
}

}  // namespace lockstep::controller

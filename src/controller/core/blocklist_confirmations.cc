#include "controller/core/blocklist_confirmations.h"

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "cluster/blocklist/blocklist.h"
#include "controller/core/known_routers.h"
#include "controller/core/membership.h"
#include "index/columns/string_ids.h"

namespace lockstep::controller {
namespace {

// From 2^63 on, an integer is not the 64-bit id of its decimal string.
bool AddsStringIds(const v1::UpdateBlocklistRequest& request) {
  return !request.added_string_ids().empty() ||
         std::ranges::any_of(request.added_ids(), index::IsHashedId);
}

// Returns whether `request` names an id only as a string and a version has it as an integer, or the
// reverse.
bool NeedsIdConversion(const v1::UpdateBlocklistRequest& request,
                       const internal::RoutingTable& table) {
  const absl::flat_hash_set<uint64_t> ids(request.added_ids().begin(), request.added_ids().end());
  absl::flat_hash_set<uint64_t> parsed_ids;
  for (const std::string& string_id : request.added_string_ids()) {
    if (const auto id = cluster::ParseDecimalId(string_id)) parsed_ids.insert(*id);
  }
  const auto lacks_integer = [&](uint64_t id) { return !ids.contains(id); };
  const auto lacks_string = [&](uint64_t id) {
    return index::IsHashedId(id) && !parsed_ids.contains(id);
  };
  return (HasVersion(table, false) && std::ranges::any_of(parsed_ids, lacks_integer)) ||
         (HasVersion(table, true) && std::ranges::any_of(ids, lacks_string));
}

}  // namespace

bool HasVersion(const internal::RoutingTable& table, bool has_string_ids) {
  return std::ranges::any_of(cluster::ListVersions(table), [&](const auto* version) {
    return (version->columns().id_type() == v1::ID_TYPE_STRING) == has_string_ids;
  });
}

BlocklistConfirmations::BlocklistConfirmations(const Snapshot& first,
                                               const v1::UpdateBlocklistRequest& request)
    : table_number_(first.table->number()),
      adds_ids_(!request.added_ids().empty() || !request.added_string_ids().empty()),
      adds_string_ids_(AddsStringIds(request) && HasVersion(*first.table, true)),
      needs_id_conversion_(NeedsIdConversion(request, *first.table)) {
  // The table of a large cluster may lag behind the reports.
  for (const auto& [name, report] : first.reports.routers) {
    routers_.push_back(MakeKnownRouter(name, *report, first.table->controller()));
  }
  for (const internal::KnownRouter& router : first.table->controller().routers()) {
    const auto is_same = [&](const auto& report) { return IsSameRouter(router, *report); };
    if (std::ranges::none_of(first.reports.routers | std::views::values, is_same)) {
      routers_.push_back(router);
    }
  }
  for (const internal::NodeEntry& node : first.table->nodes()) {
    nodes_[node.name()] = node.query_address();
  }
  RecordSnapshot(first);
}

void BlocklistConfirmations::RecordSnapshot(const Snapshot& snapshot) {
  accepted_digests_[snapshot.table->controller().blocklist_sequence()] =
      cluster::GetBlocklistDigest(*snapshot.table);
  waiting_routers_.clear();
  for (const auto& [name, report] : snapshot.reports.routers) {
    if (HasConfirmed(*report)) {
      std::erase_if(routers_, [&](const auto& router) { return IsSameRouter(router, *report); });
      confirmed_addresses_.insert(report->peer_address());
    } else {
      waiting_routers_.push_back(name);
    }
  }
  // Only a router that reports a sequence number stops answering for another cluster.
  for (const auto& [name, report] : snapshot.reports.foreign_routers) {
    if (adds_ids_ && !report->has_blocklist_sequence()) waiting_routers_.push_back(name);
  }
  unconfirmed_addresses_.clear();
  for (const auto& [name, report] : snapshot.reports.nodes) {
    for (const std::string& address : report->router_addresses()) {
      if (!confirmed_addresses_.contains(address)) unconfirmed_addresses_.insert(address);
    }
    const auto node = nodes_.find(name);
    if (node != nodes_.end() && node->second == report->query_address() && HasConfirmed(*report)) {
      nodes_.erase(node);
    }
  }
}

bool BlocklistConfirmations::HasConfirmed(const internal::RouterReport& report) const {
  if (report.has_blocklist_sequence()) {
    return IsAcceptedList(report.blocklist_sequence(), report.blocklist_digest());
  }
  // Release 0.1.0.
  if (report.max_format_version() == 0) return false;
  // Such a router matches ids only in the form of their entry, and its calls keep their list.
  return !needs_id_conversion_ && report.drained_table_number() >= table_number_ &&
         std::ranges::count(accepted_digests_ | std::views::values, report.blocklist_digest()) > 0;
}

// A node that omits the sequence number drops its whole list during a later removal.
bool BlocklistConfirmations::HasConfirmed(const internal::NodeReport& report) const {
  return report.has_blocklist_sequence() &&
         IsAcceptedList(report.blocklist_sequence(), report.blocklist_digest());
}

// After a restore, a process may hold another list under the same or a higher sequence number.
bool BlocklistConfirmations::IsAcceptedList(uint64_t sequence, const std::string& digest) const {
  const auto accepted = accepted_digests_.find(sequence);
  return accepted != accepted_digests_.end() && accepted->second == digest;
}

bool BlocklistConfirmations::IsCoveredByNodes(const internal::KnownRouter& router) const {
  return !router.may_use_replaced_node() && (router.reads_blocked_ids() || !adds_string_ids_);
}

bool BlocklistConfirmations::IsComplete() const {
  const auto is_covered = [&](const auto& router) { return IsCoveredByNodes(router); };
  return waiting_routers_.empty() &&
         (!ReliesOnNodes() || (nodes_.empty() && std::ranges::all_of(routers_, is_covered)));
}

bool BlocklistConfirmations::AwaitsLiveNodes(const Snapshot& snapshot) const {
  return adds_ids_ && std::ranges::any_of(snapshot.reports.nodes, [&](const auto& entry) {
           return nodes_.contains(entry.first);
         });
}

std::string BlocklistConfirmations::DescribeUnconfirmed() const {
  if (!waiting_routers_.empty()) {
    return fmt::format(
        "the change is saved, but these routers have not applied it: {}; see their logs, upgrade "
        "those of an earlier release, and repeat the command to wait again",
        FormatNames(waiting_routers_));
  }
  std::vector<std::string> router_names;
  for (const internal::KnownRouter& router : routers_) {
    if (!nodes_.empty() || !IsCoveredByNodes(router)) router_names.push_back(router.name());
  }
  // KnownRouter has no peer address, so these may be the same routers.
  const bool names_addresses = router_names.empty();
  if (names_addresses) {
    for (const std::string& address : unconfirmed_addresses_) {
      router_names.push_back("with the peer address " + address);
    }
  }
  const auto node_names = nodes_ | std::views::keys;
  return fmt::format(
      "the change is saved, and every router with a lease applies it, but routers {}{}{} have not "
      "confirmed it and may still return the items; restart or reconnect them, or run `remove-node "
      "NAME` for one that has stopped for good, and repeat the command{}",
      FormatNames(router_names), nodes_.empty() ? "" : " and nodes ",
      FormatNames(std::vector<std::string>(node_names.begin(), node_names.end())),
      names_addresses ? "; a removed router counts until it has been silent for about 30 s" : "");
}

}  // namespace lockstep::controller

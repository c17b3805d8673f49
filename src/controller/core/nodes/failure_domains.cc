#include "controller/core/nodes/failure_domains.h"

#include <algorithm>
#include <set>

#include "absl/container/flat_hash_map.h"

namespace lockstep::controller {
namespace {

// "default" is what a node reports without --zone.
bool HasZone(const internal::NodeEntry& node) {
  return !node.zone().empty() && node.zone() != "default";
}

std::string_view GetHost(const internal::NodeEntry& node) {
  return std::string_view(node.query_address()).substr(0, node.query_address().rfind(':'));
}

}  // namespace

std::vector<FailureDomain> ListFailureDomains(const internal::RoutingTable& table,
                                              uint32_t min_replicas) {
  absl::flat_hash_map<std::string_view, std::string_view> zones_by_host;
  std::set<std::string_view> zones;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (!HasZone(node)) continue;
    zones_by_host.emplace(GetHost(node), node.zone());
    zones.insert(node.zone());
  }
  std::vector<FailureDomain> domains;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (HasZone(node)) {
      domains.push_back({.name = "zone " + node.zone()});
    } else if (const auto zone = zones_by_host.find(GetHost(node)); zone != zones_by_host.end()) {
      domains.push_back({.name = "zone " + std::string(zone->second)});
    } else {
      domains.push_back({.name = "host " + std::string(GetHost(node)),
                         .is_host = true,
                         .is_excluded = node.assignments().empty() &&
                                        zones.size() >= std::max(2U, min_replicas)});
    }
  }
  return domains;
}

}  // namespace lockstep::controller

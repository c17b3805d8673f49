#include "controller/leader/peer_tables.h"

#include <algorithm>
#include <random>

#include "controller/core/core.h"

namespace lockstep::controller {
namespace {

// A sample suffices, because ListPeersAhead finds any other process whose report has a newer table.
constexpr size_t kMaxPeersPerRole = 12;

}  // namespace

std::vector<std::string> SamplePeers(const internal::RoutingTable& table, const Reports& reports,
                                     uint64_t seed) {
  std::vector<std::string> routers;
  routers.reserve(reports.routers.size());
  for (const auto& [name, report] : reports.routers) routers.push_back(report->peer_address());
  std::vector<std::string> nodes;
  nodes.reserve(reports.nodes.size());
  for (const auto& [name, report] : reports.nodes) nodes.push_back(report->grpc_address());
  for (const internal::NodeEntry& node : table.nodes()) {
    if (!reports.nodes.contains(node.name())) nodes.push_back(node.grpc_address());
  }
  std::vector<std::string> sample;
  std::mt19937_64 random(seed);
  for (const std::vector<std::string>* addresses : {&routers, &nodes}) {
    std::ranges::sample(*addresses, std::back_inserter(sample), kMaxPeersPerRole, random);
  }
  return sample;
}

std::vector<std::string> ListPeersAhead(const internal::RoutingTable& table,
                                        const Reports& reports) {
  std::multimap<uint64_t, std::string, std::greater<>> peers;
  const auto add_if_ahead = [&](const auto& report, const std::string& address) {
    if (IsAheadOfTable(table, report.cluster_id(), report.table_number())) {
      peers.emplace(report.table_number(), address);
    }
  };
  for (const auto& [name, report] : reports.routers) add_if_ahead(*report, report->peer_address());
  for (const auto& [name, report] : reports.nodes) add_if_ahead(*report, report->grpc_address());
  std::vector<std::string> addresses;
  for (const auto& [number, address] : peers) {
    if (addresses.size() < kMaxPeersPerRole) addresses.push_back(address);
  }
  return addresses;
}

internal::RoutingTable FetchNewestTable(const internal::RoutingTable& table,
                                        const std::vector<std::string>& addresses,
                                        cluster::Coordinator& coordinator) {
  std::vector<absl::StatusOr<internal::RoutingTable>> tables(addresses.size());
  std::vector<std::unique_ptr<Task>> fetches;
  fetches.reserve(addresses.size());
  for (size_t index = 0; index < addresses.size(); ++index) {
    fetches.push_back(
        coordinator.GetScheduler().StartTask("peer-table", [&, index](const std::stop_token&) {
          tables[index] = coordinator.FetchPeerTable(addresses[index]);
        }));
  }
  fetches.clear();
  internal::RoutingTable newest;
  for (absl::StatusOr<internal::RoutingTable>& found : tables) {
    if (found.ok() && found->number() > newest.number() &&
        IsAheadOfTable(table, found->cluster_id(), found->number())) {
      newest = *std::move(found);
    }
  }
  return newest;
}

}  // namespace lockstep::controller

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
    if (!reports.nodes.contains(node.name()) && !node.grpc_address().empty())
      nodes.push_back(node.grpc_address());
  }
  std::vector<std::string> sample;
  std::mt19937_64 random(seed);
  for (const std::vector<std::string>* addresses : {&routers, &nodes}) {
    std::ranges::sample(*addresses, std::back_inserter(sample), kMaxPeersPerRole, random);
  }
  return sample;
}

std::map<std::string, std::string> ListPeersAhead(const internal::RoutingTable& table,
                                                  const Reports& reports) {
  std::map<std::string, std::string> addresses;
  const auto is_ahead = [&](const auto& report) {
    return IsAheadOfTable(table, report->cluster_id(), report->table_number());
  };
  for (const auto& [name, report] : reports.routers) {
    if (is_ahead(report)) addresses[name] = report->peer_address();
  }
  for (const auto& [name, report] : reports.nodes) {
    if (is_ahead(report)) addresses[name] = report->grpc_address();
  }
  return addresses;
}

std::map<std::string, internal::RoutingTable> FetchPeerTables(
    const std::vector<std::string>& addresses, cluster::Coordinator& coordinator) {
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
  std::map<std::string, internal::RoutingTable> answers;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (tables[index].ok()) answers[addresses[index]] = *std::move(tables[index]);
  }
  return answers;
}

}  // namespace lockstep::controller

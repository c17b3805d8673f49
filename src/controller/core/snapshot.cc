#include "controller/core/snapshot.h"

#include <algorithm>

namespace lockstep::controller {

Reports SelectValidReports(Reports reports, const internal::RoutingTable& table) {
  const auto is_foreign = [&](const auto& entry) {
    return !entry.second->cluster_id().empty() && entry.second->cluster_id() != table.cluster_id();
  };
  std::ranges::copy_if(
      reports.nodes, std::inserter(reports.foreign_nodes, reports.foreign_nodes.end()), is_foreign);
  std::ranges::copy_if(reports.routers,
                       std::inserter(reports.foreign_routers, reports.foreign_routers.end()),
                       is_foreign);
  std::erase_if(reports.nodes, [&](const auto& entry) {
    return is_foreign(entry) ||
           entry.second->table_number() < table.controller().adoption_table_number();
  });
  std::erase_if(reports.routers, is_foreign);
  return reports;
}

const internal::NodeReport* FindLiveReport(const Reports& reports, const std::string& node_name) {
  const auto position = reports.nodes.find(node_name);
  if (position == reports.nodes.end() || position->second->stopping()) return nullptr;
  return position->second.get();
}

const internal::ReplicaReport* FindReplicaReport(const internal::NodeReport& report,
                                                 const internal::Assignment& assignment) {
  if (report.table_number() < assignment.table_number()) return nullptr;
  const auto& replicas = report.replicas();
  const std::string& digest = assignment.segment_digest();
  // A node lists all its assigned replicas in ascending order, so the linear search is rare.
  auto position =
      std::ranges::lower_bound(replicas, digest, {}, &internal::ReplicaReport::segment_digest);
  if (position == replicas.end() || position->segment_digest() != digest)
    position = std::ranges::find(replicas, digest, &internal::ReplicaReport::segment_digest);
  return position == replicas.end() ? nullptr : &*position;
}

}  // namespace lockstep::controller

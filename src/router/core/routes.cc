#include "router/core/routes.h"

#include <algorithm>
#include <numeric>

namespace lockstep::router {
namespace {

NodeRoute BuildNodeRoute(const internal::NodeEntry& entry, const NodeRoute* old_route,
                         TimePoint new_slow_start_end) {
  NodeRoute route{entry.name(), entry.query_address(), entry.grpc_address(), entry.suspect()};
  route.zone = entry.zone();
  for (const internal::Assignment& assignment : entry.assignments()) {
    if (!assignment.routable()) continue;
    const std::string& digest = assignment.segment_digest();
    if (assignment.is_auxiliary()) route.auxiliary_digests.insert(digest);
    const bool is_known = old_route != nullptr && old_route->slow_start_ends.contains(digest);
    route.slow_start_ends[digest] =
        is_known ? old_route->slow_start_ends.at(digest) : new_slow_start_end;
  }
  return route;
}

std::vector<NodeRoute> BuildNodeRoutes(const internal::RoutingTable& table,
                                       const Routes* predecessor, TimePoint now) {
  std::vector<NodeRoute> nodes;
  std::map<std::string, size_t> indexes;
  std::vector<size_t> free_indexes;
  if (predecessor != nullptr) {
    for (const NodeRoute& node : predecessor->nodes) {
      if (node.query_address.empty() && cluster::FindNode(table, node.name) == nullptr) {
        free_indexes.push_back(nodes.size());
      }
      indexes[node.name] = nodes.size();
      nodes.push_back({.name = node.name});
    }
  }
  // The replicas in a router's first table were serving before the router started.
  const TimePoint slow_start_end = predecessor != nullptr ? now + kSlowStartDuration : now;
  for (const internal::NodeEntry& entry : table.nodes()) {
    if (const auto known = indexes.find(entry.name()); known != indexes.end()) {
      nodes[known->second] =
          BuildNodeRoute(entry, &predecessor->nodes[known->second], slow_start_end);
    } else if (free_indexes.empty() || FindNodeByAddress(*predecessor, entry.query_address())) {
      // Of two nodes with one address, FindNodeByAddress must return the newer.
      nodes.push_back(BuildNodeRoute(entry, nullptr, slow_start_end));
    } else {
      nodes[free_indexes.back()] = BuildNodeRoute(entry, nullptr, slow_start_end);
      free_indexes.pop_back();
    }
  }
  return nodes;
}

VersionRoutes BuildVersionRoutes(const internal::VersionEntry& entry,
                                 const std::vector<NodeRoute>& nodes,
                                 const PreparedVersions& prepared_versions, TimePoint now) {
  VersionRoutes version{.entry = &entry};
  version.replicas.resize(entry.segments_size());
  version.nodes.resize(nodes.size());
  if (const auto found = prepared_versions.find(entry.manifest().digest());
      found != prepared_versions.end() &&
      found->second->row_counts.size() == version.replicas.size()) {
    version.prepared = found->second;
    version.row_count =
        std::reduce(found->second->row_counts.begin(), found->second->row_counts.end());
  }

  std::map<std::string_view, uint32_t> shards_by_digest;
  for (int shard = 0; shard < entry.segments_size(); ++shard) {
    shards_by_digest[entry.segments(shard).digest()] = shard;
  }
  std::map<std::string_view, size_t> zone_indexes;
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    NodeShards& held = version.nodes[node];
    held.zone_index = zone_indexes.emplace(nodes[node].zone, zone_indexes.size()).first->second;
    Duration remaining_sum{};
    for (const auto& [digest, slow_start_end] : nodes[node].slow_start_ends) {
      const auto shard = shards_by_digest.find(digest);
      if (shard == shards_by_digest.end()) continue;
      held.shards.push_back(shard->second);
      version.replicas[shard->second].push_back(node);
      if (nodes[node].auxiliary_digests.contains(digest)) {
        held.auxiliary_shards.push_back(shard->second);
        continue;
      }
      held.regular_shards.push_back(shard->second);
      remaining_sum += std::max(slow_start_end, now) - now;
    }
    std::ranges::sort(held.shards);
    std::ranges::sort(held.regular_shards);
    std::ranges::sort(held.auxiliary_shards);
    version.max_shard_count = std::max(version.max_shard_count, held.regular_shards.size());
    held.slow_start_end =
        now + remaining_sum / std::max<int64_t>(1, std::ssize(held.regular_shards));
  }
  return version;
}

void DescribeVersion(const internal::VersionEntry& entry, v1::VersionInfo& info) {
  info.set_version(entry.name());
  info.set_space(entry.space());
  info.set_dimension(entry.dimension());
  if (entry.columns().id_type() != v1::ID_TYPE_UNSIGNED)
    info.set_id_type(entry.columns().id_type());
}

// `info` is an EpochInfo or an AliasInfo.
void DescribeVersions(const cluster::Alias& alias, auto& info) {
  if (alias.HasActive()) DescribeVersion(alias.GetActive(), *info.mutable_active());
  if (alias.HasStaged()) DescribeVersion(alias.GetStaged(), *info.mutable_next());
  if (alias.HasPrevious()) DescribeVersion(alias.GetPrevious(), *info.mutable_previous());
}

}  // namespace

RoutesPointer BuildRoutes(cluster::TablePointer table, const PreparedVersions& prepared_versions,
                          cluster::BlocklistPointer blocklist, const Routes* predecessor,
                          TimePoint now) {
  auto routes = std::make_shared<Routes>();
  routes->nodes = BuildNodeRoutes(*table, predecessor, now);
  const auto add_versions = [&](const auto& entries, VersionRole role) {
    for (const internal::VersionEntry& entry : entries) {
      routes->versions.push_back(BuildVersionRoutes(
          entry, routes->nodes, blocklist ? prepared_versions : PreparedVersions(), now));
      routes->versions.back().role = role;
    }
  };
  add_versions(table->active_versions(), VersionRole::kActive);
  add_versions(table->previous_versions(), VersionRole::kPrevious);
  add_versions(table->staged_versions(), VersionRole::kStaged);
  routes->table = std::move(table);
  routes->blocklist = std::move(blocklist);
  return routes;
}

std::optional<NodeIndex> FindNodeByAddress(const Routes& routes, std::string_view query_address) {
  for (NodeIndex node = routes.nodes.size(); node-- > 0;) {
    if (routes.nodes[node].query_address == query_address) return node;
  }
  return std::nullopt;
}

v1::EpochInfo DescribeEpoch(const internal::RoutingTable& table) {
  v1::EpochInfo info;
  info.set_epoch(table.epoch());
  DescribeVersions(cluster::GetDefaultAlias(table), info);
  for (const cluster::Alias& alias : cluster::ListAliases(table)) {
    if (!alias.HasVersions()) continue;
    v1::AliasInfo& alias_info = *info.add_aliases();
    alias_info.set_alias(alias.GetName());
    DescribeVersions(alias, alias_info);
  }
  return info;
}

}  // namespace lockstep::router

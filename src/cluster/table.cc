#include "cluster/table.h"

#include <algorithm>

namespace lockstep::cluster {

absl::Status CheckClusterName(const internal::RoutingTable& table,
                              const std::string& cluster_name) {
  if (table.cluster_name().empty() || table.cluster_name() == cluster_name) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("etcd holds cluster {:?}, but --cluster-name is {:?}; each cluster needs its own "
                  "etcd",
                  table.cluster_name(), cluster_name));
}

bool SupersedesTable(const internal::RoutingTable& candidate,
                     const internal::RoutingTable& current) {
  if (candidate.number() == 0) return false;
  if (candidate.cluster_id() != current.cluster_id()) return current.number() == 0;
  return std::pair(candidate.epoch(), candidate.number()) >
         std::pair(current.epoch(), current.number());
}

std::vector<const internal::VersionEntry*> ListVersions(const internal::RoutingTable& table) {
  std::vector<const internal::VersionEntry*> versions = ListVersionsInUse(table);
  for (const internal::VersionEntry& version : table.staged_versions())
    versions.push_back(&version);
  return versions;
}

std::vector<const internal::VersionEntry*> ListVersionsInUse(const internal::RoutingTable& table) {
  std::vector<const internal::VersionEntry*> versions;
  for (const auto* entries : {&table.active_versions(), &table.previous_versions()}) {
    for (const internal::VersionEntry& version : *entries) versions.push_back(&version);
  }
  return versions;
}

std::vector<const internal::VersionEntry*> ListRetainedVersions(
    const internal::RoutingTable& table) {
  std::vector<const internal::VersionEntry*> versions = ListVersions(table);
  for (const internal::CachedVersion& target : table.controller().rollback_targets())
    versions.push_back(&target.version());
  return versions;
}

bool ContainsManifest(const google::protobuf::RepeatedPtrField<internal::VersionEntry>& versions,
                      const std::string& manifest_digest) {
  return std::ranges::any_of(versions, [&](const internal::VersionEntry& version) {
    return version.manifest().digest() == manifest_digest;
  });
}

Duration GetSpreadPeriod(const internal::RoutingTable& table) {
  constexpr int kSmallNodeCount = 16;
  constexpr Duration kPeriodPerNode = std::chrono::milliseconds(10);
  constexpr Duration kMaxPeriod = std::chrono::seconds(5);
  return std::clamp(kPeriodPerNode * (table.nodes_size() - kSmallNodeCount), Duration(),
                    kMaxPeriod);
}

int FindNodeIndex(const internal::RoutingTable& table, const std::string& name) {
  const auto node = std::find_if(table.nodes().begin(), table.nodes().end(),
                                 [&](const auto& entry) { return entry.name() == name; });
  return static_cast<int>(node - table.nodes().begin());
}

const internal::NodeEntry* FindNode(const internal::RoutingTable& table, const std::string& name) {
  const int index = FindNodeIndex(table, name);
  return index == table.nodes_size() ? nullptr : &table.nodes(index);
}

}  // namespace lockstep::cluster

#include "node/core/prefetch_plan.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "absl/container/flat_hash_map.h"

namespace lockstep::node {
namespace {

// Two of three replicas saturate when about 40% of the threads are busy with three.
constexpr double kMinShortageLoad = 0.3;
constexpr int kRecentHourCount = 2;

// By segment digest.
using CountMap = absl::flat_hash_map<std::string_view, uint32_t>;

CountMap CountRoutableReplicas(const internal::RoutingTable& table) {
  CountMap counts;
  for (const internal::NodeEntry& node : table.nodes()) {
    for (const internal::Assignment& assignment : node.assignments()) {
      counts[assignment.segment_digest()] +=
          assignment.routable() && !assignment.draining() && !assignment.is_auxiliary();
    }
  }
  return counts;
}

// Returns the nodes that hold each shard of `node` in one of the two versions, `node` included.
std::vector<const internal::NodeEntry*> ListMirrors(const internal::RoutingTable& table,
                                                    const internal::NodeEntry& node,
                                                    const internal::VersionEntry& outgoing,
                                                    const internal::VersionEntry& incoming) {
  CountMap shards_by_digest;
  for (int shard = 0; shard < outgoing.segments_size(); ++shard) {
    shards_by_digest[outgoing.segments(shard).digest()] = shard;
    shards_by_digest[incoming.segments(shard).digest()] = shard;
  }
  const auto list_shards = [&](const internal::NodeEntry& holder) {
    std::set<uint32_t> shards;
    for (const internal::Assignment& assignment : holder.assignments()) {
      const auto shard = shards_by_digest.find(assignment.segment_digest());
      if (shard != shards_by_digest.end() && !assignment.is_auxiliary())
        shards.insert(shard->second);
    }
    return shards;
  };
  const std::set<uint32_t> shards = list_shards(node);
  std::vector<const internal::NodeEntry*> mirrors;
  for (const internal::NodeEntry& other : table.nodes()) {
    if (std::ranges::includes(list_shards(other), shards)) mirrors.push_back(&other);
  }
  return mirrors;
}

void AppendPrefetches(const internal::RoutingTable& table, const internal::NodeEntry& node,
                      const internal::VersionEntry& outgoing,
                      const internal::VersionEntry& incoming, uint64_t free_bytes,
                      std::vector<Prefetch>& prefetches) {
  if (outgoing.segments_size() != incoming.segments_size()) return;
  CountMap routable_counts = CountRoutableReplicas(table);
  const AssignmentMap assignments = IndexAssignments(node);
  const auto has_regular_replica = [&](const std::string& digest) {
    const auto found = assignments.find(digest);
    return found != assignments.end() && !found->second->is_auxiliary();
  };
  bool is_canary_warm = false;
  std::vector<int> shards;
  uint64_t size_bytes = 0;
  for (int shard = 0; shard < incoming.segments_size(); ++shard) {
    const std::string& old_digest = outgoing.segments(shard).digest();
    const std::string& digest = incoming.segments(shard).digest();
    is_canary_warm |= digest != old_digest && routable_counts[digest] > 0;
    if (!has_regular_replica(old_digest) || assignments.contains(digest)) continue;
    shards.push_back(shard);
    size_bytes += cluster::GetIndexBytes(incoming.segments(shard));
  }
  if (!is_canary_warm || size_bytes <= free_bytes) return;
  std::vector<const internal::NodeEntry*> mirrors = ListMirrors(table, node, outgoing, incoming);
  if (mirrors.size() == 1) return;
  std::erase_if(mirrors, [&](const auto* mirror) { return mirror != &node && mirror->suspect(); });

  std::vector<std::string> peer_addresses;
  for (const internal::NodeEntry* mirror : mirrors) {
    if (mirror != &node) peer_addresses.push_back(mirror->grpc_address());
  }
  size_t turn = 0;
  for (int shard = 0; shard < incoming.segments_size(); ++shard) {
    turn += has_regular_replica(outgoing.segments(shard).digest());
    if (!std::ranges::binary_search(shards, shard)) continue;
    prefetches.push_back({.load = {.segment = incoming.segments(shard),
                                   .shard = static_cast<uint32_t>(shard),
                                   .version_name = incoming.name(),
                                   .manifest = incoming.manifest()},
                          .peer_addresses = peer_addresses,
                          .reads_store = mirrors[turn % mirrors.size()] == &node});
  }
}

}  // namespace

bool IsBelowReplicaCount(const internal::RoutingTable& table) {
  const uint32_t replica_count =
      std::min<uint32_t>(table.replica_count(),
                         std::ranges::count(table.nodes(), false, &internal::NodeEntry::draining));
  CountMap counts = CountRoutableReplicas(table);
  return std::ranges::any_of(table.active_versions(), [&](const internal::VersionEntry& version) {
    return std::ranges::any_of(version.segments(), [&](const internal::SegmentEntry& segment) {
      return counts[segment.digest()] < replica_count;
    });
  });
}

bool IsShortOfCapacity(const internal::RoutingTable& table, uint32_t thread_count) {
  const auto is_high = [&](const internal::HourlyPeak& peak) {
    return peak.busy_thread_count() > kMinShortageLoad * thread_count * table.nodes_size();
  };
  const auto& peaks = table.controller().hourly_peaks();
  return std::any_of(peaks.end() - std::min(peaks.size(), kRecentHourCount), peaks.end(),
                     is_high) &&
         IsBelowReplicaCount(table);
}

std::vector<Prefetch> ListPrefetches(const internal::RoutingTable& table,
                                     const std::string& node_name, uint64_t limit_bytes) {
  const internal::NodeEntry* node = cluster::FindNode(table, node_name);
  if (node == nullptr || node->draining()) return {};
  uint64_t free_bytes = limit_bytes;
  for (const LoadAction& load : ListCandidates(table, *node))
    free_bytes -= std::min(free_bytes, load.GetIndexBytes());
  std::vector<Prefetch> prefetches;
  for (const cluster::Alias& alias : cluster::ListAliases(table)) {
    if (alias.HasStaged()) {
      AppendPrefetches(table, *node, alias.GetActive(), alias.GetStaged(), free_bytes, prefetches);
    } else if (alias.HasPrevious()) {
      AppendPrefetches(table, *node, alias.GetPrevious(), alias.GetActive(), free_bytes,
                       prefetches);
    }
  }
  std::ranges::stable_partition(prefetches, &Prefetch::reads_store);
  return prefetches;
}

}  // namespace lockstep::node

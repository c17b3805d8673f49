#include "node/core/segment_sources.h"

#include <algorithm>
#include <utility>

#include "cluster/table.h"

namespace lockstep::node {
namespace {

// The limit applies to serving and to loading peers separately.
constexpr size_t kMaxPeerCount = 3;
// Longer than the usual difference between the times at which two nodes start one load.
constexpr Duration kDelayPerTurn = std::chrono::milliseconds(500);

void RotateNodes(std::vector<const internal::NodeEntry*>& nodes, uint64_t distance) {
  if (!nodes.empty()) std::ranges::rotate(nodes, nodes.begin() + (distance % nodes.size()));
}

// Appends the nodes that had the segment when `target` was replaced. Their disk caches keep it,
// although the planner may assign it to other nodes.
void AppendHolders(const internal::RoutingTable& table, const internal::CachedVersion& target,
                   const std::string& node_name, const std::string& segment_digest, uint32_t shard,
                   std::vector<std::string>& peer_addresses) {
  const auto& segments = target.version().segments();
  if (std::cmp_greater_equal(shard, segments.size()) ||
      segments[shard].digest() != segment_digest) {
    return;
  }
  for (const internal::NodeShards& holder : target.nodes()) {
    if (holder.node() == node_name || std::ranges::count(holder.shards(), shard) == 0) continue;
    const internal::NodeEntry* node = cluster::FindNode(table, holder.node());
    if (node != nullptr && !node->suspect() &&
        std::ranges::count(peer_addresses, node->grpc_address()) == 0) {
      peer_addresses.push_back(node->grpc_address());
    }
  }
}

}  // namespace

SegmentSources ChooseSegmentSources(const internal::RoutingTable& table,
                                    const std::string& node_name, const std::string& segment_digest,
                                    uint32_t shard, uint64_t seed) {
  std::vector<const internal::NodeEntry*> serving;
  std::vector<const internal::NodeEntry*> loading;
  for (const internal::NodeEntry& node : table.nodes()) {
    const auto assignment = std::ranges::find(node.assignments(), segment_digest,
                                              &internal::Assignment::segment_digest);
    if (assignment == node.assignments().end() || assignment->draining()) continue;
    if (node.name() == node_name) {
      loading.push_back(&node);
    } else if (!node.suspect()) {
      (assignment->routable() ? serving : loading).push_back(&node);
    }
  }
  RotateNodes(serving, seed);
  RotateNodes(loading, shard);

  SegmentSources sources{.serving_peer_count = std::min(serving.size(), kMaxPeerCount)};
  if (const auto own = std::ranges::find(loading, node_name, &internal::NodeEntry::name);
      own != loading.end()) {
    const size_t turn = std::min<size_t>(own - loading.begin(), kMaxPeerCount);
    if (serving.empty()) sources.store_delay = turn * kDelayPerTurn;
    loading.erase(own);
  }
  for (const auto* nodes : {&serving, &loading}) {
    for (size_t index = 0; index < std::min(nodes->size(), kMaxPeerCount); ++index) {
      sources.peer_addresses.push_back((*nodes)[index]->grpc_address());
    }
  }
  for (const internal::CachedVersion& target : table.controller().rollback_targets())
    AppendHolders(table, target, node_name, segment_digest, shard, sources.peer_addresses);
  return sources;
}

}  // namespace lockstep::node

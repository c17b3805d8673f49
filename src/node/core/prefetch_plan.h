// What a node does to shorten the time that a rationed rollout spends below the replica count. See
// journal/rollout-prefetch.md. No I/O.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "node/core/assigned_segments.h"

namespace lockstep::node {

// Returns whether a shard of an active version has fewer routable replicas than the replica count.
// Those of a suspect node count, because no load replaces them yet.
bool IsBelowReplicaCount(const internal::RoutingTable& table);

// Returns whether the cluster is below its replica count, and its recent load is so high that the
// remaining replicas may not carry it. All nodes are assumed to have `thread_count` threads.
bool IsShortOfCapacity(const internal::RoutingTable& table, uint32_t thread_count);

// A segment to copy into the disk cache.
struct Prefetch {
  LoadAction load;
  // Of the nodes that hold the same shards.
  std::vector<std::string> peer_addresses;
  // Whether this node, and none of those, is the first to read the segment from the store.
  bool reads_store = false;
};

// Returns the segments that later waves are expected to assign to the node: those of the incoming
// version for the shards that it holds of the outgoing one. Those that read the store come first.
// An alias has none before its canary is warm, if both versions fit in `limit_bytes`, or if no
// other node holds all of these shards, since only mirrors keep their shards across versions.
std::vector<Prefetch> ListPrefetches(const internal::RoutingTable& table,
                                     const std::string& node_name, uint64_t limit_bytes);

}  // namespace lockstep::node

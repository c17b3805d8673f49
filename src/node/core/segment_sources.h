#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/time.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::node {

// Where a node gets a segment that is not in its disk cache. Of the nodes that load a segment in
// one wave, one reads the store and the others read from it.
struct SegmentSources {
  // PeerService addresses: nodes that serve the segment, then nodes that are loading it, and then
  // nodes whose disk caches keep it for a rollback.
  std::vector<std::string> peer_addresses;
  size_t serving_peer_count = 0;
  // How long to wait for a peer to start before the node reads the store itself. Zero for the node
  // whose turn it is, and if a peer serves the segment.
  Duration store_delay{};
};

// All nodes derive the same turns from one table, which rotate with `shard`. `seed` spreads the
// readers over the serving peers.
SegmentSources ChooseSegmentSources(const internal::RoutingTable& table,
                                    const std::string& node_name, const std::string& segment_digest,
                                    uint32_t shard, uint64_t seed = 0);

}  // namespace lockstep::node

#pragma once

#include <cstdint>

#include "cluster/cluster_identity.h"
#include "index/columns/string_ids.h"

namespace lockstep::cluster {

// Returns the identity that frames carry. It is 0 without an epoch, because such a process still
// adopts the table of any cluster.
inline uint64_t HashClusterIdentity(const internal::RoutingTable& table) {
  return table.epoch() == 0 ? 0 : index::HashStringId(GetClusterIdentity(table));
}

// 0, which the previous release also sends, matches every cluster.
inline bool AreDifferentClusters(uint64_t left_hash, uint64_t right_hash) {
  return left_hash != right_hash && left_hash != 0 && right_hash != 0;
}

}  // namespace lockstep::cluster

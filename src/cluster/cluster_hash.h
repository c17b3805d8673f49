#pragma once

#include <cstdint>

#include "index/columns/string_ids.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {

// Returns the identity that frames carry. It is 0 for a process that has no table yet.
inline uint64_t HashClusterIdentity(const internal::RoutingTable& table) {
  return table.number() == 0 ? 0 : index::HashStringId(table.cluster_id());
}

// 0 matches every cluster.
inline bool AreDifferentClusters(uint64_t left_hash, uint64_t right_hash) {
  return left_hash != right_hash && left_hash != 0 && right_hash != 0;
}

}  // namespace lockstep::cluster

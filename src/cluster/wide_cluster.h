#pragma once

#include <cstdint>

#include "store/store.h"

namespace lockstep::cluster {

// Returns whether a query for `shard_count` hashed shards would need more than 8 nodes, at three
// replicas, of the cluster that last activated a version of `store`. False if there is none, or if
// its table cannot be read.
bool ServesWideCluster(store::Store& store, uint32_t shard_count);

}  // namespace lockstep::cluster

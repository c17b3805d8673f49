// The query load of each shard of cells, from the routers' reports.

#pragma once

#include <span>

#include "controller/core/table_update.h"

namespace lockstep::controller {

// Updates ControllerState.shard_loads if the reported loads are precise and differ much from them.
void RecordShardLoads(TableUpdate& update);

// Returns the searches per query of the active version's shards; none if they are unknown.
std::span<const float> GetShardLoads(const internal::RoutingTable& table);

}  // namespace lockstep::controller

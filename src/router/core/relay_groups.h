#pragma once

#include "router/core/query.h"
#include "router/core/replica_chooser.h"

namespace lockstep::router {

// Joins the n groups of a first attempt's `choice` into about sqrt(n), each for one server that
// relays the search to the others. Returns false, and leaves `relay_choice` unchanged, if the query
// needs few nodes or cannot be relayed.
bool GroupForRelays(const Query& query, const ReplicaChoice& choice, ReplicaChoice& relay_choice);

}  // namespace lockstep::router

#pragma once

#include "common/status.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

// Sets the item, the exclusions, the filter and the selector of `query` from the request and the
// version of its task. Fails with INVALID_ARGUMENT if the request does not fit the version's id
// type or attributes.
absl::Status ApplyRequest(Query& query);

// For a lookup that found no item. Returns true if `item_id` can also be meant as a string id that
// spells the number; the query is then prepared to look that up.
bool PrepareStringLookup(Query& query);

// Passes the merged hits of a query with a selector to it. Returns true if the query needs another
// pass, for which it is then prepared.
bool PrepareNextPass(Query& query, std::span<const index::Hit> hits,
                     std::span<const uint32_t> missing_shards);

}  // namespace lockstep::router

// With string ids, a search answer has each item's hash in `ids`, and JSON prints it as text. Only
// the nodes can tell such a text from a string id of 19 or 20 digits.

#pragma once

#include <functional>

#include "common/status.h"
#include "common/time.h"
#include "lockstep/internal/table.pb.h"
#include "lockstep/v1/write.pb.h"
#include "router/core/calls/search_call.h"

namespace lockstep::router {

// Sets `has_integer_id`, which makes the leader refuse the change, in each change of `request` that
// is not a put, and whose id is the hash of an item in an active version of `table`.
// Blocks for a GetItems call through `submit_call` only if the ids are strings and such a change
// has a number from 2^63 on. If that call fails, the change stays unmarked.
void MarkIdHashes(const internal::RoutingTable& table,
                  const std::function<void(SearchCall)>& submit_call, TimePoint deadline,
                  const std::function<bool()>& is_cancelled, v1::WriteRequest& request);

}  // namespace lockstep::router

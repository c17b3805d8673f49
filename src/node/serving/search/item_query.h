// The node's side of GetItems. No I/O.

#pragma once

#include "lockstep/internal/frames.pb.h"
#include "node/serving/search/search_target.h"

namespace lockstep::node {

// These require a `target` whose code is OK. The others need a valid `query`, and the last
// can take milliseconds.
bool IsItemQueryValid(const SearchTarget& target, const internal::ItemQuery& query);
// Returns whether the answer would delay searches. Tags are stored per tag, so an item's tags take
// a scan of its segment's.
bool IsItemQueryCostly(const SearchTarget& target, const internal::ItemQuery& query);
internal::SubReply AnswerItemQuery(const SearchTarget& target, const internal::ItemQuery& query);

}  // namespace lockstep::node

// The node's side of GetItems. No I/O.

#pragma once

#include "lockstep/internal/frames.pb.h"
#include "node/serving/search/search_target.h"

namespace lockstep::node {

// These require a `target` whose code is OK. The second needs a valid `query`, and can take
// milliseconds.
bool IsItemQueryValid(const SearchTarget& target, const internal::ItemQuery& query);
internal::SubReply AnswerItemQuery(const SearchTarget& target, const internal::ItemQuery& query);

}  // namespace lockstep::node

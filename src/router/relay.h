// The second level of merging: a server searches a group of shards for another router.

#pragma once

#include "cluster/local_node.h"
#include "router/core/search_call.h"

namespace lockstep::router {

// `query` is a valid search of the version of `manifest`. `on_result` runs when the call finishes.
SearchCall MakeRelayCall(const internal::SubQuery& query, const internal::Manifest& manifest,
                         cluster::LocalNode::RelayCallback on_result, TimePoint now);

}  // namespace lockstep::router

// The work that a call causes, estimated from its request alone. See journal/client-isolation.md.

#pragma once

#include <algorithm>
#include <cstdint>

#include "lockstep/v1/search.pb.h"

namespace lockstep::router {

// A call of a higher cost is bulk work, which routers and nodes serve after ordinary calls.
inline constexpr int64_t kMaxOrdinaryCallCost = 16;

// An ordinary query costs 1. Each 500 hits, 500 excluded ids or 16 tags add 1.
inline int64_t EstimateRequestCost(const v1::SearchRequest& request) {
  const v1::TagFilter& filter = request.filter();
  return 1 + (int64_t{std::max(0, request.k())} + request.exclude_ids_size()) / 500 +
         (filter.all_of_size() + filter.any_of_size() + filter.none_of_size()) / 16;
}

inline bool IsBulkCall(const v1::BatchSearchRequest& batch) {
  int64_t cost = 0;
  for (const v1::SearchRequest& request : batch.requests()) {
    cost += EstimateRequestCost(request);
    if (cost > kMaxOrdinaryCallCost) return true;
  }
  return false;
}

}  // namespace lockstep::router

// The work that a call causes, estimated from its request alone. See journal/client-isolation.md.

#pragma once

#include <algorithm>
#include <cstdint>

#include "lockstep/v1/search.pb.h"

namespace lockstep::router {

// A call of a higher cost is bulk work, which routers and nodes serve after ordinary calls.
inline constexpr int64_t kMaxOrdinaryCallCost = 16;

inline int CountTags(const v1::TagFilter& filter) {
  int count = filter.all_of_size() + filter.any_of_size() + filter.none_of_size();
  for (const v1::TagGroup& group : filter.any_of_groups()) count += std::max(1, group.tags_size());
  return count;
}

// An ordinary query costs 1. Each 500 hits, 1,000 returned values, 500 excluded ids, 16 tags, 4
// ranges or 4 KiB of filter add 1. A group limit doubles the hits.
inline int64_t EstimateRequestCost(const v1::SearchRequest& request) {
  const int64_t k = std::max(0, request.k());
  const int64_t hit_count =
      (request.has_group_limit() ? 2 : 1) * k + k * request.return_attributes_size() / 2;
  return 1 + (hit_count + request.exclude_ids_size() + request.exclude_string_ids_size()) / 500 +
         CountTags(request.filter()) / 16 + request.filter().ranges_size() / 4 +
         (request.has_filter() ? static_cast<int64_t>(request.filter().ByteSizeLong() / 4096) : 0);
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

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

inline int CountValues(const v1::TagFilter& filter) {
  int count = 0;
  for (const v1::ValueCondition& condition : filter.values()) {
    count += condition.any_of_size() + condition.none_of_size();
  }
  return count;
}

// Returns the most vectors that a request has in one space, and at least 1. Only the first of an
// invalid number of vectors count.
inline int64_t CountSearchedVectors(const v1::SearchRequest& request) {
  constexpr int kMaxCountedVectors = 64;
  const auto begin = request.vectors().begin();
  const auto end = begin + std::min(request.vectors_size(), kMaxCountedVectors);
  int64_t count = 1;
  for (auto vector = begin; end - vector > count; ++vector) {
    count =
        std::max(count, std::ranges::count(vector, end, vector->space(), &v1::QueryVector::space));
  }
  return count;
}

// An ordinary query costs 1. Each 500 hits, 1,000 returned values, 500 excluded ids, 16 tags, 4
// conditions on attributes, 128 of their values or 4 KiB of filter add 1. A group limit doubles the
// hits, and several vectors multiply the sum.
inline int64_t EstimateRequestCost(const v1::SearchRequest& request) {
  const int64_t k = std::max(0, request.k());
  const int64_t hit_count =
      (request.has_group_limit() ? 2 : 1) * k + k * request.return_attributes_size() / 2;
  const int64_t vector_cost =
      1 + (hit_count + request.exclude_ids_size() + request.exclude_string_ids_size()) / 500 +
      CountTags(request.filter()) / 16 +
      (request.filter().ranges_size() + request.filter().values_size()) / 4 +
      CountValues(request.filter()) / 128 +
      (request.has_filter() ? static_cast<int64_t>(request.filter().ByteSizeLong() / 4096) : 0);
  return CountSearchedVectors(request) * vector_cost;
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

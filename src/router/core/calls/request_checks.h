// What a request must satisfy, and which version answers it.

#pragma once

#include <span>

#include "common/status.h"
#include "lockstep/v1/search.pb.h"
#include "router/core/routes.h"

namespace lockstep::router {

inline constexpr int kMaxSpaceCount = 8;
inline constexpr size_t kMaxSpaceNameBytes = 1024;
inline constexpr int kMaxExcludedIdCount = 100'000;
inline constexpr int kMaxFilterTagCount = 1024;
inline constexpr size_t kMaxTagBytes = 1024;
// Of a string id with the whitespace around it, and of an attribute's name. No version has a longer
// one.
inline constexpr size_t kMaxRequestStringBytes = 1024;
inline constexpr int kMaxRangeCount = 16;
inline constexpr int kMaxValueConditionCount = 16;
// Of all those conditions together.
inline constexpr int kMaxFilterValueCount = 10'000;
inline constexpr int kMaxReturnedAttributeCount = 16;
inline constexpr int kMaxBatchRequestCount = 10'000;
// The sum of k over a batch.
inline constexpr int64_t kMaxBatchHitCount = 4'000'000;
// Of the encoded string ids and attributes in the responses of a batch.
inline constexpr size_t kMaxBatchValueBytes = 60 << 20;

// These checks need no routing table. They fail with INVALID_ARGUMENT.
absl::Status ValidateRequest(const v1::SearchRequest& request);
absl::Status ValidateBatchSize(const v1::BatchSearchRequest& batch);

inline bool IsItemSearch(const v1::SearchRequest& request) {
  return request.has_item_id() || request.has_string_item_id();
}

struct VersionChoice {
  // Its manifest may not be loaded yet.
  const VersionRoutes* version = nullptr;
  // Points into the request; empty for a search by item_id.
  std::span<const float> vector;
};

// Takes the alias's active version if `request` has a vector in its space, else the previous one.
// Unless the request names an alias, that is `default`, or else the only one that has a space of
// the request. Fails with UNAVAILABLE if a newer table is expected to help, with
// FAILED_PRECONDITION if no version is in the request's spaces, and with INVALID_ARGUMENT for a
// wrong dimension or an ambiguous alias.
absl::StatusOr<VersionChoice> ChooseVersion(const Routes& routes, const v1::SearchRequest& request);

}  // namespace lockstep::router

#pragma once

#include "common/status.h"
#include "lockstep/internal/frames.pb.h"
#include "lockstep/internal/version_entry.pb.h"

namespace lockstep::controller {

// Returns the sub-query, without shards, for the true top k of `request`. For a request by item id
// it is a lookup, with the conditions of the search that follows. String ids are excluded by their
// hashes. Fails with INVALID_ARGUMENT for a group limit, and if the request does not fit `version`.
absl::StatusOr<internal::SubQuery> MakeExactQuery(const internal::VersionEntry& version,
                                                  const v1::SearchRequest& request);

}  // namespace lockstep::controller

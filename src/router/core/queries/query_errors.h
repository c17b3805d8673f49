// The errors of a query that could not reach all its shards.

#pragma once

#include <span>

#include "common/status.h"
#include "router/core/queries/query.h"

namespace lockstep::router {

// UNAVAILABLE, or RESOURCE_EXHAUSTED if a node shed one of the query's sub-queries.
absl::Status MakeUnreachableError(const Query& query, std::span<const uint32_t> shards);

// DEADLINE_EXCEEDED, with the shards that have not answered.
absl::Status MakeDeadlineError(const Query& query);

// FAILED_PRECONDITION, for a version that cannot hold the write at `log_position`.
absl::Status MakeUnfitWriteError(const Query& query, uint64_t log_position);

// For a lookup whose item is absent or blocked.
absl::Status MakeNotFoundError(const Query& query);

}  // namespace lockstep::router

// Detects a version that lost or corrupted much of the active catalog. docs/reference/gates.md
// lists the checks, and journal/content-gate.md explains their limits.

#pragma once

#include <span>
#include <vector>

#include "common/status.h"
#include "lockstep/v1/admin.pb.h"
#include "store/store.h"
#include "validation/written_items.h"

namespace lockstep::validation {

// Returns the checks of `candidate` against `active` plus the log up to the candidate's export.
// Fails with DATA_LOSS if a blob is missing or corrupt, or with FAILED_PRECONDITION if that is one
// that nodes load for `candidate`. Other errors are transient.
absl::StatusOr<std::vector<v1::ContentCheck>> CompareContent(
    store::Store& store, const internal::Manifest& active, const internal::Manifest& candidate,
    const LogReplayer& replay_log, size_t max_written_bytes = kMaxWrittenItemBytes);

// Fails with FAILED_PRECONDITION and the figures if one of `checks` exceeds its limit.
absl::Status CheckContentLimits(std::span<const v1::ContentCheck> checks);

}  // namespace lockstep::validation

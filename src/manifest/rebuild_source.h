// Relates a rebuild to the version whose items it has.

#pragma once

#include "common/status.h"
#include "manifest/manifest.h"

namespace lockstep::manifest {

// Returns what a rebuild of `version` records: the source of `version` if that is itself a rebuild,
// and otherwise `version`.
absl::StatusOr<internal::RebuildSource> ResolveRebuildSource(store::Store& store,
                                                             const StoredManifest& version);

// Returns whether `rebuild` wrote `version`.
absl::StatusOr<bool> IsRebuild(store::Store& store, const internal::Manifest& version);

// Fails with FAILED_PRECONDITION if `candidate` is a rebuild, unless the active version has the
// items of its source or derives from them by upserts alone, which CheckIncludesUpserts covers.
// Returns the UpsertHistory.upsert_count of that source, and 0 for another candidate.
absl::StatusOr<uint64_t> CheckRebuildSource(store::Store& store,
                                            const internal::Manifest& candidate,
                                            const std::string& active_name,
                                            const internal::BlobReference& active_blob);

}  // namespace lockstep::manifest

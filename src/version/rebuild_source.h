// Relates a rebuild to the version whose items it has.

#pragma once

#include "common/status.h"
#include "version/manifest.h"

namespace lockstep::version {

// Returns what a rebuild of `version` records: the source of `version` if that is itself a rebuild,
// and otherwise `version`.
absl::StatusOr<internal::RebuildSource> ResolveRebuildSource(store::Store& store,
                                                             const StoredManifest& version);

// Fails with FAILED_PRECONDITION if `candidate` is a rebuild, unless the active version is its
// source or another rebuild of that.
absl::Status CheckRebuildOfActive(store::Store& store, const internal::Manifest& candidate,
                                  const std::string& active_name,
                                  const internal::BlobReference& active_blob);

}  // namespace lockstep::version

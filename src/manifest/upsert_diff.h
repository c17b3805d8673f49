// Derives the changes of earlier upserts from the versions that the store still has.

#pragma once

#include <vector>

#include "common/status.h"
#include "manifest/upsert_history.h"
#include "store/store.h"

namespace lockstep::manifest {

// Two versions between which there were only upserts.
struct UpsertRange {
  internal::Manifest base;
  internal::Manifest upserted;
};

// Returns the upserts between the full build and `version`, oldest first. Each of the newest has
// its own range. Of those whose base has been deleted, only the deltas that remain are covered.
absl::StatusOr<std::vector<UpsertRange>> ListUpsertRanges(store::Store& store,
                                                          const internal::Manifest& version);

// Returns the rows that differ, without `id_checks`. Reads the id lists of both versions, and the
// row digests of the layers that have a changed or merged row.
absl::StatusOr<UpsertChanges> DeriveChanges(store::Store& store, const UpsertRange& range);

}  // namespace lockstep::manifest

// Derives the changes of earlier upserts from the versions that the store still has.

#pragma once

#include "absl/functional/function_ref.h"
#include "common/status.h"
#include "manifest/upsert_history.h"
#include "store/store.h"

namespace lockstep::manifest {

// Two versions between which there were only upserts.
struct UpsertRange {
  internal::Manifest base;
  internal::Manifest upserted;
};

// Calls `visit` for each upsert between the full build and `version`, newest first. Of those whose
// base has been deleted, only the deltas that remain are covered, in one range per shard.
absl::Status VisitUpsertRanges(store::Store& store, const internal::Manifest& version,
                               absl::FunctionRef<absl::Status(const UpsertRange&)> visit);

// Returns the rows that differ, without `id_checks`. Reads the id lists of both versions, and the
// row digests of the layers that have a changed or merged row.
absl::StatusOr<UpsertChanges> DeriveChanges(store::Store& store, const UpsertRange& range);

}  // namespace lockstep::manifest

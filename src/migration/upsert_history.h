// Decides whether a version of the old store is newer than the upserts of its cluster.

#pragma once

#include "common/status.h"
#include "lockstep/internal/legacy.pb.h"
#include "store/store.h"

namespace lockstep::migration {

// Returns whether `version` was never active in `table`, and undoes none of its upserts: it has no
// deleted item, every added item, and no replaced value, unless the active version does the same.
// The old release activated such a version with its own values. Returns false if a record is
// missing or incomplete. Reads both versions whole.
absl::StatusOr<bool> IsNewerThanUpserts(store::Store& store, const legacy::RoutingTable& table,
                                        const legacy::Manifest& version);

}  // namespace lockstep::migration

// Derives the records that decide the target of a rollback from an old cluster's history.

#pragma once

#include <cstdint>
#include <span>

#include "common/status.h"
#include "lockstep/internal/table.pb.h"
#include "store/store.h"

namespace lockstep::migration {

// Adds the records to `table`, which has the converted versions and history. `targets` are the old
// rollback targets. The last full build or refresh replaced the version of `replaced_epoch`, which
// is 0 if it replaced none.
absl::Status AddLineage(store::Store& store, std::span<const internal::VersionEntry> targets,
                        uint64_t replaced_epoch, internal::RoutingTable& table);

}  // namespace lockstep::migration

#pragma once

#include <string>

#include "controller/core/commands.h"
#include "store/store.h"

namespace lockstep::controller {

// Reads the version `name` and compares it with those that `table` knows. Blocks. Fails with
// NOT_FOUND if it was never published, and with ABORTED while the store is unavailable.
absl::StatusOr<Candidate> ValidateVersion(store::Store& store, const internal::RoutingTable& table,
                                          const std::string& name);

// Compares `version` with the upserts of the active version of `table`. Blocks. The status is
// ABORTED while the store is unavailable.
UpsertComparison CompareWithUpserts(store::Store& store, const internal::RoutingTable& table,
                                    const internal::VersionEntry& version);

// Returns whether the rollback target of `table` has the results of all upserts of its active
// version. Blocks. False if the two cannot be compared.
bool IsRollbackLossless(store::Store& store, const internal::RoutingTable& table);

}  // namespace lockstep::controller

#pragma once

#include <functional>
#include <string>

#include "controller/core/commands.h"
#include "store/store.h"

namespace lockstep::controller {

// Reads the version `name` and compares it with those that `table` knows. Blocks. Fails with
// NOT_FOUND if it was never published, and with ABORTED while the store is unavailable. Calls
// `set_is_upsert`, unless that is null, as soon as it has read the manifest.
absl::StatusOr<Candidate> ValidateVersion(store::Store& store, const internal::RoutingTable& table,
                                          const std::string& name,
                                          const std::function<void(bool)>& set_is_upsert);

// Fails with DATA_LOSS if the store lacks a segment or a delta of `version`, or has it with another
// size. Skips those of the versions of `table`, which nodes may have. Blocks. Only a dry run needs
// this, because the nodes verify what they load.
absl::Status CheckSegmentsExist(store::Store& store, const internal::RoutingTable& table,
                                const internal::VersionEntry& version);

// Compares `version` with the upserts of the active version of `table`. Blocks. The status is
// ABORTED while the store is unavailable.
UpsertComparison CompareWithUpserts(store::Store& store, const internal::RoutingTable& table,
                                    const internal::VersionEntry& version);

// Fails with FAILED_PRECONDITION if the rollback target of `table` lacks results of the upserts of
// its active version, and with another code if the two cannot be compared. Blocks.
absl::Status CheckRollbackIsLossless(store::Store& store, const internal::RoutingTable& table);

}  // namespace lockstep::controller

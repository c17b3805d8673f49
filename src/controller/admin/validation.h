#pragma once

#include <string>

#include "controller/core/commands.h"
#include "store/store.h"

namespace lockstep::controller {

// Reads the version `name` and compares it with those that `table` knows. Blocks. Fails with
// NOT_FOUND if it was never published, and with ABORTED while the store is unavailable.
absl::StatusOr<Candidate> ValidateVersion(store::Store& store, const internal::RoutingTable& table,
                                          const std::string& name);

}  // namespace lockstep::controller

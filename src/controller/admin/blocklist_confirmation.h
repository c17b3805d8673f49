#pragma once

#include "controller/leader/leader.h"

namespace lockstep::controller {

// Blocks until every router that holds a lease applies the current blocklist or a later one. Fails
// with ABORTED, and their names, if some do not in time.
absl::StatusOr<v1::UpdateBlocklistResponse> WaitForBlocklistConfirmation(Leader& leader);

}  // namespace lockstep::controller

#pragma once

#include "controller/leader/leader.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// Waits until every router that holds a lease applies the current blocklist or a later one. If
// `request` adds ids, it also waits until every other known router does, or until the nodes keep
// the ids out of its answers. Only a report counts: a process that is silent or refuses connections
// may still have clients. Fails with ABORTED and the names of the processes otherwise.
absl::StatusOr<v1::UpdateBlocklistResponse> WaitForBlocklistConfirmation(
    Leader& leader, const v1::UpdateBlocklistRequest& request);

}  // namespace lockstep::controller

#pragma once

#include <functional>
#include <string>

#include "controller/leader/leader.h"
#include "lockstep/v1/admin.pb.h"

namespace lockstep::controller {

// Returns whether no process listens at a host:port. Blocks briefly; false if that is unknown.
using StoppedProcessProbe = std::function<bool(const std::string& address)>;

// Waits until every router that holds a lease applies the current blocklist or a later one. If
// `request` adds ids, it also waits until no router without a lease can answer from an older one.
// Fails with ABORTED and the names of the processes otherwise.
absl::StatusOr<v1::UpdateBlocklistResponse> WaitForBlocklistConfirmation(
    Leader& leader, const v1::UpdateBlocklistRequest& request,
    const StoppedProcessProbe& is_stopped);

}  // namespace lockstep::controller

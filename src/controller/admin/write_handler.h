#pragma once

#include "controller/leader/leader.h"
#include "controller/monitoring/diagnostic_client.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::controller {

// Waits until no router that has or gets a lease answers below `position`. Fails with
// DEADLINE_EXCEEDED after `timeout`.
absl::Status WaitUntilVisible(Leader& leader, DiagnosticClient& client, uint64_t position,
                              Duration timeout);

// Implements LogService.AppendWrite. Blocks.
absl::StatusOr<v1::WriteResponse> AppendWrite(Leader& leader, DiagnosticClient& client,
                                              const v1::WriteRequest& request);

}  // namespace lockstep::controller

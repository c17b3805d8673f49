#pragma once

#include "controller/leader/leader.h"
#include "controller/monitoring/diagnostic_client.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::controller {

// Implements LogService.AppendWrite. Blocks.
absl::StatusOr<v1::WriteResponse> AppendWrite(Leader& leader, DiagnosticClient& client,
                                              const v1::WriteRequest& request);

}  // namespace lockstep::controller

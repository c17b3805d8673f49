// What the error of a call says about its effect.

#pragma once

#include "absl/status/status.h"

namespace lockstep {

// Returns whether `status` says nothing about the outcome of the request. gRPC reports the reset of
// a stream as INTERNAL, CANCELLED or RESOURCE_EXHAUSTED, and a server's refusal has the last too.
bool IsUnanswered(const absl::Status& status);

// Returns the error that replaces the response to a write, which `cause` prevents from being sent.
absl::Status DescribeDroppedWriteResponse(const absl::Status& cause);

}  // namespace lockstep

// Counts the requests and connections that a listener refuses before any service sees them.

#pragma once

#include <cstdint>

#include "absl/status/status.h"

namespace lockstep {

enum class Protocol : uint8_t { kGrpc, kHttp };

enum class RefusalReason : uint8_t {
  kUnauthenticated,
  kMalformed,
  kTooLarge,
  kMemoryLimit,
  kUnknownMethod,
};

enum class DisconnectReason : uint8_t { kLimit, kProtocolError, kStalled };

// Exports every series at zero, so that a rate sees the first refusal.
void RegisterRefusalMetrics();

// Returns `status`, and counts it unless it is OK. Thread-safe.
absl::Status CountRefusal(Protocol protocol, RefusalReason reason, absl::Status status);
// The same for a request that could not be parsed: RESOURCE_EXHAUSTED counts as too large.
absl::Status CountBadRequest(Protocol protocol, absl::Status status);
void CountDisconnect(DisconnectReason reason);

// The requests that this process has refused, except those of an unknown method or path.
uint64_t GetRefusedRequestCount();

}  // namespace lockstep

// Examines a replica that is not serving yet, on the calling thread. Injected faults slow this work
// as they slow client queries.

#pragma once

#include "node/core/warm_gate.h"
#include "node/fault_injector.h"
#include "node/replica_snapshot.h"

namespace lockstep::node {

// The canary. Fails with DATA_LOSS unless the replica reproduces `expected`.
absl::Status CheckExpectedAnswers(const LoadedVersion& version, const Replica& replica,
                                  const internal::SegmentAnswers& expected);

WarmRound MeasureWarmRound(const Replica& replica, const FaultInjector& faults);

// Searches a batch of sample queries, for a replica that only work can warm.
void ReplaySamples(const LoadedVersion& version, const Replica& replica,
                   const FaultInjector& faults);

}  // namespace lockstep::node

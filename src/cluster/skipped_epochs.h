// An activation is served before the store has it, so a recovery that no process can confirm skips
// epochs. A process may still return with one of them, and its table must then win. No I/O.

#pragma once

#include <cstdint>

#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {

// Far more than the activations that a store outage or a restore can lose.
inline constexpr uint64_t kSkippedEpochCount = 1'000'000;

// Returns whether a recovery has skipped `epoch`, and `table` has had no activation since.
inline bool IsSkippedEpoch(const internal::RoutingTable& table, uint64_t epoch) {
  const auto& history = table.controller().history();
  if (history.empty() || table.epoch() < history.rbegin()->epoch() + kSkippedEpochCount) {
    return false;
  }
  // The upper half has the epochs to which a recovery with an earlier table has skipped.
  return epoch + kSkippedEpochCount > table.epoch() &&
         epoch + (kSkippedEpochCount / 2) < table.epoch();
}

}  // namespace lockstep::cluster

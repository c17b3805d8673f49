// An activation is served before the store has it, so a recovery that no process can confirm skips
// epochs. A process may still return with one of them, and its table must then win. No I/O.

#pragma once

#include <cstdint>

#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {

// Far more than the activations that a store outage or a restore can lose.
inline constexpr uint64_t kSkippedEpochCount = 1'000'000;

// Returns the sum of the skips that have passed `epoch`, or 0 if no recovery has skipped it or
// `table` has had an activation since.
inline uint64_t GetEpochOffset(const internal::RoutingTable& table, uint64_t epoch) {
  const auto& history = table.controller().history();
  if (history.empty() || epoch >= table.epoch()) return 0;
  const uint64_t distance = table.epoch() - epoch;
  // The upper half of a skip has the epochs to which a recovery with an earlier table has skipped.
  if (distance % kSkippedEpochCount <= kSkippedEpochCount / 2) return 0;
  const uint64_t offset = ((distance / kSkippedEpochCount) + 1) * kSkippedEpochCount;
  return table.epoch() >= history.rbegin()->epoch() + offset ? offset : 0;
}

// Returns whether a recovery has skipped `epoch`, and `table` has had no activation since.
inline bool IsSkippedEpoch(const internal::RoutingTable& table, uint64_t epoch) {
  return GetEpochOffset(table, epoch) > 0;
}

}  // namespace lockstep::cluster

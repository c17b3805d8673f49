// An export omits an item that has left the catalog, or that lacked its vector. The changes after
// the export's position tell which.

#pragma once

#include <cstdint>
#include <string>

#include "change_log/vector_changes.h"

namespace lockstep::change_log {

enum class OmissionState : uint8_t {
  // The item is in PendingItems.unverified_records.
  kUnverified,
  // The item is in PendingItems.omitted_records.
  kOmitted,
  // As kOmitted, after a creation whose vectors a checkpoint has dropped. The next update with
  // vectors has the same spaces.
  kCreated,
  // Final: the item lacked its vector, and has the recorded fields.
  kExplained,
  // Final: the recorded fields do not apply.
  kDiscarded,
};

// Returns the state after `change` in a version of `space`. After `build_epoch`, the version may be
// active, so an item that a write creates there keeps the fields with which it was served.
inline OmissionState AdvanceOmissionState(OmissionState state, const v1::Change& change,
                                          const std::string& space, uint64_t build_epoch) {
  using enum OmissionState;
  if (state == kExplained || state == kDiscarded) return state;
  if (change.has_put() || change.has_delete_()) return kDiscarded;
  if (ExplainsOmission(change, space, state != kUnverified)) return kExplained;
  if (state == kOmitted && change.update().create_if_absent() && change.epoch() > build_epoch)
    state = kCreated;
  return state == kCreated && !change.update().vectors().empty() ? kDiscarded : state;
}

}  // namespace lockstep::change_log

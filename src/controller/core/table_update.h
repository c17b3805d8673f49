#pragma once

#include "controller/core/observations.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// The next table while it is being computed, with everything that its editors read.
struct TableUpdate {
  // Already has the next number.
  internal::RoutingTable table;
  const Reports& reports;
  const Observations& observations;
  const CoreOptions& options;
  TimePoint now;
  int64_t wall_time_ms = 0;

  const internal::ControllerState& GetState() const { return table.controller(); }
  internal::ControllerState& GetMutableState() { return *table.mutable_controller(); }
};

// Keeps the last `max_size` elements.
template <typename Message>
void TrimOldest(google::protobuf::RepeatedPtrField<Message>& messages, int max_size) {
  if (messages.size() > max_size) messages.DeleteSubrange(0, messages.size() - max_size);
}

}  // namespace lockstep::controller

#pragma once

#include <cstdint>

#include "absl/synchronization/notification.h"
#include "common/time.h"

namespace lockstep::router {

// Waits for the router's pins to reach a log position.
struct PositionWatch {
  uint64_t position = 0;
  // Once it is visible, no query of the router is pinned below `position`.
  bool is_lower_bound = true;
  absl::Notification visibility;
  // Set before `visibility` is notified.
  TimePoint visibility_time;
};

}  // namespace lockstep::router

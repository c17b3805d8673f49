#pragma once

#include "controller/leader/leader.h"

namespace lockstep::controller {

// Writes again the names of the versions in use that the store lacks. `gc` deletes a name before it
// learns that a rollout of that version has just started, and may die before it has written the
// name again. Blocks.
absl::Status RestoreVersionNames(const Leader& leader, store::Store& store);

}  // namespace lockstep::controller

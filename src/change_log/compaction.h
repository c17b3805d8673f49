#pragma once

#include <vector>

#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

// Removes from the changes of one item, oldest first, the parts that later ones replace. Applying
// those after any position to any state of the item gives the same final state as before.
// No I/O.
void CompactRecords(std::vector<internal::ChangeRecord>& records);

}  // namespace lockstep::change_log

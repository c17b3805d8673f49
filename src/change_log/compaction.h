#pragma once

#include <vector>

#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

// Removes from the changes of one item, oldest first, the parts that later ones replace. Applying
// those after any position to any state of the item gives the same final state as before.
// No I/O.
void CompactRecords(std::vector<internal::ChangeRecord>& records);

inline constexpr size_t kMaxSeparateProducerCount = 3;

// The same for a checkpoint, which keeps a change that only another producer's write replaces: a
// merge may find that write to be a repetition of a lost one. That holds for the newest records, of
// up to kMaxSeparateProducerCount producers; see ChangeRecord.dropped_position for the others.
void CompactRecordsByProducer(std::vector<internal::ChangeRecord>& records);

}  // namespace lockstep::change_log

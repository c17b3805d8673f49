// Which checkpoint a stored log starts at. One counts only if its record and all its parts are
// intact, since a backup or a replica of a store may have any subset of its objects.

#pragma once

#include <chrono>
#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "change_log/storage/log_store.h"

namespace lockstep::change_log {

struct CheckpointFilter {
  PartCheck check = PartCheck::kSize;
  // If set, the checkpoint belongs to this log.
  const internal::LogHistory* history = nullptr;
  uint64_t max_position = std::numeric_limits<uint64_t>::max();
  // The checkpoint was stored before this time.
  std::chrono::system_clock::time_point end_time = std::chrono::system_clock::time_point::max();
};

struct DamagedCheckpoint {
  uint64_t position = 0;
  // Empty if the record itself is damaged.
  internal::LogHistory history;
  // Of the record or of one part.
  std::string damaged_key;
  // DATA_LOSS.
  absl::Status damage;
};

struct CheckpointChoice {
  // Empty if no checkpoint is intact: the log then starts at its first entry.
  internal::LogCheckpoint checkpoint;
  // The newer checkpoints that pass the filter, the newest first.
  std::vector<DamagedCheckpoint> damaged_checkpoints;

  uint64_t GetPosition() const { return checkpoint.state().history().end().position(); }
};

// Returns the newest intact checkpoint that passes `filter`.
absl::StatusOr<CheckpointChoice> ChooseCheckpoint(const LogStore& store,
                                                  const CheckpointFilter& filter);

// Fails with DATA_LOSS unless the checkpoint at `position` is intact.
absl::Status CheckCheckpoint(const LogStore& store, uint64_t position);

// Stores `checkpoint` after those of its parts that are damaged or missing, which `reader`
// supplies.
absl::Status CopyCheckpoint(const internal::LogCheckpoint& checkpoint, const LogReader& reader,
                            const LogStore& store, PartCheck check);

}  // namespace lockstep::change_log

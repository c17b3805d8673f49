#pragma once

#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "change_log/storage/log_reader.h"
#include "change_log/storage/run_merger.h"

namespace lockstep::change_log {

// The records of one item, oldest first, each with its origin.
using Records = std::vector<internal::ChangeRecord>;

// The changes of one log, ordered by item. Holds only those after the checkpoint, serialized.
struct SortedLog {
  // Reads the changes after `position`. `reader` must outlive the result.
  static absl::StatusOr<SortedLog> Read(const LogReader& reader, uint64_t position);

  const LogReader& reader;
  std::vector<internal::CheckpointRun> runs;
  std::string newest_part;
};

// Visits the items that either log has changed after its position, by ascending id. The visitor may
// modify the records, and its error ends the visit.
absl::Status VisitItemPairs(
    const SortedLog& log, uint64_t log_position, const SortedLog& fork, uint64_t fork_position,
    absl::FunctionRef<absl::Status(Records& log_records, Records& fork_records)> visitor);

}  // namespace lockstep::change_log

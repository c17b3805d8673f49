// Reads runs of a checkpoint as one sequence of items.

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "change_log/log_keys.h"
#include "common/status.h"
#include "common/task_scheduler.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

// Is called concurrently.
using PartReader = std::function<absl::StatusOr<std::string>(const PartReference&)>;
// Receives the records of one item, oldest first, and may move from them.
using ItemVisitor = absl::FunctionRef<absl::Status(std::vector<internal::ChangeRecord>&)>;

// Visits the compacted records after `position` of each item, by ascending id. `runs` are ordered
// from the oldest to the newest, and followed by `newest_part`, which is a serialized ChangeRecords
// in the order of a run, or empty. Holds two serialized parts of each run.
absl::Status MergeRuns(TaskScheduler& scheduler, const PartReader& read_part,
                       const std::vector<internal::CheckpointRun>& runs, std::string newest_part,
                       uint64_t position, ItemVisitor visitor);

}  // namespace lockstep::change_log

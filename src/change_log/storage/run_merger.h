// Reads runs of a checkpoint as one sequence of items.

#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "change_log/compaction.h"
#include "change_log/log_keys.h"
#include "common/status.h"
#include "common/task_scheduler.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

// Is called concurrently.
using PartReader = std::function<absl::StatusOr<std::string>(const PartReference&)>;
// Receives the records of one item, oldest first, and may move from them.
using ItemVisitor = absl::FunctionRef<absl::Status(std::vector<internal::ChangeRecord>&)>;

using CompactionFunction = void (*)(std::vector<internal::ChangeRecord>&);

class RunCursor;

// Reads the records after `position` of each item, by ascending id. `runs` are ordered from the
// oldest to the newest, and followed by `newest_part`, which is a serialized ChangeRecords in the
// order of a run, or empty. Holds two serialized parts of each run.
class ItemCursor {
 public:
  // `read_part` and `runs` must outlive the cursor.
  ItemCursor(TaskScheduler& scheduler, const PartReader& read_part,
             const std::vector<internal::CheckpointRun>& runs, std::string newest_part,
             uint64_t position, CompactionFunction compact_records);
  ~ItemCursor();

  // Moves to the next item, and returns false after the last one.
  absl::StatusOr<bool> ReadItem();
  const std::string& GetId() const { return id_; }
  // Oldest first, and possibly empty.
  std::vector<internal::ChangeRecord>& GetRecords() { return records_; }

 private:
  const uint64_t position_;
  const CompactionFunction compact_records_;
  std::vector<std::unique_ptr<RunCursor>> cursors_;
  bool has_started_ = false;
  std::string id_;
  std::vector<internal::ChangeRecord> records_;
};

// Visits the items of an ItemCursor.
absl::Status MergeRuns(TaskScheduler& scheduler, const PartReader& read_part,
                       const std::vector<internal::CheckpointRun>& runs, std::string newest_part,
                       uint64_t position, ItemVisitor visitor,
                       CompactionFunction compact_records = CompactRecords);

}  // namespace lockstep::change_log

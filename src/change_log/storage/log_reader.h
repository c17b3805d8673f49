#pragma once

#include <functional>
#include <string>
#include <vector>

#include "change_log/log_fold.h"
#include "change_log/storage/object_source.h"
#include "common/task_scheduler.h"

namespace lockstep::change_log {

// Returns the entry at a position if it is in memory, and otherwise null.
using EntryCache = std::function<EntryPointer(uint64_t position)>;
using EntryVisitor = std::function<absl::Status(const EntryPointer&)>;

// A checkpoint is stored as its SHA-256 digest in hexadecimal, and then the message.
std::string EncodeCheckpoint(const internal::LogCheckpoint& checkpoint);
bool HasCheckpointDigest(std::string_view bytes);
absl::StatusOr<internal::LogCheckpoint> DecodeCheckpoint(std::string_view bytes);

// Returns whether a LogReader has failed although every source answered: none has an intact copy.
bool IsLostEverywhere(const absl::Status& status);

// Reads the log that a history describes. It takes each object from the first source that has an
// intact copy which belongs to that log. Thread-safe.
class LogReader {
 public:
  // The sources should hold the checkpoint at `checkpoint_position`, unless that is 0, and the
  // entries after it.
  LogReader(TaskScheduler& scheduler, std::vector<ObjectSource> sources,
            internal::LogHistory history, uint64_t checkpoint_position, EntryCache cache = nullptr)
      : scheduler_(scheduler),
        sources_(std::move(sources)),
        history_(std::move(history)),
        checkpoint_position_(checkpoint_position),
        cache_(std::move(cache)) {}

  const internal::LogHistory& GetHistory() const { return history_; }
  uint64_t GetCheckpointPosition() const { return checkpoint_position_; }
  TaskScheduler& GetScheduler() const { return scheduler_; }
  // Returns a reader of the same log that starts at another checkpoint.
  LogReader ReplaceCheckpoint(uint64_t checkpoint_position) const {
    return {scheduler_, sources_, history_, checkpoint_position, cache_};
  }

  absl::StatusOr<EntryPointer> ReadEntry(uint64_t position,
                                         uint64_t max_size_bytes = kMaxObjectBytes) const;
  // Returns null unless the entry is in the cache.
  EntryPointer FindCachedEntry(uint64_t position) const;
  // Visits the entries after `position` in order, and reads several at once.
  absl::Status ReadEntries(uint64_t position, const EntryVisitor& visitor) const;
  // Empty if the checkpoint's position is 0.
  absl::StatusOr<internal::LogCheckpoint> ReadCheckpoint() const;
  absl::StatusOr<std::string> ReadPart(const PartReference& part) const;

  // Fails with FAILED_PRECONDITION if `position` has been truncated.
  absl::StatusOr<ReplayResult> ReplayChanges(uint64_t position, const ChangeVisitor& visitor) const;
  // Visits the takedowns after `position` in order. If that precedes the checkpoint, the first ones
  // add its whole list.
  absl::Status ReadTakedowns(uint64_t position, const TakedownVisitor& visitor) const;
  // Returns the ids that ReadTakedowns leaves blocked.
  absl::StatusOr<BlockedIds> ReadBlockedIds(uint64_t position = 0) const;
  absl::StatusOr<LogFold> ReadFold() const;

 private:
  bool IsEntryOfLog(const Entry& entry, uint64_t position) const;
  absl::Status ReadEntryRange(uint64_t position, uint64_t last_position,
                              const EntryVisitor& visitor) const;
  absl::Status ReadObject(const std::string& key,
                          const std::function<absl::Status(std::string)>& accept,
                          uint64_t max_size_bytes = kMaxObjectBytes) const;

  TaskScheduler& scheduler_;
  const std::vector<ObjectSource> sources_;
  const internal::LogHistory history_;
  const uint64_t checkpoint_position_;
  const EntryCache cache_;
};

}  // namespace lockstep::change_log

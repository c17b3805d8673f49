#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "change_log/log_fold.h"
#include "change_log/log_source.h"
#include "common/task_scheduler.h"

namespace lockstep::change_log {

// Returns the object with a key of log_keys.h, or NOT_FOUND.
using ObjectSource = std::function<absl::StatusOr<std::string>(const std::string& key)>;

ObjectSource MakeObjectSource(std::shared_ptr<LogSource> source, std::stop_token stop_token = {});

using EntryVisitor = std::function<absl::Status(const EntryPointer&)>;

// A checkpoint is stored as its SHA-256 digest in hexadecimal, and then the message.
std::string EncodeCheckpoint(const internal::LogCheckpoint& checkpoint);
absl::StatusOr<internal::LogCheckpoint> DecodeCheckpoint(std::string_view bytes);

// Reads the log that a history describes. It takes each object from the first source that has an
// intact copy which belongs to that log. Thread-safe.
class LogReader {
 public:
  // The sources should hold the checkpoint at `checkpoint_position`, unless that is 0, and the
  // entries after it.
  LogReader(TaskScheduler& scheduler, std::vector<ObjectSource> sources,
            internal::LogHistory history, uint64_t checkpoint_position)
      : scheduler_(scheduler),
        sources_(std::move(sources)),
        history_(std::move(history)),
        checkpoint_position_(checkpoint_position) {}

  const internal::LogHistory& GetHistory() const { return history_; }
  uint64_t GetCheckpointPosition() const { return checkpoint_position_; }

  absl::StatusOr<EntryPointer> ReadEntry(uint64_t position) const;
  // Visits the entries after `position` in order, and reads several at once.
  absl::Status ReadEntries(uint64_t position, const EntryVisitor& visitor) const;
  // Empty if the checkpoint's position is 0.
  absl::StatusOr<internal::LogCheckpoint> ReadCheckpoint() const;
  absl::StatusOr<std::string> ReadPart(const PartReference& part) const;
  absl::StatusOr<internal::ChangeRecords> ReadRecords(const PartReference& part) const;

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
                          const std::function<absl::Status(std::string)>& accept) const;

  TaskScheduler& scheduler_;
  const std::vector<ObjectSource> sources_;
  const internal::LogHistory history_;
  const uint64_t checkpoint_position_;
};

// Reads the entries after `position` up to `last_position`, several at once, and calls `visitor` in
// order until it fails. It decodes one at a time, since a message is much larger than its bytes.
// `visitor` may advance the history.
absl::Status ReadEntriesConcurrently(
    TaskScheduler& scheduler, const ObjectSource& source,
    const std::function<const internal::LogHistory&()>& get_history, uint64_t position,
    uint64_t last_position,
    const std::function<absl::Status(uint64_t position, absl::StatusOr<EntryPointer>)>& visitor);

}  // namespace lockstep::change_log

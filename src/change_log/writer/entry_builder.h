#pragma once

#include <optional>
#include <string>

#include "change_log/history.h"
#include "change_log/log_fold.h"
#include "change_log/writer/vector_positions.h"
#include "change_log/writer/write_validator.h"

namespace lockstep::change_log {

// A write or a group of commands that waits for its entry.
struct PendingAppend {
  std::optional<internal::LogCommands> commands;
  ValidatedWrite write;
  // Set for a write of a producer, which has no other pending write. It has no outcome yet.
  std::optional<internal::ProducerSequence> record;
  google::protobuf::RepeatedPtrField<v1::WriteMessage> messages;
  std::vector<NodeCost> costs;
  // Why the write is still in the queue, if it waits for memory.
  absl::Status admission;

  // Why the entry lacks the append, if the versions have changed while it was in the queue.
  absl::Status refusal;
  // Set once the entry is durable.
  std::optional<internal::LogPoint> result;
};

// Makes `entry` the one that follows `fold` in `term`. Its time is at least `time_ms`.
void LinkEntry(const LogFold& fold, uint64_t term, int64_t time_ms, internal::LogEntry& entry);

// Adds one change to the spans of `entry`. The count of `span` is ignored.
void ExtendSpans(const internal::ChangeSpan& span, internal::LogEntry& entry);

struct UnencodedEntry {
  // Every field except `changes`.
  internal::LogEntry header;
  ChangeList changes;
};

// Combines appends into the entry that follows `fold`, and decides their conditions, so that the
// entry has none. No I/O, and not thread-safe.
class EntryBuilder {
 public:
  // `vector_positions` is null if no write has a condition.
  EntryBuilder(const LogFold& fold, const VectorPositions* vector_positions)
      : fold_(fold), vector_positions_(vector_positions) {}

  // Moves the content of `append` into the entry.
  void AddAppend(PendingAppend& append);
  // True if the appends have no command, no producer and no valid change.
  bool IsEmpty() const {
    return !entry_.has_commands() && changes_.IsEmpty() && entry_.producers().empty();
  }
  // `cluster_id` is used by the first entry.
  UnencodedEntry FinishEntry(uint64_t term, int64_t time_ms, const std::string& cluster_id);

 private:
  // Removes the conditions of `write`, and the changes whose conditions do not hold.
  void DecideConditions(ValidatedWrite& write);

  const LogFold& fold_;
  const VectorPositions* const vector_positions_;
  const uint64_t position_ = GetNextPosition(fold_.GetHistory());
  internal::LogEntry entry_;
  ChangeList changes_;
  VectorPositions added_vectors_{position_ - 1};
};

}  // namespace lockstep::change_log

// The methods of LogStore that read a whole log.

#include <algorithm>

#include "change_log/history.h"
#include "change_log/storage/entry_prefetcher.h"
#include "change_log/storage/log_store.h"
#include "change_log/storage/stored_checkpoints.h"

namespace lockstep::change_log {
namespace {

constexpr uint64_t kMaxLastEntryBytes = 16 << 20;

// Visits the entries after the chosen checkpoint.
absl::StatusOr<StoredHistory> ReadAfterCheckpoint(const LogStore& store,
                                                  const CheckpointChoice& choice,
                                                  const EntryVisitor& visitor) {
  StoredHistory log = {.history = choice.checkpoint.state().history(),
                       .checkpoint_position = choice.GetPosition()};
  internal::LogHistory& history = log.history;
  log.damage = store.ReadLaterEntries(history, visitor);
  if (absl::IsDataLoss(log.damage)) {
    log.damaged_key = GetEntryKey(GetNextPosition(history));
  } else {
    LOCKSTEP_RETURN_IF_ERROR(log.damage);
  }
  // A damaged checkpoint is harmless if the log has the entries that it replaces.
  for (const DamagedCheckpoint& damaged : choice.damaged_checkpoints) {
    if (damaged.position > history.end().position() ||
        !ContainsPoint(history, damaged.history.end())) {
      log.damage = damaged.damage;
      log.damaged_key = damaged.damaged_key;
      break;
    }
  }
  return log;
}

}  // namespace

absl::StatusOr<StoredLog> LogStore::LoadLog() const {
  LOCKSTEP_ASSIGN_OR_RETURN(CheckpointChoice choice, ChooseCheckpoint(*this, {}));
  StoredLog log;
  log.fold = LogFold(choice.checkpoint);
  uint64_t kept_bytes = 0;
  const auto apply_entry = [&](const EntryPointer& entry) {
    kept_bytes += log.last_entries.emplace_back(entry)->bytes.size();
    for (; kept_bytes > kMaxLastEntryBytes; log.last_entries.pop_front()) {
      kept_bytes -= log.last_entries.front()->bytes.size();
    }
    return log.fold.ApplyEntry(*entry);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const StoredHistory read,
                            ReadAfterCheckpoint(*this, choice, apply_entry));
  log.damage = read.damage;
  log.checkpoint = std::move(choice.checkpoint);
  return log;
}

absl::StatusOr<StoredHistory> LogStore::LoadHistory() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointChoice choice, ChooseCheckpoint(*this, {}));
  return ReadAfterCheckpoint(*this, choice, [](const EntryPointer&) { return absl::OkStatus(); });
}

absl::Status LogStore::CheckEntries(const internal::LogHistory& history,
                                    uint64_t checkpoint_position) const {
  std::vector<uint64_t> listed;
  if (!store_.ScansAllKeys()) {
    LOCKSTEP_ASSIGN_OR_RETURN(listed, ListPositions(kEntryPrefix, checkpoint_position));
  }
  for (uint64_t position = GetNextPosition(history, checkpoint_position);
       position <= history.end().position(); position = GetNextPosition(history, position)) {
    if (std::ranges::binary_search(listed, position)) continue;
    absl::Status status = store_.GetObjectInfo(prefix_ + GetEntryKey(position)).status();
    if (status.ok()) continue;
    if (!absl::IsNotFound(status)) return status;
    // gc deletes what a later leader's checkpoint replaces.
    LOCKSTEP_ASSIGN_OR_RETURN(const auto later, ListPositions(kCheckpointPrefix, position));
    return later.empty() ? DescribeDamage(GetEntryKey(position), status) : absl::OkStatus();
  }
  return absl::OkStatus();
}

absl::StatusOr<EntryPointer> LogStore::ReadEntry(uint64_t position, uint64_t max_size_bytes) const {
  LOCKSTEP_ASSIGN_OR_RETURN(std::string bytes, ReadObject(GetEntryKey(position), max_size_bytes));
  return DecodeEntry(std::move(bytes));
}

absl::Status LogStore::ReadLaterEntries(internal::LogHistory& history, const EntryVisitor& visitor,
                                        uint64_t max_gap_length) const {
  const uint64_t start_position = history.end().position();
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t last_position,
                            FindLastEntryPosition(history, max_gap_length));
  EntryPrefetcher prefetcher(scheduler_, std::bind_front(&LogStore::ReadEntry, this),
                             last_position);
  while (GetNextPosition(history) <= last_position) {
    const uint64_t position = GetNextPosition(history);
    const absl::StatusOr<EntryPointer> entry = prefetcher.ReadEntry(position);
    const absl::Status status = entry.ok() ? AdvanceHistory(**entry, history) : entry.status();
    if (IsDamage(status)) return DescribeDamage(GetEntryKey(position), status);
    LOCKSTEP_RETURN_IF_ERROR(status);
    LOCKSTEP_RETURN_IF_ERROR(visitor(*entry));
  }
  // The entry of a merge skips the positions of its fork, which the search has taken for a gap.
  const bool ends_with_skip = history.end().position() > start_position &&
                              GetNextPosition(history) > history.end().position() + 1;
  return ends_with_skip ? ReadLaterEntries(history, visitor, max_gap_length) : absl::OkStatus();
}

}  // namespace lockstep::change_log

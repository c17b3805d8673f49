#include "change_log/storage/log_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "change_log/history.h"
#include "change_log/storage/concurrent_calls.h"
#include "change_log/storage/stored_checkpoints.h"

namespace lockstep::change_log {
namespace {

constexpr size_t kMaxBatchEntryCount = 64;
constexpr uint64_t kMaxBatchBytes = 32 << 20;

absl::Status SaveOrphan(const LogStore& store, const std::string& key) {
  const absl::StatusOr<std::string> bytes = store.ReadObject(key);
  // A fence has no content.
  if (absl::IsNotFound(bytes.status())) return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(bytes.status());
  const std::string orphan_key = fmt::format("{}{}", kOrphanPrefix, key);
  spdlog::warn("{} does not continue the log; moving it to {}", key, orphan_key);
  return store.PutObject(orphan_key, *bytes);
}

absl::Status CopyEntry(const LogStore& store, const Entry& entry) {
  const std::string key = GetEntryKey(entry.GetPosition());
  absl::Status status = store.PutObject(key, entry.bytes, store::PutMode::kIfAbsent);
  if (!absl::IsAlreadyExists(status)) return status;
  const absl::StatusOr<EntryPointer> stored = store.ReadEntry(entry.GetPosition());
  if (stored.ok()) {
    if ((*stored)->GetDigest() == entry.GetDigest()) return absl::OkStatus();
    LOCKSTEP_RETURN_IF_ERROR(SaveOrphan(store, key));
  } else if (!IsDamage(stored.status())) {
    return stored.status();
  }
  return store.PutObject(key, entry.bytes);
}

// Stores the reader's entries after `position`, several small ones at once.
absl::Status CopyEntries(const LogStore& store, uint64_t position, const LogReader& reader) {
  std::vector<EntryPointer> batch;
  uint64_t batch_bytes = 0;
  return reader.ReadEntries(position, [&](const EntryPointer& entry) {
    batch.push_back(entry);
    batch_bytes += entry->bytes.size();
    if (batch.size() < kMaxBatchEntryCount && batch_bytes < kMaxBatchBytes &&
        entry->GetPosition() < reader.GetHistory().end().position()) {
      return absl::OkStatus();
    }
    absl::Status status = CallConcurrently(store.GetScheduler(), batch.size(), [&](size_t index) {
      return CopyEntry(store, *batch[index]);
    });
    batch.clear();
    batch_bytes = 0;
    return status;
  });
}

// Makes the store's log, which ends at `position`, the longer one of `reader`.
absl::Status ExtendLog(const LogStore& store, uint64_t position, const LogReader& reader) {
  absl::Status status = CopyEntries(store, position, reader);
  if (status.ok() || reader.GetCheckpointPosition() <= position) return status;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoint, reader.ReadCheckpoint());
  LOCKSTEP_RETURN_IF_ERROR(CopyCheckpoint(checkpoint, reader, store, PartCheck::kDigest));
  // A deposed leader could otherwise append to the entries before the checkpoint.
  LOCKSTEP_ASSIGN_OR_RETURN(const auto replaced, store.ListReplacedObjects(checkpoint));
  for (const ReplacedObject& object : replaced)
    LOCKSTEP_RETURN_IF_ERROR(store.RemoveObject(object));
  return CopyEntries(store, reader.GetCheckpointPosition(), reader);
}

absl::Status CheckClusterId(const std::string& cluster_id, std::span<const LogReader> readers) {
  for (const LogReader& reader : readers) {
    if (cluster_id.empty() || cluster_id == reader.GetHistory().cluster_id()) continue;
    return absl::FailedPreconditionError(
        fmt::format("a process holds the log of cluster {}, and the store that of cluster {}; "
                    "check --store and --cluster-name, or empty that process's data directory",
                    reader.GetHistory().cluster_id(), cluster_id));
  }
  return absl::OkStatus();
}

// Completes the newest of the store's damaged checkpoints of which `readers` have the rest.
// Verifies every digest, so that later checks of `store` by size are exact.
absl::Status RepairCheckpoints(const LogStore& store, std::span<const LogReader> readers) {
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointChoice choice,
                            ChooseCheckpoint(store, {.check = PartCheck::kDigest}));
  for (const DamagedCheckpoint& damaged : choice.damaged_checkpoints) {
    spdlog::warn("checkpoint {} is damaged: {}", damaged.position, damaged.damage);
    LOCKSTEP_RETURN_IF_ERROR(CheckClusterId(damaged.history.cluster_id(), readers));
    // The log of a process restores a damaged record, if that is needed.
    if (readers.empty() || !damaged.history.has_end()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string record,
                              store.ReadObject(GetCheckpointKey(damaged.position)));
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogCheckpoint checkpoint, DecodeCheckpoint(record));
    bool has_all_parts = true;
    for (const PartReference& part : ListParts(checkpoint)) {
      absl::Status status = store.CheckPart(part, PartCheck::kSize);
      if (status.ok()) continue;
      if (!IsDamage(status)) return status;
      const absl::StatusOr<std::string> bytes = readers.front().ReadPart(part);
      // A source that fails for now must not make the log shorter.
      if (!bytes.ok() && !IsLostEverywhere(bytes.status())) return bytes.status();
      has_all_parts &= bytes.ok();
      if (bytes.ok()) LOCKSTEP_RETURN_IF_ERROR(store.PutObject(part.GetKey(), *bytes));
    }
    if (has_all_parts) break;
  }
  return absl::OkStatus();
}

// Sets the damage of `log` if the store has an entry beyond a gap of any length. LoadLog only
// samples the positions of a directory beyond kDefaultMaxGapLength.
absl::Status DetectLongGap(const LogStore& store, StoredLog& log) {
  if (!log.damage.ok()) return absl::OkStatus();
  const uint64_t next_position = GetNextPosition(log.fold.GetHistory());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto positions, store.ListPositions(kEntryPrefix, next_position));
  if (positions.empty()) return absl::OkStatus();
  // The writer of the previous term may have appended since LoadLog.
  absl::Status status = store.ReadEntry(next_position).status();
  if (!absl::IsNotFound(status)) return status;
  log.damage = store.DescribeDamage(GetEntryKey(next_position), status);
  return absl::OkStatus();
}

// The writer of the previous term may still add an entry or a checkpoint, which is no orphan.
absl::Status MoveOrphans(const LogStore& store, const StoredLog& log) {
  std::vector<std::string> keys;
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointChoice choice, ChooseCheckpoint(store, {}));
  keys.reserve(choice.damaged_checkpoints.size());
  for (const DamagedCheckpoint& damaged : choice.damaged_checkpoints) {
    keys.push_back(GetCheckpointKey(damaged.position));
  }
  if (!log.damage.ok()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto positions,
                              store.ListPositions(kEntryPrefix, log.fold.GetPosition()));
    for (const uint64_t position : positions) keys.push_back(GetEntryKey(position));
  }
  for (const std::string& key : keys) {
    LOCKSTEP_RETURN_IF_ERROR(SaveOrphan(store, key));
    LOCKSTEP_RETURN_IF_ERROR(store.DeleteObject(key));
  }
  return absl::OkStatus();
}

// Returns `reader` at a checkpoint that exists. A process that lacks its own names the announced
// one, which may have been lost with the store before any process copied it.
absl::StatusOr<LogReader> ChooseHeldCheckpoint(const LogStore& store, const LogReader& reader,
                                               const std::vector<ObjectSource>& processes,
                                               const std::set<uint64_t>& held_positions) {
  const auto is_held = [&](uint64_t position) -> absl::StatusOr<bool> {
    absl::Status status = LogReader(store.GetScheduler(), processes, reader.GetHistory(), position)
                              .ReadCheckpoint()
                              .status();
    if (!status.ok() && !IsLostEverywhere(status)) return status;
    return status.ok();
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_own_held, is_held(reader.GetCheckpointPosition()));
  if (is_own_held) return reader;
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointChoice stored,
                            ChooseCheckpoint(store, {.history = &reader.GetHistory()}));
  for (const uint64_t position : std::views::reverse(held_positions)) {
    if (position <= stored.GetPosition()) break;
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_other_held, is_held(position));
    if (is_other_held) return reader.ReplaceCheckpoint(position);
  }
  return reader.ReplaceCheckpoint(stored.GetPosition());
}

}  // namespace

absl::StatusOr<std::vector<LogReader>> OpenSources(
    TaskScheduler& scheduler, const LogStore& store,
    std::span<const std::shared_ptr<LogSource>> sources) {
  internal::ReadLogRequest request;
  request.set_omits_entries(true);
  std::multimap<uint64_t, std::pair<ObjectSource, internal::ReadLogResponse>, std::greater<>> logs;
  for (const std::shared_ptr<LogSource>& source : sources) {
    LOCKSTEP_ASSIGN_OR_RETURN(internal::ReadLogResponse response, source->ReadLog(request, {}));
    const uint64_t position = response.history().end().position();
    if (position > 0) logs.emplace(position, std::pair(MakeObjectSource(source), response));
  }
  std::set<uint64_t> checkpoint_positions;
  for (const auto& [position, log] : logs)
    checkpoint_positions.insert(log.second.checkpoint_position());
  std::vector<LogReader> readers;
  for (const auto& [position, log] : logs) {
    std::vector<ObjectSource> processes = {log.first};
    for (const auto& other : logs) processes.push_back(other.second.first);
    std::vector<ObjectSource> object_sources = processes;
    object_sources.insert(object_sources.begin() + 1, store.MakeSource());
    const LogReader reader(scheduler, std::move(object_sources), log.second.history(),
                           log.second.checkpoint_position());
    LOCKSTEP_ASSIGN_OR_RETURN(LogReader chosen,
                              ChooseHeldCheckpoint(store, reader, processes, checkpoint_positions));
    readers.push_back(std::move(chosen));
  }
  return readers;
}

std::vector<uint64_t> ListEntryPositions(const internal::LogHistory& history, uint64_t position) {
  std::vector<uint64_t> positions;
  while (position < history.end().position()) {
    position = positions.emplace_back(GetNextPosition(history, position));
  }
  return positions;
}

absl::StatusOr<StoredLog> RepairLog(TaskScheduler& /*scheduler*/, const LogStore& store,
                                    std::span<const LogReader> readers,
                                    uint64_t& recovered_entry_count) {
  LOCKSTEP_RETURN_IF_ERROR(RepairCheckpoints(store, readers));
  LOCKSTEP_ASSIGN_OR_RETURN(StoredLog log, store.LoadLog());
  std::vector<const LogReader*> incomplete_readers;
  for (const LogReader& reader : readers) {
    LOCKSTEP_RETURN_IF_ERROR(CheckClusterId(log.fold.GetHistory().cluster_id(), {&reader, 1}));
    const internal::LogHistory& history = reader.GetHistory();
    const uint64_t position = log.fold.GetPosition();
    if (history.end().position() == position ||
        !ContainsPoint(history, log.fold.GetHistory().end())) {
      continue;
    }
    // The log of a later reader may be whole, and may even close the gap in this one.
    absl::Status status = ExtendLog(store, position, reader);
    if (!status.ok() && !IsLostEverywhere(status)) return status;
    if (!status.ok()) incomplete_readers.push_back(&reader);
    LOCKSTEP_ASSIGN_OR_RETURN(log, store.LoadLog());
    recovered_entry_count += ListEntryPositions(log.fold.GetHistory(), position).size();
  }
  for (const LogReader* reader : incomplete_readers) {
    const uint64_t position = log.fold.GetPosition();
    if (!ContainsPoint(reader->GetHistory(), log.fold.GetHistory().end())) continue;
    const absl::Status status = ExtendLog(store, position, *reader);
    if (IsLostEverywhere(status)) {
      return absl::FailedPreconditionError(fmt::format(
          "a process has seen the log up to position {}, but nothing holds all of it ({}); start "
          "the processes that do, or restart that one to give up its later entries",
          reader->GetHistory().end().position(), status));
    }
    LOCKSTEP_RETURN_IF_ERROR(status);
    LOCKSTEP_ASSIGN_OR_RETURN(log, store.LoadLog());
    recovered_entry_count += ListEntryPositions(log.fold.GetHistory(), position).size();
  }
  // gc has deleted what the checkpoint replaces, so nothing at all would remain.
  LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoints, store.ListPositions(kCheckpointPrefix));
  if (log.fold.GetPosition() == 0 && !checkpoints.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("{}, no process has a copy, and no older checkpoint or first entry remains; "
                    "copy that object from a backup, and repeat the command",
                    log.damage));
  }
  LOCKSTEP_RETURN_IF_ERROR(DetectLongGap(store, log));
  LOCKSTEP_RETURN_IF_ERROR(MoveOrphans(store, log));
  return log;
}

}  // namespace lockstep::change_log

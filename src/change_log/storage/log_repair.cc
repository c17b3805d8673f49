#include "change_log/storage/log_repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "change_log/history.h"

namespace lockstep::change_log {
namespace {

constexpr uint64_t kConcurrentCopyCount = 16;

// Stores the reader's entries after `position`, several at once.
absl::Status CopyEntries(TaskScheduler& scheduler, const LogStore& store, uint64_t position,
                         const LogReader& reader) {
  const std::vector<uint64_t> positions = ListEntryPositions(reader.GetHistory(), position);
  std::vector<absl::Status> statuses(kConcurrentCopyCount);
  const auto copy_entries = [&](size_t first_index) {
    for (size_t i = first_index; i < positions.size(); i += kConcurrentCopyCount) {
      LOCKSTEP_ASSIGN_OR_RETURN(const EntryPointer entry, reader.ReadEntry(positions[i]));
      LOCKSTEP_RETURN_IF_ERROR(store.PutObject(GetEntryKey(positions[i]), entry->bytes));
    }
    return absl::OkStatus();
  };
  std::vector<std::unique_ptr<Task>> tasks;
  tasks.reserve(kConcurrentCopyCount);
  for (uint64_t i = 0; i < kConcurrentCopyCount; ++i) {
    tasks.push_back(scheduler.StartTask(
        "log-restore", [&, i](const std::stop_token&) { statuses[i] = copy_entries(i); }));
  }
  tasks.clear();
  for (const absl::Status& status : statuses) LOCKSTEP_RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

// Makes the store's log, which ends at `position`, the longer one of `reader`.
absl::Status ExtendLog(TaskScheduler& scheduler, const LogStore& store, uint64_t position,
                       const LogReader& reader) {
  absl::Status status = CopyEntries(scheduler, store, position, reader);
  if (status.ok() || reader.GetCheckpointPosition() <= position) return status;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoint, store.CopyCheckpoint(reader));
  // A deposed leader could otherwise append to the entries before the checkpoint.
  LOCKSTEP_ASSIGN_OR_RETURN(const auto replaced, store.ListReplacedObjects(checkpoint));
  for (const ReplacedObject& object : replaced)
    LOCKSTEP_RETURN_IF_ERROR(store.RemoveObject(object));
  return CopyEntries(scheduler, store, reader.GetCheckpointPosition(), reader);
}

// Returns whether the store has every part of its checkpoint, as a backup beside gc may not.
absl::StatusOr<bool> HasAllParts(const LogStore& store, const StoredLog& log) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(kPartPrefix));
  std::map<std::string, uint64_t> sizes;
  for (const store::ObjectInfo& object : objects) sizes[object.key] = object.size_bytes;
  return std::ranges::all_of(ListParts(log.checkpoint), [&](const PartReference& part) {
    return sizes[part.GetKey()] == part.blob.size_bytes();
  });
}

absl::Status MoveOrphans(const LogStore& store, uint64_t end_position,
                         uint64_t checkpoint_position) {
  for (const auto& [prefix, last_key] :
       {std::pair(kCheckpointPrefix, GetCheckpointKey(checkpoint_position)),
        std::pair(kEntryPrefix, GetEntryKey(end_position))}) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(prefix));
    for (const store::ObjectInfo& object : objects) {
      if (object.key <= last_key) continue;
      const std::string orphan_key = fmt::format("{}{}", kOrphanPrefix, object.key);
      spdlog::warn("{} does not continue the log; moving it to {}", object.key, orphan_key);
      // A fence has no content.
      if (const auto bytes = store.ReadObject(object.key); !absl::IsNotFound(bytes.status())) {
        LOCKSTEP_RETURN_IF_ERROR(bytes.status());
        LOCKSTEP_RETURN_IF_ERROR(store.PutObject(orphan_key, *bytes));
      }
      LOCKSTEP_RETURN_IF_ERROR(store.DeleteObject(object.key));
    }
  }
  return absl::OkStatus();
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
  std::vector<LogReader> readers;
  for (const auto& [position, log] : logs) {
    std::vector<ObjectSource> object_sources = {log.first, store.MakeSource()};
    for (const auto& other : logs) object_sources.push_back(other.second.first);
    readers.emplace_back(scheduler, std::move(object_sources), log.second.history(),
                         log.second.checkpoint_position());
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

absl::StatusOr<StoredLog> RepairLog(TaskScheduler& scheduler, const LogStore& store,
                                    std::span<const LogReader> readers,
                                    uint64_t& recovered_entry_count) {
  LOCKSTEP_ASSIGN_OR_RETURN(StoredLog log, store.LoadLog());
  for (const LogReader& reader : readers) {
    const internal::LogHistory& history = reader.GetHistory();
    const std::string& cluster_id = log.fold.GetHistory().cluster_id();
    if (!cluster_id.empty() && cluster_id != history.cluster_id()) {
      return absl::FailedPreconditionError(
          fmt::format("a process holds the log of cluster {}, and the store that of cluster {}; "
                      "check --store and --cluster-name, or empty that process's data directory",
                      history.cluster_id(), cluster_id));
    }
    const uint64_t position = log.fold.GetPosition();
    if (!ContainsPoint(history, log.fold.GetHistory().end())) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const bool has_all_parts, HasAllParts(store, log));
    if (!has_all_parts && reader.GetCheckpointPosition() >= log.GetCheckpointPosition()) {
      LOCKSTEP_RETURN_IF_ERROR(store.CopyCheckpoint(reader).status());
    } else if (history.end().position() == position) {
      continue;
    }
    LOCKSTEP_RETURN_IF_ERROR(ExtendLog(scheduler, store, position, reader));
    recovered_entry_count += ListEntryPositions(history, position).size();
    LOCKSTEP_ASSIGN_OR_RETURN(log, store.LoadLog());
  }
  if (!log.damage.ok()) {
    LOCKSTEP_RETURN_IF_ERROR(
        MoveOrphans(store, log.fold.GetPosition(), log.GetCheckpointPosition()));
  }
  return log;
}

}  // namespace lockstep::change_log

#include "change_log/storage/checkpoint_writer.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "change_log/change_values.h"
#include "change_log/compaction.h"

namespace lockstep::change_log {
namespace {

constexpr size_t kPartBytes = 4 << 20;
constexpr int kPartIdCount = 100'000;
// A run is merged into a newer one that has at least 1 / kRunSizeRatio of its size.
constexpr uint64_t kRunSizeRatio = 2;

const std::string& GetRecordId(const internal::ChangeRecord& record) {
  return GetChangeId(record.change());
}

// Iterates over the records of a run.
struct RunCursor {
  internal::CheckpointRun run;
  int next_part_index = 0;
  internal::ChangeRecords part;
  int record_index = 0;

  bool HasRecord() const { return record_index < part.records_size(); }
  internal::ChangeRecord& GetRecord() { return *part.mutable_records(record_index); }

  absl::Status LoadPartIfExhausted(const LogReader& reader) {
    if (HasRecord() || next_part_index == run.parts_size()) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(
        part, reader.ReadRecords({run.last_position(), run.parts(next_part_index++)}));
    record_index = 0;
    return absl::OkStatus();
  }
};

// Returns the changes after the reader's checkpoint, in the order of a run.
absl::StatusOr<internal::ChangeRecords> ReadNewRecords(const LogReader& reader) {
  internal::ChangeRecords changes;
  const auto add_record = [&](uint64_t position, int64_t time_ms, const v1::Change& change) {
    internal::ChangeRecord& record = *changes.add_records();
    record.set_position(position);
    record.set_time_ms(time_ms);
    *record.mutable_change() = change;
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      reader.ReplayChanges(reader.GetCheckpointPosition(), add_record).status());
  // Comparing through the records would miss the cache four times per id.
  std::vector<std::pair<std::string, internal::ChangeRecord*>> keys;
  keys.reserve(changes.records_size());
  for (internal::ChangeRecord& record : *changes.mutable_records())
    keys.emplace_back(GetRecordId(record), &record);
  std::ranges::stable_sort(keys, {}, [](const auto& key) -> const auto& { return key.first; });
  std::ranges::copy(std::views::values(keys), changes.mutable_records()->pointer_begin());
  return changes;
}

absl::StatusOr<internal::BlobReference> PutPart(const LogStore& store, uint64_t position,
                                                const std::string& bytes) {
  const PartReference part{position, store::MakeBlobReference(bytes)};
  LOCKSTEP_RETURN_IF_ERROR(store.PutObject(part.GetKey(), bytes));
  return part.blob;
}

// `cursors` are ordered from the oldest run to the newest.
absl::StatusOr<internal::CheckpointRun> MergeRuns(std::span<RunCursor> cursors,
                                                  const LogReader& reader, const LogStore& store,
                                                  const std::stop_token& stop_token) {
  const internal::LogHistory& history = reader.GetHistory();
  internal::CheckpointRun run;
  run.set_last_position(history.end().position());
  // Serialized ChangeRecords concatenate.
  std::string part_bytes;
  std::vector<internal::ChangeRecord> records;
  internal::ChangeRecords item;
  while (true) {
    if (stop_token.stop_requested()) return absl::CancelledError("the log writer is stopping");
    std::optional<std::string> id;
    for (RunCursor& cursor : cursors) {
      LOCKSTEP_RETURN_IF_ERROR(cursor.LoadPartIfExhausted(reader));
      if (cursor.HasRecord() && (!id || GetRecordId(cursor.GetRecord()) < *id)) {
        id = GetRecordId(cursor.GetRecord());
      }
    }
    if (part_bytes.size() >= kPartBytes || (!id && !part_bytes.empty())) {
      LOCKSTEP_ASSIGN_OR_RETURN(*run.add_parts(), PutPart(store, run.last_position(), part_bytes));
      part_bytes.clear();
    }
    if (!id) return run;
    records.clear();
    for (RunCursor& cursor : cursors) {
      for (; cursor.HasRecord() && GetRecordId(cursor.GetRecord()) == *id; ++cursor.record_index) {
        if (cursor.GetRecord().position() > history.truncated_position()) {
          records.push_back(std::move(cursor.GetRecord()));
        }
      }
    }
    CompactRecords(records);
    item.clear_records();
    for (internal::ChangeRecord& record : records) *item.add_records() = std::move(record);
    item.AppendToString(&part_bytes);
  }
}

absl::Status WriteBlocklist(const LogReader& reader, const LogStore& store,
                            internal::LogCheckpoint& checkpoint) {
  LOCKSTEP_ASSIGN_OR_RETURN(const BlockedIds blocked, reader.ReadBlockedIds());
  auto id = blocked.ids.begin();
  auto string_id = blocked.string_ids.begin();
  while (id != blocked.ids.end() || string_id != blocked.string_ids.end()) {
    internal::Takedown part;
    while (id != blocked.ids.end() && part.added_ids_size() < kPartIdCount)
      part.add_added_ids(*id++);
    while (string_id != blocked.string_ids.end() && part.added_string_ids_size() < kPartIdCount) {
      part.add_added_string_ids(*string_id++);
    }
    LOCKSTEP_ASSIGN_OR_RETURN(
        *checkpoint.add_blocklist_parts(),
        PutPart(store, reader.GetHistory().takedown_position(), part.SerializeAsString()));
  }
  return absl::OkStatus();
}

uint64_t GetRunBytes(const internal::CheckpointRun& run) {
  uint64_t size_bytes = 0;
  for (const internal::BlobReference& part : run.parts()) size_bytes += part.size_bytes();
  return size_bytes;
}

}  // namespace

absl::StatusOr<internal::LogCheckpoint> WriteCheckpoint(internal::LogCheckpoint checkpoint,
                                                        const internal::LogCheckpoint& previous,
                                                        const LogReader& reader,
                                                        const LogStore& store,
                                                        const std::stop_token& stop_token) {
  const internal::LogHistory& history = reader.GetHistory();
  auto& runs = *checkpoint.mutable_runs();
  for (const internal::CheckpointRun& run : previous.runs()) {
    if (run.last_position() > history.truncated_position()) *runs.Add() = run;
  }
  std::vector<RunCursor> cursors(1);
  LOCKSTEP_ASSIGN_OR_RETURN(cursors[0].part, ReadNewRecords(reader));
  uint64_t merged_bytes = cursors[0].part.ByteSizeLong();
  while (!runs.empty() && GetRunBytes(*runs.rbegin()) <= kRunSizeRatio * merged_bytes) {
    merged_bytes += GetRunBytes(*runs.rbegin());
    cursors.insert(cursors.begin(), RunCursor{*runs.rbegin()});
    runs.RemoveLast();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto run, MergeRuns(cursors, reader, store, stop_token));
  if (!run.parts().empty()) *runs.Add() = std::move(run);

  if (history.takedown_position() > reader.GetCheckpointPosition()) {
    LOCKSTEP_RETURN_IF_ERROR(WriteBlocklist(reader, store, checkpoint));
  } else {
    *checkpoint.mutable_blocklist_parts() = previous.blocklist_parts();
  }
  // A store that was restored meanwhile may lack the parts of `previous`.
  LOCKSTEP_RETURN_IF_ERROR(store.CheckEnd(history));
  LOCKSTEP_RETURN_IF_ERROR(
      store.PutObject(GetCheckpointKey(history.end().position()), EncodeCheckpoint(checkpoint)));
  return checkpoint;
}

}  // namespace lockstep::change_log

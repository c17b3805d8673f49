#include "change_log/writer/item_pairs.h"

#include <algorithm>
#include <utility>

#include "change_log/origin.h"
#include "change_log/storage/record_buffer.h"

namespace lockstep::change_log {
namespace {

// Does not compact, because each record identifies a write.
class SortedLogCursor {
 public:
  SortedLogCursor(const SortedLog& log, uint64_t position)
      : history_(log.reader.GetHistory()),
        read_part_(std::bind_front(&LogReader::ReadPart, &log.reader)),
        runs_(std::ranges::upper_bound(log.runs, position, {},
                                       &internal::CheckpointRun::last_position),
              log.runs.end()),
        items_(log.reader.GetScheduler(), read_part_, runs_, log.newest_part, position,
               [](Records&) {}) {}

  // Null after the last item.
  const std::string* GetId() const { return has_item_ ? &items_.GetId() : nullptr; }

  absl::Status ReadItem() {
    LOCKSTEP_ASSIGN_OR_RETURN(has_item_, items_.ReadItem());
    return absl::OkStatus();
  }

  // Swaps the current item's records with `records`, and moves to the next item.
  absl::Status TakeRecords(Records& records) {
    records.swap(items_.GetRecords());
    for (internal::ChangeRecord& record : records) {
      if (record.has_origin()) continue;
      *record.mutable_origin() = GetOrigin(history_, record.position(), record.time_ms());
    }
    return ReadItem();
  }

 private:
  const internal::LogHistory& history_;
  const PartReader read_part_;
  const std::vector<internal::CheckpointRun> runs_;
  ItemCursor items_;
  bool has_item_ = false;
};

}  // namespace

absl::StatusOr<SortedLog> SortedLog::Read(const LogReader& reader, uint64_t position) {
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogCheckpoint checkpoint, reader.ReadCheckpoint());
  RecordBuffer buffer;
  internal::ChangeRecords single_record;
  internal::ChangeRecord& record = *single_record.add_records();
  const auto add_record = [&](internal::ChangeRecord& added) {
    record.Swap(&added);
    buffer.AddRecord(single_record);
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(reader.ReadEntries(
      std::max(position, reader.GetCheckpointPosition()),
      [&](const EntryPointer& entry) { return VisitRecords(*entry, add_record); }));
  return SortedLog{
      reader, {checkpoint.runs().begin(), checkpoint.runs().end()}, buffer.TakeSortedRecords()};
}

absl::Status VisitItemPairs(
    const SortedLog& log, uint64_t log_position, const SortedLog& fork, uint64_t fork_position,
    absl::FunctionRef<absl::Status(Records& log_records, Records& fork_records)> visitor) {
  SortedLogCursor log_cursor(log, log_position);
  SortedLogCursor fork_cursor(fork, fork_position);
  LOCKSTEP_RETURN_IF_ERROR(log_cursor.ReadItem());
  LOCKSTEP_RETURN_IF_ERROR(fork_cursor.ReadItem());
  while (true) {
    const std::string* const log_id = log_cursor.GetId();
    const std::string* const fork_id = fork_cursor.GetId();
    if (log_id == nullptr && fork_id == nullptr) return absl::OkStatus();
    const bool is_in_log = log_id != nullptr && (fork_id == nullptr || *log_id <= *fork_id);
    const bool is_in_fork = fork_id != nullptr && (log_id == nullptr || *fork_id <= *log_id);
    Records log_records;
    Records fork_records;
    if (is_in_log) LOCKSTEP_RETURN_IF_ERROR(log_cursor.TakeRecords(log_records));
    if (is_in_fork) LOCKSTEP_RETURN_IF_ERROR(fork_cursor.TakeRecords(fork_records));
    LOCKSTEP_RETURN_IF_ERROR(visitor(log_records, fork_records));
  }
}

}  // namespace lockstep::change_log

#include "change_log/storage/run_merger.h"

#include <deque>

#include "change_log/change_values.h"
#include "change_log/compaction.h"
#include "change_log/field_cursor.h"

namespace lockstep::change_log {
namespace {

// The records of one item are compacted whenever this many more have been read.
constexpr size_t kCompactionRecordCount = 1024;

// Parses the records of a run one at a time, and reads its next part meanwhile.
class RunCursor {
 public:
  // `first_part` precedes the parts of `run`.
  RunCursor(TaskScheduler& scheduler, const PartReader& read_part,
            const internal::CheckpointRun& run, std::string first_part)
      : scheduler_(scheduler), read_part_(read_part), run_(run) {
    OpenPart(std::move(first_part));
  }

  // Null before the first call of Advance, and after the last record.
  const std::string* GetId() const {
    return has_record_ ? &GetChangeId(record_.change()) : nullptr;
  }
  internal::ChangeRecord& GetRecord() { return record_; }

  absl::Status Advance() {
    std::optional<std::string_view> value = values_.ReadValue();
    while (!value && values_.IsAtEnd() && read_task_ != nullptr) {
      read_task_.reset();
      LOCKSTEP_RETURN_IF_ERROR(next_part_.status());
      OpenPart(*std::move(next_part_));
      value = values_.ReadValue();
    }
    has_record_ = value && record_.ParseFromArray(value->data(), static_cast<int>(value->size()));
    if (has_record_ || (!value && values_.IsAtEnd())) return absl::OkStatus();
    return absl::DataLossError(
        fmt::format("a part of the run at position {} cannot be parsed", run_.last_position()));
  }

 private:
  void OpenPart(std::string bytes) {
    part_ = std::move(bytes);
    values_ = FieldCursor(part_, internal::ChangeRecords::kRecordsFieldNumber);
    if (next_part_index_ == run_.parts_size()) return;
    const PartReference part = {run_.last_position(), run_.parts(next_part_index_++)};
    read_task_ = scheduler_.StartTask(
        "log-read", [this, part](const std::stop_token&) { next_part_ = read_part_(part); });
  }

  TaskScheduler& scheduler_;
  const PartReader& read_part_;
  const internal::CheckpointRun& run_;
  int next_part_index_ = 0;
  std::string part_;
  FieldCursor values_;
  internal::ChangeRecord record_;
  bool has_record_ = false;
  absl::StatusOr<std::string> next_part_;
  std::unique_ptr<Task> read_task_;
};

}  // namespace

absl::Status MergeRuns(TaskScheduler& scheduler, const PartReader& read_part,
                       const std::vector<internal::CheckpointRun>& runs, std::string newest_part,
                       uint64_t position, ItemVisitor visitor) {
  std::deque<RunCursor> cursors;
  for (const internal::CheckpointRun& run : runs)
    cursors.emplace_back(scheduler, read_part, run, "");
  cursors.emplace_back(scheduler, read_part, internal::CheckpointRun::default_instance(),
                       std::move(newest_part));
  for (RunCursor& cursor : cursors) LOCKSTEP_RETURN_IF_ERROR(cursor.Advance());
  std::string id;
  std::vector<internal::ChangeRecord> records;
  while (true) {
    const std::string* lowest_id = nullptr;
    for (const RunCursor& cursor : cursors) {
      const std::string* cursor_id = cursor.GetId();
      if (cursor_id != nullptr && (lowest_id == nullptr || *cursor_id < *lowest_id)) {
        lowest_id = cursor_id;
      }
    }
    if (lowest_id == nullptr) return absl::OkStatus();
    id = *lowest_id;
    records.clear();
    size_t compaction_threshold = kCompactionRecordCount;
    for (RunCursor& cursor : cursors) {
      while (cursor.GetId() != nullptr && *cursor.GetId() == id) {
        if (cursor.GetRecord().position() > position) {
          records.push_back(std::move(cursor.GetRecord()));
        }
        LOCKSTEP_RETURN_IF_ERROR(cursor.Advance());
        if (records.size() < compaction_threshold) continue;
        CompactRecords(records);
        compaction_threshold = (2 * records.size()) + kCompactionRecordCount;
      }
    }
    CompactRecords(records);
    LOCKSTEP_RETURN_IF_ERROR(visitor(records));
  }
}

}  // namespace lockstep::change_log

#include "change_log/storage/run_merger.h"

#include "change_log/change_values.h"
#include "change_log/field_cursor.h"

namespace lockstep::change_log {
namespace {

// The records of one item are compacted whenever this many more have been read.
constexpr size_t kCompactionRecordCount = 1024;

}  // namespace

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

ItemCursor::ItemCursor(TaskScheduler& scheduler, const PartReader& read_part,
                       const std::vector<internal::CheckpointRun>& runs, std::string newest_part,
                       uint64_t position, CompactionFunction compact_records)
    : position_(position), compact_records_(compact_records) {
  for (const internal::CheckpointRun& run : runs)
    cursors_.push_back(std::make_unique<RunCursor>(scheduler, read_part, run, ""));
  cursors_.push_back(std::make_unique<RunCursor>(
      scheduler, read_part, internal::CheckpointRun::default_instance(), std::move(newest_part)));
}

ItemCursor::~ItemCursor() = default;

absl::StatusOr<bool> ItemCursor::ReadItem() {
  if (!std::exchange(has_started_, true)) {
    for (const auto& cursor : cursors_) LOCKSTEP_RETURN_IF_ERROR(cursor->Advance());
  }
  const std::string* lowest_id = nullptr;
  for (const auto& cursor : cursors_) {
    const std::string* cursor_id = cursor->GetId();
    if (cursor_id != nullptr && (lowest_id == nullptr || *cursor_id < *lowest_id)) {
      lowest_id = cursor_id;
    }
  }
  if (lowest_id == nullptr) return false;
  id_ = *lowest_id;
  records_.clear();
  size_t compaction_threshold = kCompactionRecordCount;
  for (const auto& cursor : cursors_) {
    while (cursor->GetId() != nullptr && *cursor->GetId() == id_) {
      if (cursor->GetRecord().position() > position_) {
        records_.push_back(std::move(cursor->GetRecord()));
      }
      LOCKSTEP_RETURN_IF_ERROR(cursor->Advance());
      if (records_.size() < compaction_threshold) continue;
      compact_records_(records_);
      compaction_threshold = (2 * records_.size()) + kCompactionRecordCount;
    }
  }
  compact_records_(records_);
  return true;
}

absl::Status MergeRuns(TaskScheduler& scheduler, const PartReader& read_part,
                       const std::vector<internal::CheckpointRun>& runs, std::string newest_part,
                       uint64_t position, ItemVisitor visitor, CompactionFunction compact_records) {
  ItemCursor cursor(scheduler, read_part, runs, std::move(newest_part), position, compact_records);
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool has_item, cursor.ReadItem());
    if (!has_item) return absl::OkStatus();
    LOCKSTEP_RETURN_IF_ERROR(visitor(cursor.GetRecords()));
  }
}

}  // namespace lockstep::change_log

#include "change_log/storage/checkpoint_writer.h"

#include <algorithm>

#include "change_log/compaction.h"
#include "change_log/origin.h"
#include "change_log/storage/record_buffer.h"
#include "change_log/storage/run_merger.h"
#include "change_log/takedown_ledger.h"

namespace lockstep::change_log {
namespace {

constexpr size_t kPartBytes = 4 << 20;
// A run is merged into a newer one that has at least 1 / kRunSizeRatio of its size.
constexpr uint64_t kRunSizeRatio = 2;
// A temporary run has small parts, because a merge holds two of each of its runs.
constexpr size_t kTemporaryPartBytes = 512 << 10;
constexpr size_t kMaxTemporaryRunCount = 64;

absl::StatusOr<internal::BlobReference> PutPart(const LogStore& store, uint64_t position,
                                                const std::string& bytes) {
  const PartReference part{position, store::MakeBlobReference(bytes)};
  LOCKSTEP_RETURN_IF_ERROR(store.PutObject(part.GetKey(), bytes));
  return part.blob;
}

uint64_t GetRunBytes(const internal::CheckpointRun& run) {
  uint64_t size_bytes = 0;
  for (const internal::BlobReference& part : run.parts()) size_bytes += part.size_bytes();
  return size_bytes;
}

// Writes the run of one checkpoint, by an external sort whose temporary runs are in the store.
// Only gc deletes those, because a concurrent backup fails on a file that vanishes.
class RunWriter {
 public:
  RunWriter(const LogReader& reader, const LogStore& store, const std::stop_token& stop_token)
      : reader_(reader), store_(store), stop_token_(stop_token) {}

  // Adds the changes after the reader's checkpoint to `runs`, which are those of that checkpoint.
  absl::Status AddNewChanges(google::protobuf::RepeatedPtrField<internal::CheckpointRun>& runs,
                             uint64_t buffer_bytes) {
    RecordBuffer buffer;
    std::vector<internal::CheckpointRun> inputs;
    internal::ChangeRecords single_record;
    internal::ChangeRecord& record = *single_record.add_records();
    const auto add_record = [&](internal::ChangeRecord& added) {
      record.Swap(&added);
      buffer.AddRecord(single_record);
      if (buffer.GetMemoryBytes() < buffer_bytes) return absl::OkStatus();
      std::vector<internal::CheckpointRun> merged_inputs;
      if (inputs.size() == kMaxTemporaryRunCount) merged_inputs.swap(inputs);
      LOCKSTEP_ASSIGN_OR_RETURN(
          inputs.emplace_back(),
          WriteRun(merged_inputs, buffer.TakeSortedRecords(), /*is_temporary=*/true));
      return absl::OkStatus();
    };
    LOCKSTEP_RETURN_IF_ERROR(reader_.ReadEntries(
        reader_.GetCheckpointPosition(),
        [&](const EntryPointer& entry) { return VisitRecords(*entry, add_record); }));
    std::string newest_part = buffer.TakeSortedRecords();
    uint64_t merged_bytes = newest_part.size();
    for (const internal::CheckpointRun& input : inputs) merged_bytes += GetRunBytes(input);
    while (!runs.empty() && GetRunBytes(*runs.rbegin()) <= kRunSizeRatio * merged_bytes) {
      merged_bytes += GetRunBytes(*runs.rbegin());
      inputs.insert(inputs.begin(), *runs.rbegin());
      runs.RemoveLast();
    }
    LOCKSTEP_ASSIGN_OR_RETURN(auto run,
                              WriteRun(inputs, std::move(newest_part), /*is_temporary=*/false));
    if (!run.parts().empty()) *runs.Add() = std::move(run);
    return absl::OkStatus();
  }

 private:
  absl::StatusOr<internal::CheckpointRun> WriteRun(
      const std::vector<internal::CheckpointRun>& inputs, std::string newest_part,
      bool is_temporary) {
    internal::CheckpointRun run;
    run.set_last_position(reader_.GetHistory().end().position());
    // Serialized ChangeRecords concatenate.
    std::string part_bytes;
    const auto flush_part = [&] {
      LOCKSTEP_ASSIGN_OR_RETURN(const internal::BlobReference blob,
                                PutPart(store_, run.last_position(), part_bytes));
      *run.add_parts() = blob;
      part_bytes.clear();
      return absl::OkStatus();
    };
    internal::ChangeRecords item;
    const auto append_item = [&](std::vector<internal::ChangeRecord>& records) {
      if (stop_token_.stop_requested()) return absl::CancelledError("the log writer is stopping");
      item.clear_records();
      for (internal::ChangeRecord& record : records) *item.add_records() = std::move(record);
      item.AppendToString(&part_bytes);
      const bool is_full = part_bytes.size() >= (is_temporary ? kTemporaryPartBytes : kPartBytes);
      return is_full ? flush_part() : absl::OkStatus();
    };
    LOCKSTEP_RETURN_IF_ERROR(
        MergeRuns(reader_.GetScheduler(), std::bind_front(&LogReader::ReadPart, &reader_), inputs,
                  std::move(newest_part), reader_.GetHistory().truncated_position(), append_item,
                  CompactRecordsByProducer));
    if (!part_bytes.empty()) LOCKSTEP_RETURN_IF_ERROR(flush_part());
    return run;
  }

  const LogReader& reader_;
  const LogStore& store_;
  const std::stop_token& stop_token_;
};

absl::Status WriteBlocklist(const LogReader& reader, const LogStore& store,
                            internal::LogCheckpoint& checkpoint) {
  LOCKSTEP_ASSIGN_OR_RETURN(TakedownLedger ledger, ReadTakedownLedger(reader));
  ledger.EvictUnblockedIds();
  return ledger.VisitTakedowns([&](const internal::Takedown& part) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        *checkpoint.add_blocklist_parts(),
        PutPart(store, reader.GetHistory().takedown_position(), part.SerializeAsString()));
    return absl::OkStatus();
  });
}

}  // namespace

absl::StatusOr<internal::LogCheckpoint> WriteCheckpoint(internal::LogCheckpoint checkpoint,
                                                        const internal::LogCheckpoint& previous,
                                                        const LogReader& reader,
                                                        const LogStore& store,
                                                        const std::stop_token& stop_token,
                                                        uint64_t buffer_bytes) {
  const internal::LogHistory& history = reader.GetHistory();
  auto& runs = *checkpoint.mutable_runs();
  for (const internal::CheckpointRun& run : previous.runs()) {
    if (run.last_position() > history.truncated_position()) *runs.Add() = run;
  }
  RunWriter run_writer(reader, store, stop_token);
  LOCKSTEP_RETURN_IF_ERROR(run_writer.AddNewChanges(runs, buffer_bytes));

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

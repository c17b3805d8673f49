#include "change_log/storage/log_reader.h"

#include "change_log/history.h"
#include "change_log/storage/entry_prefetcher.h"
#include "change_log/storage/run_merger.h"
#include "common/digest.h"

namespace lockstep::change_log {
namespace {

constexpr size_t kHexDigestBytes = 64;
constexpr const char* kLostPayloadName = "lockstep/lost-everywhere";

}  // namespace

std::string EncodeCheckpoint(const internal::LogCheckpoint& checkpoint) {
  const std::string body = checkpoint.SerializeAsString();
  return ComputeDigest(body) + body;
}

bool HasCheckpointDigest(std::string_view bytes) {
  return bytes.starts_with(ComputeDigest(bytes.substr(std::min(bytes.size(), kHexDigestBytes))));
}

absl::StatusOr<internal::LogCheckpoint> DecodeCheckpoint(std::string_view bytes) {
  internal::LogCheckpoint checkpoint;
  if (!HasCheckpointDigest(bytes) ||
      !checkpoint.ParseFromArray(bytes.data() + kHexDigestBytes,
                                 static_cast<int>(bytes.size() - kHexDigestBytes))) {
    return absl::DataLossError("the checkpoint does not match its digest");
  }
  return checkpoint;
}

bool IsLostEverywhere(const absl::Status& status) {
  return status.GetPayload(kLostPayloadName).has_value();
}

bool LogReader::IsEntryOfLog(const Entry& entry, uint64_t position) const {
  return entry.GetPosition() == position && ContainsPoint(history_, entry.header.point());
}

EntryPointer LogReader::FindCachedEntry(uint64_t position) const {
  EntryPointer entry = cache_ ? cache_(position) : nullptr;
  return entry != nullptr && IsEntryOfLog(*entry, position) ? entry : nullptr;
}

absl::Status LogReader::ReadEntryRange(uint64_t position, uint64_t last_position,
                                       const EntryVisitor& visitor) const {
  EntryPrefetcher prefetcher(scheduler_, std::bind_front(&LogReader::ReadEntry, this),
                             last_position);
  while ((position = GetNextPosition(history_, position)) <= last_position) {
    EntryPointer entry = FindCachedEntry(position);
    if (entry == nullptr) {
      LOCKSTEP_ASSIGN_OR_RETURN(entry, prefetcher.ReadEntry(position));
    }
    LOCKSTEP_RETURN_IF_ERROR(visitor(entry));
  }
  return absl::OkStatus();
}

absl::Status LogReader::ReadObject(const std::string& key,
                                   const std::function<absl::Status(std::string)>& accept,
                                   uint64_t max_size_bytes) const {
  absl::Status error = absl::NotFoundError("it is missing");
  bool has_source_failed = false;
  for (const ObjectSource& source : sources_) {
    absl::StatusOr<std::string> bytes = source(key, max_size_bytes);
    absl::Status status = bytes.ok() ? accept(*std::move(bytes)) : bytes.status();
    if (status.ok() || absl::IsOutOfRange(status)) return status;
    has_source_failed |= !absl::IsNotFound(status) && !absl::IsDataLoss(status);
    if (!absl::IsNotFound(status)) error = std::move(status);
  }
  // Another process may still have it, or a newer checkpoint may have replaced it.
  error = absl::UnavailableError(fmt::format("cannot read {} of the change log: {}", key, error));
  if (!has_source_failed) error.SetPayload(kLostPayloadName, {});
  return error;
}

absl::StatusOr<EntryPointer> LogReader::ReadEntry(uint64_t position,
                                                  uint64_t max_size_bytes) const {
  EntryPointer entry = FindCachedEntry(position);
  if (entry != nullptr) return entry;
  LOCKSTEP_RETURN_IF_ERROR(ReadObject(
      GetEntryKey(position),
      [&](std::string bytes) {
        LOCKSTEP_ASSIGN_OR_RETURN(entry, DecodeEntry(std::move(bytes)));
        return IsEntryOfLog(*entry, position)
                   ? absl::OkStatus()
                   : absl::DataLossError("another entry has its position");
      },
      max_size_bytes));
  return entry;
}

absl::Status LogReader::ReadEntries(uint64_t position, const EntryVisitor& visitor) const {
  return ReadEntryRange(position, history_.end().position(), visitor);
}

absl::StatusOr<internal::LogCheckpoint> LogReader::ReadCheckpoint() const {
  internal::LogCheckpoint checkpoint;
  if (checkpoint_position_ == 0) return checkpoint;
  LOCKSTEP_RETURN_IF_ERROR(
      ReadObject(GetCheckpointKey(checkpoint_position_), [&](const std::string& bytes) {
        LOCKSTEP_ASSIGN_OR_RETURN(checkpoint, DecodeCheckpoint(bytes));
        const internal::LogPoint& end = checkpoint.state().history().end();
        return end.position() == checkpoint_position_ && ContainsPoint(history_, end)
                   ? absl::OkStatus()
                   : absl::DataLossError("another checkpoint has its position");
      }));
  return checkpoint;
}

absl::StatusOr<std::string> LogReader::ReadPart(const PartReference& part) const {
  std::string content;
  LOCKSTEP_RETURN_IF_ERROR(ReadObject(part.GetKey(), [&](std::string bytes) {
    content = std::move(bytes);
    return ComputeDigest(content) == part.blob.digest()
               ? absl::OkStatus()
               : absl::DataLossError("it does not match its digest");
  }));
  return content;
}

absl::StatusOr<ReplayResult> LogReader::ReplayChanges(uint64_t position,
                                                      const ChangeVisitor& visitor) const {
  if (position < checkpoint_position_) {
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogCheckpoint checkpoint, ReadCheckpoint());
    if (const uint64_t start = checkpoint.state().history().truncated_position();
        position < start) {
      return absl::FailedPreconditionError(fmt::format(
          "the log starts after position {}, so it lacks the changes after {}", start, position));
    }
    std::vector<internal::CheckpointRun> runs;
    for (const internal::CheckpointRun& run : checkpoint.runs()) {
      if (run.last_position() > position) runs.push_back(run);
    }
    const auto visit_item = [&](const std::vector<internal::ChangeRecord>& records) {
      for (const internal::ChangeRecord& record : records) {
        LOCKSTEP_RETURN_IF_ERROR(visitor(record.position(), record.time_ms(), record.change()));
      }
      return absl::OkStatus();
    };
    LOCKSTEP_RETURN_IF_ERROR(MergeRuns(scheduler_, std::bind_front(&LogReader::ReadPart, this),
                                       runs,
                                       /*newest_part=*/"", position, visit_item));
    position = checkpoint_position_;
  }
  LOCKSTEP_RETURN_IF_ERROR(ReadEntries(position, [&](const EntryPointer& entry) {
    return entry->VisitChanges([&](const v1::Change& change) {
      return visitor(entry->GetPosition(), entry->header.time_ms(), change);
    });
  }));
  return ReplayResult{history_.end(), std::min(position, history_.end().position())};
}

absl::Status LogReader::ReadTakedowns(uint64_t position, const TakedownVisitor& visitor) const {
  const uint64_t last_position = history_.takedown_position();
  if (last_position <= position) return absl::OkStatus();
  if (position < checkpoint_position_) {
    LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogCheckpoint checkpoint, ReadCheckpoint());
    const uint64_t takedown_position = checkpoint.state().history().takedown_position();
    for (const internal::BlobReference& blob : checkpoint.blocklist_parts()) {
      if (takedown_position <= position) break;
      LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, ReadPart({takedown_position, blob}));
      internal::Takedown takedown;
      if (!takedown.ParseFromString(bytes)) {
        return absl::DataLossError("the checkpoint's blocklist cannot be parsed");
      }
      visitor(takedown);
    }
    position = checkpoint_position_;
  }
  return ReadEntryRange(position, last_position, [&](const EntryPointer& entry) {
    entry->ForEachTakedownPart(visitor);
    return absl::OkStatus();
  });
}

absl::StatusOr<BlockedIds> LogReader::ReadBlockedIds(uint64_t position) const {
  BlockedIds blocked;
  LOCKSTEP_RETURN_IF_ERROR(
      ReadTakedowns(position, std::bind_front(&BlockedIds::ApplyTakedown, &blocked)));
  return blocked;
}

absl::StatusOr<LogFold> LogReader::ReadFold() const {
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogCheckpoint checkpoint, ReadCheckpoint());
  LogFold fold(checkpoint);
  LOCKSTEP_RETURN_IF_ERROR(ReadEntries(
      checkpoint_position_, [&](const EntryPointer& entry) { return fold.ApplyEntry(*entry); }));
  return fold;
}

}  // namespace lockstep::change_log

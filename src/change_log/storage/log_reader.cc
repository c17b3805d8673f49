#include "change_log/storage/log_reader.h"

#include "change_log/history.h"
#include "common/digest.h"

namespace lockstep::change_log {
namespace {

constexpr uint64_t kConcurrentReadCount = 32;
constexpr size_t kHexDigestBytes = 64;

}  // namespace

ObjectSource MakeObjectSource(std::shared_ptr<LogSource> source, std::stop_token stop_token) {
  return [source = std::move(source), stop_token = std::move(stop_token)](
             const std::string& key) -> absl::StatusOr<std::string> {
    internal::ReadLogRequest request;
    request.set_object_key(key);
    LOCKSTEP_ASSIGN_OR_RETURN(auto response, source->ReadLog(request, stop_token));
    return std::move(*response.mutable_object());
  };
}

std::string EncodeCheckpoint(const internal::LogCheckpoint& checkpoint) {
  const std::string body = checkpoint.SerializeAsString();
  return ComputeDigest(body) + body;
}

absl::StatusOr<internal::LogCheckpoint> DecodeCheckpoint(std::string_view bytes) {
  const std::string_view body = bytes.substr(std::min(bytes.size(), kHexDigestBytes));
  internal::LogCheckpoint checkpoint;
  if (!bytes.starts_with(ComputeDigest(body)) ||
      !checkpoint.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return absl::DataLossError("the checkpoint does not match its digest");
  }
  return checkpoint;
}

absl::Status ReadEntriesConcurrently(
    TaskScheduler& scheduler, const ObjectSource& source,
    const std::function<const internal::LogHistory&()>& get_history, uint64_t position,
    uint64_t last_position,
    const std::function<absl::Status(uint64_t position, absl::StatusOr<EntryPointer>)>& visitor) {
  while (GetNextPosition(get_history(), position) <= last_position) {
    const uint64_t start = GetNextPosition(get_history(), position);
    std::vector<absl::StatusOr<std::string>> objects(
        std::min(kConcurrentReadCount, last_position - start + 1));
    std::vector<std::unique_ptr<Task>> tasks;
    for (size_t i = 1; i < objects.size(); ++i) {
      tasks.push_back(scheduler.StartTask("log-read", [&, i](const std::stop_token&) {
        objects[i] = source(GetEntryKey(start + i));
      }));
    }
    objects[0] = source(GetEntryKey(start));
    tasks.clear();
    for (size_t i = 0; i < objects.size() && GetNextPosition(get_history(), position) == start + i;
         ++i) {
      position = start + i;
      LOCKSTEP_RETURN_IF_ERROR(visitor(
          position, objects[i].ok() ? DecodeEntry(*std::move(objects[i])) : objects[i].status()));
    }
  }
  return absl::OkStatus();
}

bool LogReader::IsEntryOfLog(const Entry& entry, uint64_t position) const {
  return entry.GetPosition() == position && ContainsPoint(history_, entry.message.point());
}

absl::Status LogReader::ReadEntryRange(uint64_t position, uint64_t last_position,
                                       const EntryVisitor& visitor) const {
  const auto read_any_copy = [this](const std::string& key) -> absl::StatusOr<std::string> {
    std::string content;
    LOCKSTEP_RETURN_IF_ERROR(ReadObject(key, [&](std::string bytes) {
      content = std::move(bytes);
      return absl::OkStatus();
    }));
    return content;
  };
  return ReadEntriesConcurrently(
      scheduler_, read_any_copy, std::bind_front(&LogReader::GetHistory, this), position,
      last_position, [&](uint64_t entry_position, absl::StatusOr<EntryPointer> entry) {
        if (entry.ok() ? !IsEntryOfLog(**entry, entry_position)
                       : absl::IsDataLoss(entry.status())) {
          entry = ReadEntry(entry_position);
        }
        return entry.ok() ? visitor(*entry) : entry.status();
      });
}

absl::Status LogReader::ReadObject(const std::string& key,
                                   const std::function<absl::Status(std::string)>& accept) const {
  absl::Status error = absl::NotFoundError("it is missing");
  for (const ObjectSource& source : sources_) {
    absl::StatusOr<std::string> bytes = source(key);
    absl::Status status = bytes.ok() ? accept(*std::move(bytes)) : bytes.status();
    if (status.ok()) return status;
    if (!absl::IsNotFound(status)) error = std::move(status);
  }
  // Another process may still have it, or a newer checkpoint may have replaced it.
  return absl::UnavailableError(fmt::format("cannot read {} of the change log: {}", key, error));
}

absl::StatusOr<EntryPointer> LogReader::ReadEntry(uint64_t position) const {
  EntryPointer entry;
  LOCKSTEP_RETURN_IF_ERROR(ReadObject(GetEntryKey(position), [&](std::string bytes) {
    LOCKSTEP_ASSIGN_OR_RETURN(entry, DecodeEntry(std::move(bytes)));
    return IsEntryOfLog(*entry, position) ? absl::OkStatus()
                                          : absl::DataLossError("another entry has its position");
  }));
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

absl::StatusOr<internal::ChangeRecords> LogReader::ReadRecords(const PartReference& part) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, ReadPart(part));
  internal::ChangeRecords records;
  if (records.ParseFromString(bytes)) return records;
  return absl::DataLossError(fmt::format("{} holds no changes", part.GetKey()));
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
    std::vector<PartReference> parts;
    for (const internal::CheckpointRun& run : checkpoint.runs()) {
      if (run.last_position() <= position) continue;
      for (const auto& blob : run.parts()) parts.push_back({run.last_position(), blob});
    }
    // Each part is read and parsed while the one before it is visited.
    absl::StatusOr<internal::ChangeRecords> next = internal::ChangeRecords();
    for (size_t index = 0; index <= parts.size(); ++index) {
      LOCKSTEP_RETURN_IF_ERROR(next.status());
      internal::ChangeRecords part;
      part.Swap(&*next);
      const auto read_next = [&](const std::stop_token&) { next = ReadRecords(parts[index]); };
      const auto task =
          index < parts.size() ? scheduler_.StartTask("log-read", read_next) : nullptr;
      for (const internal::ChangeRecord& record : part.records()) {
        if (record.position() <= position) continue;
        LOCKSTEP_RETURN_IF_ERROR(visitor(record.position(), record.time_ms(), record.change()));
      }
    }
    position = checkpoint_position_;
  }
  LOCKSTEP_RETURN_IF_ERROR(ReadEntries(position, [&](const EntryPointer& entry) {
    for (const v1::Change& change : entry->message.changes()) {
      LOCKSTEP_RETURN_IF_ERROR(visitor(entry->GetPosition(), entry->message.time_ms(), change));
    }
    return absl::OkStatus();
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
    for (const auto& takedown : entry->message.commands().takedowns()) visitor(takedown);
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

#include "change_log/follower/log_mirror.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "change_log/history.h"
#include "change_log/storage/damaged_copy.h"
#include "change_log/storage/stored_checkpoints.h"

namespace lockstep::change_log {

LogReader LogMirror::LoadCopy(const LogStore& remote_store) {
  absl::StatusOr<StoredHistory> loaded = store_.LoadHistory();
  is_valid_ = loaded.ok();
  StoredHistory log = std::move(loaded).value_or(StoredHistory());
  for (std::set<std::string> tried_keys;
       !log.damage.ok() && tried_keys.insert(log.damaged_key).second;) {
    spdlog::warn("the copy of the change log is damaged: {}", log.damage);
    if (RepairObject(log, remote_store).ok()) log = store_.LoadHistory().value_or(log);
  }
  SetDamagedCopy(DescribeDamagedCopy(store_, log, remote_store));
  checkpoint_position_ = log.checkpoint_position;
  SetEnd(log.history.end());
  MeasureCopy().IgnoreError();
  return store_.MakeReader(log);
}

absl::Status LogMirror::RepairObject(const StoredHistory& log, const LogStore& remote_store) const {
  const std::string& key = log.damaged_key;
  if (key.starts_with(kPartPrefix)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes,
                              remote_store.MakeSource()(key, kMaxObjectBytes));
    return store_.PutObject(key, bytes);
  }
  const std::optional<uint64_t> position = ParsePosition(key, kEntryPrefix);
  if (!position) return log.damage;
  // A restored store may have another entry at this position.
  LOCKSTEP_ASSIGN_OR_RETURN(const EntryPointer successor, store_.ReadEntry(*position + 1));
  LOCKSTEP_ASSIGN_OR_RETURN(const EntryPointer entry, remote_store.ReadEntry(*position));
  if (successor->header.previous_digest() != entry->GetDigest()) return log.damage;
  return store_.PutObject(key, entry->bytes);
}

absl::Status LogMirror::SaveEntries(const LogReader& reader, const std::stop_token& stop_token) {
  const internal::LogHistory& history = reader.GetHistory();
  if (history.end().position() == 0) return absl::OkStatus();
  if (const auto copy = GetDamagedCopy()) {
    if (is_valid_ && HoldsLostEntries(history, copy->history().end())) return absl::OkStatus();
    SetDamagedCopy(std::nullopt);
  }
  if (!is_valid_ || !ContainsPoint(history, GetEnd())) LOCKSTEP_RETURN_IF_ERROR(DeleteCopy());
  if (GetEnd().position() == 0) LOCKSTEP_RETURN_IF_ERROR(local_store_.CreateIfAbsent());
  const uint64_t position = GetNextPosition(history, GetEnd().position());
  if (position <= reader.GetCheckpointPosition() && reader.FindCachedEntry(position) == nullptr) {
    const TaskMutexLock lock(&deletion_mutex_);
    LOCKSTEP_RETURN_IF_ERROR(MoveToCheckpoint(reader));
  }
  return reader.ReadEntries(GetEnd().position(), [&](const EntryPointer& entry) {
    if (stop_token.stop_requested()) return absl::CancelledError("the follower is stopping");
    LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(GetEntryKey(entry->GetPosition()), entry->bytes));
    SetEnd(entry->header.point());
    size_bytes_ += entry->bytes.size();
    return absl::OkStatus();
  });
}

absl::Status LogMirror::ReplaceEntries(const LogReader& reader) {
  const TaskMutexLock lock(&deletion_mutex_);
  if (GetDamagedCopy() != nullptr) return absl::OkStatus();
  const internal::LogPoint end = GetEnd();
  if (end.position() <= reader.GetHistory().end().position() &&
      !ContainsPoint(reader.GetHistory(), end)) {
    return absl::OkStatus();
  }
  const uint64_t position = reader.GetCheckpointPosition();
  if (position > checkpoint_position_ && position <= end.position())
    return MoveToCheckpoint(reader);
  if (store_.TakeDamageSignal()) is_damaged_ = !CheckCheckpoint(store_, checkpoint_position_).ok();
  return is_damaged_ && checkpoint_position_ > 0
             ? MoveToCheckpoint(reader.ReplaceCheckpoint(checkpoint_position_))
             : absl::OkStatus();
}

std::shared_ptr<const internal::ReadLogResponse> LogMirror::GetDamagedCopy() const {
  const absl::MutexLock lock(&end_mutex_);
  return damaged_copy_;
}

void LogMirror::SetDamagedCopy(std::optional<internal::ReadLogResponse> copy) {
  const absl::MutexLock lock(&end_mutex_);
  damaged_copy_ = copy ? std::make_shared<internal::ReadLogResponse>(*std::move(copy)) : nullptr;
}

internal::LogPoint LogMirror::GetEnd() const {
  const absl::MutexLock lock(&end_mutex_);
  return end_;
}

void LogMirror::SetEnd(const internal::LogPoint& end) {
  const absl::MutexLock lock(&end_mutex_);
  end_ = end;
}

absl::Status LogMirror::DeleteCopy() {
  const TaskMutexLock lock(&deletion_mutex_);
  is_valid_ = false;
  checkpoint_position_ = 0;
  SetEnd({});
  LOCKSTEP_RETURN_IF_ERROR(local_store_.CreateIfAbsent());
  // Whatever remains after an interruption is the start of the log, or has a gap.
  for (const std::string_view prefix : {kEntryPrefix, kCheckpointPrefix, kPartPrefix}) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store_.ListObjects(prefix));
    for (const store::ObjectInfo& object : std::views::reverse(objects)) {
      LOCKSTEP_RETURN_IF_ERROR(store_.DeleteObject(object.key));
    }
  }
  is_valid_ = true;
  size_bytes_ = 0;
  return absl::OkStatus();
}

absl::Status LogMirror::MoveToCheckpoint(const LogReader& reader) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoint, reader.ReadCheckpoint());
  LOCKSTEP_RETURN_IF_ERROR(CopyCheckpoint(checkpoint, reader, store_, PartCheck::kSize));
  is_damaged_ = false;
  checkpoint_position_ = reader.GetCheckpointPosition();
  if (GetEnd().position() < checkpoint_position_) SetEnd(checkpoint.state().history().end());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto replaced, store_.ListReplacedObjects(checkpoint));
  for (const store::ObjectInfo& object : replaced) {
    LOCKSTEP_RETURN_IF_ERROR(store_.DeleteObject(object.key));
  }
  return MeasureCopy();
}

absl::Status LogMirror::MeasureCopy() {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store_.ListObjects(""));
  uint64_t size_bytes = 0;
  for (const store::ObjectInfo& object : objects) size_bytes += object.size_bytes;
  size_bytes_ = size_bytes;
  return absl::OkStatus();
}

}  // namespace lockstep::change_log

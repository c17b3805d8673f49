#include "change_log/follower/log_mirror.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "change_log/history.h"

namespace lockstep::change_log {

LogReader LogMirror::LoadCopy() {
  absl::StatusOr<StoredLog> log = store_.LoadLog();
  if (!log.ok())
    log = StoredLog();
  else if (!log->damage.ok())
    spdlog::warn("the copy of the change log ends early: {}", log->damage);
  // Entries beyond a gap would later pass for the continuation of other entries.
  is_valid_ = log->fold.GetPosition() > 0 && log->damage.ok();
  checkpoint_position_ = log->GetCheckpointPosition();
  SetEnd(log->fold.GetHistory().end());
  MeasureCopy().IgnoreError();
  return store_.MakeReader(*log);
}

absl::Status LogMirror::SaveEntries(const internal::LogHistory& history,
                                    const std::vector<ObjectSource>& sources,
                                    const EntryCache& cache, const std::stop_token& stop_token) {
  if (history.end().position() == 0) return absl::OkStatus();
  if (!is_valid_ || !ContainsPoint(history, GetEnd())) LOCKSTEP_RETURN_IF_ERROR(DeleteCopy());
  const LogReader reader(scheduler_, sources, history, history.checkpoint_position(), cache);
  while (GetEnd().position() < history.end().position() && !stop_token.stop_requested()) {
    const uint64_t position = GetNextPosition(history, GetEnd().position());
    const bool is_in_checkpoint = position <= history.checkpoint_position();
    // An empty copy starts at the checkpoint, unless a restore has lost that.
    if (position == 1 && is_in_checkpoint) {
      const TaskMutexLock lock(&deletion_mutex_);
      if (MoveToCheckpoint(reader).ok()) continue;
    }
    const absl::StatusOr<EntryPointer> entry = reader.ReadEntry(position);
    if (!entry.ok()) {
      if (!is_in_checkpoint) return entry.status();
      const TaskMutexLock lock(&deletion_mutex_);
      LOCKSTEP_RETURN_IF_ERROR(MoveToCheckpoint(reader));
      continue;
    }
    LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(GetEntryKey(position), (*entry)->bytes));
    SetEnd((*entry)->header.point());
    size_bytes_ += (*entry)->bytes.size();
  }
  return absl::OkStatus();
}

absl::Status LogMirror::ReplaceEntries(const LogReader& reader) {
  const TaskMutexLock lock(&deletion_mutex_);
  const internal::LogPoint end = GetEnd();
  const uint64_t position = reader.GetCheckpointPosition();
  if (position <= checkpoint_position_ || position > end.position() ||
      (end.position() <= reader.GetHistory().end().position() &&
       !ContainsPoint(reader.GetHistory(), end))) {
    return absl::OkStatus();
  }
  return MoveToCheckpoint(reader);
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
  LOCKSTEP_ASSIGN_OR_RETURN(const auto checkpoint, store_.CopyCheckpoint(reader));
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

#include "change_log/log_mirror.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "change_log/history.h"

namespace lockstep::change_log {
namespace {

constexpr Duration kCheckpointDelay = std::chrono::seconds(6);

}  // namespace

LogReader LogMirror::LoadCopy() {
  absl::StatusOr<StoredLog> log = store_.LoadLog();
  if (!log.ok())
    log = StoredLog();
  else if (!log->damage.ok())
    spdlog::warn("the copy of the change log ends early: {}", log->damage);
  // Entries beyond a gap would later pass for the continuation of other entries.
  is_valid_ = log->fold.GetPosition() > 0 && log->damage.ok();
  checkpoint_position_ = log->GetCheckpointPosition();
  end_ = log->fold.GetHistory().end();
  MeasureCopy().IgnoreError();
  return store_.MakeReader(*log);
}

absl::Status LogMirror::UpdateCopy(const internal::LogHistory& history,
                                   std::vector<ObjectSource> sources,
                                   const std::stop_token& stop_token) {
  if (history.end().position() == 0) return absl::OkStatus();
  if (!is_valid_ || !ContainsPoint(history, end_)) LOCKSTEP_RETURN_IF_ERROR(DeleteCopy());
  const TimePoint now = scheduler_.GetTime();
  const uint64_t newest_checkpoint = history.checkpoint_position();
  if (newest_checkpoint > checkpoint_position_) checkpoint_times_.emplace(newest_checkpoint, now);
  const auto make_reader = [&](uint64_t checkpoint_position) {
    return LogReader(scheduler_, sources, history, checkpoint_position);
  };
  // The entries before the newest checkpoint may be gone.
  if (newest_checkpoint > end_.position() &&
      (end_.position() == 0 || !make_reader(0).ReadEntry(end_.position() + 1).ok())) {
    LOCKSTEP_RETURN_IF_ERROR(MoveToCheckpoint(make_reader(newest_checkpoint)));
  }
  const LogReader reader = make_reader(0);
  while (end_.position() < history.end().position() && !stop_token.stop_requested()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const EntryPointer entry, reader.ReadEntry(end_.position() + 1));
    LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(GetEntryKey(entry->GetPosition()), entry->bytes));
    end_ = entry->message.point();
    size_bytes_ += entry->bytes.size();
  }
  for (const auto& [position, time] : std::views::reverse(checkpoint_times_)) {
    if (now >= time + kCheckpointDelay) return MoveToCheckpoint(make_reader(position));
  }
  return absl::OkStatus();
}

absl::Status LogMirror::DeleteCopy() {
  is_valid_ = false;
  checkpoint_position_ = 0;
  end_.Clear();
  checkpoint_times_.clear();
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
  if (end_.position() < checkpoint_position_) end_ = checkpoint.state().history().end();
  checkpoint_times_.erase(checkpoint_times_.begin(),
                          checkpoint_times_.upper_bound(checkpoint_position_));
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

#include "change_log/follower/followed_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "change_log/history.h"

namespace lockstep::change_log {
namespace {

// Far more than the entries by which a pinned position trails the end.
constexpr size_t kMaxConfirmationCount = 128;
// Longer than the interval of a leader's confirmations.
constexpr Duration kAppendDelayLifetime = std::chrono::seconds(1);

}  // namespace

std::optional<TimePoint> FollowerStatus::FindConfirmationTime(uint64_t position) const {
  const auto later = std::ranges::upper_bound(confirmations, position, {}, &Confirmation::position);
  if (later == confirmations.begin()) return std::nullopt;
  return std::prev(later)->time;
}

TimePoint FollowerStatus::GetAppendDelayEnd() const {
  if (confirmations.empty() || !confirmations.back().is_append_delayed) return TimePoint::min();
  return confirmations.back().time + kAppendDelayLifetime;
}

internal::LogReport FollowerStatus::MakeReport() const {
  internal::LogReport report;
  *report.mutable_end() = history.end();
  report.set_takedown_position(history.takedown_position());
  report.set_is_diverged(is_diverged);
  report.set_is_caught_up(is_caught_up);
  report.set_disk_bytes(disk_bytes);
  if (damaged_end) *report.mutable_damaged_end() = *damaged_end;
  return report;
}

FollowerStatusPointer FollowedLog::GetStatus() const {
  const absl::MutexLock lock(&mutex_);
  return status_;
}

absl::Status FollowedLog::ResetLog(const LogReader& reader,
                                   const internal::LogPoint& expected_end) {
  const TaskMutexLock lock(&subscriber_mutex_);
  const internal::LogPoint end = tail_.GetHistory().end();
  if (end.position() != expected_end.position() || end.term() != expected_end.term()) {
    return absl::AbortedError("another source has delivered entries meanwhile");
  }
  LOCKSTEP_RETURN_IF_ERROR(subscriber_.LoadBlocklist(
      reader.GetHistory(), std::bind_front(&LogReader::ReadTakedowns, &reader, 0)));
  if (!ContainsPoint(reader.GetHistory(), end)) {
    spdlog::warn("the log up to position {} was merged by a restore; continuing at position {}",
                 end.position(), reader.GetHistory().end().position());
    next_status_ = {};
  }
  tail_.ResetHistory(reader.GetHistory(), reader.GetCheckpointPosition());
  subscriber_.ResetLog(reader.GetHistory());
  PublishStatus();
  return absl::OkStatus();
}

absl::Status FollowedLog::AppendEntries(std::span<const EntryPointer> entries) {
  if (entries.empty()) return absl::OkStatus();
  const TaskMutexLock lock(&subscriber_mutex_);
  const internal::LogHistory history = tail_.GetHistory();
  absl::Status status;
  for (const EntryPointer& entry : entries) {
    if (ContainsPoint(history, entry->header.point())) continue;
    status = tail_.AppendEntry(entry);
    if (!status.ok()) break;
    subscriber_.ApplyEntry(entry);
  }
  PublishStatus();
  return status;
}

void FollowedLog::ConfirmEnd(Confirmation confirmation, bool is_authority) {
  const TaskMutexLock lock(&subscriber_mutex_);
  if (next_status_.damaged_end) return SetDiverged();
  if (next_status_.is_diverged && !is_authority) return;
  next_status_.is_diverged = false;
  next_status_.is_caught_up |= MatchesTable(next_status_.history) &&
                               next_status_.history.end().position() >= required_position_;
  std::vector<Confirmation>& confirmations = next_status_.confirmations;
  if (!confirmations.empty() && confirmation.time <= confirmations.back().time) {
    tail_.SetConfirmation(confirmations.back());
    return PublishStatus();
  }
  while (!confirmations.empty() && confirmations.back().position >= confirmation.position) {
    confirmations.pop_back();
  }
  if (confirmations.size() == kMaxConfirmationCount) confirmations.erase(confirmations.begin());
  confirmations.push_back(confirmation);
  tail_.SetConfirmation(confirmation);
  PublishStatus();
}

void FollowedLog::SetTable(uint64_t epoch, const internal::LogPoint& log_point) {
  const absl::MutexLock lock(&mutex_);
  table_epoch_ = epoch;
  table_point_ = log_point;
}

bool FollowedLog::MatchesTable(const internal::LogHistory& history) const {
  const absl::MutexLock lock(&mutex_);
  return table_epoch_ >= history.epoch() && ContainsPoint(history, table_point_);
}

void FollowedLog::SetDamagedEnd(const internal::LogPoint& end) {
  const TaskMutexLock lock(&subscriber_mutex_);
  damaged_end_ = end;
  PublishStatus();
}

void FollowedLog::MarkDiverged() {
  const TaskMutexLock lock(&subscriber_mutex_);
  SetDiverged();
}

void FollowedLog::SetDiverged() {
  if (next_status_.is_diverged) return;
  spdlog::error(
      "this process holds log entries up to position {} that the store lacks, and answers "
      "nothing; run `lockstep restore`",
      next_status_.damaged_end.value_or(next_status_.history.end()).position());
  next_status_.is_diverged = true;
  tail_.SetConfirmation(std::nullopt);
  PublishStatus();
}

void FollowedLog::PublishStatus() {
  next_status_.history = tail_.GetHistory();
  next_status_.damaged_end.reset();
  if (HoldsLostEntries(next_status_.history, damaged_end_)) next_status_.damaged_end = damaged_end_;
  next_status_.disk_bytes = get_disk_bytes_();
  const auto status = std::make_shared<const FollowerStatus>(next_status_);
  subscriber_.UpdateLogStatus(status);
  const absl::MutexLock lock(&mutex_);
  status_ = status;
}

}  // namespace lockstep::change_log

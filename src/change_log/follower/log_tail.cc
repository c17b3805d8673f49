#include "change_log/follower/log_tail.h"

#include "change_log/history.h"

namespace lockstep::change_log {
namespace {

using namespace std::chrono_literals;

// Of the saved entries: a few seconds of a stream, for followers that lag.
constexpr size_t kMaxEntryCount = 128;
constexpr uint64_t kMaxSavedBytes = 16 << 20;
// While the disk is slow or full.
constexpr uint64_t kMaxUnsavedBytes = 128 << 20;
// A caller's short timeout covers a response of this size.
constexpr size_t kMaxResponseBytes = 2 << 20;
constexpr Duration kMaxWait = 1s;
// Several times the usual latency of a write to S3, and less than the interval of followers' polls.
constexpr Duration kMaxAppendTime = 150ms;

bool IsLogKey(std::string_view key) {
  for (const std::string_view prefix : {kEntryPrefix, kCheckpointPrefix, kPartPrefix}) {
    if (key.starts_with(prefix) && key.size() > prefix.size()) {
      return key.find_first_not_of("0123456789abcdef-", prefix.size()) == std::string_view::npos;
    }
  }
  return false;
}

}  // namespace

void LogTail::ResetHistory(internal::LogHistory history, uint64_t checkpoint_position) {
  const absl::MutexLock lock(&mutex_);
  if (!ContainsPoint(history, history_.end())) checkpoint_position_ = saved_position_ = 0;
  history_ = std::move(history);
  remote_checkpoint_position_ = std::max(checkpoint_position, history_.checkpoint_position());
  entries_.clear();
  entry_bytes_ = 0;
  confirmation_.reset();
  changed_->NotifyAll();
}

void LogTail::ResetToStoredLog(const StoredLog& log) {
  ResetHistory(log.fold.GetHistory());
  {
    const absl::MutexLock lock(&mutex_);
    for (const EntryPointer& entry : log.last_entries) {
      HoldEntry(entry);
    }
  }
  SetBackedRange(log.GetCheckpointPosition(), log.fold.GetPosition());
}

absl::Status LogTail::AppendEntry(const EntryPointer& entry) {
  const absl::MutexLock lock(&mutex_);
  LOCKSTEP_RETURN_IF_ERROR(AdvanceHistory(*entry, history_));
  remote_checkpoint_position_ =
      std::max(remote_checkpoint_position_, entry->header.commands().checkpoint_position());
  HoldEntry(entry);
  DropOldEntries();
  changed_->NotifyAll();
  return absl::OkStatus();
}

void LogTail::SetBackedRange(uint64_t checkpoint_position, uint64_t saved_position) {
  const absl::MutexLock lock(&mutex_);
  checkpoint_position_ = checkpoint_position;
  saved_position_ = saved_position;
  DropOldEntries();
}

void LogTail::SetRemoteCheckpointPosition(uint64_t position) {
  const absl::MutexLock lock(&mutex_);
  remote_checkpoint_position_ = position;
}

void LogTail::SetConfirmation(std::optional<Confirmation> confirmation) {
  const absl::MutexLock lock(&mutex_);
  confirmation_ = confirmation;
  changed_->NotifyAll();
}

void LogTail::SetAppendStartTime(TimePoint time) {
  const absl::MutexLock lock(&mutex_);
  append_start_time_ = time;
}

void LogTail::HoldEntry(const EntryPointer& entry) {
  // The parsed header of a takedown is several times larger than its bytes.
  const uint64_t memory_bytes = entry->bytes.size() + entry->header.SpaceUsedLong();
  entry_bytes_ += memory_bytes;
  entries_.emplace(entry->GetPosition(), HeldEntry{entry, memory_bytes});
}

void LogTail::DropOldEntries() {
  while (!entries_.empty()) {
    const bool is_saved = entries_.begin()->first <= saved_position_;
    if (is_saved ? entries_.size() <= kMaxEntryCount && entry_bytes_ <= kMaxSavedBytes
                 : entries_.size() == 1 || entry_bytes_ <= kMaxUnsavedBytes) {
      return;
    }
    entry_bytes_ -= entries_.begin()->second.memory_bytes;
    entries_.erase(entries_.begin());
  }
}

bool LogTail::HasEntriesAfter(uint64_t position) const {
  return position >= history_.end().position() ||
         entries_.contains(GetNextPosition(history_, position));
}

uint64_t LogTail::GetCheckpointPosition() const {
  return HasEntriesAfter(saved_position_) ? checkpoint_position_ : remote_checkpoint_position_;
}

internal::LogHistory LogTail::GetHistory() const {
  const absl::MutexLock lock(&mutex_);
  return history_;
}

void LogTail::WaitForChange(const internal::LogPoint& end, TimePoint deadline,
                            const std::stop_token& stop_token) const {
  const absl::MutexLock lock(&mutex_);
  changed_->WaitUntil(mutex_, deadline, stop_token, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return history_.end().position() != end.position() || history_.end().term() != end.term();
  });
}

LogReader LogTail::MakeReader(uint64_t position, std::vector<ObjectSource> fallbacks) const {
  fallbacks.insert(fallbacks.begin(), backing_.MakeSource());
  const absl::MutexLock lock(&mutex_);
  return {scheduler_, std::move(fallbacks), history_,
          HasEntriesAfter(position) && position > 0 ? 0 : GetCheckpointPosition(), MakeCache()};
}

LogReader LogTail::MakeRemoteReader(std::vector<ObjectSource> sources) const {
  const absl::MutexLock lock(&mutex_);
  return {scheduler_, std::move(sources), history_, remote_checkpoint_position_, MakeCache()};
}

EntryPointer LogTail::FindEntry(uint64_t position) const {
  const absl::MutexLock lock(&mutex_);
  const auto entry = entries_.find(position);
  return entry == entries_.end() ? nullptr : entry->second.entry;
}

absl::StatusOr<internal::ReadLogResponse> LogTail::ReadObject(
    const internal::ReadLogRequest& request) const {
  const std::string& key = request.object_key();
  if (!IsLogKey(key))
    return absl::InvalidArgumentError("object_key is not a key of the change log");
  const store::ByteRange range = {request.object_offset(), request.max_object_bytes() > 0
                                                               ? request.max_object_bytes()
                                                               : kMaxObjectBytes};
  internal::ReadLogResponse response;
  if (const EntryPointer entry = FindEntry(ParsePosition(key, kEntryPrefix).value_or(0))) {
    response.set_object(
        entry->bytes.substr(std::min(range.offset, entry->bytes.size()), range.size_bytes));
    response.set_object_size_bytes(entry->bytes.size());
    return response;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto stored, backing_.ReadObjectRange(key, range));
  response.set_object(std::move(stored.first));
  response.set_object_size_bytes(stored.second);
  return response;
}

absl::StatusOr<internal::ReadLogResponse> LogTail::ReadLog(
    const internal::ReadLogRequest& request, const std::stop_token& stop_token) const {
  if (!request.object_key().empty()) return ReadObject(request);
  internal::ReadLogResponse response;
  const TimePoint start_time = scheduler_.GetTime();
  const uint64_t position = request.after().position();
  {
    const absl::MutexLock lock(&mutex_);
    const Duration wait = std::min<Duration>(request.wait_ms() * 1ms, kMaxWait);
    const std::optional<Confirmation> old_confirmation = confirmation_;
    changed_->WaitUntil(
        mutex_, start_time + wait, stop_token, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
          return history_.end().position() > position ||
                 (confirmation_ &&
                  (!old_confirmation || confirmation_->time > old_confirmation->time));
        });
  }
  const TimePoint now = scheduler_.GetTime();
  response.set_is_leader(is_leader_ && is_leader_());
  const absl::MutexLock lock(&mutex_);
  const uint64_t end_position = history_.end().position();
  const bool holds_start = ContainsPoint(history_, request.after());
  uint64_t sent_position = position;
  if (holds_start && !request.omits_entries() && HasEntriesAfter(position)) {
    size_t size_bytes = 0;
    for (auto entry = entries_.upper_bound(position); entry != entries_.end(); ++entry) {
      size_bytes += entry->second.entry->bytes.size();
      if (size_bytes > kMaxResponseBytes) break;
      response.add_entries(entry->second.entry->bytes);
      sent_position = entry->first;
    }
  }
  if (!holds_start || request.omits_entries() ||
      (response.entries().empty() && position < end_position)) {
    *response.mutable_history() = history_;
    response.set_checkpoint_position(GetCheckpointPosition());
    sent_position = end_position;
  }
  const bool is_append_delayed = append_start_time_ < now - kMaxAppendTime;
  const std::optional<Confirmation> confirmation =
      response.is_leader() ? Confirmation{end_position, now, is_append_delayed} : confirmation_;
  if (confirmation && sent_position == end_position) {
    response.set_confirmed_position(confirmation->position);
    response.set_is_append_delayed(confirmation->is_append_delayed);
    response.set_confirmation_offset_microseconds(
        std::chrono::floor<std::chrono::microseconds>(confirmation->time - start_time).count());
  }
  return response;
}

}  // namespace lockstep::change_log

#include "node/live/change_applier.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "change_log/history.h"

namespace lockstep::node {

absl::Status CatchUp::ReplayChanges(const ReplayFunction& replay) {
  uint64_t export_position = std::numeric_limits<uint64_t>::max();
  for (const auto& [key, replica] : GetReplicas()) {
    export_position = std::min(export_position, replica->GetExportPositions().GetLowestPosition());
  }
  const auto apply_change = [this](uint64_t position, int64_t time_ms, const v1::Change& change) {
    grown_bytes_ += replicas_.ApplyChange(position, time_ms, change);
    return absl::OkStatus();
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const change_log::ReplayResult result,
                            replay(std::max(export_position, end_.position()), apply_change));
  first_exact_position_ = result.first_exact_position;
  end_ = replay_ends_.emplace_back(result.end);
  return absl::OkStatus();
}

void CatchUp::ApplyEntries(const std::vector<change_log::EntryPointer>& entries) {
  if (const std::optional<uint64_t> position = std::exchange(first_exact_position_, std::nullopt)) {
    for (const auto& [key, replica] : GetReplicas()) replica->CommitReplay(*position);
  }
  for (const change_log::EntryPointer& entry : entries) {
    if (entry->GetPosition() <= end_.position()) continue;
    replicas_.ApplyEntry(*entry);
    end_ = entry->header.point();
  }
}

void ChangeApplier::FinishEntry(const change_log::EntryPointer& entry, TimePoint now) {
  const internal::LogPoint& point = entry->header.point();
  LOCKSTEP_CHECK(point.position() > GetEnd().position());
  recent_ends_.push_back({GetEnd().position(), now});
  if (window_.history.term_starts().empty() || point.term() != GetEnd().term()) {
    *window_.history.add_term_starts() = point;
  }
  *window_.history.mutable_end() = point;
  BufferEntry(entry);
}

void ChangeApplier::BufferEntry(const change_log::EntryPointer& entry) {
  if (!buffer_) return;
  buffer_->entries.push_back(entry);
  buffer_->size_bytes += entry->bytes.size();
  for (; buffer_->size_bytes > kMaxBufferedBytes; buffer_->entries.pop_front()) {
    buffer_->size_bytes -= buffer_->entries.front()->bytes.size();
    buffer_->dropped_position = buffer_->entries.front()->GetPosition();
  }
}

std::optional<LiveReplicaSet> ChangeApplier::BeginSkip(const internal::LogHistory& history) {
  CancelCatchUp();
  if (GetReplicas().empty() || !change_log::ContainsPoint(history, GetEnd())) return std::nullopt;
  return *replicas_;
}

void ChangeApplier::FinishSkip(const internal::LogHistory& history, TimePoint now) {
  CancelCatchUp();
  for (const auto& [key, replica] : GetReplicas()) replica->CommitChanges();
  recent_ends_.push_back({GetEnd().position(), now});
  window_.gaps.push_back({GetEnd().position(), history.end().position()});
  SetHistory(history);
}

void ChangeApplier::ResetLog(const internal::LogHistory& history) {
  *this = {};
  SetHistory(history);
  window_.oldest_position = history.end().position();
}

void ChangeApplier::SetHistory(const internal::LogHistory& history) {
  *window_.history.mutable_end() = history.end();
  *window_.history.mutable_term_starts() = history.term_starts();
}

void ChangeApplier::RetainReplicas(const std::set<std::string>& keys) {
  const auto is_dropped = [&](const auto& item) { return !keys.contains(item.first); };
  if (std::ranges::none_of(GetReplicas(), is_dropped)) return;
  LiveReplicaSet::ReplicasByKey replicas = GetReplicas();
  std::erase_if(replicas, is_dropped);
  replicas_ = std::make_shared<LiveReplicaSet>(std::move(replicas));
}

void ChangeApplier::ExpirePositions(TimePoint now, uint64_t pinned_position) {
  while (!recent_ends_.empty() && now - recent_ends_.front().time > kRetentionTime) {
    recent_ends_.pop_front();
  }
  const uint64_t recent_position =
      recent_ends_.empty() ? GetEnd().position() : recent_ends_.front().position;
  uint64_t& oldest_position = window_.oldest_position;
  oldest_position = std::max(oldest_position, std::min(recent_position, pinned_position));
  std::erase_if(window_.gaps, [&](const auto& gap) { return gap.end_position <= oldest_position; });
}

bool ChangeApplier::NeedsReplay(const CatchUp& catch_up) const {
  return buffer_ && buffer_->dropped_position > catch_up.GetEnd().position();
}

std::vector<change_log::EntryPointer> ChangeApplier::TakeBufferedEntries() {
  if (!buffer_) return {};
  buffer_->size_bytes = 0;
  const std::deque<change_log::EntryPointer> entries = std::exchange(buffer_->entries, {});
  return {entries.begin(), entries.end()};
}

bool ChangeApplier::CanFinishCatchUp(const CatchUp& catch_up) const {
  return !buffer_ || catch_up.GetEnd().position() <= GetEnd().position();
}

absl::Status ChangeApplier::FinishCatchUp(CatchUp& catch_up) {
  const auto is_in_log = [this](const internal::LogPoint& end) {
    return change_log::ContainsPoint(window_.history, end);
  };
  if (!buffer_ || !std::ranges::all_of(catch_up.GetReplayEnds(), is_in_log))
    return absl::AbortedError("the change log was reset during the replay");
  LOCKSTEP_CHECK(!NeedsReplay(catch_up));
  catch_up.ApplyEntries(TakeBufferedEntries());
  CancelCatchUp();
  LiveReplicaSet::ReplicasByKey replicas = GetReplicas();
  replicas.insert(catch_up.GetReplicas().begin(), catch_up.GetReplicas().end());
  replicas_ = std::make_shared<LiveReplicaSet>(std::move(replicas));
  return absl::OkStatus();
}

}  // namespace lockstep::node

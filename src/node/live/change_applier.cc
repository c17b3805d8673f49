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
  LOCKSTEP_ASSIGN_OR_RETURN(
      const change_log::ReplayResult result,
      replay(export_position, [this](uint64_t position, int64_t time_ms, const v1::Change& change) {
        replicas_.ApplyChange(position, time_ms, change);
        return absl::OkStatus();
      }));
  for (const auto& [key, replica] : GetReplicas()) {
    replica->CommitReplay(result.first_exact_position);
  }
  replay_end_ = result.end;
  return absl::OkStatus();
}

void CatchUp::ApplyEntries(const std::vector<change_log::EntryPointer>& entries) {
  for (const change_log::EntryPointer& entry : entries) {
    if (entry->GetPosition() > replay_end_.position()) replicas_.ApplyEntry(*entry);
  }
}

void ChangeApplier::ApplyEntry(const change_log::EntryPointer& entry, TimePoint now) {
  const internal::LogPoint& point = entry->header.point();
  LOCKSTEP_CHECK(point.position() > GetEnd().position());
  replicas_.ApplyEntry(*entry);
  recent_ends_.push_back({GetEnd().position(), now});
  if (window_.history.term_starts().empty() || point.term() != GetEnd().term()) {
    *window_.history.add_term_starts() = point;
  }
  *window_.history.mutable_end() = point;
  if (buffered_entries_) buffered_entries_->push_back(entry);
}

std::optional<LiveReplicaSet> ChangeApplier::BeginSkip(const internal::LogHistory& history) {
  CancelCatchUp();
  if (GetReplicas().empty() || !change_log::ContainsPoint(history, GetEnd())) return std::nullopt;
  return replicas_;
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
  replicas_ = LiveReplicaSet(std::move(replicas));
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

std::vector<change_log::EntryPointer> ChangeApplier::TakeBufferedEntries() {
  if (!buffered_entries_) return {};
  return std::exchange(*buffered_entries_, {});
}

bool ChangeApplier::CanFinishCatchUp(const CatchUp& catch_up) const {
  return !buffered_entries_ || catch_up.GetReplayEnd().position() <= GetEnd().position();
}

absl::Status ChangeApplier::FinishCatchUp(CatchUp& catch_up) {
  if (!buffered_entries_ || !change_log::ContainsPoint(window_.history, catch_up.GetReplayEnd())) {
    return absl::AbortedError("the change log was reset during the replay");
  }
  catch_up.ApplyEntries(TakeBufferedEntries());
  CancelCatchUp();
  LiveReplicaSet::ReplicasByKey replicas = GetReplicas();
  replicas.insert(catch_up.GetReplicas().begin(), catch_up.GetReplicas().end());
  replicas_ = LiveReplicaSet(std::move(replicas));
  return absl::OkStatus();
}

}  // namespace lockstep::node

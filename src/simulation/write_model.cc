#include "simulation/write_model.h"

namespace lockstep::simulation {

void WriteModel::RecordRequest(const v1::WriteRequest& request) {
  for (const v1::Change& change : request.changes()) items_.ApplyChange(request.sequence(), change);
}

std::string WriteModel::RecordStoredEntry(const internal::LogEntry& entry) {
  const uint64_t position = entry.point().position();
  const uint64_t sequence = entry.producers().empty() ? 0 : entry.producers(0).sequence();
  if (const auto earlier = sequences_.find(position); earlier != sequences_.end()) {
    if (earlier->second == sequence) return "";
    if (earlier->second <= acknowledgement_times_.size())
      return fmt::format("P9: entry {} has replaced an acknowledged write", position);
    sequences_.erase(earlier, sequences_.end());
  }
  if (sequence == 0) return "";
  sequences_[position] = sequence;
  if (sequence == GetSequence(position - 1) + 1) return "";
  return fmt::format("P9: entry {} has write {} after write {}", position, sequence,
                     GetSequence(position - 1));
}

std::string WriteModel::RecordAcknowledgement(uint64_t sequence, uint64_t position,
                                              TimePoint time) {
  acknowledgement_times_.push_back(time);
  acknowledged_position_ = position;
  if (GetSequence(position) == sequence) return "";
  return fmt::format("P9: write {} was acknowledged at position {}, where the store lacks it",
                     sequence, position);
}

uint64_t WriteModel::GetSequence(uint64_t position) const {
  const auto next = sequences_.upper_bound(position);
  return next == sequences_.begin() ? 0 : std::prev(next)->second;
}

std::optional<TimePoint> WriteModel::FindNextAcknowledgementTime(uint64_t position) const {
  const uint64_t sequence = GetSequence(position);
  if (sequence >= acknowledgement_times_.size()) return std::nullopt;
  return acknowledgement_times_[sequence];
}

}  // namespace lockstep::simulation

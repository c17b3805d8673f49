#include "router/core/positions/shared_pins.h"

#include <algorithm>

#include "change_log/history.h"
#include "cluster/table.h"

namespace lockstep::router {
namespace {

// Bounds the error of a confirmation's time, which passes through other processes as an age.
constexpr Duration kConfirmationTimeMargin = std::chrono::seconds(1);

// Returns whether the log has been confirmed to end before `position`, which it had at `time`.
bool HasShrunk(const change_log::FollowerStatus& status, uint64_t position, TimePoint time) {
  return !status.confirmations.empty() && status.confirmations.back().position < position &&
         status.confirmations.back().time > time + kConfirmationTimeMargin;
}

}  // namespace

uint32_t LogPin::GetStalenessMs(TimePoint now) const {
  constexpr uint32_t kMaxStalenessMs = std::numeric_limits<uint32_t>::max();
  if (!confirmation_time) return kMaxStalenessMs;
  return std::clamp<int64_t>(
      std::chrono::ceil<std::chrono::milliseconds>(now - *confirmation_time).count(), 0,
      kMaxStalenessMs);
}

bool IsForeignPoint(const internal::LogHistory& history, const internal::LogPoint& point) {
  if (point.position() <= history.end().position()) {
    return !change_log::ContainsPoint(history, point);
  }
  const auto has_term = [&](const internal::LogPoint& start) {
    return start.term() == point.term();
  };
  return change_log::IsMergedPoint(history, point) ||
         (point.term() != history.end().term() &&
          std::ranges::any_of(history.term_starts(), has_term));
}

bool SharedPins::IsLost(const change_log::FollowerStatus& status, const Floor& floor) {
  internal::LogPoint point;
  point.set_position(floor.pin.position);
  point.set_term(floor.pin.term);
  return IsForeignPoint(status.history, point) ||
         HasShrunk(status, point.position(), floor.raise_time);
}

void SharedPins::SetLogStatus(change_log::FollowerStatusPointer status) {
  const absl::MutexLock lock(&mutex_);
  for (auto& [digest, floor] : floors_) {
    if (IsLost(*status, floor)) floor = {};
  }
  if (IsLost(*status, query_floor_)) query_floor_ = {};
  if (IsLost(*status, offered_floor_)) adopted_position_ = 0;
  if (HasShrunk(*status, visible_position_, visible_raise_time_)) visible_position_ = 0;
  // An earlier process of this router may have answered at any position of the log.
  if (status->CanAnswer() && !std::exchange(has_caught_up_, true)) {
    visible_position_ = std::max(visible_position_.load(), status->history.end().position());
    if (!status->confirmations.empty()) visible_raise_time_ = status->confirmations.back().time;
  }
  status_.swap(status);
  ++revision_;
}

change_log::FollowerStatusPointer SharedPins::GetLogStatus() const {
  const absl::MutexLock lock(&mutex_);
  return status_;
}

void SharedPins::RetainVersions(const internal::RoutingTable& table) {
  const std::vector<const internal::VersionEntry*> versions = cluster::ListVersions(table);
  const absl::MutexLock lock(&mutex_);
  std::erase_if(floors_, [&](const auto& entry) {
    return std::ranges::none_of(versions, [&](const internal::VersionEntry* version) {
      return version->manifest().digest() == entry.first;
    });
  });
}

LogPin SharedPins::RaisePin(const internal::VersionEntry& version, const internal::LogPoint& point,
                            TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  Floor& floor = floors_.try_emplace(version.manifest().digest(), query_floor_).first->second;
  if (!IsForeignPoint(status_->history, point)) {
    RaiseFloor(floor, {{point.position(), point.term()}, now});
  }
  floor.pin.confirmation_time =
      std::max(floor.pin.confirmation_time, status_->FindConfirmationTime(floor.pin.position));
  return floor.pin;
}

void SharedPins::RaiseAllPins(const LogPin& pin, TimePoint now) {
  internal::LogPoint point;
  point.set_position(pin.position);
  point.set_term(pin.term);
  const absl::MutexLock lock(&mutex_);
  if (pin.position <= query_floor_.pin.position || IsForeignPoint(status_->history, point)) return;
  query_floor_ = {pin, now};
  for (auto& [digest, floor] : floors_) RaiseFloor(floor, query_floor_);
}

void SharedPins::RaiseFloor(Floor& floor, const Floor& candidate) {
  if (candidate.pin.position <= floor.pin.position) return;
  // The confirmation of an earlier position also bounds the staleness of a later one.
  const auto time = std::max(floor.pin.confirmation_time, candidate.pin.confirmation_time);
  floor = candidate;
  floor.pin.confirmation_time = time;
  ++revision_;
}

void SharedPins::RaiseVisiblePosition(uint64_t position, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  if (position <= visible_position_) return;
  visible_position_ = position;
  visible_raise_time_ = now;
}

bool SharedPins::OfferVisiblePoint(const internal::LogPoint& point, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  // etcd keeps a lost entry until the next write is reported visible, so the first time counts.
  if (point.position() != offered_floor_.pin.position || point.term() != offered_floor_.pin.term) {
    offered_floor_ = {{point.position(), point.term()}, now};
  }
  return status_->CanAnswer() && point.position() > GetVisiblePosition() &&
         !IsLost(*status_, offered_floor_);
}

void SharedPins::AdoptOfferedPoint() {
  const absl::MutexLock lock(&mutex_);
  adopted_position_ = IsLost(*status_, offered_floor_) ? 0 : offered_floor_.pin.position;
}

}  // namespace lockstep::router

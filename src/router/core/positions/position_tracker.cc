#include "router/core/positions/position_tracker.h"

#include <algorithm>

namespace lockstep::router {
namespace {

internal::LogPoint GetLogEnd(const NodeState& state) {
  internal::LogPoint point;
  point.set_position(state.log.position);
  point.set_term(state.log.term);
  return point;
}

uint64_t GetPosition(const NodeState* state) { return state->log.position; }

}  // namespace

void PositionTracker::RecordNodePosition(uint64_t position, TimePoint now) {
  if (position <= (first_reports_.empty() ? lag_position_ : first_reports_.back().position)) return;
  ExpireReports(now);
  first_reports_.push_back({position, now});
}

void PositionTracker::ExpireReports(TimePoint now) {
  while (!first_reports_.empty() && first_reports_.front().time + kMaxReplicaLag <= now) {
    lag_position_ = first_reports_.front().position;
    first_reports_.pop_front();
    cached_pins_.clear();
  }
}

std::optional<LogPin> PositionTracker::GetPin(const VersionRoutes& version, TimePoint now) {
  ExpireReports(now);
  const uint64_t revision = GetReportRevision() + shared_.GetRevision();
  if (std::exchange(cached_revision_, revision) != revision) {
    cached_pins_.clear();
    query_position_ = 0;
  }
  const CachedPin& cached = GetCachedPin(version, now);
  if (cached.pin || !cached.report) return cached.pin;
  ChosenReport report = *cached.report;
  // A query's pin raises those of all versions, so it must not pass the replicas of another one.
  for (const VersionRoutes& other : routes_->versions) {
    if (other.role == VersionRole::kStaged) continue;
    const std::optional<ChosenReport>& limit = GetCachedPin(other, now).report;
    if (limit && limit->end.position() < report.end.position() &&
        limit->end.position() >= report.oldest_position) {
      report.end = limit->end;
    }
  }
  return GetCachedPin(version, now).pin = shared_.RaisePin(*version.entry, report.end, now);
}

PositionTracker::CachedPin& PositionTracker::GetCachedPin(const VersionRoutes& version,
                                                          TimePoint now) {
  const auto cached = std::ranges::find(cached_pins_, &version, &CachedPin::version);
  if (cached != cached_pins_.end()) return *cached;
  return cached_pins_.emplace_back(&version, ChooseReport(version, now));
}

void PositionTracker::RecordQueryPin(const LogPin& pin, TimePoint now) {
  if (pin.position <= query_position_) return;
  query_position_ = pin.position;
  shared_.RaiseAllPins(pin, now);
}

std::optional<PositionTracker::ChosenReport> PositionTracker::ChooseReport(
    const VersionRoutes& version, TimePoint now) {
  const change_log::FollowerStatusPointer status = shared_.GetLogStatus();
  usable_nodes_.assign(version.nodes.size(), nullptr);
  uint64_t highest_position = 0;
  for (NodeIndex node = 0; node < version.nodes.size(); ++node) {
    const NodeState& state = monitor_.GetState(node);
    if (state.reachability != Reachability::kUp || !state.log.can_answer ||
        IsForeignPoint(status->history, GetLogEnd(state))) {
      continue;
    }
    usable_nodes_[node] = &state;
    highest_position = std::max(highest_position, state.log.position);
    if (state.log.position >= lag_position_) continue;
    monitor_.RecordLag(node,
                       first_reports_.empty() ? lag_position_ : first_reports_.back().position);
    // A node that is paused or cut off is then found to be down, even without queries.
    monitor_.PingNode(node, now);
  }
  // The node that reported the last entries has left, or a restore has lost them.
  lag_position_ = std::min(lag_position_, highest_position);
  std::erase_if(first_reports_,
                [&](const FirstReport& report) { return report.position > highest_position; });

  uint64_t oldest_position = 0;
  shard_reports_.clear();
  for (const std::vector<NodeIndex>& replicas : version.replicas) {
    replica_reports_.clear();
    uint64_t shard_oldest_position = std::numeric_limits<uint64_t>::max();
    for (const NodeIndex node : replicas) {
      if (usable_nodes_[node] == nullptr) continue;
      replica_reports_.push_back(usable_nodes_[node]);
      shard_oldest_position =
          std::min(shard_oldest_position, usable_nodes_[node]->log.oldest_position);
    }
    if (replica_reports_.empty()) continue;
    std::ranges::sort(replica_reports_, std::greater(), GetPosition);
    size_t index = replica_reports_.size() - 1;
    // A pin never decreases, so the loss of the only replica that has it would fail queries. Of two
    // replicas, a paused one must not hold it back.
    const size_t min_index = replica_reports_.size() > 2 ? 1 : 0;
    while (index > min_index &&
           GetPosition(replica_reports_[index]) < std::max(lag_position_, shard_oldest_position)) {
      --index;
    }
    shard_reports_.push_back(replica_reports_[index]);
    oldest_position = std::max(oldest_position, shard_oldest_position);
  }
  // If the shards have no position in common, those that are behind are unavailable.
  std::erase_if(shard_reports_,
                [&](const NodeState* state) { return GetPosition(state) < oldest_position; });
  if (shard_reports_.empty()) return std::nullopt;
  return ChosenReport{GetLogEnd(*std::ranges::min(shard_reports_, {}, GetPosition)),
                      oldest_position};
}

std::optional<uint64_t> PositionTracker::FindLaggingPin(const Routes& routes, TimePoint now) {
  std::optional<uint64_t> position;
  for (const VersionRoutes& version : routes.versions) {
    const std::optional<LogPin> pin = GetPin(version, now);
    if (pin && pin->position < position.value_or(lag_position_)) position = pin->position;
  }
  return position;
}

bool PositionTracker::HasReachedPosition(const Routes& routes, uint64_t position, TimePoint now) {
  for (const VersionRoutes& version : routes.versions) {
    const std::optional<LogPin> pin = GetPin(version, now);
    if (pin && pin->position < position) return false;
  }
  return true;
}

}  // namespace lockstep::router

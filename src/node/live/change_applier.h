// Keeps a node's replicas at one position of the change log. No I/O, no clock, no threads.

#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "change_log/entry.h"
#include "common/time.h"
#include "node/live/live_replica_set.h"
#include "node/live/log_window.h"

namespace lockstep::node {

// Has the contract of LogFollower::ReplayChanges.
using ReplayFunction = std::function<absl::StatusOr<change_log::ReplayResult>(
    uint64_t position, const change_log::ChangeVisitor& visitor)>;

// New replicas on their way to the end of the log. It shares nothing with the ChangeApplier, so
// another thread can run it. Not thread-safe.
class CatchUp {
 public:
  explicit CatchUp(LiveReplicaSet::ReplicasByKey replicas) : replicas_(std::move(replicas)) {}

  // One replay serves all replicas. After an error they are unusable.
  absl::Status ReplayChanges(const ReplayFunction& replay);
  // Skips the entries that the replay has included.
  void ApplyEntries(const std::vector<change_log::EntryPointer>& entries);

  const internal::LogPoint& GetReplayEnd() const { return replay_end_; }
  const LiveReplicaSet::ReplicasByKey& GetReplicas() const { return replicas_.GetReplicas(); }

 private:
  LiveReplicaSet replicas_;
  internal::LogPoint replay_end_;
};

// Applies each entry to all replicas that have caught up. Not thread-safe.
class ChangeApplier {
 public:
  // For how long the state at a position stays after the next entry.
  static constexpr Duration kRetentionTime = std::chrono::seconds(5);

  void ApplyEntry(const change_log::EntryPointer& entry, TimePoint now);

  // The next three implement LogSubscriber::ResetLog, for a `history` with another end. Each aborts
  // the catch-up. BeginSkip returns the replicas if `history` continues their log. The caller
  // replays the changes after the old end into them, while they keep serving, and calls FinishSkip.
  // Otherwise, or if that replay fails, it calls ResetLog, which drops all replicas.
  std::optional<LiveReplicaSet> BeginSkip(const internal::LogHistory& history);
  void FinishSkip(const internal::LogHistory& history, TimePoint now);
  void ResetLog(const internal::LogHistory& history);

  // The states in it must be kept. Its `can_answer` is not set.
  const LogWindow& GetWindow() const { return window_; }
  const internal::LogPoint& GetEnd() const { return window_.history.end(); }
  const LiveReplicaSet::ReplicasByKey& GetReplicas() const { return replicas_.GetReplicas(); }
  // Drops the replicas whose keys are not in `keys`.
  void RetainReplicas(const std::set<std::string>& keys);

  // Raises the oldest position as far as kRetentionTime and `pinned_position` allow.
  void ExpirePositions(TimePoint now, uint64_t pinned_position);

  // One catch-up runs at a time. From this call, which precedes CatchUp::ReplayChanges, entries are
  // also buffered for it.
  void BeginCatchUp() { buffered_entries_.emplace(); }
  std::vector<change_log::EntryPointer> TakeBufferedEntries();
  // False while the replay is ahead of the applied entries, which it is only briefly.
  bool CanFinishCatchUp(const CatchUp& catch_up) const;
  // Applies the remaining buffered entries, and adopts the replicas. Fails with ABORTED if the log
  // was reset since BeginCatchUp.
  absl::Status FinishCatchUp(CatchUp& catch_up);
  void CancelCatchUp() { buffered_entries_.reset(); }

 private:
  struct SupersededEnd {
    uint64_t position = 0;
    TimePoint time;
  };

  void SetHistory(const internal::LogHistory& history);

  LogWindow window_;
  LiveReplicaSet replicas_;
  // Those superseded within kRetentionTime, oldest first.
  std::deque<SupersededEnd> recent_ends_;
  std::optional<std::vector<change_log::EntryPointer>> buffered_entries_;
};

}  // namespace lockstep::node

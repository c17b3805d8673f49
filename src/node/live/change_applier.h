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

  // See LogSubscriber. Unless `history` ends at the last applied entry, drops all replicas, aborts
  // the catch-up, and returns true.
  bool ResetLog(const internal::LogHistory& history);
  void ApplyEntry(const change_log::EntryPointer& entry, TimePoint now);

  // Only `end` and `term_starts` are set.
  const internal::LogHistory& GetHistory() const { return history_; }
  const LiveReplicaSet::ReplicasByKey& GetReplicas() const { return replicas_.GetReplicas(); }
  // Drops the replicas whose keys are not in `keys`.
  void RetainReplicas(const std::set<std::string>& keys);

  // The states from this position to the end must be kept.
  uint64_t GetOldestPosition() const { return oldest_position_; }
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
  struct AppliedEntry {
    uint64_t position = 0;
    TimePoint time;
  };

  internal::LogHistory history_;
  LiveReplicaSet replicas_;
  uint64_t oldest_position_ = 0;
  // Those applied within kRetentionTime, oldest first.
  std::deque<AppliedEntry> recent_entries_;
  std::optional<std::vector<change_log::EntryPointer>> buffered_entries_;
};

}  // namespace lockstep::node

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

  // One replay serves all replicas, and a further one continues at GetEnd. After an error they are
  // unusable. The changes stay uncommitted, so that no snapshot keeps what a compaction replaces.
  absl::Status ReplayChanges(const ReplayFunction& replay);
  // Commits the replayed changes, and skips the entries that a replay has included.
  void ApplyEntries(const std::vector<change_log::EntryPointer>& entries);

  // The last entry that the replicas have.
  const internal::LogPoint& GetEnd() const { return end_; }
  // The last entry of each replay, which may have read another fork than the node follows.
  const std::vector<internal::LogPoint>& GetReplayEnds() const { return replay_ends_; }
  // The sum of what each replayed change has added to the replicas' memory.
  uint64_t GetGrownBytes() const { return grown_bytes_; }
  // An upper bound on what the change would add, apart from its item's stored tags.
  uint64_t EstimateChangeBytes(uint64_t position, const v1::Change& change) const {
    return replicas_.CountSetupBytes(position, change) + (2 * change.ByteSizeLong());
  }
  const LiveReplicaSet::ReplicasByKey& GetReplicas() const { return replicas_.GetReplicas(); }

 private:
  LiveReplicaSet replicas_;
  internal::LogPoint end_;
  std::vector<internal::LogPoint> replay_ends_;
  uint64_t grown_bytes_ = 0;
  // Set from a replay until its commit.
  std::optional<uint64_t> first_exact_position_;
};

// Applies each entry to all replicas that have caught up. Not thread-safe.
class ChangeApplier {
 public:
  // For how long the state at a position stays after the next entry.
  static constexpr Duration kRetentionTime = std::chrono::seconds(5);
  // Of the entries that wait for a catch-up. It reads older ones from the log again.
  static constexpr uint64_t kMaxBufferedBytes = 16 << 20;

  // The caller applies each entry to these, which needs no access to this object, and then passes
  // it to FinishEntry. No FinishCatchUp may come in between.
  std::shared_ptr<const LiveReplicaSet> GetReplicaSet() const { return replicas_; }
  void FinishEntry(const change_log::EntryPointer& entry, TimePoint now);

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
  const LiveReplicaSet::ReplicasByKey& GetReplicas() const { return replicas_->GetReplicas(); }
  // Drops the replicas whose keys are not in `keys`.
  void RetainReplicas(const std::set<std::string>& keys);

  // Raises the oldest position as far as kRetentionTime and `pinned_position` allow.
  void ExpirePositions(TimePoint now, uint64_t pinned_position);

  // One catch-up runs at a time. From this call, which precedes CatchUp::ReplayChanges, entries are
  // also buffered for it.
  void BeginCatchUp() { buffer_ = EntryBuffer(); }
  // Returns whether the buffer has dropped an entry that `catch_up` lacks. It must then replay
  // again before TakeBufferedEntries and FinishCatchUp.
  bool NeedsReplay(const CatchUp& catch_up) const;
  std::vector<change_log::EntryPointer> TakeBufferedEntries();
  // False while the replay is ahead of the applied entries, which it is only briefly.
  bool CanFinishCatchUp(const CatchUp& catch_up) const;
  // Applies the remaining buffered entries, and adopts the replicas. Fails with ABORTED if the log
  // was reset since BeginCatchUp.
  absl::Status FinishCatchUp(CatchUp& catch_up);
  void CancelCatchUp() { buffer_.reset(); }

 private:
  struct SupersededEnd {
    uint64_t position = 0;
    TimePoint time;
  };

  struct EntryBuffer {
    std::deque<change_log::EntryPointer> entries;
    uint64_t size_bytes = 0;
    // Of the last entry that was dropped.
    uint64_t dropped_position = 0;
  };

  void BufferEntry(const change_log::EntryPointer& entry);
  void SetHistory(const internal::LogHistory& history);

  LogWindow window_;
  std::shared_ptr<const LiveReplicaSet> replicas_ = std::make_shared<LiveReplicaSet>();
  // Those superseded within kRetentionTime, oldest first.
  std::deque<SupersededEnd> recent_ends_;
  std::optional<EntryBuffer> buffer_;
};

}  // namespace lockstep::node

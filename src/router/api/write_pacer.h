#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "absl/synchronization/mutex.h"
#include "common/time.h"
#include "router/core/positions/position_watch.h"

namespace lockstep::router {

// Delays writes while the nodes have not applied this router's earlier ones, so that no writer
// outruns them. The permitted lead shrinks when writes become visible late, and then grows slowly.
// Nodes that make no progress delay nothing. See journal/bug-writer-outruns-nodes.md. Thread-safe.
class WritePacer {
 public:
  using WatchFunction = std::function<void(std::weak_ptr<PositionWatch>)>;

  explicit WritePacer(WatchFunction watch_position) : watch_position_(std::move(watch_position)) {}

  void RecordAcknowledgement(uint64_t log_position, TimePoint now);
  // Returns whether a write that arrived at `arrival_time` must still wait.
  bool DelaysWrite(TimePoint arrival_time, TimePoint now);

 private:
  static constexpr Duration kMaxLead = std::chrono::milliseconds(300);

  struct PendingWrite {
    std::shared_ptr<PositionWatch> watch;
    TimePoint acknowledgement_time;
  };

  void RemoveVisibleWrites() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const WatchFunction watch_position_;
  absl::Mutex mutex_;
  // A sample of the acknowledged writes, oldest first.
  std::deque<PendingWrite> pending_writes_ ABSL_GUARDED_BY(mutex_);
  // When the last sampled write became visible.
  TimePoint progress_time_ ABSL_GUARDED_BY(mutex_);
  // A write waits for those that were acknowledged at least this long before its arrival.
  Duration lead_ ABSL_GUARDED_BY(mutex_) = kMaxLead;
};

}  // namespace lockstep::router

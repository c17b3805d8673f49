#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "cluster/blocklist/blocklist.h"
#include "controller/leader/leader.h"

namespace lockstep::controller {

// Appends the changes of the blocklist to the log of a leader. Thread-safe.
class TakedownLog {
 public:
  // `leader` must outlive this object.
  explicit TakedownLog(Leader& leader);

  // Returns a position at which the log has the change. A repeated request changes nothing. The
  // requests that arrive during an append share the next entry.
  absl::StatusOr<uint64_t> UpdateBlocklist(const v1::UpdateBlocklistRequest& request);
  // Returns the durable list.
  absl::StatusOr<cluster::BlocklistPointer> ReadBlocklist();
  // As of the last successful call. Does not block.
  uint64_t GetBlockedIdCount() const { return blocked_id_count_; }
  // Returns whether that count is the one of the leader's log, or cannot be read.
  bool IsCountCurrent() const;

 private:
  using WriterPointer = std::shared_ptr<change_log::LogWriter>;

  struct Update {
    const v1::UpdateBlocklistRequest& request;
    std::optional<absl::StatusOr<uint64_t>> result;
  };

  // Sets the results of the updates that it refuses, and returns that of the others.
  absl::StatusOr<uint64_t> AppendUpdates(std::span<Update* const> updates)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status LoadBlocklist(const WriterPointer& writer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SetBlocklist(cluster::BlocklistPointer blocklist) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Leader& leader_;
  std::atomic<uint64_t> blocked_id_count_ = 0;
  std::atomic<uint64_t> counted_position_ = 0;
  absl::Mutex queue_mutex_;
  std::vector<Update*> queue_ ABSL_GUARDED_BY(queue_mutex_);
  // Held during I/O.
  TaskMutex mutex_;
  // The writer from which `blocklist_` was read.
  std::weak_ptr<change_log::LogWriter> writer_ ABSL_GUARDED_BY(mutex_);
  cluster::BlocklistPointer blocklist_ ABSL_GUARDED_BY(mutex_);
  // The last append has failed, and may still take effect.
  bool has_pending_append_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace lockstep::controller

#pragma once

#include <atomic>
#include <cstdint>
#include <map>

#include "change_log/log_store.h"

namespace lockstep::change_log {

// A follower's copy of the log on its own disk: one checkpoint, and the entries after it. With it
// the process restarts without the store, and can give a restored store what that has lost. Only
// GetSizeBytes is thread-safe.
class LogMirror {
 public:
  LogMirror(TaskScheduler& scheduler, store::Store& local_store, const std::string& cluster_name)
      : scheduler_(scheduler),
        local_store_(local_store),
        store_(scheduler, local_store, cluster_name) {}

  // Returns a reader of the intact part of the copy. Call it first.
  LogReader LoadCopy();
  // Makes the copy that of `history`, whose objects `sources` have. It moves to a new checkpoint a
  // few seconds after it first sees it, so that a replay is exact at the positions in use.
  absl::Status UpdateCopy(const internal::LogHistory& history, std::vector<ObjectSource> sources,
                          const std::stop_token& stop_token);
  // The next update starts from nothing.
  void DiscardCopy() { is_valid_ = false; }

  ObjectSource MakeSource() const { return store_.MakeSource(); }
  uint64_t GetCheckpointPosition() const { return checkpoint_position_; }
  uint64_t GetSavedPosition() const { return end_.position(); }
  uint64_t GetSizeBytes() const { return size_bytes_; }

 private:
  absl::Status DeleteCopy();
  absl::Status MoveToCheckpoint(const LogReader& reader);
  absl::Status MeasureCopy();

  TaskScheduler& scheduler_;
  store::Store& local_store_;
  const LogStore store_;
  bool is_valid_ = false;
  uint64_t checkpoint_position_ = 0;
  internal::LogPoint end_;
  // By position: when a newer checkpoint was first seen.
  std::map<uint64_t, TimePoint> checkpoint_times_;
  std::atomic<uint64_t> size_bytes_ = 0;
};

}  // namespace lockstep::change_log

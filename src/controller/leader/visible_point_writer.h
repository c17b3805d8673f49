#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "controller/leader/etcd_mirror.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::controller {

// Writes cluster::kVisiblePointKey. Concurrent calls share a write. Thread-safe.
class VisiblePointWriter {
 public:
  // Fails unless this controller leads.
  using LogReader = std::function<absl::StatusOr<std::shared_ptr<const internal::LogState>>()>;

  // The references must outlive the writer.
  VisiblePointWriter(cluster::Coordinator& coordinator, const EtcdMirror& mirror)
      : coordinator_(coordinator), mirror_(mirror) {}

  // Returns a view in which the key holds the log's entry at `position`, or a later one.
  absl::StatusOr<EtcdView> RaisePoint(uint64_t position, const LogReader& read_log);

 private:
  cluster::Coordinator& coordinator_;
  const EtcdMirror& mirror_;
  // The highest position of the calls that have started since the last write.
  std::atomic<uint64_t> pending_position_ = 0;
  TaskMutex write_mutex_{coordinator_.GetScheduler()};
};

}  // namespace lockstep::controller

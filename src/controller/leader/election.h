#pragma once

#include <atomic>
#include <string>

#include "controller/leader/etcd_mirror.h"

namespace lockstep::controller {

// Competes for the leader key under a lease until destruction, which hands leadership over at
// once. Safety does not depend on the lease: every write is conditional on the key's revision.
// Thread-safe.
class Election {
 public:
  // `coordinator` and `mirror` must outlive the election. While RecordProgress has not been called
  // for `progress_timeout`, the lease is not renewed, so that a standby replaces a hung leader.
  // It does not compete in the etcd of a cluster with another name than `cluster_name`.
  Election(cluster::Coordinator& coordinator, const EtcdMirror& mirror, std::string name,
           std::string cluster_name, Duration progress_timeout);

  void RecordProgress() { progress_time_ = scheduler_.GetTime(); }
  bool IsStalled() const {
    return scheduler_.GetTime() - progress_time_.load() > progress_timeout_;
  }

  // Returns whether `leader`, the entry of the leader key, is under this controller's valid lease.
  bool IsElected(const cluster::EtcdEntry& leader) const;
  // Returns whether etcd has renewed this controller's lease within its time to live.
  bool HasLease() const;

 private:
  void RunLoop(const std::stop_token& stop_token);
  absl::Status MaintainLease();
  absl::Status ClaimLeadership(const cluster::EtcdEntry& leader);

  cluster::Coordinator& coordinator_;
  TaskScheduler& scheduler_;
  const EtcdMirror& mirror_;
  const std::string name_;
  const std::string cluster_name_;
  const Duration progress_timeout_;
  std::atomic<TimePoint> progress_time_{scheduler_.GetTime()};
  std::atomic<int64_t> lease_id_ = 0;
  std::atomic<TimePoint> lease_deadline_{TimePoint()};
  // Used by `task_` only.
  bool has_seen_leader_key_ = false;
  const std::unique_ptr<Task> task_;
};

}  // namespace lockstep::controller

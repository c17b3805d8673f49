#pragma once

#include <map>
#include <string>

#include "cluster/etcd/coordinator.h"
#include "controller/core/snapshot.h"

namespace lockstep::controller {

// The cluster's keys at one revision of etcd.
struct EtcdView {
  // 0 until etcd has been read.
  int64_t revision = 0;
  // Never null; its number is 0 if etcd has no table.
  cluster::TablePointer table = std::make_shared<const internal::RoutingTable>();
  int64_t table_revision = 0;
  // The value is the leader's name; the revision is 0 if there is no leader.
  cluster::EtcdEntry leader;
  // The value of kVisiblePointKey. The revision is 0 if that key is absent.
  internal::LogPoint visible_point;
  int64_t visible_point_revision = 0;
  Reports reports;
  std::map<std::string, int64_t> router_lease_ids;
  // By key. An entry stays until its lease ends, also after the router has registered.
  struct JoiningRouter {
    int64_t lease_id = 0;
    std::shared_ptr<const internal::RouterReport> report;
  };
  std::map<std::string, JoiningRouter> joining_routers;
};

// Follows all keys of the cluster through one watch, so that the view is always consistent.
// Thread-safe.
class EtcdMirror {
 public:
  // `coordinator` must outlive the mirror.
  explicit EtcdMirror(cluster::Coordinator& coordinator);

  EtcdView GetView() const;
  cluster::EtcdEntry GetLeader() const;
  int64_t GetRevision() const;

  // Both return false if `timeout` passes or `stop_token` is stopped first.
  bool WaitForRevision(int64_t revision, Duration timeout, const std::stop_token& stop_token) const;
  bool WaitForLeaderChange(int64_t leader_revision, Duration timeout,
                           const std::stop_token& stop_token) const;

 private:
  TaskScheduler& scheduler_;
  mutable absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> changed_ = scheduler_.CreateCondition();
  EtcdView view_ ABSL_GUARDED_BY(mutex_);
  const std::unique_ptr<Task> task_;
};

}  // namespace lockstep::controller

#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "cluster/etcd/etcd_client.h"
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
  Reports reports;
  std::map<std::string, int64_t> router_lease_ids;
};

// Follows all keys of the cluster through one watch, so that the view is always consistent.
// Thread-safe.
class EtcdMirror {
 public:
  // `etcd` must outlive the mirror.
  explicit EtcdMirror(cluster::EtcdClient& etcd);

  EtcdView GetView() const;
  cluster::EtcdEntry GetLeader() const;
  int64_t GetRevision() const;

  // Both return false if `timeout` passes or `stop_token` is stopped first.
  bool WaitForRevision(int64_t revision, Duration timeout, const std::stop_token& stop_token) const;
  bool WaitForLeaderChange(int64_t leader_revision, Duration timeout,
                           const std::stop_token& stop_token) const;

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  EtcdView view_;
  std::jthread thread_;
};

}  // namespace lockstep::controller

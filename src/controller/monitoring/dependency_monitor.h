#pragma once

#include <map>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "cluster/etcd/etcd_client.h"
#include "controller/leader/leader.h"
#include "lockstep/v1/admin.pb.h"
#include "net/server_options.h"
#include "status_page/status_page.h"
#include "store/store.h"

namespace lockstep::controller {

using status_page::LeaderPage;

// Tests etcd and the store periodically, so that a fault shows before a command needs them. It runs
// on standbys too. Thread-safe.
class DependencyMonitor {
 public:
  // `leader` and `store` must outlive the monitor.
  DependencyMonitor(const ServerOptions& server, const Leader& leader, store::Store& store,
                    Duration store_check_interval);

  // The URL is published in etcd, so that the other controllers can link to this controller's page.
  void SetPageUrl(std::string url);
  // Fails with UNAVAILABLE if etcd has no quorum or no controller is elected.
  absl::StatusOr<LeaderPage> GetLeaderPage() const;

  // Adds the running and the missing controllers, and a problem for the latter.
  void AddControllers(v1::ClusterStatus& status) const;
  // Returns whether a missing controller had `name`.
  bool RemoveController(const std::string& name);
  // Sets the resident versions that the store lacks.
  void SetLostVersions(std::vector<std::string> names);
  void AddProblems(v1::ClusterStatus& status) const;

 private:
  struct KnownController {
    std::string url;
    // When etcd last listed it.
    TimePoint time;
  };

  // Removes `name` from the controllers that the others list.
  void AnnounceRemoval(const std::string& name);
  void CheckStore(const std::stop_token& stop_token);
  absl::Status ProbeStore();
  void CheckEtcd(const std::stop_token& stop_token);
  absl::StatusOr<LeaderPage> ExchangePages();

  const std::string name_;
  const std::string log_prefix_;
  const Leader& leader_;
  store::Store& store_;
  const Duration store_check_interval_;
  cluster::EtcdClient etcd_;
  // Used by `etcd_thread_` only.
  cluster::EtcdEntry page_entry_;
  cluster::EtcdEntry controller_entry_;

  mutable absl::Mutex mutex_;
  std::string page_url_ ABSL_GUARDED_BY(mutex_);
  // By controller name.
  std::map<std::string, std::string> page_urls_ ABSL_GUARDED_BY(mutex_);
  // Without those that have stopped in order.
  std::map<std::string, KnownController> known_controllers_ ABSL_GUARDED_BY(mutex_);
  // The last one that has stopped in order, while no other standby runs. Otherwise empty.
  std::string stopped_controller_ ABSL_GUARDED_BY(mutex_);
  TimePoint controller_stop_time_ ABSL_GUARDED_BY(mutex_);
  absl::Status store_status_ ABSL_GUARDED_BY(mutex_);
  // Set while a write is in progress, which on a network file system may never return.
  std::optional<TimePoint> store_write_time_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::string> lost_versions_ ABSL_GUARDED_BY(mutex_);
  std::vector<cluster::EtcdMemberStatus> members_ ABSL_GUARDED_BY(mutex_);
  absl::StatusOr<LeaderPage> leader_page_ ABSL_GUARDED_BY(mutex_) =
      absl::UnavailableError("etcd has not been reached");

  std::jthread store_thread_;
  std::jthread etcd_thread_;
};

}  // namespace lockstep::controller

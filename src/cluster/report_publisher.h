#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "cluster/etcd/etcd_client.h"

namespace lockstep::cluster {

// Keeps the newest report of each etcd key under one lease, and takes a new lease whenever that one
// is lost. Destruction revokes the lease. Thread-safe.
class ReportPublisher {
 public:
  struct Registration {
    // The key to write, and the conditions of that write.
    EtcdCondition key;
    std::vector<EtcdCondition> conditions;
  };
  // Runs before each attempt to register `key` under `lease_id`. Returns nothing if the report must
  // wait, which delays no other key.
  using PrepareRegistration = std::function<absl::StatusOr<std::optional<Registration>>(
      const std::string& key, const std::string& report, int64_t lease_id)>;

  // `etcd` must outlive the publisher.
  ReportPublisher(EtcdClient& etcd, PrepareRegistration prepare_registration);

  void PublishReport(const std::string& key, std::string report);
  // Writes the reports again, because etcd may have been restored to an older state.
  void RepublishReports();

 private:
  void RunLoop(const std::stop_token& stop_token);
  absl::Status WriteReport(const std::string& key, const std::string& report);

  EtcdClient& etcd_;
  const PrepareRegistration prepare_registration_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  // Both are keyed by etcd key.
  std::map<std::string, std::string> reports_;
  std::map<std::string, std::string> unwritten_reports_;

  // Used by `thread_` only.
  int64_t lease_id_ = 0;
  // By published key: the last write, if that is known to have succeeded.
  std::map<std::string, EtcdCondition> written_keys_;
  std::set<std::string> deferred_keys_;

  std::jthread thread_;
};

}  // namespace lockstep::cluster

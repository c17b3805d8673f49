#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "cluster/etcd/etcd_client.h"

namespace lockstep::cluster {

// Keeps the newest report of each etcd key under one lease, and takes a new lease whenever that one
// is lost. Destruction revokes the lease. Thread-safe.
class ReportPublisher {
 public:
  // Runs before each attempt to register `key`, and returns conditions for that write.
  using PrepareRegistration =
      std::function<absl::StatusOr<std::vector<EtcdCondition>>(const std::string& key)>;

  // `etcd` must outlive the publisher.
  ReportPublisher(EtcdClient& etcd, PrepareRegistration prepare_registration);

  void PublishReport(const std::string& key, std::string report);
  // Writes the reports again, because etcd may have been restored to an older state.
  void RepublishReports();

 private:
  void RunLoop(const std::stop_token& stop_token);
  absl::Status WriteReport(const std::string& key, const std::string& report);
  absl::StatusOr<int64_t> ReadKeyRevision(const std::string& key);

  EtcdClient& etcd_;
  const PrepareRegistration prepare_registration_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  // Both are keyed by etcd key.
  std::map<std::string, std::string> reports_;
  std::map<std::string, std::string> unwritten_reports_;

  // Used by `thread_` only.
  int64_t lease_id_ = 0;
  // The revision of each key's last write, if that is known to have succeeded.
  std::map<std::string, int64_t> key_revisions_;

  std::jthread thread_;
};

}  // namespace lockstep::cluster

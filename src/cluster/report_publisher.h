#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "cluster/etcd/etcd_client.h"

namespace lockstep::cluster {

// Keeps the newest report at one etcd key under a lease, and takes a new lease whenever that one is
// lost. Destruction revokes the lease. Thread-safe.
class ReportPublisher {
 public:
  // Runs before each attempt to register, and returns conditions for that write.
  using PrepareRegistration = std::function<absl::StatusOr<std::vector<EtcdCondition>>()>;

  // `etcd` must outlive the publisher.
  ReportPublisher(EtcdClient& etcd, std::string key, PrepareRegistration prepare_registration);

  void PublishReport(std::string report);
  // Writes the report again, because etcd may have been restored to an older state.
  void RepublishReport();

 private:
  void RunLoop(const std::stop_token& stop_token);
  absl::Status WriteReport(const std::string& report);
  absl::StatusOr<int64_t> ReadKeyRevision();

  EtcdClient& etcd_;
  const std::string key_;
  const PrepareRegistration prepare_registration_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<std::string> report_;
  bool needs_write_ = false;

  // Used by `thread_` only.
  int64_t lease_id_ = 0;
  // The revision of the last write, if that is known to have succeeded.
  std::optional<int64_t> key_revision_;

  std::jthread thread_;
};

}  // namespace lockstep::cluster

#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/etcd/coordinator.h"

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

  // `coordinator` must outlive the publisher.
  ReportPublisher(Coordinator& coordinator, PrepareRegistration prepare_registration);

  void PublishReport(const std::string& key, std::string report);
  // Writes the reports again, because etcd may have been restored to an older state.
  void RepublishReports();
  // See Member::HasHeldLeaseSince.
  bool HasHeldLeaseSince(TimePoint time) const;
  bool IsRegistered() const { return registration_time_.load() != TimePoint::max(); }

 private:
  void RunLoop(const std::stop_token& stop_token);
  absl::Status WriteReport(const std::string& key, const std::string& report);

  Coordinator& coordinator_;
  TaskScheduler& scheduler_;
  const PrepareRegistration prepare_registration_;

  absl::Mutex mutex_;
  const std::unique_ptr<TaskCondition> changed_ = scheduler_.CreateCondition();
  // Both are keyed by etcd key.
  std::map<std::string, std::string> reports_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::string> unwritten_reports_ ABSL_GUARDED_BY(mutex_);

  // The end of the last registration, or max while one is due; and the start of the last renewal
  // that succeeded. Only `task_` writes them.
  std::atomic<TimePoint> registration_time_ = TimePoint::max();
  std::atomic<TimePoint> confirmation_time_ = TimePoint::min();

  // Used by `task_` only.
  int64_t lease_id_ = 0;
  // By published key: the last write, if that is known to have succeeded.
  std::map<std::string, EtcdCondition> written_keys_;
  std::set<std::string> deferred_keys_;

  const std::unique_ptr<Task> task_;
};

}  // namespace lockstep::cluster

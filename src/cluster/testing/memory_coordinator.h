#pragma once

#include "cluster/testing/memory_etcd.h"

namespace lockstep::cluster {

// One process's connection to a MemoryEtcd. It has no delays, failures or peers unless a subclass
// adds them. Thread-safe.
class MemoryCoordinator : public Coordinator {
 public:
  // Both arguments must outlive the coordinator.
  MemoryCoordinator(MemoryEtcd& etcd, TaskScheduler& scheduler)
      : etcd_(etcd), scheduler_(scheduler) {}

  TaskScheduler& GetScheduler() const final { return scheduler_; }
  absl::StatusOr<EtcdListing> ListPrefix(const std::string& prefix) final;
  absl::StatusOr<int64_t> PutAllIf(const std::vector<EtcdCondition>& conditions,
                                   std::span<const EtcdEntry> entries) final;
  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds time_to_live) override;
  absl::Status RenewLease(int64_t lease_id) final;
  absl::Status RevokeLease(int64_t lease_id) final;
  void WatchPrefix(const std::string& prefix, const std::stop_token& stop_token,
                   const std::function<void(EtcdListing)>& on_listing,
                   const std::function<void(EtcdEntry)>& on_change) final;
  absl::StatusOr<internal::RoutingTable> FetchPeerTable(const std::string& peer_address) override;

 protected:
  // Calls `apply` when the request reaches etcd. If `is_write`, that may be after an error.
  virtual absl::Status SendRequest(const std::function<void()>& apply, bool is_write);
  // Returns once a watch event of `event_time` has arrived, or false if the stream breaks instead.
  virtual bool ReceiveEvent(TimePoint event_time, const std::stop_token& stop_token);

 private:
  void FollowPrefix(const std::string& prefix, const std::stop_token& stop_token,
                    const std::function<void(EtcdListing)>& on_listing,
                    const std::function<void(EtcdEntry)>& on_change);

  MemoryEtcd& etcd_;
  TaskScheduler& scheduler_;
};

}  // namespace lockstep::cluster

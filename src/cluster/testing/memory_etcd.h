#pragma once

#include <functional>
#include <map>

#include "cluster/etcd/coordinator.h"

namespace lockstep::cluster {

// The keys, revisions and leases of etcd, in memory. The methods mean what Coordinator's do.
// Thread-safe.
class MemoryEtcd {
 public:
  struct Lease {
    Duration time_to_live{};
    TimePoint deadline;
  };
  struct State {
    int64_t revision = 1;
    std::map<std::string, EtcdEntry> entries;
    std::map<int64_t, Lease> leases;
  };
  // Receives each change, or null when the stream breaks. It must not call this object.
  using Listener = std::function<void(const EtcdEntry*)>;

  EtcdListing ListPrefix(const std::string& prefix) const;
  absl::StatusOr<int64_t> PutAllIf(const std::vector<EtcdCondition>& conditions,
                                   std::span<const EtcdEntry> entries);
  int64_t GrantLease(Duration time_to_live, TimePoint now);
  absl::Status RenewLease(int64_t lease_id, TimePoint now);
  void RevokeLease(int64_t lease_id);
  void ExpireLeases(TimePoint now);

  // Returns the argument of RemoveListener.
  int64_t AddListener(std::string prefix, Listener listener);
  void RemoveListener(int64_t listener_id);
  void BreakStreams();

  State SaveBackup() const;
  // The revision returns to that of `backup`, and its leases start again.
  void RestoreBackup(State backup, TimePoint now);

 private:
  void NotifyListeners(const EtcdEntry& entry) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void DeleteLease(int64_t lease_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable absl::Mutex mutex_;
  State state_ ABSL_GUARDED_BY(mutex_);
  std::map<int64_t, std::pair<std::string, Listener>> listeners_ ABSL_GUARDED_BY(mutex_);
  int64_t last_id_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace lockstep::cluster

#pragma once

#include <functional>
#include <set>

#include "cluster/table.h"
#include "cluster/testing/memory_coordinator.h"
#include "simulation/processes/process.h"

namespace lockstep::simulation {

// A MemoryEtcd whose leases expire, and which can be down or restored from a backup.
class SimulatedEtcd {
 public:
  using CommitHandler = std::function<void(const internal::RoutingTable& before,
                                           const internal::RoutingTable& after)>;

  SimulatedEtcd(Scheduler& scheduler, CommitHandler on_commit);

  cluster::MemoryEtcd& GetKeys() { return keys_; }
  // The true table, whatever a process can see of it.
  const internal::RoutingTable& GetTable() const { return table_; }
  bool IsAvailable() const { return is_available_; }
  uint64_t GetRestoreCount() const { return restore_count_; }

  // Every lease has expired when an outage ends.
  void SetAvailable(bool is_available);
  void RestoreBackup(const cluster::MemoryEtcd::State& backup);

 private:
  void ExpireLeases();

  Scheduler& scheduler_;
  cluster::MemoryEtcd keys_;
  internal::RoutingTable table_;
  bool is_available_ = true;
  uint64_t restore_count_ = 0;
};

class SimulatedMember;
// The nodes and the routers, by address.
using MemberMap = std::map<std::string, SimulatedMember*>;

// The connections of one incarnation. Requests are delayed, time out, and sometimes take effect
// after their timeout.
class SimulatedCoordinator final : public cluster::MemoryCoordinator {
 public:
  SimulatedCoordinator(SimulatedEtcd& etcd, const MemberMap& members, const Process& process,
                       Incarnation& incarnation)
      : MemoryCoordinator(etcd.GetKeys(), incarnation),
        etcd_(etcd),
        members_(members),
        process_(process),
        incarnation_(incarnation) {}

  // Returns whether `key` is under a lease that this coordinator took.
  bool HoldsKey(const std::string& key) const;

  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds time_to_live) override;
  absl::StatusOr<internal::RoutingTable> FetchPeerTable(const std::string& peer_address) override;

 private:
  absl::Status SendRequest(const std::function<void()>& apply, bool is_write) override;
  bool ReceiveEvent(TimePoint event_time, const std::stop_token& stop_token) override;
  bool CanReachEtcd() const;
  absl::StatusOr<const SimulatedMember*> ReachPeer(const std::string& peer_address);
  absl::Status WaitForTimeout();

  SimulatedEtcd& etcd_;
  const MemberMap& members_;
  const Process& process_;
  Incarnation& incarnation_;
  std::set<int64_t> lease_ids_;
};

}  // namespace lockstep::simulation

#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace lockstep::simulation {

enum class FaultMode : uint8_t {
  kNone,
  // One node, zone or router, or the control plane, at a time: no query may fail.
  kTolerated,
  // Faults overlap: queries may fail, but no answer may be wrong.
  kOverlapping,
};

// Crashes, pauses, cuts off and delays processes at random times, and stops and restores etcd and
// the store.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, FaultMode mode);

  // Ends all faults and injects no more.
  void HealCluster();
  uint64_t GetFaultCount() const { return fault_count_; }
  uint64_t GetRestoreCount() const { return restore_count_; }
  bool IsRestoring() const { return is_restoring_; }

 private:
  void ScheduleFault();
  void InjectFault();
  std::vector<Process*> DrawTargets();
  void InjectProcessFault(const std::vector<Process*>& targets, Duration duration);
  void RestoreEtcd();
  void RestoreStore();
  // Repeats `lockstep restore` until it succeeds. Like that command, it waits for a running call.
  void SendRestore(uint64_t restore_number);
  bool HasMemberLastEntry() const;
  bool HasRecovered() const;

  SimulatedCluster& cluster_;
  FaultMode mode_;
  uint64_t fault_count_ = 0;
  // Of the store.
  uint64_t restore_count_ = 0;
  bool is_restoring_ = false;
  // The calls may outlive this object.
  const std::shared_ptr<int> running_restore_count_ = std::make_shared<int>(0);
  // When the last fault ends and every process has noticed.
  TimePoint recovery_time_;
  cluster::MemoryEtcd::State etcd_backup_;
  Bucket store_backup_;
};

}  // namespace lockstep::simulation

#pragma once

#include <cstdint>
#include <vector>

#include "simulation/world.h"

namespace lockstep::simulation {

enum class FaultMode : uint8_t {
  kNone,
  // One node, zone or router, or the control plane, at a time: no query may fail.
  kTolerated,
  // Faults overlap: queries may fail, but no answer may be wrong.
  kOverlapping,
};

// Crashes, pauses, cuts off and delays processes at random times, and stops and restores etcd.
class FaultInjector {
 public:
  FaultInjector(World& world, FaultMode mode);

  // Ends all faults and injects no more.
  void HealWorld();
  uint64_t GetFaultCount() const { return fault_count_; }

 private:
  void ScheduleFault();
  void InjectFault();
  std::vector<Process*> DrawTargets();
  void InjectProcessFault(const std::vector<Process*>& targets, Duration duration);
  void RestoreEtcd();
  bool HasRecovered() const;

  World& world_;
  FaultMode mode_;
  uint64_t fault_count_ = 0;
  // When the last fault ends and every process has noticed.
  TimePoint recovery_time_;
  controller::EtcdView backup_;
};

}  // namespace lockstep::simulation

#pragma once

#include <set>

#include "simulation/simulated_cluster.h"

namespace lockstep::simulation {

// Blocks and unblocks items for as long as the scheduler runs, one change at a time. It repeats
// each change until that is acknowledged.
class TakedownClient {
 public:
  explicit TakedownClient(SimulatedCluster& cluster) : cluster_(cluster) { ScheduleChange(); }

  // Starts no more changes.
  void Stop() { is_stopped_ = true; }
  bool IsIdle() const { return !has_pending_change_; }
  uint64_t GetChangeCount() const { return change_count_; }
  const std::set<uint64_t>& GetBlockedIds() const { return blocked_ids_; }

 private:
  void ScheduleChange();
  void SendChange(const v1::UpdateBlocklistRequest& request, uint64_t change_number);

  SimulatedCluster& cluster_;
  bool is_stopped_ = false;
  bool has_pending_change_ = false;
  uint64_t change_count_ = 0;
  std::set<uint64_t> blocked_ids_;
};

}  // namespace lockstep::simulation

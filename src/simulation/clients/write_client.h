#pragma once

#include "simulation/simulated_cluster.h"

namespace lockstep::simulation {

// Puts and deletes items for as long as the scheduler runs, as one producer. It repeats each write
// until that is acknowledged.
class WriteClient {
 public:
  explicit WriteClient(SimulatedCluster& cluster) : cluster_(cluster) { ScheduleWrite(); }

  // Starts no more writes.
  void Stop() { is_stopped_ = true; }
  bool IsIdle() const { return !has_pending_write_; }
  uint64_t GetWriteCount() const { return write_count_; }

 private:
  void ScheduleWrite();
  v1::Change DrawChange();
  void SendWrite(const v1::WriteRequest& request);

  SimulatedCluster& cluster_;
  bool is_stopped_ = false;
  bool has_pending_write_ = false;
  uint64_t write_count_ = 0;
};

}  // namespace lockstep::simulation

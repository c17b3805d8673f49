// Further replicas for the shards of saturated nodes. See journal/slow-hosts.md.

#pragma once

#include <map>
#include <string>

#include "controller/core/table_update.h"

namespace lockstep::controller {

// Counts the draining ones too.
bool HasAuxiliaryReplicas(const internal::NodeEntry& node);
// Returns their part of the bytes of all the node's assignments.
double ComputeAuxiliaryShare(const internal::NodeEntry& node);

// Every query needs one holder of each shard, so the slowest set of mirrors limits the cluster.
// This gives the shards of a saturated set one more copy, in the spare memory of less utilized
// nodes. The planner does not see these auxiliary replicas, and no guarantee depends on them.
//
// It keeps only averages and timers, so a new leader can only delay an action. Not thread-safe.
class AuxiliaryPlanner {
 public:
  // Requires that the other assignments of `update` are final: it drains the auxiliary replicas
  // whose memory those need. `is_write_waiting` is Snapshot::is_write_waiting_for_memory.
  void UpdateReplicas(TableUpdate& update, bool is_write_waiting);

 private:
  void RecordUtilizations(const TableUpdate& update);

  // Moving averages, by the name of each node with a report.
  std::map<std::string, double> utilizations_;
  // The moving average of the answered and failed queries, and its maximum since a table without
  // auxiliary replicas.
  double offered_qps_ = 0;
  double peak_offered_qps_ = 0;
  TimePoint sample_time_ = TimePoint::max();
  // When each auxiliary copy was last useful, by the digest of its first segment.
  std::map<std::string, TimePoint> useful_times_;
  // No replica is added before this time.
  TimePoint pause_end_time_;
};

}  // namespace lockstep::controller

#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <thread>

#include "cluster/table.h"
#include "lockstep/internal/reports.pb.h"
#include "node/core/batch_costs.h"
#include "node/fault_injector.h"
#include "node/replica_snapshot.h"

namespace lockstep::node {

// Measures the cost of each version on the replica snapshot that serves sub-queries, once none of
// the version's replicas is loading. One measurement runs at a time, on a low-priority thread. See
// journal/warm-gate.md. Not thread-safe.
class CostMonitor {
 public:
  // `thread_count` is that of the searches. `faults` outlives the monitor. The measuring thread
  // calls `on_measured` when it ends.
  CostMonitor(size_t thread_count, const FaultInjector& faults, std::function<void()> on_measured)
      : thread_count_(thread_count), faults_(faults), on_measured_(std::move(on_measured)) {}

  // Starts a measurement if one is due, and adds the costs to `report`, which describes
  // `replica_snapshot`. Until a staged version is measured, its last replicas are reported as
  // warming, so that the capacity gate has the result before the activation.
  void AmendReport(const internal::RoutingTable& table,
                   const std::shared_ptr<const ReplicaSnapshot>& replica_snapshot,
                   internal::NodeReport& report);

  // Of the active version at the last AmendReport.
  const BatchCosts& GetBatchCosts() const { return active_batch_costs_; }

  // Releases the replica snapshot that a measurement holds.
  void CancelMeasurement() { thread_ = {}; }

 private:
  // A version is measured again when this changes, unless the node then holds fewer of its shards.
  struct Layout {
    size_t shard_count = 0;
    std::vector<const void*> lists;

    bool operator==(const Layout&) const = default;
  };
  struct Measurement {
    Layout layout;
    // The digest and the cost fields.
    internal::ManifestReport costs;
    BatchCosts batch_costs;
  };

  void StartMeasurement(std::shared_ptr<const ReplicaSnapshot> replica_snapshot,
                        const ServedVersion& version, const ServedVersion* active, Layout layout);

  const size_t thread_count_;
  const FaultInjector& faults_;
  const std::function<void()> on_measured_;
  // By manifest digest.
  std::map<std::string, Measurement> measurements_;
  BatchCosts active_batch_costs_;
  // Of the replicas that the last report listed as warm.
  std::set<std::string> warm_digests_;
  // Belongs to `thread_` until it sets `has_result_`.
  Measurement result_;
  std::atomic<bool> has_result_ = false;
  std::jthread thread_;
};

}  // namespace lockstep::node

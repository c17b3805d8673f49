#pragma once

#include <functional>

#include "cluster/membership/member.h"
#include "common/core_usage.h"
#include "common/headroom_sampler.h"
#include "common/process.h"
#include "lockstep/internal/reports.pb.h"
#include "node/core/batch_costs.h"
#include "node/core/capacity_estimator.h"
#include "node/core/report_throttle.h"
#include "node/serving/query_statistics.h"
#include "node/serving/scheduling/circular_scan.h"

namespace lockstep::node {

// Completes the node's reports, mirrors them in the metrics, and publishes those that the
// ReportThrottle admits. Not thread-safe.
class NodeReporter {
 public:
  // `identity` has the fields that never change. `loop_count` is the number of event loops.
  // `member` outlives the reporter.
  NodeReporter(internal::NodeReport identity, uint32_t loop_count, cluster::Member& member);

  // Updates the load and the capacity in the reports.
  void ObserveLoad(const QueryTotals& query_totals,
                   const std::function<ScanTotals()>& get_scan_totals,
                   const BatchCosts& batch_costs);
  void PublishReport(internal::NodeReport report);

 private:
  const internal::NodeReport identity_;
  cluster::Member& member_;
  ReportThrottle throttle_;
  HeadroomSampler headroom_sampler_;
  TimePoint window_start_ = Clock::now();
  QueryTotals window_start_queries_;
  Duration window_start_process_time_ = GetProcessCpuTime();
  CoreUsage window_start_usage_ = ReadCoreUsage();
  ScanTotals window_start_scan_;
  CapacityEstimator capacity_estimator_;
  double busy_thread_count_ = 0;
};

}  // namespace lockstep::node

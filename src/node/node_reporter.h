#pragma once

#include <functional>

#include "cluster/membership/member.h"
#include "common/headroom_sampler.h"
#include "lockstep/internal/reports.pb.h"
#include "node/core/batch_costs.h"
#include "node/core/report_throttle.h"
#include "node/serving/scheduling/circular_scan.h"

namespace lockstep::node {

// Completes the node's reports, mirrors them in the metrics, and publishes those that the
// ReportThrottle admits. Not thread-safe.
class NodeReporter {
 public:
  // `identity` has the fields that never change. `member` outlives the reporter.
  NodeReporter(internal::NodeReport identity, cluster::Member& member);

  // Updates NodeReport.busy_thread_count. `loop_cpu_time` is QueryTotals::cpu_time.
  void ObserveLoad(Duration loop_cpu_time, const std::function<ScanTotals()>& get_scan_totals,
                   const BatchCosts& batch_costs);
  void PublishReport(internal::NodeReport report);

 private:
  const internal::NodeReport identity_;
  cluster::Member& member_;
  ReportThrottle throttle_;
  HeadroomSampler headroom_sampler_;
  TimePoint window_start_ = Clock::now();
  Duration window_start_loop_time_{};
  ScanTotals window_start_scan_;
  double busy_thread_count_ = 0;
};

}  // namespace lockstep::node

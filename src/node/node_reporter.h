#pragma once

#include "cluster/member.h"
#include "lockstep/internal/reports.pb.h"
#include "node/core/report_throttle.h"

namespace lockstep::node {

// Completes the node's reports, mirrors them in the metrics, and publishes those that the
// ReportThrottle admits. Not thread-safe.
class NodeReporter {
 public:
  // `identity` has the fields that never change. `member` outlives the reporter.
  NodeReporter(internal::NodeReport identity, cluster::Member& member);

  void PublishReport(internal::NodeReport report);

 private:
  const internal::NodeReport identity_;
  cluster::Member& member_;
  ReportThrottle throttle_;
};

}  // namespace lockstep::node

#pragma once

#include <optional>

#include "common/time.h"
#include "lockstep/internal/reports.pb.h"
#include "lockstep/internal/table.pb.h"

namespace lockstep::node {

// Decides when a node's report is written to etcd. A change that the controller waits for is
// written at once. One that all nodes make at the same moment, such as the number of a table that
// does not concern the node, waits for the node's share of cluster::GetSpreadPeriod. The values
// that follow the end of the change log also wait for kProgressInterval after the last report.
//
// No I/O, no clock. Not thread-safe.
class ReportThrottle {
 public:
  static constexpr Duration kProgressInterval = std::chrono::milliseconds(750);

  // `phase` is between 0 and 1, and differs between nodes.
  explicit ReportThrottle(double phase) : phase_(phase) {}

  // Returns whether to publish `report` now. The caller offers its newest report again regularly.
  bool AdmitReport(const internal::NodeReport& report, const internal::RoutingTable& table,
                   TimePoint now);

 private:
  bool IsUrgent(internal::NodeReport report, const internal::RoutingTable& table) const;

  const double phase_;
  internal::NodeReport published_;
  TimePoint publish_time_;
  // Since when the report has differed from `published_`.
  std::optional<TimePoint> change_time_;
};

}  // namespace lockstep::node

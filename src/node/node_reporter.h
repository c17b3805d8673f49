#pragma once

#include <string>

#include "cluster/member.h"
#include "lockstep/internal/reports.pb.h"

namespace lockstep::node {

// Completes the node's reports, mirrors them in the metrics, and publishes those that differ from
// the last. Not thread-safe.
class NodeReporter {
 public:
  // `identity` has the fields that never change. `member` outlives the reporter.
  NodeReporter(internal::NodeReport identity, cluster::Member& member);

  void PublishReport(internal::NodeReport report);

 private:
  const internal::NodeReport identity_;
  cluster::Member& member_;
  // The last report, without its resident set size.
  std::string published_content_;
  uint64_t published_resident_bytes_ = 0;
};

}  // namespace lockstep::node

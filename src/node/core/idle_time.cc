#include "node/core/idle_time.h"

#include <algorithm>
#include <cmath>

#include "cluster/table.h"

namespace lockstep::node {
namespace {

constexpr Duration kMaxReportedIdleTime = std::chrono::hours(1);
// Each change of a report is an etcd write, so an active version reports only this time or 0.
constexpr Duration kActiveIdleTime = std::chrono::seconds(3);

}  // namespace

double ComputeIdleSeconds(const internal::RoutingTable& table, const std::string& manifest_digest,
                          TimePoint use_time, TimePoint node_use_time, TimePoint now) {
  if (cluster::ContainsManifest(table.previous_versions(), manifest_digest))
    return std::floor(ToSeconds(std::clamp(now - use_time, Duration(), kMaxReportedIdleTime)));
  const bool is_idle = cluster::ContainsManifest(table.active_versions(), manifest_digest) &&
                       node_use_time - use_time >= kActiveIdleTime;
  return is_idle ? ToSeconds(kActiveIdleTime) : 0;
}

}  // namespace lockstep::node

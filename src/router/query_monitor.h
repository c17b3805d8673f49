#pragma once

#include <array>
#include <deque>
#include <map>
#include <string>

#include "absl/synchronization/mutex.h"
#include "common/metrics.h"
#include "common/time.h"
#include "router/core/reporting/query_observations.h"

namespace lockstep::router {

// Keeps the recent query samples of a router, and exports its metrics by alias and space.
// Thread-safe.
class QueryMonitor {
 public:
  void AddObservations(const QueryObservations& observations, TimePoint now);
  void ListSamples(const internal::ListQuerySamplesRequest& request,
                   internal::ListQuerySamplesResponse& response);

 private:
  struct VersionSeries {
    prometheus::Histogram* latency;
    prometheus::Counter* failures;
    TimePoint use_time;
  };
  struct SampleQueue {
    // Newest first.
    std::deque<internal::QuerySample> samples;
    size_t new_count = 0;
  };

  void ExportVersions(const std::vector<VersionObservations>& versions, TimePoint now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  absl::Mutex mutex_;
  std::map<prometheus::Labels, VersionSeries> series_ ABSL_GUARDED_BY(mutex_);
  std::array<SampleQueue, kQueryKinds.size()> queues_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::router

#include "router/query_monitor.h"

#include "common/metric_families.h"

namespace lockstep::router {
namespace {

constexpr size_t kMaxSampleCountPerKind = 256;
// Each model is a new space, so the series of unused spaces must be removed.
constexpr Duration kSeriesLifetime = std::chrono::minutes(5);

}  // namespace

void QueryMonitor::AddObservations(const QueryObservations& observations, TimePoint now) {
  const absl::MutexLock lock(&mutex_);
  ExportVersions(observations.versions, now);
  for (size_t kind = 0; kind < queues_.size(); ++kind) {
    const std::optional<internal::QuerySample>& sample = observations.samples[kind];
    if (!sample) continue;
    SampleQueue& queue = queues_[kind];
    if (queue.samples.size() == kMaxSampleCountPerKind) queue.samples.pop_back();
    queue.samples.push_front(*sample);
    queue.new_count = std::min(queue.new_count + 1, queue.samples.size());
  }
}

void QueryMonitor::ListSamples(const internal::ListQuerySamplesRequest& request,
                               internal::ListQuerySamplesResponse& response) {
  const absl::MutexLock lock(&mutex_);
  for (SampleQueue& queue : queues_) {
    const size_t count = std::min<size_t>(
        request.max_count_per_kind(),
        request.only_new() ? std::exchange(queue.new_count, 0) : queue.samples.size());
    response.mutable_samples()->Add(queue.samples.begin(), queue.samples.begin() + count);
  }
}

void QueryMonitor::ExportVersions(const std::vector<VersionObservations>& versions, TimePoint now) {
  static auto& latencies = prometheus::BuildHistogram()
                               .Name("lockstep_router_version_query_seconds")
                               .Help("Latency of successful queries, by alias and space.")
                               .Register(GetMetricRegistry());
  static auto& failures = prometheus::BuildCounter()
                              .Name("lockstep_router_version_failures_total")
                              .Help("Queries that failed after their version was chosen.")
                              .Register(GetMetricRegistry());
  for (const VersionObservations& version : versions) {
    const prometheus::Labels labels = {{"alias", version.alias}, {"space", version.space}};
    VersionSeries& series = series_[labels];
    if (series.latency == nullptr) {
      series = {&latencies.Add(labels, GetLatencyBuckets()), &failures.Add(labels)};
    }
    series.use_time = now;
    ObserveLatencies(*series.latency, version.latency_seconds);
    series.failures->Increment(version.failed_count);
  }
  std::erase_if(series_, [&](const auto& entry) {
    if (now - entry.second.use_time < kSeriesLifetime) return false;
    latencies.Remove(entry.second.latency);
    failures.Remove(entry.second.failures);
    return true;
  });
}

}  // namespace lockstep::router

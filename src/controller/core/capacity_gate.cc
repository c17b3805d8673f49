#include "controller/core/capacity_gate.h"

#include <algorithm>

#include "common/median.h"
#include "controller/core/membership.h"

namespace lockstep::controller {
namespace {

constexpr int64_t kMillisecondsPerHour = 3'600'000;
constexpr int kPeakHourCount = 24;
constexpr double kPeakRecordingStep = 1.1;
constexpr double kMinRecordedQps = 10;
constexpr double kMaxUtilization = 0.9;
// Nodes measure the cost with small batches and beside other work, which overstates it. The active
// version did serve the peak, so only a version that is clearly more expensive can fail the gate.
constexpr double kMinCostRatio = 1.5;

// Returns 0 if the node has not measured it.
double GetCpuSecondsPerQuery(const internal::NodeReport& report,
                             const internal::VersionEntry& version) {
  const internal::ManifestReport* manifest = FindManifestReport(report, version);
  return manifest == nullptr ? 0
                             : manifest->cpu_seconds_per_shard_query() * version.segments_size();
}

// One element for each node that has measured the next version.
struct CostSamples {
  std::vector<double> next_costs;
  // The cost of the next version over that of the active one.
  std::vector<double> ratios;
};

// A node measures its versions together, so its speed and its load cancel in its own ratio. Only a
// node without the active version is compared with the others.
CostSamples CollectCostSamples(const TableUpdate& update, const internal::VersionEntry& next) {
  std::vector<double> active_costs;
  active_costs.reserve(update.reports.nodes.size());
  for (const auto& [name, report] : update.reports.nodes) {
    active_costs.push_back(GetCpuSecondsPerQuery(*report, update.table.active()));
  }
  std::erase(active_costs, 0);
  if (active_costs.empty()) return {};
  const double median_active_cost = ComputeMedian(std::move(active_costs));
  CostSamples samples;
  for (const auto& [name, report] : update.reports.nodes) {
    const double next_cost = GetCpuSecondsPerQuery(*report, next);
    if (next_cost == 0) continue;
    const double active_cost = GetCpuSecondsPerQuery(*report, update.table.active());
    samples.next_costs.push_back(next_cost);
    samples.ratios.push_back(next_cost / (active_cost > 0 ? active_cost : median_active_cost));
  }
  return samples;
}

// Before the version can be activated, only a majority of all nodes decides, because the nodes that
// have yet to measure cannot change that outcome.
bool IsClearlyMoreExpensive(const TableUpdate& update, const internal::VersionEntry& next,
                            const std::vector<double>& ratios) {
  const size_t expensive_count =
      std::ranges::count_if(ratios, [](double ratio) { return ratio >= kMinCostRatio; });
  if (2 * expensive_count <= ratios.size()) return false;
  return 2 * expensive_count > update.reports.nodes.size() ||
         std::ranges::min(CountServingReplicas(update.table, update.reports, next)) >=
             update.options.placement.min_replicas;
}

}  // namespace

void RecordPeakLoad(TableUpdate& update) {
  double qps = 0;
  for (const auto& [name, router] : update.reports.routers) qps += router->query_qps();
  if (qps < kMinRecordedQps) return;
  const int64_t hour = update.wall_time_ms / kMillisecondsPerHour;
  auto& peaks = *update.GetMutableState().mutable_hourly_peaks();
  if (peaks.empty() || peaks.rbegin()->hour() < hour) peaks.Add()->set_hour(hour);
  if (qps > peaks.rbegin()->qps() * kPeakRecordingStep) peaks.rbegin()->set_qps(qps);
  TrimOldest(peaks, kPeakHourCount + 1);
}

double GetPeakQps(const internal::ControllerState& state, int64_t wall_time_ms) {
  double peak_qps = 0;
  for (const internal::HourlyPeak& peak : state.hourly_peaks()) {
    if (peak.hour() + kPeakHourCount >= wall_time_ms / kMillisecondsPerHour) {
      peak_qps = std::max(peak_qps, peak.qps());
    }
  }
  return peak_qps;
}

absl::Status CheckCapacity(const TableUpdate& update, const internal::VersionEntry& next) {
  const CostSamples samples = CollectCostSamples(update, next);
  if (!IsClearlyMoreExpensive(update, next, samples.ratios)) return absl::OkStatus();
  const double next_cost = ComputeMedian(samples.next_costs);
  uint32_t thread_count = 0;
  for (const auto& [name, report] : update.reports.nodes) {
    thread_count += report->search_thread_count();
  }
  const double peak_qps = GetPeakQps(update.GetState(), update.wall_time_ms);
  if (peak_qps * next_cost <= thread_count * kMaxUtilization) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "capacity gate: a query costs {:.2f} ms of CPU ({:.1f}x the active version), so the 24-hour "
      "peak of {:.0f} QPS needs {:.1f} search threads, and the nodes have {}; add nodes or use "
      "--force",
      next_cost * 1e3, ComputeMedian(samples.ratios), peak_qps,
      peak_qps * next_cost / kMaxUtilization, thread_count));
}

}  // namespace lockstep::controller

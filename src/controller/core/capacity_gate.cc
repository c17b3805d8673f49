#include "controller/core/capacity_gate.h"

#include <algorithm>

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

// Returns the median over the nodes, or 0 if no node has measured it.
double GetCpuSecondsPerQuery(const Reports& reports, const internal::VersionEntry& version) {
  std::vector<double> costs;
  for (const auto& [name, report] : reports.nodes) {
    const internal::ManifestReport* manifest = FindManifestReport(*report, version);
    if (manifest != nullptr && manifest->cpu_seconds_per_shard_query() > 0) {
      costs.push_back(manifest->cpu_seconds_per_shard_query());
    }
  }
  if (costs.empty()) return 0;
  std::ranges::sort(costs);
  return costs[(costs.size() - 1) / 2] * version.segments_size();
}

}  // namespace

void RecordPeakLoad(Draft& draft) {
  double qps = 0;
  for (const auto& [name, router] : draft.reports.routers) qps += router->query_qps();
  if (qps < kMinRecordedQps) return;
  const int64_t hour = draft.wall_time_ms / kMillisecondsPerHour;
  auto& peaks = *draft.GetMutableState().mutable_hourly_peaks();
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

absl::Status CheckCapacity(const Draft& draft) {
  const double next_cost = GetCpuSecondsPerQuery(draft.reports, draft.table.next());
  const double active_cost = GetCpuSecondsPerQuery(draft.reports, draft.table.active());
  if (active_cost == 0 || next_cost < active_cost * kMinCostRatio) return absl::OkStatus();
  uint32_t thread_count = 0;
  for (const auto& [name, report] : draft.reports.nodes) {
    thread_count += report->search_thread_count();
  }
  const double peak_qps = GetPeakQps(draft.GetState(), draft.wall_time_ms);
  if (peak_qps * next_cost <= thread_count * kMaxUtilization) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "capacity gate: a query costs {:.2f} ms of CPU ({:.1f}x the active version), so the 24-hour "
      "peak of {:.0f} QPS needs {:.1f} search threads, and the nodes have {}; add nodes or use "
      "--force",
      next_cost * 1e3, next_cost / active_cost, peak_qps, peak_qps * next_cost / kMaxUtilization,
      thread_count));
}

}  // namespace lockstep::controller

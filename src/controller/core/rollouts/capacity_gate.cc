#include "controller/core/rollouts/capacity_gate.h"

#include <algorithm>

#include "common/median.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/nodes/query_load.h"
#include "controller/core/status/status.h"

namespace lockstep::controller {
namespace {

constexpr int64_t kMillisecondsPerHour = 3'600'000;
constexpr int kPeakHourCount = 24;
constexpr double kPeakRecordingStep = 1.1;
constexpr double kMinRecordedQps = 10;
constexpr double kMaxUtilization = 0.9;
// The active version did serve the peak, whatever the estimate says, so only a version that is
// clearly more expensive can fail the gate.
constexpr double kMinCostRatio = 1.5;

std::optional<QueryCost> FindQueryCost(const internal::NodeReport& report,
                                       const internal::VersionEntry& version) {
  const internal::ManifestReport* manifest = FindManifestReport(report, version);
  if (manifest == nullptr || manifest->cpu_seconds_per_shard_query() == 0) return std::nullopt;
  const double fixed_seconds = manifest->cpu_seconds_per_sub_query();
  const double shard_seconds =
      manifest->cpu_seconds_per_shard_query() -
      (fixed_seconds > 0 ? fixed_seconds / manifest->measured_shard_count() : 0);
  return QueryCost{fixed_seconds + shard_seconds * version.segments_size(), fixed_seconds};
}

// Returns the cost of `staged` over that of the active version, for each node that has measured it.
// A node's speed and load cancel in its own ratio, so only a node without the active version is
// compared with the others.
std::vector<double> ListCostRatios(const TableUpdate& update,
                                   const internal::VersionEntry& staged) {
  const internal::VersionEntry& active = cluster::GetCostBaseline(update.table, staged);
  const std::optional<QueryCost> median_active_cost = EstimateQueryCost(update.reports, active);
  std::vector<double> ratios;
  for (const auto& [name, report] : update.reports.nodes) {
    const std::optional<QueryCost> cost = FindQueryCost(*report, staged);
    if (!cost) continue;
    if (const double ratio = FindManifestReport(*report, staged)->cost_ratio(); ratio > 0) {
      ratios.push_back(ratio);
    } else if (median_active_cost) {
      ratios.push_back(cost->whole_seconds /
                       FindQueryCost(*report, active).value_or(*median_active_cost).whole_seconds);
    }
  }
  return ratios;
}

// Before the version can be activated, only a majority of all nodes decides, because the nodes that
// have yet to measure cannot change that outcome.
bool IsClearlyMoreExpensive(const TableUpdate& update, const internal::VersionEntry& staged,
                            const std::vector<double>& ratios) {
  const size_t expensive_count =
      std::ranges::count_if(ratios, [](double ratio) { return ratio >= kMinCostRatio; });
  if (2 * expensive_count <= ratios.size()) return false;
  return 2 * expensive_count > update.reports.nodes.size() ||
         std::ranges::min(CountServingReplicas(update.table, update.reports, staged)) >=
             update.options.placement.min_replicas;
}

}  // namespace

void RecordPeakLoad(TableUpdate& update) {
  const double qps = SumOrdinaryQps(update.reports);
  if (qps < kMinRecordedQps) return;
  const int64_t hour = update.wall_time_ms / kMillisecondsPerHour;
  auto& peaks = *update.GetMutableState().mutable_hourly_peaks();
  if (peaks.empty() || peaks.rbegin()->hour() < hour) peaks.Add()->set_hour(hour);
  if (qps > peaks.rbegin()->qps() * kPeakRecordingStep) peaks.rbegin()->set_qps(qps);
  TrimOldest(peaks, kPeakHourCount + 1);
}

internal::HourlyPeak GetPeakLoad(const internal::ControllerState& state, int64_t wall_time_ms) {
  internal::HourlyPeak highest;
  for (const internal::HourlyPeak& peak : state.hourly_peaks()) {
    if (peak.hour() + kPeakHourCount >= wall_time_ms / kMillisecondsPerHour) {
      highest.set_qps(std::max(highest.qps(), peak.qps()));
      highest.set_steady_qps(std::max(highest.steady_qps(), peak.steady_qps()));
      highest.set_busy_thread_count(
          std::max(highest.busy_thread_count(), peak.busy_thread_count()));
    }
  }
  return highest;
}

std::optional<QueryCost> EstimateQueryCost(const Reports& reports,
                                           const internal::VersionEntry& version) {
  std::vector<double> whole_seconds;
  std::vector<double> sub_query_seconds;
  for (const auto& [name, report] : reports.nodes) {
    if (const std::optional<QueryCost> cost = FindQueryCost(*report, version)) {
      whole_seconds.push_back(cost->whole_seconds);
      sub_query_seconds.push_back(cost->sub_query_seconds);
    }
  }
  if (whole_seconds.empty()) return std::nullopt;
  return QueryCost{ComputeMedian(std::move(whole_seconds)),
                   ComputeMedian(std::move(sub_query_seconds))};
}

absl::Status CheckCapacity(const TableUpdate& update, const internal::VersionEntry& staged) {
  const std::vector<double> ratios = ListCostRatios(update, staged);
  if (!IsClearlyMoreExpensive(update, staged, ratios)) return absl::OkStatus();
  const double staged_cost = EstimateCpuSecondsPerQuery(update.reports, staged);
  const double ratio = ComputeMedian(ratios);
  const uint32_t thread_count = CountSearchThreads(update.reports);
  const internal::HourlyPeak peak = GetPeakLoad(update.GetState(), update.wall_time_ms);
  // The rest of the threads that the peak kept busy worked outside the index, and still will.
  const double index_count = peak.qps() * staged_cost;
  const double needed_count =
      (index_count + std::max(0.0, peak.busy_thread_count() - index_count / ratio)) /
      kMaxUtilization;
  if (needed_count <= thread_count) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "capacity gate: a query costs {:.2f} ms of CPU ({:.1f}x the active version), so the 24-hour "
      "peak of {:.0f} QPS needs {:.1f} search threads, and the nodes have {}; add nodes or use "
      "--force",
      staged_cost * 1e3, ratio, peak.qps(), needed_count, thread_count));
}

}  // namespace lockstep::controller

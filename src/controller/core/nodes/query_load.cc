#include "controller/core/nodes/query_load.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>

#include "absl/container/flat_hash_set.h"
#include "common/median.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/rollouts/capacity_gate.h"
#include "controller/core/rollouts/versions.h"

namespace lockstep::controller {
namespace {

// Each recorded change is a table write.
constexpr double kRecordingStep = 1.03;
// Of the peak over the highest rate whose CPU time was recorded; above the recording steps' error.
constexpr double kMaxUnmeasuredRatio = 1.25;
// The CPU time of a sub-query outside the index: its part of two frames and of the merge, as
// measured in the peak hour.
constexpr double kMessageSeconds = 20e-6;
// The previous version's rate is rounded to this share of the peak, so that noise causes no
// planning.
constexpr double kPreviousRateStep = 1.0 / 16;
// Measured values are rounded to a power of this ratio, for the same reason.
constexpr double kMeasurementStep = 1.02;

double RoundMeasurement(double value) {
  return std::pow(kMeasurementStep, std::round(std::log(value) / std::log(kMeasurementStep)));
}

double GetSustainedThreadCount(const internal::NodeReport& report) {
  return report.sustained_thread_count() > 0 ? report.sustained_thread_count()
                                             : GetAvailableThreadCount(report);
}

using ReportValue = const std::function<double(const internal::NodeReport&)>&;

// Returns each node's threads over their mean, times the speed of its CPU over the median.
std::vector<double> CompareNodes(const TableUpdate& update, ReportValue get_thread_count,
                                 ReportValue get_cpu_seconds) {
  std::vector<double> speeds(update.table.nodes_size(), 1);
  if (update.reports.nodes.empty()) return speeds;
  double mean_thread_count = 0;
  for (const auto& [name, report] : update.reports.nodes)
    mean_thread_count += get_thread_count(*report) / update.reports.nodes.size();
  // The fixed cost of a search weighs more on a node with fewer shards, as in a rollout, so a CPU
  // is compared with those of the nodes that have as many.
  absl::flat_hash_set<std::string_view> digests;
  for (const internal::VersionEntry& version : update.table.active_versions()) {
    for (const internal::SegmentEntry& segment : version.segments())
      digests.insert(segment.digest());
  }
  std::vector<size_t> shard_counts;
  std::map<size_t, std::vector<double>> cpu_seconds;
  for (const internal::NodeEntry& node : update.table.nodes()) {
    shard_counts.push_back(std::ranges::count_if(node.assignments(), [&](const auto& assignment) {
      return assignment.routable() && !assignment.is_auxiliary() &&
             digests.contains(assignment.segment_digest());
    }));
    const auto* report = FindLiveReport(update.reports, node.name());
    if (report != nullptr && get_cpu_seconds(*report) > 0)
      cpu_seconds[shard_counts.back()].push_back(get_cpu_seconds(*report));
  }
  std::map<size_t, double> median_seconds;
  for (auto& [count, values] : cpu_seconds)
    median_seconds[count] = ComputeMedian(std::move(values));
  for (int index = 0; index < update.table.nodes_size(); ++index) {
    const auto* report = FindLiveReport(update.reports, update.table.nodes(index).name());
    if (report == nullptr) continue;
    double speed = get_thread_count(*report) / mean_thread_count;
    if (const double seconds = get_cpu_seconds(*report); seconds > 0)
      speed *= median_seconds.at(shard_counts[index]) / seconds;
    speeds[index] = RoundMeasurement(speed);
  }
  return speeds;
}

// Until the retention has passed, a rollback may return all queries to the previous version.
double EstimatePreviousQps(const TableUpdate& update, double peak_qps) {
  if (!update.GetAlias().HasPrevious() || peak_qps == 0) return 0;
  const internal::Retention& retention = update.GetAlias().GetRetention();
  if (GetRetentionTimeMs(update, retention) < retention.earliest_time_ms() ||
      IsPreviousVersionRecent(update)) {
    return peak_qps;
  }
  const double step_qps = kPreviousRateStep * peak_qps;
  return step_qps * std::round(update.observations.GetFallbackQps() / step_qps);
}

}  // namespace

void RecordBusyThreads(TableUpdate& update) {
  const internal::RoutingTable& table = update.table;
  auto& peaks = *update.GetMutableState().mutable_hourly_peaks();
  double busy_count = 0;
  for (const auto& [name, report] : update.reports.nodes) busy_count += report->busy_thread_count();
  if (peaks.empty() || table.active_versions().empty() || !table.staged_versions().empty()) return;
  internal::HourlyPeak& peak = *peaks.rbegin();
  const double qps = SumOrdinaryQps(update.reports);
  const bool is_busier = busy_count > kRecordingStep * peak.busy_thread_count();
  const bool is_faster = qps > kRecordingStep * peak.steady_qps();
  const auto lacks_replicas = [&](const internal::VersionEntry& version) {
    return std::ranges::min(CountServingReplicas(table, update.reports, version)) <
           std::min<size_t>(update.options.placement.replicas, table.nodes_size());
  };
  // Until it retires, the base of a refresh keeps its replaced rows in the merged lists.
  const auto is_refreshed = [&](const internal::VersionEntry& version) {
    return std::ranges::count(table.active_versions(), version.space(),
                              &internal::VersionEntry::space) > 0;
  };
  if ((!is_busier && !is_faster) || std::ranges::any_of(table.active_versions(), lacks_replicas) ||
      std::ranges::any_of(table.previous_versions(), is_refreshed)) {
    return;
  }
  if (is_busier) peak.set_busy_thread_count(busy_count);
  if (is_faster) peak.set_steady_qps(qps);
}

double SumOrdinaryQps(const Reports& reports) {
  double qps = 0;
  for (const auto& [name, router] : reports.routers)
    qps += router->query_qps() - router->bulk_qps() - router->catch_up_qps();
  return qps;
}

double SumSustainedThreads(const Reports& reports) {
  double thread_count = 0;
  for (const auto& [name, report] : reports.nodes) thread_count += GetSustainedThreadCount(*report);
  return thread_count;
}

double GetAvailableThreadCount(const internal::NodeReport& report) {
  return report.available_thread_count() > 0 ? report.available_thread_count()
                                             : std::max(1U, report.search_thread_count());
}

std::vector<double> EstimateSustainedSpeeds(const TableUpdate& update) {
  return CompareNodes(update, GetSustainedThreadCount,
                      std::mem_fn(&internal::NodeReport::sustained_cpu_seconds_per_search_cost));
}

std::vector<double> EstimateNodeSpeeds(const TableUpdate& update) {
  return CompareNodes(update, GetAvailableThreadCount,
                      std::mem_fn(&internal::NodeReport::cpu_seconds_per_search_cost));
}

std::vector<double> EstimateNominalSpeeds(const TableUpdate& update) {
  const auto get_thread_count = [](const internal::NodeReport& report) {
    return std::max(report.nominal_thread_count(), GetSustainedThreadCount(report));
  };
  return CompareNodes(update, get_thread_count, [](const internal::NodeReport&) { return 0.0; });
}

QueryLoad EstimateQueryLoad(const TableUpdate& update) {
  const internal::RoutingTable& table = update.table;
  QueryLoad load{.sub_query_seconds = kMessageSeconds};
  if (!update.GetAlias().HasActive() || update.reports.nodes.empty()) return load;
  load.threads_per_node =
      RoundMeasurement(SumSustainedThreads(update.reports) / update.reports.nodes.size());
  const std::optional<QueryCost> cost =
      EstimateQueryCost(update.reports, update.GetAlias().GetActive());
  if (cost) {
    load.search_seconds = cost->whole_seconds - cost->sub_query_seconds;
    load.list_seconds = cost->sub_query_seconds;
  }
  const internal::HourlyPeak peak = GetPeakLoad(update.GetState(), update.wall_time_ms);
  if (peak.qps() == 0) return load;
  const double fan_out =
      std::min<double>(update.GetAlias().GetActive().segments_size(),
                       std::ceil(1.0 * table.nodes_size() / update.options.placement.replicas));
  // The peak measures the whole cost of a query at the steady fan-out.
  double query_seconds = peak.busy_thread_count() / peak.qps();
  const double timed_seconds = load.search_seconds + (fan_out * load.list_seconds);
  if (cost && peak.qps() > kMaxUnmeasuredRatio * peak.steady_qps()) {
    // Those threads were busy with a far lower rate, so the nodes' own timing stands in, up to the
    // cost at which they could still have answered the peak.
    query_seconds =
        std::max(query_seconds, std::min(timed_seconds + (fan_out * load.sub_query_seconds),
                                         SumSustainedThreads(update.reports) / peak.qps()));
  }
  if (query_seconds == 0) return load;
  load.sub_query_seconds = std::min(load.sub_query_seconds, query_seconds / fan_out);
  // The nodes time their samples undisturbed, so only the proportions of that timing apply.
  const double scale = (query_seconds - (fan_out * load.sub_query_seconds)) / timed_seconds;
  load.search_seconds *= scale;
  load.list_seconds *= scale;
  load.peak_qps = peak.qps();
  load.previous_qps = EstimatePreviousQps(update, peak.qps());
  return load;
}

}  // namespace lockstep::controller

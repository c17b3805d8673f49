#include "controller/core/rollouts/capacity_gate.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/median.h"
#include "common/status.h"
#include "common/units.h"
#include "controller/core/nodes/assignments.h"
#include "controller/core/nodes/auxiliary_replicas.h"
#include "controller/core/nodes/live_reserve.h"
#include "controller/core/nodes/membership.h"
#include "controller/core/nodes/query_load.h"
#include "controller/core/rollouts/versions.h"
#include "controller/core/status/status.h"
#include "controller/planner/capacity.h"
#include "controller/planner/dry_run.h"

namespace lockstep::controller {
namespace {

constexpr int64_t kMillisecondsPerHour = 3'600'000;
constexpr int kPeakHourCount = 24;
constexpr double kPeakRecordingStep = 1.03;
constexpr double kMinRecordedQps = 10;
constexpr double kMaxUtilization = 0.9;
// The active version did serve the peak, whatever the estimate says, so only a version that is
// clearly more expensive can fail the gate.
constexpr double kMinCostRatio = 1.5;
// A remedy exceeds the calculated need by this factor, for the steps in which nodes report their
// capacity, the free memory that writes need, and the rounding of sizes.
constexpr double kRemedyMargin = 1.05;
// A refusal names the nodes up to this PlacementNode::speed.
constexpr double kMaxSlowSpeed = 0.75;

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

// A node that is far slower than its mirrors sets the capacity with one of them down.
std::string DescribeSlowNodes(const TableUpdate& update) {
  const std::vector<double> speeds = EstimateSustainedSpeeds(update);
  std::vector<int> indexes(speeds.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](int index) { return speeds[index]; });
  std::vector<std::string> names;
  for (const int index : indexes) {
    if (speeds[index] > kMaxSlowSpeed) break;
    names.push_back(
        fmt::format("{} at {:.0f}%", update.table.nodes(index).name(), 100 * speeds[index]));
  }
  return names.empty() ? "" : fmt::format(" (slower than the mean: {})", FormatNames(names));
}

// Fails if `plan` needs the memory of auxiliary replicas of `active`, which carries `lowest_qps`
// without them.
absl::Status CheckVersionKeepsAuxiliaryReplicas(const v1::RolloutPlan& plan,
                                                const TableUpdate& update,
                                                const internal::VersionEntry& active,
                                                double lowest_qps, double peak_qps) {
  if (lowest_qps >= peak_qps) return absl::OkStatus();
  const ShardsByDigest active_shards = IndexShards(active);
  const uint64_t reserve_bytes = ComputeFullLiveReserveBytes(update);
  uint64_t missing_bytes = 0;
  for (int index = 0; index < plan.nodes_size(); ++index) {
    uint64_t auxiliary_bytes = 0;
    for (const internal::Assignment& assignment : update.table.nodes(index).assignments()) {
      if (assignment.is_auxiliary() && assignment.routable() &&
          active_shards.contains(assignment.segment_digest())) {
        auxiliary_bytes += assignment.size_bytes();
      }
    }
    const v1::PlannedNode& node = plan.nodes(index);
    const uint64_t required_bytes = node.peak_index_bytes() + auxiliary_bytes + reserve_bytes;
    if (auxiliary_bytes == 0 || required_bytes <= node.index_memory_limit_bytes()) continue;
    missing_bytes = std::max<uint64_t>(
        missing_bytes, (kRemedyMargin * required_bytes) - node.index_memory_limit_bytes());
  }
  if (missing_bytes == 0) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "the rollout cannot carry the 24-hour peak of {:.0f} QPS with one node down: it needs the "
      "memory of auxiliary replicas, and carries {:.0f} QPS without them{}; raise "
      "--index-memory-limit by {}, or use --force",
      peak_qps, lowest_qps, DescribeSlowNodes(update), FormatSize(missing_bytes)));
}

// The plan's present capacity omits auxiliary replicas, so waves that keep it may still overload
// the cluster. A refresh displaces them only while it loads a part of the shards, and is exempt.
absl::Status CheckAuxiliaryReplicasAreSpare(const v1::RolloutPlan& plan,
                                            const TableUpdate& update) {
  const ShardsByDigest active_shards = IndexShards(update.GetAlias().GetActive());
  const auto is_active = [&](const auto& segment) {
    return active_shards.contains(segment.digest());
  };
  if (std::ranges::none_of(update.table.nodes(), HasAuxiliaryReplicas) ||
      std::ranges::any_of(update.GetAlias().GetStaged().segments(), is_active)) {
    return absl::OkStatus();
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckVersionKeepsAuxiliaryReplicas(
      plan, update, update.GetAlias().GetActive(), GetLowestCapacityQps(plan), plan.peak_qps()));
  // `plan` has the capacity and the peak of its own alias only.
  TableUpdate other_update = update;
  for (const internal::VersionEntry& active : update.table.active_versions()) {
    other_update.alias_name = cluster::GetAliasName(active);
    if (other_update.alias_name == update.alias_name) continue;
    const Placement placement = ReadPlacement(other_update);
    const double peak_qps = placement.GetPolicy().load.peak_qps;
    if (peak_qps == 0) continue;
    LOCKSTEP_RETURN_IF_ERROR(CheckVersionKeepsAuxiliaryReplicas(
        plan, update, active,
        PredictMeasuredCapacity(placement, &PlacementSegment::in_active).node_down_qps, peak_qps));
  }
  return absl::OkStatus();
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

void DescribeCapacity(const Snapshot& snapshot, const CoreOptions& options,
                      v1::ClusterStatus& status) {
  const Observations observations;
  TableUpdate update{*snapshot.table, snapshot.reports,      observations, options,
                     snapshot.now,    snapshot.wall_time_ms, *snapshot.log};
  std::optional<MeasuredCapacity> lowest;
  for (const cluster::Alias& alias : cluster::ListAliases(*snapshot.table)) {
    update.alias_name = alias.GetName();
    const Placement placement = ReadPlacement(update);
    if (placement.GetPolicy().load.peak_qps == 0) continue;
    const MeasuredCapacity capacity =
        PredictMeasuredCapacity(placement, &PlacementSegment::in_active);
    if (!lowest || capacity.node_down_qps < lowest->node_down_qps) lowest = capacity;
  }
  if (!lowest) return;
  status.set_capacity_qps(lowest->node_down_qps);
  status.set_full_capacity_qps(lowest->full_qps);
}

absl::Status CheckPeakIsCarried(const v1::RolloutPlan& plan, const TableUpdate& update) {
  if (CarriesPeak(plan)) return CheckAuxiliaryReplicasAreSpare(plan, update);
  const Reports& reports = update.reports;
  const auto worst = std::ranges::min_element(plan.waves(), {}, &v1::PlannedWave::capacity_qps);
  const uint64_t reserve_bytes = ComputeFullLiveReserveBytes(update);
  uint64_t missing_bytes = 0;
  for (const v1::PlannedNode& node : plan.nodes()) {
    const auto required_bytes = static_cast<uint64_t>(
        kRemedyMargin * (node.index_bytes() + node.final_index_bytes() + reserve_bytes));
    missing_bytes = std::max(
        missing_bytes, required_bytes - std::min(required_bytes, node.index_memory_limit_bytes()));
  }
  // More nodes would raise the fan-out, and more cores on some would leave the others the limit.
  double core_count = 0;
  for (const auto& [name, report] : reports.nodes) {
    core_count = std::max({core_count, GetAvailableThreadCount(*report),
                           static_cast<double>(report->search_thread_count())});
  }
  const std::string cores_remedy =
      worst->capacity_qps() == 0
          ? ""
          : fmt::format("add {:.0f} to the cores and the --threads of each node, ",
                        std::ceil(core_count *
                                  ((kRemedyMargin * plan.peak_qps() / worst->capacity_qps()) - 1)));
  return absl::ResourceExhaustedError(fmt::format(
      "the rollout cannot carry the 24-hour peak of {:.0f} QPS with one node down: wave {} of its "
      "best order carries {:.0f} QPS, and {:.0f} with all nodes{}; {}raise "
      "--index-memory-limit by {} to hold both versions, or use --force",
      plan.peak_qps(), worst - plan.waves().begin() + 1, worst->capacity_qps(),
      worst->full_capacity_qps(), DescribeSlowNodes(update), cores_remedy,
      FormatSize(missing_bytes)));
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
  const double thread_count = SumSustainedThreads(update.reports);
  const internal::HourlyPeak peak = GetPeakLoad(update.GetState(), update.wall_time_ms);
  // The rest of the threads that the peak kept busy worked outside the index, and still will.
  const double index_count = peak.qps() * staged_cost;
  const double needed_count =
      (index_count + std::max(0.0, peak.busy_thread_count() - index_count / ratio)) /
      kMaxUtilization;
  if (needed_count <= thread_count) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "capacity gate: a query costs {:.2f} ms of CPU ({:.1f}x the active version), so the 24-hour "
      "peak of {:.0f} QPS needs {:.1f} search threads, and the nodes have {:.3g}; add nodes or use "
      "--force",
      staged_cost * 1e3, ratio, peak.qps(), needed_count, thread_count));
}

}  // namespace lockstep::controller

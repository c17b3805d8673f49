#include "node/node_reporter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "absl/random/random.h"
#include "cluster/etcd/keys.h"
#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::node {
namespace {

constexpr Duration kBusyWindow = std::chrono::seconds(2);
// Each change of busy_thread_count is an etcd write, so it must be this share of the available
// threads.
constexpr double kMinBusyChange = 0.05;

void UpdateGauges(const internal::NodeReport& report) {
  GetGauge("lockstep_node_index_bytes", "Bytes reserved for replicas and their changes.")
      .Set(report.index_bytes());
  GetGauge("lockstep_node_peak_index_bytes", "The maximum of lockstep_node_index_bytes.")
      .Set(report.peak_index_bytes());
  GetGauge("lockstep_node_index_memory_limit_bytes", "The limit of lockstep_node_index_bytes.")
      .Set(report.index_memory_limit_bytes());
  GetGauge("lockstep_node_live_bytes", "The part of lockstep_node_index_bytes that holds changes.")
      .Set(report.live_bytes());
  GetGauge("lockstep_node_memory_full", "1 while the node's memory makes the leader refuse writes.")
      .Set(report.is_memory_full());
  GetGauge("lockstep_node_log_position", "The last entry of the change log that the node applied.")
      .Set(report.log().end().position());
  uint64_t missing_count = 0;
  for (const internal::ManifestReport& manifest : report.manifests()) {
    for (const auto& missing : manifest.missing_vectors()) missing_count += missing.count();
  }
  GetGauge("lockstep_node_missing_vectors", "Items without a vector, over the resident versions.")
      .Set(missing_count);
  GetGauge("lockstep_node_table_number", "The routing table that the node has reconciled.")
      .Set(report.table_number());
  for (const auto& [state, label] : {std::pair{internal::REPLICA_STATE_FETCHING, "fetching"},
                                     {internal::REPLICA_STATE_LOADING, "loading"},
                                     {internal::REPLICA_STATE_WARMING, "warming"},
                                     {internal::REPLICA_STATE_WARM, "warm"},
                                     {internal::REPLICA_STATE_UNLOADING, "unloading"},
                                     {internal::REPLICA_STATE_FAILED, "failed"}}) {
    GetGauge("lockstep_node_replicas", "Replicas by state.", {{"state", label}})
        .Set(std::ranges::count(report.replicas(), state, &internal::ReplicaReport::state));
  }
}

}  // namespace

NodeReporter::NodeReporter(internal::NodeReport identity, uint32_t loop_count,
                           cluster::Member& member)
    : identity_(std::move(identity)),
      member_(member),
      throttle_(absl::Uniform(absl::BitGen(), 0.0, 1.0)),
      capacity_estimator_(identity_.search_thread_count(), loop_count) {}

void NodeReporter::ObserveLoad(const QueryTotals& query_totals,
                               const std::function<ScanTotals()>& get_scan_totals,
                               const BatchCosts& batch_costs) {
  const TimePoint now = Clock::now();
  if (now - window_start_ < kBusyWindow) return;
  const ScanTotals start = std::exchange(window_start_scan_, get_scan_totals());
  const ScanTotals& scan = window_start_scan_;
  const double step_seconds = scan.step_seconds - start.step_seconds;
  for (const auto& [state, seconds] :
       {std::pair{"running", ToSeconds(scan.cpu_time - start.cpu_time)},
        {"runnable", ToSeconds(scan.run_queue_time - start.run_queue_time)},
        {"in_step", step_seconds}}) {
    GetCounter("lockstep_node_search_thread_seconds_total",
               "Time of the search threads on a core, waiting for one, and within a search step.",
               {{"state", state}})
        .Increment(seconds);
  }
  const double batch_size =
      step_seconds > 0 ? (scan.task_seconds - start.task_seconds) / step_seconds : 0;
  const double window_seconds = ToSeconds(now - std::exchange(window_start_, now));
  const QueryTotals start_queries = std::exchange(window_start_queries_, query_totals);
  const Duration start_process_time =
      std::exchange(window_start_process_time_, GetProcessCpuTime());
  const CoreUsage start_usage = std::exchange(window_start_usage_, ReadCoreUsage());
  const CoreUsage& usage = window_start_usage_;
  const double search_load = ToSeconds(scan.cpu_time - start.cpu_time) / window_seconds;
  LoadSample sample{
      .core_count = usage.core_count,
      .core_quota = usage.core_quota,
      .search_load = search_load,
      .full_batch_load = search_load * batch_costs.GetFullBatchFraction(batch_size),
      .loop_load = ToSeconds(query_totals.cpu_time - start_queries.cpu_time) / window_seconds,
      .process_load = ToSeconds(window_start_process_time_ - start_process_time) / window_seconds,
      .host_load = (usage.busy_seconds - start_usage.busy_seconds) / window_seconds,
      .stolen_core_count =
          std::max(0.0, usage.stolen_seconds - start_usage.stolen_seconds) / window_seconds,
      .search_cost_rate = (query_totals.search_cost - start_queries.search_cost) / window_seconds};
  sample.loop_fraction = capacity_estimator_.EstimateLoopFraction(sample);
  capacity_estimator_.AddSample(sample, now);
  const double busy_count = sample.GetBusyThreadCount();
  const double available_count = capacity_estimator_.GetCapacity().available_thread_count;
  GetGauge("lockstep_node_batch_size", "The mean number of searches that share a scan.")
      .Set(batch_size);
  GetGauge("lockstep_node_available_threads", "The busy threads at which the node saturates.")
      .Set(available_count);
  GetGauge("lockstep_node_load_ratio", "The query load over the capacity with full batches.")
      .Set(busy_count / available_count);
  if (std::abs(busy_count - busy_thread_count_) > kMinBusyChange * available_count)
    busy_thread_count_ = busy_count;
}

void NodeReporter::PublishReport(internal::NodeReport report) {
  report.MergeFrom(identity_);
  report.set_busy_thread_count(busy_thread_count_);
  const NodeCapacity& capacity = capacity_estimator_.GetCapacity();
  report.set_available_thread_count(capacity.available_thread_count);
  report.set_cpu_seconds_per_search_cost(capacity.cpu_seconds_per_search_cost);
  report.set_sustained_thread_count(capacity.sustained_thread_count);
  report.set_sustained_cpu_seconds_per_search_cost(capacity.sustained_cpu_seconds_per_search_cost);
  report.set_nominal_thread_count(capacity.nominal_thread_count);
  report.set_resident_set_bytes(GetResidentSetBytes());
  report.set_memory_headroom_bytes(headroom_sampler_.SampleBytes(Clock::now()));
  if (!throttle_.AdmitReport(report, *member_.GetTable(), Clock::now())) return;
  member_.PublishReport(cluster::kNodeKeyPrefix, report.SerializeAsString());
  UpdateGauges(report);
}

}  // namespace lockstep::node

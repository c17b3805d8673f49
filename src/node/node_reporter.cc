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
// Each change of busy_thread_count is an etcd write, so it must be this share of the threads.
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

NodeReporter::NodeReporter(internal::NodeReport identity, cluster::Member& member)
    : identity_(std::move(identity)),
      member_(member),
      throttle_(absl::Uniform(absl::BitGen(), 0.0, 1.0)) {}

void NodeReporter::ObserveLoad(Duration loop_cpu_time,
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
  const double busy_seconds =
      ToSeconds(loop_cpu_time - std::exchange(window_start_loop_time_, loop_cpu_time)) +
      ToSeconds(scan.cpu_time - start.cpu_time) * batch_costs.GetFullBatchFraction(batch_size);
  const double busy_count = busy_seconds / ToSeconds(now - std::exchange(window_start_, now));
  GetGauge("lockstep_node_batch_size", "The mean number of searches that share a scan.")
      .Set(batch_size);
  GetGauge("lockstep_node_load_ratio", "The query load over the capacity with full batches.")
      .Set(busy_count / identity_.search_thread_count());
  if (std::abs(busy_count - busy_thread_count_) > kMinBusyChange * identity_.search_thread_count())
    busy_thread_count_ = busy_count;
}

void NodeReporter::PublishReport(internal::NodeReport report) {
  report.MergeFrom(identity_);
  report.set_busy_thread_count(busy_thread_count_);
  report.set_resident_set_bytes(GetResidentSetBytes());
  report.set_memory_headroom_bytes(headroom_sampler_.SampleBytes(Clock::now()));
  if (!throttle_.AdmitReport(report, *member_.GetTable(), Clock::now())) return;
  member_.PublishReport(cluster::kNodeKeyPrefix, report.SerializeAsString());
  UpdateGauges(report);
}

}  // namespace lockstep::node

#include "node/node_reporter.h"

#include <algorithm>

#include "absl/random/random.h"
#include "cluster/keys.h"
#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::node {
namespace {

void UpdateGauges(const internal::NodeReport& report) {
  GetGauge("lockstep_node_index_bytes", "Bytes reserved for replicas.").Set(report.index_bytes());
  GetGauge("lockstep_node_peak_index_bytes", "The maximum of lockstep_node_index_bytes.")
      .Set(report.peak_index_bytes());
  GetGauge("lockstep_node_index_memory_limit_bytes", "The limit of lockstep_node_index_bytes.")
      .Set(report.index_memory_limit_bytes());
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

void NodeReporter::PublishReport(internal::NodeReport report) {
  report.MergeFrom(identity_);
  report.set_resident_set_bytes(GetResidentSetBytes());
  if (!throttle_.AdmitReport(report, *member_.GetTable(), Clock::now())) return;
  member_.PublishReport(cluster::kNodeKeyPrefix, report.SerializeAsString());
  UpdateGauges(report);
}

}  // namespace lockstep::node

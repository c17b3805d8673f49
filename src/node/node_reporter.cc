#include "node/node_reporter.h"

#include <algorithm>

#include "cluster/keys.h"
#include "common/metrics.h"
#include "common/process.h"

namespace lockstep::node {
namespace {

// Each report is an etcd write, so the resident set size causes one only if it changes this much.
constexpr double kResidentBytesTolerance = 0.1;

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
    : identity_(std::move(identity)), member_(member) {}

void NodeReporter::PublishReport(internal::NodeReport report) {
  report.MergeFrom(identity_);
  std::string content = report.SerializeAsString();
  const uint64_t resident_bytes = GetResidentSetBytes();
  const double resident_ratio = static_cast<double>(resident_bytes) / published_resident_bytes_;
  if (content == published_content_ && std::abs(resident_ratio - 1) < kResidentBytesTolerance)
    return;
  published_content_ = std::move(content);
  published_resident_bytes_ = resident_bytes;
  report.set_resident_set_bytes(resident_bytes);
  member_.PublishReport(cluster::kNodeKeyPrefix, report.SerializeAsString());
  UpdateGauges(report);
}

}  // namespace lockstep::node

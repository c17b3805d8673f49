#include "controller/leader/lost_cluster.h"

#include "cluster/blocklist/record_log.h"
#include "controller/core/membership.h"
#include "controller/leader/blocklist_archive.h"

namespace lockstep::controller {

absl::Status CheckNoLostCluster(store::Store& store, const LeaderState& state,
                                MissingNodeLimit limit) {
  const internal::RoutingTable& table = *state.snapshot.table;
  if (table.epoch() > 0) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto cluster_ids,
                            ListOtherClusters(store, table.cluster_id(), "tables"));
  for (const std::string& cluster_id : cluster_ids) {
    const auto log = cluster::RecordLog::OpenTableLog(store, cluster_id);
    internal::RoutingTable other;
    const absl::Status status = log.ReadLatest(other);
    if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
    std::vector<std::string> missing_names;
    bool shares_process = false;
    for (const internal::NodeEntry& node : other.nodes()) {
      const internal::NodeEntry* registered = cluster::FindNode(table, node.name());
      if (registered == nullptr && !node.suspect()) missing_names.push_back(node.name());
      shares_process |= registered != nullptr && registered->grpc_address() == node.grpc_address();
    }
    for (const internal::KnownRouter& router : other.controller().routers()) {
      const auto report = state.snapshot.reports.routers.find(router.name());
      shares_process |= report != state.snapshot.reports.routers.end() &&
                        report->second->grpc_address() == router.grpc_address();
    }
    if (other.epoch() == 0 || missing_names.empty()) continue;
    const std::string message = fmt::format(
        "etcd may have lost cluster {0}, whose nodes {1} have not registered; start or reconnect "
        "them; if they are gone for good, restart the controllers with --recover-cluster-id {0}, "
        "or delete {2} from the store",
        cluster_id, FormatNames(missing_names), log.GetPrefix());
    if (state.snapshot.now < state.term_start_time + TableRecovery::kPeerTimeout) {
      return absl::UnavailableError(message);
    }
    const auto live_count = std::ranges::count(other.nodes(), false, &internal::NodeEntry::suspect);
    if (shares_process &&
        (limit == MissingNodeLimit::kAny || 2 * std::ssize(missing_names) >= live_count)) {
      return absl::AbortedError(message);
    }
  }
  return absl::OkStatus();
}

}  // namespace lockstep::controller

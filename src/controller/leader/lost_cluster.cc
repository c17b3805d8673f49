#include "controller/leader/lost_cluster.h"

#include <fmt/ranges.h>

#include "absl/strings/str_split.h"
#include "cluster/blocklist/record_log.h"
#include "controller/core/membership.h"
#include "controller/leader/blocklist_archive.h"

namespace lockstep::controller {
namespace {

constexpr uint64_t kMaxEndpointBytes = 1 << 20;

std::string GetEtcdEndpointsKey(const std::string& cluster_id) {
  return fmt::format("{}{}/etcd-endpoints", store::kControlPrefix, cluster_id);
}

absl::StatusOr<bool> SharesEtcd(store::Store& store, const std::string& cluster_id,
                                std::span<const std::string> etcd_endpoints) {
  const auto text =
      store::ReadWholeObject(store, GetEtcdEndpointsKey(cluster_id), kMaxEndpointBytes);
  if (absl::IsNotFound(text.status())) return false;
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(text.status()));
  const std::vector<std::string> stored_endpoints = absl::StrSplit(*text, '\n');
  return std::ranges::find_first_of(stored_endpoints, etcd_endpoints) != stored_endpoints.end();
}

// Returns whether a registered process has the name and the address of one in `other`.
bool SharesProcess(const internal::RoutingTable& other, const Snapshot& snapshot) {
  const auto is_shared_node = [&](const internal::NodeEntry& node) {
    const internal::NodeEntry* registered = cluster::FindNode(*snapshot.table, node.name());
    return registered != nullptr && registered->grpc_address() == node.grpc_address();
  };
  const auto is_shared_router = [&](const internal::KnownRouter& router) {
    const auto report = snapshot.reports.routers.find(router.name());
    return report != snapshot.reports.routers.end() &&
           report->second->grpc_address() == router.grpc_address();
  };
  return std::ranges::any_of(other.nodes(), is_shared_node) ||
         std::ranges::any_of(other.controller().routers(), is_shared_router);
}

}  // namespace

absl::StatusOr<std::optional<LostCluster>> FindLostCluster(
    store::Store& store, const Snapshot& snapshot, std::span<const std::string> etcd_endpoints) {
  std::optional<LostCluster> lost;
  if (snapshot.table->epoch() > 0) return lost;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto cluster_ids,
                            ListOtherClusters(store, snapshot.table->cluster_id(), "tables"));
  int predecessor_count = 0;
  for (const std::string& cluster_id : cluster_ids) {
    const auto log = cluster::RecordLog::OpenTableLog(store, cluster_id);
    internal::RoutingTable other;
    const absl::Status status = log.ReadLatest(other);
    if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
    if (other.epoch() == 0) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const bool shares_etcd,
                              SharesEtcd(store, cluster_id, etcd_endpoints));
    const bool shares_process = SharesProcess(other, snapshot);
    const bool is_predecessor = shares_etcd || shares_process;
    predecessor_count += is_predecessor ? 1 : 0;

    std::vector<std::string> missing_names;
    size_t registered_count = 0;
    for (const internal::NodeEntry& node : other.nodes()) {
      if (cluster::FindNode(*snapshot.table, node.name()) != nullptr) {
        ++registered_count;
      } else if (!node.suspect() || (is_predecessor && !node.grpc_address().empty())) {
        missing_names.push_back(node.name());
      }
    }
    if (missing_names.empty() || (lost && !is_predecessor)) continue;
    lost = LostCluster{
        .table = std::move(other),
        .is_resumable = shares_process && registered_count > missing_names.size(),
        .description = fmt::format(
            "etcd may have lost cluster {0}, whose nodes {1} have not registered; start or "
            "reconnect them; if they are gone for good, restart the controllers with "
            "--recover-cluster-id {0}, or, to create another cluster, delete {2} from the store",
            cluster_id, FormatNames(missing_names), log.GetPrefix())};
    // While its hosts are returning, a repetition of the command can succeed without an operator.
    if (is_predecessor) {
      lost->refusal = shares_process ? absl::AbortedError(lost->description)
                                     : absl::FailedPreconditionError(lost->description);
    }
  }
  if (lost && predecessor_count > 1) lost->is_resumable = false;
  return lost;
}

absl::Status SaveEtcdEndpoints(store::Store& store, const std::string& cluster_id,
                               std::span<const std::string> etcd_endpoints) {
  return MapStoreError(store.PutObject(GetEtcdEndpointsKey(cluster_id),
                                       fmt::to_string(fmt::join(etcd_endpoints, "\n")),
                                       store::PutMode::kReplace));
}

}  // namespace lockstep::controller

#include "controller/leader/lost_cluster.h"

#include <fmt/ranges.h>

#include <ranges>

#include "absl/strings/str_split.h"
#include "cluster/blocklist/record_log.h"
#include "controller/core/membership.h"
#include "controller/leader/blocklist_archive.h"

namespace lockstep::controller {
namespace {

constexpr uint64_t kMaxEndpointBytes = 1 << 20;
constexpr std::string_view kIgnoreFlagLine = "--ignore-other-blocklists";

std::string GetEtcdEndpointsKey(const std::string& cluster_id) {
  return fmt::format("{}{}/etcd-endpoints", store::kControlPrefix, cluster_id);
}

// Returns nothing for a cluster whose leaders record no origin, and answer no LivenessProbe.
absl::StatusOr<std::optional<ClusterOrigin>> ReadClusterOrigin(store::Store& store,
                                                               const std::string& cluster_id) {
  const auto text =
      store::ReadWholeObject(store, GetEtcdEndpointsKey(cluster_id), kMaxEndpointBytes);
  if (absl::IsNotFound(text.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(MapStoreError(text.status()));
  ClusterOrigin origin;
  origin.etcd_endpoints = absl::StrSplit(*text, '\n');
  origin.ignores_other_blocklists = std::erase(origin.etcd_endpoints, kIgnoreFlagLine) > 0;
  return origin;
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

int64_t GetActivationTime(const LostCluster& lost) {
  const auto& history = lost.table.controller().history();
  return history.empty() ? 0 : history.rbegin()->time_ms();
}

// Returns nothing unless etcd may have lost the cluster of `other`.
std::optional<LostCluster> CompareCluster(internal::RoutingTable other,
                                          const std::optional<ClusterOrigin>& other_origin,
                                          const Snapshot& snapshot, const ClusterOrigin& origin) {
  // Hosts and containers can have equal names and addresses, so the option takes precedence.
  const bool may_be_predecessor =
      !origin.ignores_other_blocklists || (other_origin && other_origin->ignores_other_blocklists);
  const bool shares_etcd =
      may_be_predecessor && other_origin &&
      std::ranges::find_first_of(origin.etcd_endpoints, other_origin->etcd_endpoints) !=
          origin.etcd_endpoints.end();
  const bool shares_process = may_be_predecessor && SharesProcess(other, snapshot);
  const bool is_predecessor = shares_etcd || shares_process;

  std::vector<std::string> missing_names;
  size_t registered_count = 0;
  for (const internal::NodeEntry& node : other.nodes()) {
    if (cluster::FindNode(*snapshot.table, node.name()) != nullptr) {
      ++registered_count;
    } else if (!node.suspect() || (is_predecessor && !node.grpc_address().empty())) {
      missing_names.push_back(node.name());
    }
  }
  const bool is_declared_new = origin.inherits_other_blocklists || origin.ignores_other_blocklists;
  if (missing_names.empty() && (is_declared_new || !shares_process || !other_origin)) {
    return std::nullopt;
  }
  const std::string remedy = fmt::format(
      "restart the controllers with --recover-cluster-id {0}, or, to create another cluster, "
      "{2}delete {1}{0}/tables/ from the store",
      other.cluster_id(), store::kControlPrefix,
      is_declared_new ? "" : "with --inherit-other-blocklists or --ignore-other-blocklists, or ");
  std::string description =
      missing_names.empty()
          ? fmt::format("etcd may have lost cluster {}; {}", other.cluster_id(), remedy)
          : fmt::format(
                "etcd may have lost cluster {}, whose nodes {} have not registered; start or "
                "reconnect them; if they are gone for good, {}",
                other.cluster_id(), FormatNames(missing_names), remedy);
  // While its hosts are returning, a repetition of the command can succeed without an operator.
  const absl::StatusCode code = shares_process && !missing_names.empty()
                                    ? absl::StatusCode::kAborted
                                    : absl::StatusCode::kFailedPrecondition;
  return LostCluster{.table = std::move(other),
                     .has_missing_nodes = !missing_names.empty(),
                     .is_resumable = is_declared_new && shares_process && other_origin &&
                                     registered_count > missing_names.size(),
                     .refusal = is_predecessor ? absl::Status(code, description) : absl::OkStatus(),
                     .description = std::move(description)};
}

}  // namespace

absl::StatusOr<std::optional<LostCluster>> FindLostCluster(
    store::Store& store, const Snapshot& snapshot, const ClusterOrigin& origin,
    const std::set<std::string>& running_cluster_ids) {
  if (snapshot.table->epoch() > 0) return std::nullopt;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto cluster_ids,
                            ListOtherClusters(store, snapshot.table->cluster_id(), "tables"));
  std::vector<LostCluster> candidates;
  int predecessor_count = 0;
  for (const std::string& cluster_id : cluster_ids) {
    if (running_cluster_ids.contains(cluster_id)) continue;
    internal::RoutingTable other;
    const absl::Status status =
        cluster::RecordLog::OpenTableLog(store, cluster_id).ReadLatest(other);
    if (!absl::IsDataLoss(status)) LOCKSTEP_RETURN_IF_ERROR(MapStoreError(status));
    if (other.epoch() == 0) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto other_origin, ReadClusterOrigin(store, cluster_id));
    const bool shares_process = SharesProcess(other, snapshot);
    std::optional<LostCluster> lost =
        CompareCluster(std::move(other), other_origin, snapshot, origin);
    predecessor_count += shares_process || (lost && !lost->refusal.ok()) ? 1 : 0;
    if (lost) candidates.push_back(*std::move(lost));
  }
  if (candidates.empty()) return std::nullopt;
  std::ranges::sort(candidates, std::greater(), [](const LostCluster& lost) {
    return std::pair(!lost.refusal.ok(), GetActivationTime(lost));
  });
  LostCluster& latest = candidates.front();
  if (predecessor_count > 1) latest.is_resumable = false;
  for (const LostCluster& earlier : candidates | std::views::drop(1)) {
    if (earlier.refusal.ok()) break;
    latest.has_missing_nodes |= earlier.has_missing_nodes;
    latest.description += fmt::format(
        "; cluster {} has used these addresses too, and activated its version {} earlier",
        earlier.table.cluster_id(), earlier.table.active().name());
    latest.refusal = absl::Status(latest.refusal.code(), latest.description);
  }
  return std::move(latest);
}

absl::Status SaveClusterOrigin(store::Store& store, const std::string& cluster_id,
                               const ClusterOrigin& origin) {
  std::vector<std::string> lines = origin.etcd_endpoints;
  if (origin.ignores_other_blocklists) lines.emplace_back(kIgnoreFlagLine);
  return MapStoreError(store.PutObject(GetEtcdEndpointsKey(cluster_id),
                                       fmt::to_string(fmt::join(lines, "\n")),
                                       store::PutMode::kReplace));
}

}  // namespace lockstep::controller

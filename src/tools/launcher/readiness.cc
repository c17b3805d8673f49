#include "tools/launcher/readiness.h"

#include <algorithm>

#include "tools/launcher/cluster_layout.h"
#include "tools/launcher/http_client.h"

namespace lockstep::launcher {

absl::Status CheckProcessReadiness(const ProcessSpec& spec, const SecretPaths& secrets) {
  const std::string url = spec.role == Role::kEtcd
                              ? fmt::format("http://{}/health", spec.http_address)
                              : FormatUrl(spec.http_address, secrets) + "/readyz";
  return AddContext(SendHttpRequest(url, secrets).status(), spec.name + " is not ready");
}

absl::Status ExplainWait(const absl::Status& wait, const v1::ClusterStatus& status) {
  for (const v1::Problem& problem : status.problems()) {
    if (problem.name() == "recovery_blocked")
      return absl::FailedPreconditionError(problem.message());
    if (problem.name() == "restore_needed") return absl::OkStatus();
  }
  return wait;
}

absl::Status CheckMembership(const v1::ClusterStatus& status,
                             const std::vector<ProcessSpec>& specs) {
  for (const ProcessSpec& spec : specs) {
    const auto is_live_node = [&](const v1::NodeStatus& node) {
      return node.name() == spec.name && node.live();
    };
    const auto is_live_router = [&](const v1::RouterStatus& router) {
      return router.name() == spec.name && router.epoch_confirmed();
    };
    if ((HasRole(spec, Role::kNode) && std::ranges::none_of(status.nodes(), is_live_node)) ||
        (HasRole(spec, Role::kRouter) && std::ranges::none_of(status.routers(), is_live_router))) {
      return absl::UnavailableError(fmt::format("{} has not joined the cluster", spec.name));
    }
  }
  return absl::OkStatus();
}

bool IsActiveVersionServing(const v1::ClusterStatus& status) {
  return std::ranges::all_of(status.aliases(), [&](const v1::AliasStatus& alias) {
    return !alias.has_active() ||
           alias.active().min_serving_replica_count() >= status.min_replicas();
  });
}

}  // namespace lockstep::launcher

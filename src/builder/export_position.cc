#include "builder/export_position.h"

#include "change_log/history.h"
#include "change_log/storage/log_garbage.h"

namespace lockstep::builder {

absl::Status RecordExportLog(store::Store& store, const std::string& cluster_name,
                             uint64_t position, internal::Manifest& manifest) {
  if (position == 0) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogState log,
                            change_log::ReadLogState(store, cluster_name));
  const internal::LogHistory& history = log.history();
  if (position > history.end().position()) {
    return absl::FailedPreconditionError(fmt::format(
        "--log-position is {}, but the change log of --cluster-name {:?} in store {} ends at {}; "
        "pass what `lockstep log-position` printed before the export began",
        position, cluster_name, store.GetUri(), history.end().position()));
  }
  if (!manifest.log_cluster_id().empty() && manifest.log_cluster_id() != history.cluster_id()) {
    return absl::FailedPreconditionError(
        fmt::format("--cluster-name {:?} is cluster {}, but the version's other shards have log "
                    "positions of cluster {}",
                    cluster_name, history.cluster_id(), manifest.log_cluster_id()));
  }
  if (!change_log::ContainsPoint(history, manifest.log_point())) {
    return absl::FailedPreconditionError(fmt::format(
        "the version's other shards have --log-position {} of entries that a restore of the store "
        "has lost; build a full version from a new export",
        manifest.log_point().position()));
  }
  manifest.set_log_cluster_id(history.cluster_id());
  if (position > manifest.log_point().position()) {
    *manifest.mutable_log_point() = change_log::GetPoint(history, position);
  }
  return absl::OkStatus();
}

}  // namespace lockstep::builder

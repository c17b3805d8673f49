#include "builder/export_position.h"

#include <algorithm>

#include "change_log/history.h"
#include "change_log/storage/log_garbage.h"

namespace lockstep::builder {
namespace {

absl::Status RecordExport(store::Store& store, const std::string& cluster_name, uint64_t position,
                          const ExportPoints& points, internal::Manifest& manifest) {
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
  ExportPoints all_points = points;
  all_points.emplace(manifest.log_point().position(), manifest.log_point().term());
  for (const auto& [point_position, term] : all_points) {
    internal::LogPoint point;
    point.set_position(point_position);
    point.set_term(term);
    if (change_log::ContainsPoint(history, point)) continue;
    return absl::FailedPreconditionError(fmt::format(
        "the version's other shards have --log-position {} of entries that a restore of the store "
        "has lost; build a full version from a new export",
        point_position));
  }
  manifest.set_log_cluster_id(history.cluster_id());
  if (position > manifest.log_point().position()) {
    *manifest.mutable_log_point() = change_log::GetPoint(history, position);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status RecordExportLog(store::Store& store, const std::string& cluster_name,
                             uint64_t position, internal::Manifest& manifest) {
  if (position == 0) return absl::OkStatus();
  return RecordExport(store, cluster_name, position, {}, manifest);
}

absl::Status RecordShardExports(store::Store& store, const std::string& cluster_name,
                                const ExportPoints& points, internal::Manifest& manifest) {
  uint64_t position = 0;
  for (const internal::SegmentReference& segment : manifest.segments()) {
    position = std::max(position, segment.log_position());
  }
  // A machine's point is that of `prepare` unless it has a later position.
  if (position <= manifest.log_point().position()) return absl::OkStatus();
  return RecordExport(store, cluster_name, position, points, manifest);
}

}  // namespace lockstep::builder

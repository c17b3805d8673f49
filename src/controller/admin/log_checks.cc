#include "controller/admin/log_checks.h"

#include <algorithm>
#include <set>

#include "change_log/history.h"
#include "change_log/schema/cluster_schema.h"
#include "cluster/table.h"
#include "controller/core/rollouts/versions.h"
#include "version/column_schema.h"
#include "version/probes.h"

namespace lockstep::controller {
namespace {

absl::Status CheckExportPositions(const internal::Manifest& manifest,
                                  const std::set<uint64_t>& inherited_positions,
                                  const internal::LogState& log) {
  const internal::LogHistory& history = log.history();
  if (!manifest.log_cluster_id().empty() && manifest.log_cluster_id() != history.cluster_id()) {
    if (std::ranges::max(ListExportPositions(manifest)) == 0) {
      return absl::FailedPreconditionError(fmt::format(
          "version {} has items that lack a vector in cluster {}, and this is cluster {}; build "
          "it with the --cluster-name of this one",
          manifest.name(), manifest.log_cluster_id(), history.cluster_id()));
    }
    return absl::FailedPreconditionError(fmt::format(
        "version {} has a --log-position of cluster {}, and this is cluster {}; build it with the "
        "--cluster-name and the `lockstep log-position` of this one",
        manifest.name(), manifest.log_cluster_id(), history.cluster_id()));
  }
  for (const uint64_t position : ListExportPositions(manifest)) {
    if (position > history.end().position()) {
      return absl::FailedPreconditionError(fmt::format(
          "version {} has --log-position {}, but the change log of this cluster ends at {}; build "
          "it with the output of `lockstep log-position` from before its export",
          manifest.name(), position, history.end().position()));
    }
    const bool is_inherited = inherited_positions.contains(position);
    if ((!is_inherited && change_log::IsReusedPosition(history, position)) ||
        (position == manifest.log_point().position() &&
         !change_log::ContainsPoint(history, manifest.log_point()))) {
      return absl::FailedPreconditionError(fmt::format(
          "version {} has --log-position {}, which a restore of the store has reused; export it "
          "again, with a new position",
          manifest.name(), position));
    }
    if (!is_inherited && change_log::PrecedesMergedChanges(history, position)) {
      return absl::FailedPreconditionError(fmt::format(
          "version {} has --log-position {}, after which a restore has merged older changes; "
          "export it again, with a new position",
          manifest.name(), position));
    }
  }
  return CheckLogReachesBack(manifest, log);
}

std::span<const float> GetProbes(const auto& message) {
  return {message.probe_values().data(), static_cast<size_t>(message.probe_values_size())};
}

absl::Status CheckDimension(const internal::Space& space, uint32_t dimension) {
  if (space.dimension() == dimension) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("space {:?} has dimension {}, not {}",
                                                   space.name(), space.dimension(), dimension));
}

absl::Status AdmitSpace(const internal::Manifest& manifest, bool was_accepted,
                        const internal::LogState& log, internal::LogCommands& commands) {
  const std::vector<float> probes = version::GetProbeValues(manifest);
  const auto found = log.spaces().find(manifest.space());
  if (found != log.spaces().end()) {
    const internal::Space& space = found->second;
    LOCKSTEP_RETURN_IF_ERROR(CheckDimension(space, manifest.dimension()));
    if (!space.probe_values().empty()) {
      if (probes.empty() && was_accepted) return absl::OkStatus();
      if (probes.empty()) {
        return absl::FailedPreconditionError(
            fmt::format("space {:?} has probes, and version {} has none; build it with --probes",
                        space.name(), manifest.name()));
      }
      return AddContext(
          version::CheckProbes(GetProbes(space), probes, space.dimension()),
          fmt::format("version {} is not in space {:?}", manifest.name(), space.name()));
    }
    // Giving an existing space its probes makes its producers' writes fail, so `space create` does.
    return absl::OkStatus();
  }
  internal::Space& space = *commands.add_spaces();
  space.set_name(manifest.space());
  space.set_dimension(manifest.dimension());
  space.mutable_probe_values()->Add(probes.begin(), probes.end());
  space.set_is_provisional(true);
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckLogReachesBack(const internal::Manifest& manifest,
                                 const internal::LogState& log) {
  const uint64_t position = version::GetExportPosition(manifest);
  if (position >= log.history().truncated_position()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "version {} has --log-position {}, but the change log reaches back only to {}; build it from "
      "a newer export",
      manifest.name(), position, log.history().truncated_position()));
}

absl::Status AdmitVersion(const internal::Manifest& manifest, const std::string& source_digest,
                          const std::set<uint64_t>& inherited_positions,
                          const internal::LogState& log, internal::LogCommands& commands) {
  const bool was_accepted = std::ranges::count(log.accepted_manifest_digests(), source_digest) > 0;
  if (!manifest.has_log_position() && !was_accepted) {
    if (log.change_position() > 0) {
      return absl::FailedPreconditionError(fmt::format(
          "version {} was built without --log-position, and items have been written since; build "
          "it with the output of `lockstep log-position` from before its export, or with "
          "--log-position 0 to replay the whole log",
          manifest.name()));
    }
    commands.add_accepted_manifest_digests(source_digest);
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckExportPositions(manifest, inherited_positions, log));
  return AdmitSpace(manifest, was_accepted, log, commands);
}

absl::Status AddSpace(const v1::CreateSpaceRequest& request, const internal::LogState& log,
                      internal::LogCommands& commands) {
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("space", request.name()));
  if (request.dimension() == 0 || request.dimension() > index::kMaxDimension) {
    return absl::InvalidArgumentError(fmt::format("dimension is {}, expected 1 to {}",
                                                  request.dimension(), index::kMaxDimension));
  }
  if (request.unverified() != request.probe_values().empty()) {
    return absl::InvalidArgumentError("exactly one of probe_values and unverified must be set");
  }
  if (!request.unverified()) {
    LOCKSTEP_RETURN_IF_ERROR(version::ValidateProbes(GetProbes(request), request.dimension()));
  }
  if (const auto found = log.spaces().find(request.name()); found != log.spaces().end()) {
    const internal::Space& space = found->second;
    LOCKSTEP_RETURN_IF_ERROR(CheckDimension(space, request.dimension()));
    if (!space.probe_values().empty()) {
      if (request.unverified()) {
        return absl::FailedPreconditionError(
            fmt::format("space {:?} has probes, so it cannot become unverified", space.name()));
      }
      LOCKSTEP_RETURN_IF_ERROR(
          AddContext(version::CheckProbes(GetProbes(space), GetProbes(request), space.dimension()),
                     fmt::format("space {:?} exists with other probes", space.name())));
      if (space.is_provisional()) (*commands.add_spaces() = space).clear_is_provisional();
      return absl::OkStatus();
    }
  }
  internal::Space& space = *commands.add_spaces();
  space.set_name(request.name());
  space.set_dimension(request.dimension());
  *space.mutable_probe_values() = request.probe_values();
  space.set_is_unverified(request.unverified());
  return absl::OkStatus();
}

absl::Status AddAttribute(const v1::CreateAttributeRequest& request, const internal::LogState& log,
                          const internal::RoutingTable&, internal::LogCommands& commands) {
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("attribute", request.name()));
  const std::optional<index::ValueType> type = index::ParseValueType(request.type());
  if (!type) {
    return absl::InvalidArgumentError(fmt::format(
        "type is {:?}, expected string, int64, float16, float32 or float64", request.type()));
  }
  const std::vector<index::ValueType> types =
      change_log::ListWritableTypes(log.schema(), request.name());
  // Every numeric column holds the numbers of these two types.
  const bool widens_numbers =
      (*type == index::ValueType::kInt64 || *type == index::ValueType::kFloat64) &&
      std::ranges::count(types, index::ValueType::kString) < std::ssize(types);
  if (!types.empty() && std::ranges::count(types, *type) == 0 && !widens_numbers) {
    return absl::FailedPreconditionError(fmt::format(
        "attribute {:?} exists with type {}", request.name(), index::GetValueTypeName(types[0])));
  }
  internal::AttributeSchema& attribute = *commands.add_attributes();
  attribute.set_name(request.name());
  attribute.set_type(request.type());
  return absl::OkStatus();
}

absl::Status AddTruncation(uint64_t position, const internal::LogState& log,
                           const internal::RoutingTable& table, internal::LogCommands& commands) {
  const std::vector<const internal::VersionEntry*> versions = cluster::ListRetainedVersions(table);
  position = std::min(position, log.history().end().position());
  for (const internal::VersionEntry* version : versions) {
    position = std::min(position, version->export_log_position());
  }
  if (!versions.empty() && position > log.history().truncated_position()) {
    commands.set_truncated_position(position);
  }
  return absl::OkStatus();
}

}  // namespace lockstep::controller

#include "builder/builder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "builder/export_position.h"
#include "builder/input/probe_files.h"
#include "builder/input/shard_list.h"
#include "builder/input/vector_file.h"
#include "builder/pending_items.h"
#include "builder/refresh_check.h"
#include "builder/segment/outlier_ids.h"
#include "builder/segment/shard_builder.h"
#include "builder/segment/string_id_resolver.h"
#include "builder/tags/tag_fields.h"
#include "builder/version_calibration.h"
#include "change_log/change_values.h"
#include "change_log/storage/log_garbage.h"
#include "common/byte_view.h"
#include "common/process.h"
#include "version/id_list.h"
#include "version/id_overrides.h"

namespace lockstep::builder {
namespace {

absl::StatusOr<ManifestBuilder> BuildAllShards(store::Store& store, const VersionOptions& version,
                                               const BuildInput& input,
                                               uint64_t memory_limit_bytes) {
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            CreateManifestBuilder(version, input, input.ids.size()));
  if (input.tags.has_value()) AddFoundTagFields(input.tags->names, builder.manifest);
  LOCKSTEP_RETURN_IF_ERROR(
      RecordExportLog(store, version.cluster_name, builder.log_position, builder.manifest));
  LOCKSTEP_RETURN_IF_ERROR(BuildShards(store, input, ListAllShards(input.shard_rows.size()),
                                       memory_limit_bytes, builder));
  return builder;
}

// Returns nothing, and sets `fallback_reason`, if the version needs an exact index instead.
absl::StatusOr<std::optional<ManifestBuilder>> BuildIvfShards(store::Store& store,
                                                              const BuildOptions& options,
                                                              const BuildInput& input,
                                                              std::string& fallback_reason) {
  const VersionOptions& version = options.version;
  if (!version.queries_file.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto queries, OpenVectorFile(version.queries_file));
    if (queries->GetRowCount() < kMinCalibrationQueryCount) {
      fallback_reason =
          fmt::format("--queries has {} rows, but verifying the recall of ivf needs {}",
                      queries->GetRowCount(), kMinCalibrationQueryCount);
      return std::nullopt;
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            BuildAllShards(store, version, input, options.memory_limit_bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(const index::Calibration calibration,
                            CalibrateVersion(store, ListAllShards(input.shard_rows.size()),
                                             options.memory_limit_bytes, builder));
  if (version.is_copy ? calibration.meets_gates : calibration.beats_exact) return builder;
  fallback_reason =
      fmt::format("ivf cannot beat exact on this catalog at recall {}", version.target_recall);
  return std::nullopt;
}

absl::Status VerifyRefreshRecall(store::Store& store, std::span<const uint32_t> shards,
                                 uint64_t memory_limit_bytes, ManifestBuilder& builder) {
  LOCKSTEP_ASSIGN_OR_RETURN(const index::Calibration calibration,
                            CalibrateVersion(store, shards, memory_limit_bytes, builder));
  if (calibration.meets_gates) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("with the quantizer of base \"{}\" and at a similar cost, the refresh cannot "
                  "reach recall {}; "
                  "build a full version",
                  builder.manifest.base_name(), builder.manifest.recall().target()));
}

// Returns where `base` has the items of `input`, whose string ids get the integer ids of those
// items.
absl::StatusOr<version::RowLocations> LocateInputRows(store::Store& store,
                                                      const internal::Manifest& base,
                                                      BuildInput& input) {
  if (!input.columns.string_ids) return version::LocateRows(store, base, input.ids);
  std::vector<std::string_view> string_ids;
  string_ids.reserve(input.ids.size());
  for (size_t row = 0; row < input.ids.size(); ++row)
    string_ids.push_back(input.columns.string_ids->GetValue(row));
  LOCKSTEP_ASSIGN_OR_RETURN(ResolvedIds resolved, ResolveStringIds(store, base, string_ids));
  input.ids = std::move(resolved.ids);
  version::RowLocations locations;
  for (const uint64_t id : input.ids) locations.push_back(resolved.base_locations[id]);
  return locations;
}

// Returns whether the probes show that `input` is in the space of the base. A base without probes
// gets those of the refresh.
absl::StatusOr<bool> VerifyRefreshProbes(std::span<const std::string> paths,
                                         const BuildInput& input, internal::Manifest& refresh) {
  if (refresh.probes().empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto probes, ReadProbeFiles(paths, refresh.dimension()));
    refresh.set_probes(std::string(ViewBytes(probes)));
    return false;
  }
  if (input.ids.empty() && paths.empty()) return false;
  LOCKSTEP_RETURN_IF_ERROR(
      CheckProbeFiles(paths, refresh, fmt::format("base \"{}\"", refresh.base_name())));
  return true;
}

}  // namespace

uint64_t GetDefaultBuildMemoryLimit() {
  return std::min(uint64_t{12} << 30, GetAvailableMemoryBytes() / 2);
}

absl::StatusOr<version::StoredManifest> BuildVersion(store::Store& store,
                                                     const BuildOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const BuildInput input,
                            LoadBuildInput(options.files, options.version.shard_count));
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder, BuildSegments(store, options, input));
  if (!options.files.shard_assignment.empty())
    LOCKSTEP_RETURN_IF_ERROR(CheckCollidingIdsShareShard(store, builder.manifest));
  LOCKSTEP_RETURN_IF_ERROR(
      version::SetIdOverrides(store, !options.files.shard_assignment.empty(), builder.manifest));
  LOCKSTEP_RETURN_IF_ERROR(
      SetPendingItems(store, options.version.cluster_name, nullptr, builder.manifest));
  return PublishVersion(store, builder);
}

absl::StatusOr<ManifestBuilder> BuildSegments(store::Store& store, const BuildOptions& options,
                                              const BuildInput& input) {
  VersionOptions version = options.version;
  if (version.index_type == index::IndexType::kIvf) {
    std::string& fallback_reason = version.fallback_reason;
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<ManifestBuilder> builder,
                              BuildIvfShards(store, options, input, fallback_reason));
    if (builder.has_value()) return *std::move(builder);
    if (version.is_copy) {
      return absl::FailedPreconditionError(fallback_reason +
                                           ", and a rebuild keeps the index of its source");
    }
    if (options.requires_index) {
      return absl::FailedPreconditionError(fallback_reason + ", and --require-index is set");
    }
    spdlog::warn("{}; building an exact index", fallback_reason);
    version.index_type = index::IndexType::kExact;
  }
  return BuildAllShards(store, version, input, options.memory_limit_bytes);
}

absl::StatusOr<version::StoredManifest> BuildRefresh(store::Store& store,
                                                     const BuildOptions& options,
                                                     const version::StoredManifest& base,
                                                     const std::vector<uint32_t>& shards,
                                                     bool trust_space) {
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            DeriveManifestBuilder(store, options.version, base));
  LOCKSTEP_RETURN_IF_ERROR(
      RecordExportLog(store, options.version.cluster_name, builder.log_position, builder.manifest));
  InputFiles files = options.files;
  // The base has type int64 as soon as its export had only whole numbers.
  for (AttributeFile& file : files.attributes)
    file.allows_fractions = file.type != index::ValueType::kInt64;
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input, LoadBuildInput(files, base.manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const bool has_same_probes,
      VerifyRefreshProbes(options.version.probe_files, input, builder.manifest));
  LOCKSTEP_RETURN_IF_ERROR(
      CheckRefreshTagFields(store, base.manifest, input, options.version.tag_fields));
  LOCKSTEP_ASSIGN_OR_RETURN(const version::RowLocations base_locations,
                            LocateInputRows(store, base.manifest, input));
  if (input.tags.has_value()) AddFoundTagFields(input.tags->names, builder.manifest);
  RecordFractions(input, builder.manifest);
  const auto replay_log = std::bind_front(change_log::ReplayStoredChanges, std::ref(store),
                                          options.version.cluster_name);
  LOCKSTEP_RETURN_IF_ERROR(CheckRefresh(store, base.manifest, builder.manifest, input,
                                        base_locations, shards, trust_space || has_same_probes,
                                        replay_log));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> outlier_ids,
                            FindRefreshOutlierIds(store, builder, input, base_locations, shards,
                                                  options.memory_limit_bytes));
  LOCKSTEP_RETURN_IF_ERROR(
      BuildShards(store, input, shards, options.memory_limit_bytes, builder, outlier_ids));
  if (!options.version.queries_file.empty() && builder.quantizer != nullptr) {
    LOCKSTEP_RETURN_IF_ERROR(ReplaceSampleQueries(options.version.queries_file, builder));
  }
  if (builder.quantizer != nullptr)
    LOCKSTEP_RETURN_IF_ERROR(
        VerifyRefreshRecall(store, shards, options.memory_limit_bytes, builder));
  LOCKSTEP_RETURN_IF_ERROR(CheckCollidingIdsShareShard(store, builder.manifest));
  const auto read_replacements = [&](uint64_t start_position, auto visitor) {
    const auto visit_change = [&](uint64_t position, int64_t, const v1::Change& change) {
      if (!change.has_put() && !change.has_delete_()) return absl::OkStatus();
      const auto id =
          change_log::ConvertId(change_log::GetChangeId(change), base.manifest.columns().id_type());
      if (id) visitor(*id, position);
      return absl::OkStatus();
    };
    return AddContext(replay_log(start_position, visit_change).status(),
                      "cannot read the change log");
  };
  LOCKSTEP_RETURN_IF_ERROR(version::UpdateIdOverrides(store, base.manifest, shards,
                                                      !options.files.shard_assignment.empty(),
                                                      read_replacements, builder.manifest));
  LOCKSTEP_RETURN_IF_ERROR(
      SetPendingItems(store, options.version.cluster_name, &base.manifest, builder.manifest));
  return PublishVersion(store, builder);
}

}  // namespace lockstep::builder

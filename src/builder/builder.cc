#include "builder/builder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "builder/cell_sharding.h"
#include "builder/input/vector_file.h"
#include "builder/refresh_check.h"
#include "builder/shard_builder.h"
#include "builder/shard_list.h"
#include "builder/upsert/hashed_refresh.h"
#include "builder/version_calibration.h"
#include "common/process.h"
#include "manifest/id_list.h"

namespace lockstep::builder {
namespace {

absl::StatusOr<ManifestBuilder> BuildAllShards(store::Store& store, const VersionOptions& version,
                                               BuildInput& input, uint64_t memory_limit_bytes) {
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            CreateManifestBuilder(version, input, input.ids.size()));
  LOCKSTEP_RETURN_IF_ERROR(AssignRowsByCell(builder, input));
  LOCKSTEP_RETURN_IF_ERROR(
      BuildShards(store, input, ListAllShards(version.shard_count), memory_limit_bytes, builder));
  return builder;
}

// Returns nothing, and sets `fallback_reason`, if the version needs an exact index instead.
absl::StatusOr<std::optional<ManifestBuilder>> BuildIvfShards(store::Store& store,
                                                              const BuildOptions& options,
                                                              BuildInput& input,
                                                              std::string& fallback_reason) {
  const VersionOptions& version = options.version;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto queries, OpenVectorFile(version.queries_file));
  if (queries->GetRowCount() < kMinCalibrationQueryCount) {
    fallback_reason = fmt::format("--queries has {} rows, but verifying the recall of ivf needs {}",
                                  queries->GetRowCount(), kMinCalibrationQueryCount);
    return std::nullopt;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            BuildAllShards(store, version, input, options.memory_limit_bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(const index::Calibration calibration,
                            CalibrateVersion(store, ListAllShards(version.shard_count), builder));
  if (calibration.beats_exact) return builder;
  fallback_reason =
      fmt::format("ivf cannot beat exact on this catalog at recall {}", version.target_recall);
  return std::nullopt;
}

absl::Status VerifyRefreshRecall(store::Store& store, std::span<const uint32_t> shards,
                                 ManifestBuilder& builder) {
  LOCKSTEP_ASSIGN_OR_RETURN(const index::Calibration calibration,
                            CalibrateVersion(store, shards, builder));
  if (calibration.meets_gates) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("with the quantizer of base \"{}\" and at a similar cost, the refresh cannot "
                  "reach recall {}; "
                  "build a full version",
                  builder.manifest.base_name(), builder.manifest.recall().target()));
}

}  // namespace

uint64_t GetDefaultBuildMemoryLimit() {
  return std::min(uint64_t{12} << 30, GetAvailableMemoryBytes() / 2);
}

absl::StatusOr<manifest::StoredManifest> BuildVersion(store::Store& store,
                                                      const BuildOptions& options) {
  VersionOptions version = options.version;
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input, LoadBuildInput(options.files, version.shard_count));
  // BuildHashedRefresh relies on ids that select their own default shard.
  if (version.sharding == Sharding::kCellsByDefault &&
      (input.id_type == v1::ID_TYPE_STRING || !options.files.shard_assignment.empty())) {
    version.sharding = Sharding::kHash;
  }
  std::string fallback_reason;
  if (version.index_type == index::IndexType::kIvf) {
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<ManifestBuilder> builder,
                              BuildIvfShards(store, options, input, fallback_reason));
    if (builder.has_value()) return PublishVersion(store, *builder);
    if (version.sharding == Sharding::kCells) {
      return absl::FailedPreconditionError(fallback_reason + ", and --sharding cells needs ivf");
    }
    if (options.requires_index) {
      return absl::FailedPreconditionError(fallback_reason + ", and --require-index is set");
    }
    spdlog::warn("{}; building an exact index", fallback_reason);
    version.index_type = index::IndexType::kExact;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            BuildAllShards(store, version, input, options.memory_limit_bytes));
  builder.manifest.set_fallback_reason(fallback_reason);
  return PublishVersion(store, builder);
}

absl::StatusOr<manifest::StoredManifest> BuildRefresh(store::Store& store,
                                                      const BuildOptions& options,
                                                      const manifest::StoredManifest& base,
                                                      const std::vector<uint32_t>& shards,
                                                      bool trust_space) {
  if (base.manifest.refreshes_by_hash())
    return BuildHashedRefresh(store, options, base, shards, trust_space);
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            DeriveManifestBuilder(store, options.version, base));
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input, LoadBuildInput(options.files, base.manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(const BaseShards base_shards,
                            manifest::FindShards(store, base.manifest, input.ids));
  LOCKSTEP_RETURN_IF_ERROR(AssignRefreshedRows(builder, base_shards, shards, input));
  LOCKSTEP_RETURN_IF_ERROR(CheckRefresh(store, base.manifest, builder.manifest, input, base_shards,
                                        shards, trust_space));
  LOCKSTEP_RETURN_IF_ERROR(BuildShards(store, input, shards, options.memory_limit_bytes, builder));
  if (!options.version.queries_file.empty() && builder.quantizer != nullptr) {
    LOCKSTEP_RETURN_IF_ERROR(ReplaceSampleQueries(options.version.queries_file, builder));
  }
  if (builder.quantizer != nullptr)
    LOCKSTEP_RETURN_IF_ERROR(VerifyRefreshRecall(store, shards, builder));
  return PublishVersion(store, builder);
}

}  // namespace lockstep::builder

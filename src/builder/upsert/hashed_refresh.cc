#include "builder/upsert/hashed_refresh.h"

#include <algorithm>

#include "builder/refresh_check.h"
#include "builder/upsert/upsert.h"
#include "builder/version_calibration.h"
#include "common/parallel.h"
#include "manifest/id_hash.h"
#include "manifest/id_list.h"

namespace lockstep::builder {
namespace {

// Returns the ids of `base` that hash to one of `shards` and are not in `input`.
absl::StatusOr<IdList> ListRemovedIds(store::Store& store, const internal::Manifest& base,
                                      std::span<const uint32_t> shards, const BuildInput& input) {
  std::vector<uint64_t> input_ids = input.ids;
  std::ranges::sort(input_ids);
  const auto is_removed = [&](uint64_t id) {
    return std::ranges::binary_search(shards,
                                      manifest::GetDefaultShard(id, base.segments_size())) &&
           !std::ranges::binary_search(input_ids, id);
  };
  std::vector<std::vector<uint64_t>> shard_ids(base.segments_size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shard_ids.size(), [&](size_t shard) {
    return manifest::VisitLiveIds(store, base, shard, is_removed, [&](uint64_t id, auto) {
      shard_ids[shard].push_back(id);
      return absl::OkStatus();
    });
  }));
  IdList removed;
  for (const auto& ids : shard_ids) removed.ids.insert(removed.ids.end(), ids.begin(), ids.end());
  return removed;
}

}  // namespace

absl::StatusOr<manifest::StoredManifest> BuildHashedRefresh(store::Store& store,
                                                            const BuildOptions& options,
                                                            const manifest::StoredManifest& base,
                                                            std::span<const uint32_t> shards,
                                                            bool trust_space) {
  if (!options.files.shard_assignment.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("base \"{}\" has shards of cells, so its refresh cannot have a "
                    "--shard-assignment; build the base with --sharding hash",
                    base.manifest.name()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            DeriveManifestBuilder(store, options.version, base));
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input, LoadBuildInput(options.files, base.manifest));
  LOCKSTEP_RETURN_IF_ERROR(
      CheckRefreshTagFields(store, base.manifest, input, options.version.tag_fields));
  LOCKSTEP_RETURN_IF_ERROR(CheckRefreshInput(base.manifest, input, shards));
  LOCKSTEP_ASSIGN_OR_RETURN(IdList removed, ListRemovedIds(store, base.manifest, shards, input));
  const std::vector<std::vector<uint32_t>> default_shard_rows = input.shard_rows;
  LOCKSTEP_ASSIGN_OR_RETURN(ChangeSet changes,
                            MakeChangeSet(store, base.manifest, builder, std::move(input),
                                          std::move(removed), "the refresh"));
  LOCKSTEP_RETURN_IF_ERROR(CheckRefreshSpace(store, base.manifest, builder.manifest, changes.input,
                                             default_shard_rows, changes.rows.base_locations,
                                             trust_space));
  internal::RefreshScope& scope = *builder.samples.mutable_refresh_scope();
  scope.mutable_shards()->Assign(shards.begin(), shards.end());
  scope.set_base_item_count(changes.summary.replaced_count() + changes.summary.deleted_count());
  LOCKSTEP_RETURN_IF_ERROR(
      ApplyChanges(store, options, base.manifest, {.trust_space = true}, changes, builder));
  if (!options.version.queries_file.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(ReplaceSampleQueries(options.version.queries_file, builder));
  }
  return PublishVersion(store, builder);
}

}  // namespace lockstep::builder

#include "builder/split_build.h"

#include <fmt/ranges.h>
#include <oneapi/tbb/parallel_sort.h>

#include <algorithm>

#include "builder/cell_sharding.h"
#include "builder/shard_builder.h"
#include "builder/shard_list.h"
#include "builder/version_calibration.h"
#include "common/digest.h"
#include "common/parallel.h"
#include "manifest/id_list.h"
#include "net/json.h"

namespace lockstep::builder {
namespace {

constexpr std::string_view kPlanFileName = "plan.json";
constexpr uint64_t kMaxRecordBytes = 16 << 20;

struct LoadedPlan {
  std::string digest;
  uint64_t total_row_count = 0;
  ManifestBuilder builder;
};

std::string GetBuildDirectory(const std::string& name) {
  return fmt::format("{}{}/", kBuildPrefix, manifest::EscapeName(name));
}

std::string GetPlanKey(const std::string& name) {
  return GetBuildDirectory(name).append(kPlanFileName);
}

std::string GetPartKey(const std::string& name, uint32_t shard) {
  return fmt::format("{}shard-{}.json", GetBuildDirectory(name), shard);
}

template <typename Record>
absl::StatusOr<Record> ReadRecord(store::Store& store, const std::string& key) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes,
                            store::ReadWholeObject(store, key, kMaxRecordBytes));
  Record record;
  if (const absl::Status status = ParseJson(bytes, record); !status.ok()) {
    return absl::DataLossError(fmt::format("{} is corrupt: {}", key, status));
  }
  return record;
}

absl::StatusOr<LoadedPlan> LoadPlan(store::Store& store, const std::string& name) {
  const auto plan = ReadRecord<internal::BuildPlan>(store, GetPlanKey(name));
  if (absl::IsNotFound(plan.status())) {
    return absl::NotFoundError(
        fmt::format("store {} has no unfinished build of version \"{}\"; run --step prepare first",
                    store.GetUri(), name));
  }
  LOCKSTEP_RETURN_IF_ERROR(plan.status());
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(manifest::ValidateManifestHeader(plan->manifest()), GetPlanKey(name)));
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder, LoadManifestBuilder(store, plan->manifest()));
  return LoadedPlan{ComputeDigest(plan->SerializeAsString()), plan->total_row_count(),
                    std::move(builder)};
}

absl::Status AddParts(store::Store& store, const std::string& name, LoadedPlan& plan) {
  internal::Manifest& manifest = plan.builder.manifest;
  std::vector<uint32_t> missing_shards;
  std::vector<uint32_t> untagged_shards;
  for (const uint32_t shard : ListAllShards(manifest.segments_size())) {
    const auto part = ReadRecord<internal::BuildPart>(store, GetPartKey(name, shard));
    if (absl::IsNotFound(part.status()) || (part.ok() && part->plan_digest() != plan.digest)) {
      missing_shards.push_back(shard);
      continue;
    }
    LOCKSTEP_RETURN_IF_ERROR(part.status());
    *manifest.mutable_segments(shard) = part->segment();
    *plan.builder.samples.mutable_segment_answers(shard) = part->answers();
    if (part->has_tags()) {
      manifest.set_has_tags(true);
    } else {
      untagged_shards.push_back(shard);
    }
  }
  if (!missing_shards.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("shards {} of version \"{}\" have not been built from the current plan",
                    fmt::join(missing_shards, ","), name));
  }
  if (manifest.has_tags() && !untagged_shards.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("shards {} were built without --tags, and the others with it",
                    fmt::join(untagged_shards, ",")));
  }
  if (manifest::GetRowCount(manifest) != plan.total_row_count) {
    return absl::FailedPreconditionError(
        fmt::format("the shards have {} rows, but the build was prepared for {} (--total-items)",
                    manifest::GetRowCount(manifest), plan.total_row_count));
  }
  return absl::OkStatus();
}

absl::Status CheckUniqueIds(store::Store& store, const internal::Manifest& manifest) {
  std::vector<std::vector<uint64_t>> shard_ids(manifest.segments_size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shard_ids.size(), [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(shard_ids[shard],
                              manifest::ReadSegmentIds(store, manifest.segments(shard)));
    return absl::OkStatus();
  }));
  std::vector<uint64_t> all_ids;
  all_ids.reserve(manifest::GetRowCount(manifest));
  for (const auto& ids : shard_ids) all_ids.insert(all_ids.end(), ids.begin(), ids.end());
  tbb::parallel_sort(all_ids);
  const auto duplicate = std::ranges::adjacent_find(all_ids);
  if (duplicate == all_ids.end()) return absl::OkStatus();
  std::vector<uint32_t> shards = ListAllShards(shard_ids.size());
  std::erase_if(shards, [&](uint32_t shard) {
    return !std::ranges::binary_search(shard_ids[shard], *duplicate);
  });
  return absl::InvalidArgumentError(
      fmt::format("duplicate id {} is in shards {}", *duplicate, fmt::join(shards, " and ")));
}

absl::Status DeleteBuildRecords(store::Store& store, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(GetBuildDirectory(name)));
  return RunInParallel(objects.size(),
                       [&](size_t index) { return store.DeleteObject(objects[index].key); });
}

}  // namespace

absl::Status PrepareSplitBuild(store::Store& store, const BuildOptions& options,
                               std::optional<uint64_t> total_row_count) {
  LOCKSTEP_ASSIGN_OR_RETURN(const BuildInput input,
                            LoadBuildInput(options.files, options.version.shard_count));
  internal::BuildPlan plan;
  plan.set_total_row_count(total_row_count.value_or(input.ids.size()));
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            CreateManifestBuilder(options.version, input, plan.total_row_count()));
  LOCKSTEP_RETURN_IF_ERROR(PutSharedBlobs(store, builder));
  *plan.mutable_manifest() = builder.manifest;
  // Shards of an abandoned build of this name may come from other vectors, even with an equal plan.
  LOCKSTEP_RETURN_IF_ERROR(DeleteBuildRecords(store, options.version.name));
  return store.PutObject(GetPlanKey(options.version.name), FormatJson(plan),
                         store::PutMode::kReplace);
}

absl::Status BuildSplitShards(store::Store& store, const BuildOptions& options,
                              const std::vector<std::string>& shard_list) {
  LOCKSTEP_ASSIGN_OR_RETURN(LoadedPlan plan, LoadPlan(store, options.version.name));
  const internal::Manifest& manifest = plan.builder.manifest;
  if (!options.version.space.empty() && options.version.space != manifest.space()) {
    return absl::InvalidArgumentError(
        fmt::format("the space is \"{}\", but the build was prepared for space \"{}\"",
                    options.version.space, manifest.space()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> shards,
                            ParseShardList(shard_list, manifest.segments_size()));
  LOCKSTEP_ASSIGN_OR_RETURN(BuildInput input, LoadBuildInput(options.files, manifest));
  LOCKSTEP_RETURN_IF_ERROR(CheckAllAttributesGiven(input, manifest));
  LOCKSTEP_RETURN_IF_ERROR(AssignRowsByCell(plan.builder, input));
  LOCKSTEP_RETURN_IF_ERROR(
      BuildShards(store, input, shards, options.memory_limit_bytes, plan.builder));
  return RunInParallel(shards.size(), [&](size_t index) {
    internal::BuildPart part;
    part.set_plan_digest(plan.digest);
    *part.mutable_segment() = manifest.segments(shards[index]);
    *part.mutable_answers() = plan.builder.samples.segment_answers(shards[index]);
    part.set_has_tags(input.tags.has_value());
    return store.PutObject(GetPartKey(options.version.name, shards[index]), FormatJson(part),
                           store::PutMode::kReplace);
  });
}

absl::StatusOr<manifest::StoredManifest> PublishSplitBuild(store::Store& store,
                                                           const std::string& name) {
  absl::StatusOr<LoadedPlan> plan = LoadPlan(store, name);
  if (absl::IsNotFound(plan.status())) {
    if (auto published = manifest::ReadManifest(store, name); published.ok()) return published;
  }
  LOCKSTEP_RETURN_IF_ERROR(plan.status());
  LOCKSTEP_RETURN_IF_ERROR(AddParts(store, name, *plan));
  LOCKSTEP_RETURN_IF_ERROR(CheckUniqueIds(store, plan->builder.manifest));
  if (plan->builder.quantizer != nullptr) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const index::Calibration calibration,
        CalibrateVersion(store, ListAllShards(plan->builder.manifest.segments_size()),
                         plan->builder));
    if (!calibration.beats_exact) {
      return absl::FailedPreconditionError(fmt::format(
          "ivf cannot beat exact on this catalog at recall {}; repeat the build with --index exact",
          plan->builder.manifest.recall().target()));
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(manifest::StoredManifest published,
                            PublishVersion(store, plan->builder));
  // The plan goes first, so that a repeated call never finds it with only some of its shards.
  LOCKSTEP_RETURN_IF_ERROR(store.DeleteObject(GetPlanKey(name)));
  LOCKSTEP_RETURN_IF_ERROR(DeleteBuildRecords(store, name));
  return published;
}

absl::StatusOr<std::vector<internal::BlobReference>> ListSplitBuildBlobs(store::Store& store,
                                                                         const std::string& key) {
  if (key.ends_with(kPlanFileName)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto plan, ReadRecord<internal::BuildPlan>(store, key));
    return std::vector{plan.manifest().samples(), plan.manifest().quantizer()};
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto part, ReadRecord<internal::BuildPart>(store, key));
  return manifest::ListBlobs(part.segment());
}

}  // namespace lockstep::builder

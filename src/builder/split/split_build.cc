#include "builder/split/split_build.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "absl/random/random.h"
#include "builder/export_position.h"
#include "builder/input/shard_list.h"
#include "builder/pending_items.h"
#include "builder/segment/shard_builder.h"
#include "builder/segment/string_id_resolver.h"
#include "builder/split/split_inputs.h"
#include "builder/tags/tag_field_spelling.h"
#include "builder/tags/tag_fields.h"
#include "builder/version_calibration.h"
#include "common/digest.h"
#include "common/parallel.h"
#include "net/json/json.h"
#include "version/id_overrides.h"

namespace lockstep::builder {
namespace {

constexpr std::string_view kPlanFileName = "plan.json";
constexpr uint64_t kMaxRecordBytes = 16 << 20;

struct LoadedPlan {
  std::string digest;
  uint64_t total_row_count = 0;
  ManifestBuilder builder;
  internal::StepInput input;
  // See BuildPlan.
  std::string cluster_name;
};

std::string GetBuildDirectory(const std::string& name) {
  return fmt::format("{}{}/", kBuildPrefix, version::EscapeName(name));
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
    return absl::DataLossError(
        fmt::format("{} is corrupt or has another format ({}); delete that build, or repeat it "
                    "from --step prepare",
                    key, status));
  }
  return record;
}

absl::StatusOr<internal::BuildPlan> ReadPlan(store::Store& store, const std::string& name) {
  auto plan = ReadRecord<internal::BuildPlan>(store, GetPlanKey(name));
  if (absl::IsNotFound(plan.status())) {
    return absl::NotFoundError(
        fmt::format("store {} has no unfinished build of version \"{}\"; run --step prepare first",
                    store.GetUri(), name));
  }
  LOCKSTEP_RETURN_IF_ERROR(plan.status());
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(version::ValidateManifestHeader(plan->manifest()), GetPlanKey(name)));
  return plan;
}

absl::StatusOr<LoadedPlan> LoadPlan(store::Store& store, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::BuildPlan plan, ReadPlan(store, name));
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder, LoadManifestBuilder(store, plan.manifest()));
  builder.log_position = version::GetExportPosition(plan.manifest());
  return LoadedPlan{ComputeDigest(plan.SerializeAsString()), plan.total_row_count(),
                    std::move(builder), plan.input(), plan.cluster_name()};
}

// `shard_positions` has the export position of each shard, from any step.
absl::Status SetShardPositions(std::optional<uint64_t> default_position,
                               std::span<const std::optional<uint64_t>> shard_positions,
                               internal::Manifest& manifest) {
  manifest.set_has_log_position(true);
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    const std::optional<uint64_t> recorded_position = shard_positions[shard];
    if (recorded_position && default_position && recorded_position != default_position) {
      return absl::InvalidArgumentError(
          fmt::format("--log-position is {}, but shard {} was built with {}", *default_position,
                      shard, *recorded_position));
    }
    if (!recorded_position && !default_position) manifest.set_has_log_position(false);
    manifest.mutable_segments(shard)->set_log_position(
        recorded_position.value_or(default_position.value_or(0)));
  }
  return absl::OkStatus();
}

absl::Status AddParts(store::Store& store, const VersionOptions& options, bool trust_space,
                      LoadedPlan& plan) {
  const std::string& name = options.name;
  std::vector<std::optional<uint64_t>> shard_positions;
  bool has_assigned_shards = false;
  internal::Manifest& manifest = plan.builder.manifest;
  std::vector<uint32_t> missing_shards;
  std::vector<uint32_t> untagged_shards;
  std::map<uint32_t, internal::StepInput> inputs;
  ExportPoints export_points;
  for (const uint32_t shard : ListAllShards(manifest.segments_size())) {
    const auto part = ReadRecord<internal::BuildPart>(store, GetPartKey(name, shard));
    if (absl::IsNotFound(part.status()) || (part.ok() && part->plan_digest() != plan.digest)) {
      missing_shards.push_back(shard);
      continue;
    }
    LOCKSTEP_RETURN_IF_ERROR(part.status());
    *manifest.mutable_segments(shard) = part->segment();
    *plan.builder.samples.mutable_segment_answers(shard) = part->answers();
    inputs[shard] = part->input();
    export_points.emplace(part->log_point().position(), part->log_point().term());
    has_assigned_shards |= part->input().has_shard_assignment();
    shard_positions.emplace_back();
    if (part->has_log_position()) shard_positions.back() = part->segment().log_position();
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
  for (const auto& [shard, input] : inputs) {
    DeclareTagFields(std::vector(input.tag_fields().begin(), input.tag_fields().end()), {},
                     manifest, plan.builder.samples);
  }
  if (version::GetRowCount(manifest) != plan.total_row_count) {
    return absl::FailedPreconditionError(
        fmt::format("the shards have {} rows, but the build was prepared for {} (--total-items)",
                    version::GetRowCount(manifest), plan.total_row_count));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckWorkersAgree(store, manifest, plan.input, inputs, trust_space));
  const auto& tag_fields = plan.builder.samples.tag_fields();
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(CheckStoredTagFieldSpelling(store, manifest,
                                             std::vector(tag_fields.begin(), tag_fields.end())),
                 "repeat the steps that had the wrong flag"));
  if (has_assigned_shards) LOCKSTEP_RETURN_IF_ERROR(CheckCollidingIdsShareShard(store, manifest));
  LOCKSTEP_RETURN_IF_ERROR(AddStoredTagFields(store, manifest));
  LOCKSTEP_RETURN_IF_ERROR(SetShardPositions(options.log_position, shard_positions, manifest));
  const bool has_default_name = options.cluster_name == VersionOptions().cluster_name;
  const std::string& cluster_name =
      has_default_name && !plan.cluster_name.empty() ? plan.cluster_name : options.cluster_name;
  LOCKSTEP_RETURN_IF_ERROR(RecordShardExports(store, cluster_name, export_points, manifest));
  LOCKSTEP_RETURN_IF_ERROR(version::SetIdOverrides(store, has_assigned_shards, manifest));
  return SetPendingItems(store, cluster_name, nullptr, manifest);
}

// A column without values gets the type string, which the rest of the catalog may not have.
absl::Status CheckSampledAttributes(const BuildInput& sample) {
  for (size_t position = 0; position < sample.files.attributes.size(); ++position) {
    const AttributeFile& file = sample.files.attributes[position];
    const index::Attribute& attribute = sample.columns.attributes[position];
    if (file.type || attribute.type != index::ValueType::kString || HasValues(attribute)) continue;
    return absl::InvalidArgumentError(
        fmt::format("the sample {} has no value, so the type is required: --attribute {}:TYPE=FILE",
                    file.path, file.name));
  }
  return absl::OkStatus();
}

absl::Status DeleteBuildRecords(store::Store& store, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto objects, store.ListObjects(GetBuildDirectory(name)));
  return RunInParallel(objects.size(),
                       [&](size_t index) { return store.DeleteObject(objects[index].key); });
}

// For a worker that is retried after the publication. Fails unless it builds the same segments.
absl::Status RepeatPublishedShards(store::Store& store, const BuildOptions& options,
                                   const internal::Manifest& published,
                                   const std::vector<std::string>& shard_list) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> shards,
                            ParseShardList(shard_list, published.segments_size()));
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder, LoadManifestBuilder(store, published));
  LOCKSTEP_ASSIGN_OR_RETURN(const BuildInput input, LoadBuildInput(options.files, published));
  LOCKSTEP_RETURN_IF_ERROR(BuildShards(store, input, shards, options.memory_limit_bytes, builder));
  for (const uint32_t shard : shards) {
    if (builder.manifest.segments(shard).blob().digest() !=
        published.segments(shard).blob().digest()) {
      return absl::AlreadyExistsError(
          fmt::format("version \"{}\" is already published, with different content in shard {}",
                      published.name(), shard));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status PrepareSplitBuild(store::Store& store, const BuildOptions& options,
                               std::optional<uint64_t> total_row_count) {
  std::optional<uint32_t> shard_count = options.version.shard_count;
  if (!shard_count && total_row_count) shard_count = GetDefaultShardCount(*total_row_count);
  LOCKSTEP_ASSIGN_OR_RETURN(const BuildInput input, LoadBuildInput(options.files, shard_count));
  internal::BuildPlan plan;
  plan.set_total_row_count(total_row_count.value_or(input.ids.size()));
  plan.set_nonce(absl::Uniform<uint64_t>(absl::BitGen()));
  const bool is_sample = plan.total_row_count() != input.ids.size();
  if (is_sample) LOCKSTEP_RETURN_IF_ERROR(CheckSampledAttributes(input));
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder,
                            CreateManifestBuilder(options.version, input, plan.total_row_count()));
  LOCKSTEP_RETURN_IF_ERROR(
      RecordExportLog(store, options.version.cluster_name, builder.log_position, builder.manifest));
  LOCKSTEP_RETURN_IF_ERROR(PutSharedBlobs(store, builder));
  for (internal::SegmentReference& segment : *builder.manifest.mutable_segments()) {
    segment.set_log_position(builder.log_position);
    segment.set_absent_log_position(builder.log_position);
  }
  *plan.mutable_manifest() = builder.manifest;
  if (options.version.cluster_name != VersionOptions().cluster_name)
    plan.set_cluster_name(options.version.cluster_name);
  LOCKSTEP_ASSIGN_OR_RETURN(*plan.mutable_input(),
                            DescribePreparedInput(store, options, input, is_sample));
  LOCKSTEP_RETURN_IF_ERROR(DeleteBuildRecords(store, options.version.name));
  return store.PutObject(GetPlanKey(options.version.name), FormatJson(plan),
                         store::PutMode::kReplace);
}

absl::StatusOr<internal::Manifest> ReadSplitBuildManifest(store::Store& store,
                                                          const std::string& name) {
  const absl::StatusOr<internal::BuildPlan> plan = ReadPlan(store, name);
  if (plan.ok()) return plan->manifest();
  if (absl::IsNotFound(plan.status())) {
    if (auto published = version::ReadManifest(store, name); published.ok())
      return std::move(published->manifest);
  }
  return plan.status();
}

absl::Status BuildSplitShards(store::Store& store, const BuildOptions& options,
                              const std::vector<std::string>& shard_list, bool trust_space) {
  absl::StatusOr<LoadedPlan> loaded = LoadPlan(store, options.version.name);
  if (absl::IsNotFound(loaded.status())) {
    if (const auto published = version::ReadManifest(store, options.version.name); published.ok())
      return RepeatPublishedShards(store, options, published->manifest, shard_list);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(LoadedPlan plan, std::move(loaded));
  const internal::Manifest& manifest = plan.builder.manifest;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> shards,
                            ParseShardList(shard_list, manifest.segments_size()));
  LOCKSTEP_ASSIGN_OR_RETURN(const BuildInput input, LoadBuildInput(options.files, manifest));
  LOCKSTEP_RETURN_IF_ERROR(CheckStepProbes(options, manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::StepInput description,
                            AdmitWorkerInput(store, options, manifest, plan.input,
                                             plan.total_row_count, input, trust_space));
  LOCKSTEP_RETURN_IF_ERROR(RecordExportLog(store, options.version.cluster_name,
                                           options.version.log_position.value_or(0),
                                           plan.builder.manifest));
  plan.builder.log_position = options.version.log_position.value_or(plan.builder.log_position);
  DeclareTagFields(options.version.tag_fields, {}, plan.builder.manifest, plan.builder.samples);
  const std::vector fields(plan.builder.samples.tag_fields().begin(),
                           plan.builder.samples.tag_fields().end());
  // A part of the catalog may lack the tags of a field, so AddParts checks those.
  if (input.ids.size() >= plan.total_row_count)
    LOCKSTEP_RETURN_IF_ERROR(CheckTagFieldSpelling(input, fields));
  LOCKSTEP_RETURN_IF_ERROR(
      BuildShards(store, input, shards, options.memory_limit_bytes, plan.builder));
  // The parts of an abandoned attempt are never published, but would replace those of the next.
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::BuildPlan current_plan,
                            ReadPlan(store, manifest.name()));
  if (ComputeDigest(current_plan.SerializeAsString()) != plan.digest) {
    return absl::FailedPreconditionError(fmt::format(
        "the build of version \"{}\" was prepared again after this step started", manifest.name()));
  }
  return RunInParallel(shards.size(), [&](size_t index) {
    internal::BuildPart part;
    part.set_plan_digest(plan.digest);
    *part.mutable_segment() = manifest.segments(shards[index]);
    *part.mutable_answers() = plan.builder.samples.segment_answers(shards[index]);
    part.set_has_log_position(manifest.has_log_position() || options.version.log_position);
    if (manifest.has_log_point()) *part.mutable_log_point() = manifest.log_point();
    part.set_has_tags(input.tags.has_value());
    *part.mutable_input() = description;
    return store.PutObject(GetPartKey(options.version.name, shards[index]), FormatJson(part),
                           store::PutMode::kReplace);
  });
}

absl::StatusOr<version::StoredManifest> PublishSplitBuild(store::Store& store,
                                                          const BuildOptions& options,
                                                          bool trust_space) {
  const std::string& name = options.version.name;
  absl::StatusOr<LoadedPlan> plan = LoadPlan(store, name);
  if (absl::IsNotFound(plan.status())) {
    // This renews the age of the version, as any repeated build does.
    if (const auto published = version::ReadManifest(store, name); published.ok())
      return version::PublishManifest(store, published->manifest);
  }
  LOCKSTEP_RETURN_IF_ERROR(plan.status());
  if (!options.version.probe_files.empty())
    LOCKSTEP_RETURN_IF_ERROR(CheckStepProbes(options, plan->builder.manifest));
  LOCKSTEP_RETURN_IF_ERROR(AddParts(store, options.version, trust_space, *plan));
  if (plan->builder.quantizer != nullptr) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const index::Calibration calibration,
        CalibrateVersion(store, ListAllShards(plan->builder.manifest.segments_size()),
                         options.memory_limit_bytes, plan->builder));
    if (!calibration.beats_exact) {
      return absl::FailedPreconditionError(fmt::format(
          "ivf cannot beat exact on this catalog at recall {}; repeat the build with --index exact",
          plan->builder.manifest.recall().target()));
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(version::StoredManifest published,
                            PublishVersion(store, plan->builder));
  // The plan goes first, so that a repeated call never finds it with only some of its shards.
  LOCKSTEP_RETURN_IF_ERROR(store.DeleteObject(GetPlanKey(name)));
  LOCKSTEP_RETURN_IF_ERROR(DeleteBuildRecords(store, name));
  return published;
}

absl::StatusOr<SplitBuildReferences> ReadSplitBuildReferences(store::Store& store,
                                                              const std::string& key) {
  SplitBuildReferences references;
  internal::StepInput input;
  if (key.ends_with(kPlanFileName)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto plan, ReadRecord<internal::BuildPlan>(store, key));
    references = {{plan.manifest().samples(), plan.manifest().quantizer()},
                  version::GetExportPosition(plan.manifest())};
    input = plan.input();
  } else {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto part, ReadRecord<internal::BuildPart>(store, key));
    references = {version::ListBlobs(part.segment()), part.segment().log_position()};
    input = part.input();
  }
  if (input.has_sample()) references.blobs.push_back(input.sample());
  return references;
}

}  // namespace lockstep::builder

#include "builder/split_build.h"

#include <fmt/ranges.h>
#include <oneapi/tbb/parallel_sort.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "absl/random/random.h"
#include "builder/export_position.h"
#include "builder/probe_files.h"
#include "builder/row_metadata.h"
#include "builder/shard_builder.h"
#include "builder/shard_list.h"
#include "builder/string_id_resolver.h"
#include "builder/tag_field_spelling.h"
#include "builder/tag_fields.h"
#include "builder/version_calibration.h"
#include "common/digest.h"
#include "common/parallel.h"
#include "manifest/fingerprint.h"
#include "manifest/id_list.h"
#include "manifest/id_overrides.h"
#include "net/json.h"
#include "validation/displacement.h"

namespace lockstep::builder {
namespace {

constexpr std::string_view kPlanFileName = "plan.json";
constexpr uint64_t kMaxRecordBytes = 16 << 20;
// For the comparison of workers with one another.
constexpr size_t kInputSampleRowCount = 1024;
// The size of the vectors that --step prepare keeps for the comparison with the workers.
constexpr size_t kPlanSampleBytes = 32 << 20;
// For a worker whose input is one small shard.
constexpr size_t kShardSampleRowCount = 16;

struct LoadedPlan {
  std::string digest;
  uint64_t total_row_count = 0;
  ManifestBuilder builder;
  internal::StepInput input;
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

absl::StatusOr<internal::BuildPlan> ReadPlan(store::Store& store, const std::string& name) {
  auto plan = ReadRecord<internal::BuildPlan>(store, GetPlanKey(name));
  if (absl::IsNotFound(plan.status())) {
    return absl::NotFoundError(
        fmt::format("store {} has no unfinished build of version \"{}\"; run --step prepare first",
                    store.GetUri(), name));
  }
  LOCKSTEP_RETURN_IF_ERROR(plan.status());
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(manifest::ValidateManifestHeader(plan->manifest()), GetPlanKey(name)));
  return plan;
}

absl::StatusOr<LoadedPlan> LoadPlan(store::Store& store, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::BuildPlan plan, ReadPlan(store, name));
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder, LoadManifestBuilder(store, plan.manifest()));
  builder.log_position = manifest::GetExportPosition(plan.manifest());
  return LoadedPlan{ComputeDigest(plan.SerializeAsString()), plan.total_row_count(),
                    std::move(builder), plan.input()};
}

// Returns a sample of `row_count` rows of `input` and one of each shard.
std::set<uint32_t> SampleInputRows(const BuildInput& input, size_t row_count) {
  const std::vector<uint32_t> sample = manifest::SelectSample(input.ids, row_count);
  std::set rows(sample.begin(), sample.end());
  for (const std::vector<uint32_t>& shard_rows : input.shard_rows) {
    std::vector<uint64_t> ids(shard_rows.size());
    std::ranges::transform(shard_rows, ids.begin(), [&](uint32_t row) { return input.ids[row]; });
    for (const uint32_t index : manifest::SelectSample(ids, kShardSampleRowCount))
      rows.insert(shard_rows[index]);
  }
  return rows;
}

// Stores the vectors of `sampled_rows` by id.
absl::StatusOr<internal::StepInput> DescribeInput(store::Store& store, const BuildOptions& options,
                                                  const BuildInput& input, index::Metric metric,
                                                  const std::set<uint32_t>& sampled_rows) {
  internal::StepInput description;
  description.set_has_ids(!input.files.ids.empty());
  description.set_has_tags(input.tags.has_value());
  description.set_has_shard_assignment(!input.files.shard_assignment.empty());
  const std::set tag_fields(options.version.tag_fields.begin(), options.version.tag_fields.end());
  description.mutable_tag_fields()->Assign(tag_fields.begin(), tag_fields.end());
  if (sampled_rows.empty()) return description;
  internal::Fingerprint sample;
  const std::vector rows(sampled_rows.begin(), sampled_rows.end());
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values, ReadVectors(input, metric, rows));
  for (const uint32_t row : rows) sample.add_ids(input.ids[row]);
  sample.mutable_values()->Assign(values.begin(), values.end());
  LOCKSTEP_ASSIGN_OR_RETURN(*description.mutable_sample(),
                            store::PutBlob(store, sample.SerializeAsString()));
  return description;
}

absl::StatusOr<validation::VectorsById> ReadInputSample(store::Store& store,
                                                        const internal::StepInput& input,
                                                        uint32_t dimension) {
  validation::VectorsById vectors;
  if (!input.has_sample()) return vectors;
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Fingerprint sample,
                            manifest::ReadFingerprintBlob(store, input.sample(), dimension));
  validation::AddVectors(sample, dimension, vectors);
  return vectors;
}

// `shard_pairs` is as in validation::CheckVectorPairs.
absl::StatusOr<bool> AreInDifferentSpaces(
    store::Store& store, const internal::Manifest& manifest,
    std::vector<std::vector<validation::VectorPair>> shard_pairs) {
  const absl::Status status = validation::CheckVectorPairs(
      store, manifest, manifest, std::move(shard_pairs), /*min_pooled_count=*/1);
  if (absl::IsFailedPrecondition(status)) return true;
  LOCKSTEP_RETURN_IF_ERROR(status);
  return false;
}

absl::Status CheckStepProbes(const BuildOptions& options, const internal::Manifest& prepared) {
  const std::string source = fmt::format("--step prepare of version \"{}\"", prepared.name());
  if (!prepared.probes().empty())
    return CheckProbeFiles(options.version.probe_files, prepared, source);
  if (options.version.probe_files.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--probes cannot be compared, because {} had none; repeat that step with --probes", source));
}

absl::Status CheckWorkerInput(store::Store& store, const LoadedPlan& plan, const BuildInput& input,
                              bool trust_space) {
  const internal::Manifest& manifest = plan.builder.manifest;
  for (const auto& [flag, is_omitted] :
       {std::pair("--ids", plan.input.has_ids() && input.files.ids.empty()),
        std::pair("--tags", plan.input.has_tags() && !input.tags.has_value()),
        std::pair("--shard-assignment",
                  plan.input.has_shard_assignment() && input.files.shard_assignment.empty())}) {
    if (!is_omitted) continue;
    return absl::InvalidArgumentError(
        fmt::format("the build of version \"{0}\" was prepared with {1}, so {1} is required",
                    manifest.name(), flag));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckAllAttributesGiven(input, manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(validation::VectorsById prepared_vectors,
                            ReadInputSample(store, plan.input, manifest.dimension()));
  // Row numbers are not comparable with ids.
  if (plan.input.has_ids() == input.files.ids.empty()) prepared_vectors.clear();
  std::vector<uint32_t> rows;
  std::vector<uint32_t> row_shards;
  for (uint32_t shard = 0; shard < input.shard_rows.size(); ++shard) {
    for (const uint32_t row : input.shard_rows[shard]) {
      if (prepared_vectors.contains(input.ids[row])) rows.push_back(row);
    }
    row_shards.resize(rows.size(), shard);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values,
                            ReadVectors(input, manifest::GetSchema(manifest).metric, rows));
  std::vector<std::vector<validation::VectorPair>> shard_pairs(input.shard_rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto vector = index::MatrixView{values, manifest.dimension()}.GetRow(index);
    const uint64_t id = input.ids[rows[index]];
    shard_pairs[row_shards[index]].push_back(
        {std::move(prepared_vectors[id]), {vector.begin(), vector.end()}, id});
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_other_space,
                            AreInDifferentSpaces(store, manifest, shard_pairs));
  if (is_other_space) {
    return absl::FailedPreconditionError(
        fmt::format("{} is in another space than the input of --step prepare of version \"{}\": "
                    "common ids have unrelated vectors",
                    input.files.vectors, manifest.name()));
  }
  // PublishSplitBuild compares a whole catalog with every other worker.
  if (trust_space || !manifest.probes().empty() || !rows.empty() || input.ids.empty() ||
      input.ids.size() >= plan.total_row_count) {
    return absl::OkStatus();
  }
  if (prepared_vectors.empty()) {
    spdlog::warn("the space of {} is not verified: --step prepare had neither --probes nor --ids",
                 input.files.vectors);
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "{} may be in another space than the input of --step prepare of version \"{}\": it has none "
      "of the {} ids that prepare sampled; give every step --probes, or pass --trust-space if the "
      "vectors come from the same model",
      input.files.vectors, manifest.name(), prepared_vectors.size()));
}

// Whether a worker has kOtherTagsField depends on its rows.
std::vector<std::string> ListNamedTagFields(const internal::StepInput& input) {
  std::vector fields(input.tag_fields().begin(), input.tag_fields().end());
  std::erase(fields, kOtherTagsField);
  return fields;
}

// By shard: its ids, ascending.
using ShardIds = std::vector<std::vector<uint64_t>>;

absl::StatusOr<ShardIds> ReadShardIds(store::Store& store, const internal::Manifest& manifest) {
  ShardIds shard_ids(manifest.segments_size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shard_ids.size(), [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(shard_ids[shard],
                              manifest::ReadSegmentIds(store, manifest.segments(shard)));
    return absl::OkStatus();
  }));
  return shard_ids;
}

// Returns the number of shards if none has `id`.
size_t FindShard(const ShardIds& shard_ids, uint64_t id) {
  const auto has_id = [&](const auto& ids) { return std::ranges::binary_search(ids, id); };
  return std::ranges::find_if(shard_ids, has_id) - shard_ids.begin();
}

absl::Status CheckUniqueIds(const internal::Manifest& manifest, const ShardIds& shard_ids) {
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

// `inputs` are those of the workers, by shard.
absl::Status CompareWorkerInputs(store::Store& store, const internal::Manifest& manifest,
                                 const std::map<uint32_t, internal::StepInput>& inputs,
                                 const ShardIds& shard_ids) {
  std::set<std::string> sample_digests;
  validation::VectorsById earlier_vectors;
  for (const auto& [shard, input] : inputs) {
    const auto& [first_shard, first_input] = *inputs.begin();
    const bool has_same_fields = ListNamedTagFields(input) == ListNamedTagFields(first_input);
    if (input.has_ids() != first_input.has_ids() || !has_same_fields) {
      return absl::FailedPreconditionError(
          fmt::format("shards {} and {} were built with {}", first_shard, shard,
                      has_same_fields ? "and without --ids" : "different values of --tag-field"));
    }
    if (!sample_digests.insert(input.sample().digest()).second) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const validation::VectorsById vectors,
                              ReadInputSample(store, input, manifest.dimension()));
    std::vector<std::vector<validation::VectorPair>> shard_pairs(shard_ids.size() + 1);
    for (const auto& [id, vector] : vectors) {
      const auto [earlier, is_new] = earlier_vectors.try_emplace(id, vector);
      if (is_new) continue;
      shard_pairs[FindShard(shard_ids, id)].push_back({earlier->second, vector, id});
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_other_space,
                              AreInDifferentSpaces(store, manifest, shard_pairs));
    if (is_other_space) {
      return absl::FailedPreconditionError(fmt::format(
          "the --vectors of shard {} are in another space than those of lower shards; build the "
          "shards of the wrong input again",
          shard));
    }
  }
  return absl::OkStatus();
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

absl::Status AddParts(store::Store& store, const VersionOptions& options, LoadedPlan& plan) {
  const std::string& name = options.name;
  std::vector<std::optional<uint64_t>> shard_positions;
  bool has_assigned_shards = false;
  internal::Manifest& manifest = plan.builder.manifest;
  std::vector<uint32_t> missing_shards;
  std::vector<uint32_t> untagged_shards;
  std::map<uint32_t, internal::StepInput> inputs;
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
  LOCKSTEP_ASSIGN_OR_RETURN(const ShardIds shard_ids, ReadShardIds(store, manifest));
  LOCKSTEP_RETURN_IF_ERROR(CompareWorkerInputs(store, manifest, inputs, shard_ids));
  for (const auto& [shard, input] : inputs) {
    DeclareTagFields(ListNamedTagFields(input), {}, manifest, plan.builder.samples);
  }
  if (manifest::GetRowCount(manifest) != plan.total_row_count) {
    return absl::FailedPreconditionError(
        fmt::format("the shards have {} rows, but the build was prepared for {} (--total-items)",
                    manifest::GetRowCount(manifest), plan.total_row_count));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckUniqueIds(manifest, shard_ids));
  const auto& tag_fields = plan.builder.samples.tag_fields();
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(CheckStoredTagFieldSpelling(store, manifest,
                                             std::vector(tag_fields.begin(), tag_fields.end())),
                 "repeat the steps that had the wrong flag"));
  if (has_assigned_shards) LOCKSTEP_RETURN_IF_ERROR(CheckCollidingIdsShareShard(store, manifest));
  LOCKSTEP_RETURN_IF_ERROR(AddStoredTagFields(store, manifest));
  LOCKSTEP_RETURN_IF_ERROR(SetShardPositions(options.log_position, shard_positions, manifest));
  if (manifest.log_cluster_id().empty()) {
    const auto newest =
        std::ranges::max(manifest.segments(), {}, &internal::SegmentReference::log_position);
    LOCKSTEP_RETURN_IF_ERROR(
        RecordExportLog(store, options.cluster_name, newest.log_position(), manifest));
  }
  return manifest::SetIdOverrides(store, has_assigned_shards, manifest);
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
  LOCKSTEP_ASSIGN_OR_RETURN(const BuildInput input,
                            LoadBuildInput(options.files, options.version.shard_count));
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
  std::set<uint32_t> sampled_rows;
  if (!input.files.ids.empty()) {
    sampled_rows =
        SampleInputRows(input, kPlanSampleBytes / (builder.manifest.dimension() * sizeof(float)));
  } else if (!is_sample) {
    // The row numbers of a sample are no ids.
    sampled_rows = SampleInputRows(input, kInputSampleRowCount);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      *plan.mutable_input(),
      DescribeInput(store, options, input, options.version.metric, sampled_rows));
  LOCKSTEP_RETURN_IF_ERROR(DeleteBuildRecords(store, options.version.name));
  return store.PutObject(GetPlanKey(options.version.name), FormatJson(plan),
                         store::PutMode::kReplace);
}

absl::StatusOr<internal::Manifest> ReadSplitBuildManifest(store::Store& store,
                                                          const std::string& name) {
  const absl::StatusOr<internal::BuildPlan> plan = ReadPlan(store, name);
  if (plan.ok()) return plan->manifest();
  if (absl::IsNotFound(plan.status())) {
    if (auto published = manifest::ReadManifest(store, name); published.ok())
      return std::move(published->manifest);
  }
  return plan.status();
}

absl::Status BuildSplitShards(store::Store& store, const BuildOptions& options,
                              const std::vector<std::string>& shard_list, bool trust_space) {
  absl::StatusOr<LoadedPlan> loaded = LoadPlan(store, options.version.name);
  if (absl::IsNotFound(loaded.status())) {
    if (const auto published = manifest::ReadManifest(store, options.version.name); published.ok())
      return RepeatPublishedShards(store, options, published->manifest, shard_list);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(LoadedPlan plan, std::move(loaded));
  const internal::Manifest& manifest = plan.builder.manifest;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> shards,
                            ParseShardList(shard_list, manifest.segments_size()));
  LOCKSTEP_ASSIGN_OR_RETURN(const BuildInput input, LoadBuildInput(options.files, manifest));
  const index::Metric metric = manifest::GetSchema(manifest).metric;
  LOCKSTEP_RETURN_IF_ERROR(CheckStepProbes(options, manifest));
  LOCKSTEP_RETURN_IF_ERROR(CheckWorkerInput(store, plan, input, trust_space));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const internal::StepInput description,
      DescribeInput(store, options, input, metric, SampleInputRows(input, kInputSampleRowCount)));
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
    part.set_has_tags(input.tags.has_value());
    *part.mutable_input() = description;
    return store.PutObject(GetPartKey(options.version.name, shards[index]), FormatJson(part),
                           store::PutMode::kReplace);
  });
}

absl::StatusOr<manifest::StoredManifest> PublishSplitBuild(store::Store& store,
                                                           const BuildOptions& options) {
  const std::string& name = options.version.name;
  absl::StatusOr<LoadedPlan> plan = LoadPlan(store, name);
  if (absl::IsNotFound(plan.status())) {
    // This renews the age of the version, as any repeated build does.
    if (const auto published = manifest::ReadManifest(store, name); published.ok())
      return manifest::PublishManifest(store, published->manifest);
  }
  LOCKSTEP_RETURN_IF_ERROR(plan.status());
  if (!options.version.probe_files.empty())
    LOCKSTEP_RETURN_IF_ERROR(CheckStepProbes(options, plan->builder.manifest));
  LOCKSTEP_RETURN_IF_ERROR(AddParts(store, options.version, *plan));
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
  LOCKSTEP_ASSIGN_OR_RETURN(manifest::StoredManifest published,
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
                  manifest::GetExportPosition(plan.manifest())};
    input = plan.input();
  } else {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto part, ReadRecord<internal::BuildPart>(store, key));
    references = {manifest::ListBlobs(part.segment()), part.segment().log_position()};
    input = part.input();
  }
  if (input.has_sample()) references.blobs.push_back(input.sample());
  return references;
}

}  // namespace lockstep::builder

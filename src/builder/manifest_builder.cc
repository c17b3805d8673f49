#include "builder/manifest_builder.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "builder/input/probe_files.h"
#include "builder/segment/vector_storage.h"
#include "builder/tags/tag_field_spelling.h"
#include "builder/tags/tag_fields.h"
#include "builder/version_calibration.h"
#include "common/byte_view.h"
#include "common/digest.h"
#include "common/parallel.h"
#include "index/ivf/calibration/calibration.h"
#include "index/ivf/training/training.h"
#include "index/kernels/score.h"
#include "version/id_list.h"
#include "version/vector_sample.h"

namespace lockstep::builder {
namespace {

// Enough to warm a replica. An ivf version keeps all calibration queries, for its refreshes.
constexpr size_t kExactSampleQueryCount = 512;
// The rows that show the precision and the scale of the input.
constexpr size_t kCheckedRowCount = 256;
// The smallest training sample, per square root of the item count.
constexpr double kMinTrainingRowsPerRoot = 200;
constexpr uint32_t kAnswerK = 10;
constexpr size_t kBuildIdLength = 32;

absl::StatusOr<std::vector<float>> ChooseSampleQueries(const VersionOptions& options,
                                                       const BuildInput& input) {
  const bool is_ivf = options.index_type == index::IndexType::kIvf;
  if (!options.queries_file.empty()) {
    return ReadQueryFile(options.queries_file,
                         is_ivf ? index::kMaxCalibrationQueryCount : kExactSampleQueryCount,
                         {options.metric, options.index_type, input.vectors->GetDimension()});
  }
  if (!input.default_queries.empty()) return input.default_queries;
  if (is_ivf) return absl::InvalidArgumentError("--index ivf requires --queries");
  return ReadVectors(input, options.metric,
                     version::SelectSample(input.ids, kExactSampleQueryCount));
}

absl::Status TrainVersionQuantizer(const BuildInput& input, uint64_t total_row_count,
                                   ManifestBuilder& builder) {
  const index::Schema schema = version::GetSchema(builder.manifest);
  const size_t max_row_count = index::GetTrainingRowCount(total_row_count, schema.dimension);
  const size_t row_count = std::min(max_row_count, input.ids.size());
  const size_t min_row_count =
      std::min<size_t>(max_row_count, kMinTrainingRowsPerRoot * std::sqrt(total_row_count));
  if (row_count < min_row_count) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has {} rows, but training for {} items needs a sample of {} rows, and can use {}",
        input.files.vectors, input.ids.size(), total_row_count, min_row_count, max_row_count));
  }
  spdlog::info("training the quantizer on {} rows", row_count);
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<float> values,
      ReadVectors(input, schema.metric, version::SelectSample(input.ids, row_count)));
  LOCKSTEP_ASSIGN_OR_RETURN(builder.quantizer,
                            index::TrainQuantizer({.schema = schema,
                                                   .rows = {values, schema.dimension},
                                                   .queries = builder.GetQueries(),
                                                   .total_row_count = total_row_count}));
  return absl::OkStatus();
}

absl::Status CheckBlobExists(store::Store& store, const internal::BlobReference& blob) {
  const auto object = store.GetObjectInfo(store::GetBlobKey(blob.digest()));
  if (absl::IsNotFound(object.status()) ||
      (object.ok() && object->size_bytes != blob.size_bytes())) {
    return absl::DataLossError(
        fmt::format("blob {} in store {} is missing or truncated", blob.digest(), store.GetUri()));
  }
  return object.status();
}

absl::StatusOr<bool> HasAttributeValues(store::Store& store, const internal::Manifest& manifest,
                                        std::string_view name) {
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto vector_sample,
                              version::ReadVectorSample(store, manifest, shard));
    for (const auto& attribute : vector_sample.summary().attribute_counts()) {
      if (attribute.name() == name && attribute.row_count() > 0) return true;
    }
  }
  return false;
}

// The first value that a version has for an attribute confirms the type string.
absl::Status ConfirmDefaultTypes(store::Store& store, internal::Manifest& manifest) {
  for (int position = 0; position < manifest.columns().attributes_size(); ++position) {
    internal::AttributeSchema& attribute =
        *manifest.mutable_columns()->mutable_attributes(position);
    if (!attribute.has_default_type()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const bool has_values,
                              HasAttributeValues(store, manifest, attribute.name()));
    attribute.set_has_default_type(!has_values);
  }
  return absl::OkStatus();
}

std::string ComputeBuildId(const internal::Manifest& manifest) {
  std::string content = manifest.name();
  for (const internal::SegmentReference& segment : manifest.segments())
    content += segment.blob().digest();
  return ComputeDigest(content).substr(0, kBuildIdLength);
}

void SetLogPosition(std::optional<uint64_t> position, ManifestBuilder& builder) {
  builder.manifest.set_has_log_position(position.has_value());
  builder.log_position = position.value_or(0);
}

}  // namespace

absl::StatusOr<ManifestBuilder> CreateManifestBuilder(const VersionOptions& options,
                                                      const BuildInput& input,
                                                      uint64_t total_row_count) {
  if (input.ids.empty()) return absl::InvalidArgumentError(input.files.vectors + " has no rows");
  ManifestBuilder builder;
  internal::Manifest& manifest = builder.manifest;
  manifest.set_format_version(version::kFormatVersion);
  manifest.set_name(options.name);
  manifest.set_space(options.space);
  manifest.set_metric(std::string(index::GetMetricName(options.metric)));
  manifest.set_index_type(std::string(index::GetIndexTypeName(options.index_type)));
  manifest.set_fallback_reason(options.fallback_reason);
  manifest.set_dimension(input.vectors->GetDimension());
  SetColumnSchema(input, manifest);
  SetLogPosition(options.log_position, builder);
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> probes,
                            ReadProbeFiles(options.probe_files, manifest.dimension()));
  manifest.set_probes(std::string(ViewBytes(probes)));
  for (size_t shard = 0; shard < input.shard_rows.size(); ++shard) {
    manifest.add_segments();
    builder.samples.add_segment_answers();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> queries, ChooseSampleQueries(options, input));
  builder.samples.mutable_query_values()->Add(queries.begin(), queries.end());
  builder.samples.set_answer_k(kAnswerK);
  builder.samples.set_tags_keep_selectors(options.tags_keep_selectors);
  if (options.rebuild_source) *builder.samples.mutable_rebuild_source() = *options.rebuild_source;
  // A rebuild has the fields of its source, and a sample may lack the tags of a field.
  if (!options.is_copy && input.ids.size() == total_row_count)
    LOCKSTEP_RETURN_IF_ERROR(CheckTagFieldSpelling(input, options.tag_fields));
  DeclareTagFields(options.tag_fields, options.derived_tag_fields, manifest, builder.samples);
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<float> sample_values,
      ReadVectors(input, options.metric, version::SelectSample(input.ids, kCheckedRowCount)));
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(index::ValidateCatalogNorms(options.metric, {sample_values, manifest.dimension()}),
                 input.files.vectors));
  LOCKSTEP_RETURN_IF_ERROR(SetVectorType(options.vector_type, sample_values, manifest));
  if (options.index_type == index::IndexType::kIvf) {
    if (builder.GetQueries().GetRowCount() < kMinCalibrationQueryCount) {
      return absl::InvalidArgumentError(fmt::format(
          "{} has {} rows; --index ivf needs at least {} sample queries, and should have 1000 or "
          "more",
          options.queries_file, builder.GetQueries().GetRowCount(), kMinCalibrationQueryCount));
    }
    manifest.mutable_recall()->set_target(options.target_recall);
    LOCKSTEP_RETURN_IF_ERROR(TrainVersionQuantizer(input, total_row_count, builder));
  }
  return builder;
}

absl::StatusOr<ManifestBuilder> LoadManifestBuilder(store::Store& store,
                                                    const internal::Manifest& manifest) {
  ManifestBuilder builder{.manifest = manifest};
  LOCKSTEP_ASSIGN_OR_RETURN(builder.samples, version::ReadSampleQueries(store, manifest));
  if (manifest.has_quantizer()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes,
                              store::ReadBlob(store, manifest.quantizer()));
    LOCKSTEP_ASSIGN_OR_RETURN(builder.quantizer, index::Quantizer::Parse(bytes));
  }
  return builder;
}

absl::StatusOr<ManifestBuilder> DeriveManifestBuilder(store::Store& store,
                                                      const VersionOptions& options,
                                                      const version::StoredManifest& base) {
  if (!options.space.empty() && options.space != base.manifest.space()) {
    return absl::InvalidArgumentError(fmt::format(
        "space \"{}\" differs from space \"{}\" of base \"{}\"; a new space needs a full build",
        options.space, base.manifest.space(), base.manifest.name()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ManifestBuilder builder, LoadManifestBuilder(store, base.manifest));
  builder.manifest.set_name(options.name);
  builder.base_merged_sizes = ListMergedSizes(builder.manifest);
  builder.manifest.set_base_name(base.manifest.name());
  builder.manifest.set_base_manifest_digest(base.blob.digest());
  SetLogPosition(options.log_position, builder);
  DeclareTagFields(options.tag_fields, options.derived_tag_fields, builder.manifest,
                   builder.samples);
  return builder;
}

absl::Status PutSharedBlobs(store::Store& store, ManifestBuilder& builder) {
  const std::string samples = builder.samples.SerializeAsString();
  if (ComputeDigest(samples) != builder.manifest.samples().digest()) {
    LOCKSTEP_ASSIGN_OR_RETURN(*builder.manifest.mutable_samples(), store::PutBlob(store, samples));
  }
  if (builder.quantizer != nullptr && !builder.manifest.has_quantizer()) {
    LOCKSTEP_ASSIGN_OR_RETURN(*builder.manifest.mutable_quantizer(),
                              store::PutBlob(store, builder.quantizer->Serialize()));
  }
  return absl::OkStatus();
}

absl::StatusOr<version::StoredManifest> PublishVersion(store::Store& store,
                                                       ManifestBuilder& builder) {
  LOCKSTEP_RETURN_IF_ERROR(PutSharedBlobs(store, builder));
  const std::vector<internal::BlobReference> blobs = version::ListBlobs(builder.manifest);
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(
      blobs.size(), [&](size_t index) { return CheckBlobExists(store, blobs[index]); }));
  LOCKSTEP_RETURN_IF_ERROR(AddMergedTagSizes(store, builder.base_merged_sizes,
                                             builder.quantizer.get(), builder.manifest));
  LOCKSTEP_RETURN_IF_ERROR(ConfirmDefaultTypes(store, builder.manifest));
  if (builder.manifest.build_id().empty())
    builder.manifest.set_build_id(ComputeBuildId(builder.manifest));
  return version::PublishManifest(store, builder.manifest);
}

}  // namespace lockstep::builder

#include "migration/version_converter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "builder/progress_bar.h"
#include "builder/rebuild.h"
#include "builder/stored_rows.h"
#include "builder/tag_fields.h"
#include "common/digest.h"
#include "common/parallel.h"
#include "index/ivf/format/ivf_index.h"
#include "manifest/byte_view.h"
#include "manifest/id_overrides.h"
#include "migration/legacy_shard.h"
#include "migration/legacy_store.h"
#include "net/json.h"
#include "store/migration_check.h"

namespace lockstep::migration {
namespace {

// Followed by the digest of an old manifest. The object has the reference of the new manifest.
constexpr std::string_view kConversionPrefix = "migrations/versions/";
constexpr uint64_t kMaxConversionRecordBytes = 1024;
// Encoding a shard takes this many times the size of its segment.
constexpr uint64_t kShardMemoryFactor = 8;

std::string GetConversionKey(const std::string& legacy_digest) {
  return fmt::format("{}{}", kConversionPrefix, legacy_digest);
}

// The result has no segments, calibration or quantizer.
absl::StatusOr<builder::ManifestBuilder> ConvertHeader(store::Store& store,
                                                       const legacy::Manifest& source) {
  builder::ManifestBuilder builder;
  internal::Manifest& manifest = builder.manifest;
  manifest.set_format_version(manifest::kFormatVersion);
  manifest.set_name(source.name());
  manifest.set_space(source.space());
  manifest.set_metric(source.metric());
  manifest.set_index_type(source.index_type());
  manifest.set_dimension(source.dimension());
  manifest.set_has_tags(source.has_tags());
  manifest.set_vector_type(source.vector_type());
  manifest.set_fallback_reason(source.fallback_reason());
  if (source.has_columns()) {
    *manifest.mutable_columns() = source.columns();
    // The legacy format lacks the field. PublishVersion clears it for an attribute with values.
    for (internal::AttributeSchema& attribute : *manifest.mutable_columns()->mutable_attributes())
      attribute.set_has_default_type(attribute.type() == "string");
  }
  if (source.has_recall()) *manifest.mutable_recall() = source.recall();
  for (int shard = 0; shard < source.segments_size(); ++shard) {
    manifest.add_segments();
    builder.samples.add_segment_answers();
  }
  LOCKSTEP_RETURN_IF_ERROR(manifest::ValidateManifestHeader(manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer bytes, ReadLegacyBlob(store, source.samples()));
  legacy::SampleSet samples;
  if (!samples.ParseFromString(std::string(bytes.GetStringView())))
    return absl::DataLossError(fmt::format("blob {} is no sample set", source.samples().digest()));
  *builder.samples.mutable_query_values() = samples.query_values();
  builder.samples.set_answer_k(samples.answer_k());
  builder.samples.set_tags_keep_selectors(samples.tags_keep_selectors());
  builder::DeclareTagFields(std::vector(samples.tag_fields().begin(), samples.tag_fields().end()),
                            {}, manifest, builder.samples);
  return builder;
}

// Keeps the ivf cell of each row, so that an outlier stays one.
absl::StatusOr<builder::EncodedSegment> MergeLayers(const builder::ManifestBuilder& builder,
                                                    uint32_t shard,
                                                    std::span<const ShardLayer> layers) {
  const size_t dimension = builder.manifest.dimension();
  builder::RowMetadata rows;
  for (const ShardLayer& layer : layers)
    builder::AppendRows(builder::SelectRows(*layer.content.segment, layer.live_rows), rows);
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer vectors,
                            PageBuffer::Allocate(rows.ids.size() * dimension * sizeof(float)));
  std::span<float> output = builder::ViewFloats(vectors);
  std::vector<uint32_t> known_cells;
  for (const ShardLayer& layer : layers) {
    const index::Segment& segment = *layer.content.segment;
    const std::vector<uint32_t> cells = index::ListKnownCells(segment, builder.quantizer.get());
    for (const uint32_t row : layer.live_rows) {
      segment.ReadVectors(row, output.first(dimension));
      output = output.subspan(dimension);
      if (builder.quantizer != nullptr)
        known_cells.push_back(cells.empty() ? index::kUnknownCell : cells[row]);
    }
  }
  return builder::EncodeSegment(builder, shard, rows, std::move(vectors), known_cells);
}

absl::Status ConvertShard(store::Store& store, const legacy::Shard& source, uint32_t shard,
                          builder::ManifestBuilder& builder) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ShardLayer> layers, ReadShardLayers(store, source));
  if (layers.size() == 1) return builder::PutSegment(store, layers[0].content, builder);
  LOCKSTEP_ASSIGN_OR_RETURN(const builder::EncodedSegment merged,
                            MergeLayers(builder, shard, layers));
  return builder::PutSegment(store, merged, builder);
}

// Rows keep their shards, unless those are shards of cells.
absl::StatusOr<builder::ManifestBuilder> RebuildContent(store::Store& store,
                                                        const legacy::Manifest& source,
                                                        const builder::ManifestBuilder& header,
                                                        uint64_t memory_limit_bytes) {
  LOCKSTEP_ASSIGN_OR_RETURN(builder::StoredRows rows, builder::StoredRows::Create(header.manifest));
  for (int shard = 0; shard < source.segments_size(); ++shard) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto layers, ReadShardLayers(store, source.segments(shard)));
    std::optional<uint32_t> new_shard;
    if (source.cell_shards().empty()) new_shard = shard;
    for (const ShardLayer& layer : layers)
      LOCKSTEP_RETURN_IF_ERROR(rows.AppendRows(*layer.content.segment, layer.live_rows, new_shard));
  }
  return builder::RebuildSegments(
      store, {.version = {.name = source.name()}, .memory_limit_bytes = memory_limit_bytes},
      header.manifest, header.samples, std::move(rows).TakeInput());
}

}  // namespace

absl::StatusOr<std::vector<std::string>> VersionConverter::ConvertNewVersions() {
  LOCKSTEP_ASSIGN_OR_RETURN(auto pending, ListLegacyVersions(store_));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto records, store_.ListObjects(std::string(kConversionPrefix)));
  for (const store::ObjectInfo& record : records)
    pending.erase(record.key.substr(kConversionPrefix.size()));
  std::vector<std::string> names;
  while (!pending.empty()) {
    // A version and those of its bases that are pending.
    std::vector<std::pair<std::string, legacy::Manifest>> chain;
    for (auto version = pending.begin(); version != pending.end();
         version = pending.find(chain.back().second.base_manifest_digest())) {
      LOCKSTEP_ASSIGN_OR_RETURN(legacy::Manifest source,
                                ReadLegacyManifest(store_, version->second));
      chain.emplace_back(version->first, std::move(source));
      pending.erase(version);
    }
    for (const auto& [digest, source] : std::views::reverse(chain)) {
      LOCKSTEP_RETURN_IF_ERROR(AddContext(
          ConvertVersion(digest, source).status(),
          fmt::format("cannot convert version \"{}\" (to omit it, move {}{}.json out of the store)",
                      source.name(), store::kLegacyVersionPrefix,
                      manifest::EscapeName(source.name()))));
      names.push_back(source.name());
    }
  }
  return names;
}

absl::StatusOr<manifest::StoredManifest> VersionConverter::GetConversion(
    const internal::BlobReference& legacy_blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto converted, FindConversion(legacy_blob.digest()));
  if (converted.has_value()) return *std::move(converted);
  LOCKSTEP_ASSIGN_OR_RETURN(const legacy::Manifest source, ReadLegacyManifest(store_, legacy_blob));
  return ConvertVersion(legacy_blob.digest(), source);
}

absl::StatusOr<std::optional<manifest::StoredManifest>> VersionConverter::FindConversion(
    const std::string& legacy_digest) {
  if (!IsDigest(legacy_digest)) return std::nullopt;
  const std::string key = GetConversionKey(legacy_digest);
  const auto bytes = store::ReadWholeObject(store_, key, kMaxConversionRecordBytes);
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(bytes.status());
  legacy::VersionEntry record;
  LOCKSTEP_RETURN_IF_ERROR(AddContext(ParseJson(*bytes, record), key));
  absl::StatusOr<manifest::StoredManifest> stored = manifest::ReadManifest(store_, record.name());
  if (absl::IsNotFound(stored.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(stored.status());
  if (stored->blob.digest() != record.manifest().digest()) return std::nullopt;
  return *std::move(stored);
}

absl::StatusOr<manifest::StoredManifest> VersionConverter::ConvertVersion(
    const std::string& legacy_digest, const legacy::Manifest& source) {
  spdlog::info("converting version \"{}\"", source.name());
  LOCKSTEP_ASSIGN_OR_RETURN(builder::ManifestBuilder builder, ConvertContent(source));
  internal::Manifest& manifest = builder.manifest;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto base, FindConversion(source.base_manifest_digest()));
  ExportPoint exported;
  if (const auto found = export_points_.find(legacy_digest); found != export_points_.end()) {
    exported = found->second;
  } else if (base.has_value() && source.has_upsert()) {
    exported = {base->manifest.log_cluster_id(), base->manifest.log_point()};
  }
  manifest.set_has_log_position(true);
  manifest.set_log_cluster_id(exported.log_cluster_id);
  if (exported.point.position() > 0) *manifest.mutable_log_point() = exported.point;
  for (internal::SegmentReference& segment : *manifest.mutable_segments())
    segment.set_log_position(exported.point.position());
  LOCKSTEP_RETURN_IF_ERROR(
      manifest::SetIdOverrides(store_, /*has_assigned_shards=*/true, manifest));
  if (base.has_value()) {
    manifest.set_base_name(base->manifest.name());
    manifest.set_base_manifest_digest(base->blob.digest());
    manifest.set_build_id(base->manifest.build_id());
    builder.base_merged_sizes = builder::ListMergedSizes(base->manifest);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(manifest::StoredManifest published,
                            builder::PublishVersion(store_, builder));
  legacy::VersionEntry record;
  record.set_name(source.name());
  *record.mutable_manifest() = published.blob;
  LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(GetConversionKey(legacy_digest), FormatJson(record),
                                            store::PutMode::kReplace));
  return published;
}

absl::StatusOr<builder::ManifestBuilder> VersionConverter::ConvertContent(
    const legacy::Manifest& source) {
  LOCKSTEP_ASSIGN_OR_RETURN(builder::ManifestBuilder builder, ConvertHeader(store_, source));
  if (source.has_quantizer()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer bytes, ReadLegacyBlob(store_, source.quantizer()));
    // The blob is intact, so a quantizer that does not parse has an older format.
    const auto quantizer = index::Quantizer::Parse(bytes.GetStringView());
    if (!quantizer.ok() || !source.cell_shards().empty()) {
      return RebuildContent(store_, source, builder, memory_limit_bytes_);
    }
    builder.quantizer = *quantizer;
    builder.manifest.set_calibration(source.calibration());
    LOCKSTEP_ASSIGN_OR_RETURN(*builder.manifest.mutable_quantizer(),
                              store::PutBlob(store_, bytes.GetStringView()));
  }
  LOCKSTEP_RETURN_IF_ERROR(ConvertShards(source, builder));
  LOCKSTEP_RETURN_IF_ERROR(builder::AddStoredTagFields(store_, builder.manifest));
  return builder;
}

absl::Status VersionConverter::ConvertShards(const legacy::Manifest& source,
                                             builder::ManifestBuilder& builder) {
  const std::span<const float> queries = builder.GetQueries().values;
  const std::string context =
      source.vector_type() +
      ComputeDigest(manifest::ViewBytes(queries.first(
          std::min<size_t>(queries.size(), builder::kAnsweredQueryCount * source.dimension()))));
  std::vector<std::pair<int, std::string>> new_shards;
  uint64_t largest_bytes = 1;
  for (int shard = 0; shard < source.segments_size(); ++shard) {
    std::string key = ComputeDigest(context + source.segments(shard).SerializeAsString());
    if (const auto found = converted_shards_.find(key); found != converted_shards_.end()) {
      *builder.manifest.mutable_segments(shard) = found->second.segment;
      *builder.samples.mutable_segment_answers(shard) = found->second.answers;
    } else {
      new_shards.emplace_back(shard, std::move(key));
      largest_bytes = std::max(largest_bytes, source.segments(shard).blob().size_bytes());
    }
  }
  builder::ProgressBar progress("converting segments", new_shards.size());
  const auto convert_shard = [&](size_t index) {
    const int shard = new_shards[index].first;
    const absl::Status status = ConvertShard(store_, source.segments(shard), shard, builder);
    progress.AddWork(1);
    return AddContext(status, fmt::format("shard {}", shard));
  };
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(new_shards.size(), convert_shard,
                                         memory_limit_bytes_ / kShardMemoryFactor / largest_bytes));
  for (const auto& [shard, key] : new_shards) {
    converted_shards_[key] = {builder.manifest.segments(shard),
                              builder.samples.segment_answers(shard)};
  }
  return absl::OkStatus();
}

}  // namespace lockstep::migration

#include "migration/version_converter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "builder/progress_bar.h"
#include "builder/rebuild.h"
#include "builder/stored_rows.h"
#include "builder/tags/tag_fields.h"
#include "builder/version_calibration.h"
#include "common/byte_view.h"
#include "common/digest.h"
#include "common/parallel.h"
#include "index/binary_format.h"
#include "index/segment/segment_builder.h"
#include "migration/legacy_shard.h"
#include "migration/legacy_store.h"
#include "migration/migration_check.h"
#include "migration/upsert_history.h"
#include "net/json/json.h"
#include "version/id_overrides.h"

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
  manifest.set_format_version(version::kFormatVersion);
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
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateManifestHeader(manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer bytes, ReadLegacyBlob(store, source.samples()));
  legacy::SampleQueries samples;
  if (!samples.ParseFromString(std::string(bytes.GetStringView())))
    return absl::DataLossError(fmt::format("blob {} is no sample set", source.samples().digest()));
  *builder.samples.mutable_query_values() = samples.query_values();
  builder.samples.set_answer_k(samples.answer_k());
  builder.samples.set_tags_keep_selectors(samples.tags_keep_selectors());
  builder::DeclareTagFields(std::vector(samples.tag_fields().begin(), samples.tag_fields().end()),
                            {}, manifest, builder.samples);
  return builder;
}

// Returns the outlier cell of a quantizer of format 3, and kUnknownCell for an earlier one.
absl::StatusOr<uint32_t> ReadOutlierCell(store::Store& store, const legacy::Manifest& source) {
  struct Header {
    uint64_t checksum;
    uint32_t format_version;
    uint32_t metric;
    uint32_t dimension;
    uint32_t cell_count;
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer blob, ReadLegacyBlob(store, source.quantizer()));
  std::string_view bytes = blob.GetStringView();
  Header header = {};
  if (!index::ReadValue(bytes, header) || header.format_version != 3) return index::kUnknownCell;
  return header.cell_count;
}

// With a quantizer, the rows of `old_outlier_cell` stay outliers: the old release measured that
// searches miss them in other cells.
absl::StatusOr<builder::EncodedSegment> MergeLayers(const builder::ManifestBuilder& builder,
                                                    uint32_t shard,
                                                    std::span<const ShardLayer> layers,
                                                    uint32_t old_outlier_cell) {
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
    const uint32_t* const outliers =
        segment.HasLists() ? segment.GetLists().FindOffsets(old_outlier_cell) : nullptr;
    for (const uint32_t row : layer.live_rows) {
      segment.ReadVectors(row, output.first(dimension));
      output = output.subspan(dimension);
      if (builder.quantizer == nullptr) continue;
      known_cells.push_back(outliers != nullptr && row >= outliers[0]
                                ? builder.quantizer->GetModel().GetOutlierCell()
                                : index::kUnknownCell);
    }
  }
  return builder::EncodeSegment(builder, shard, rows, std::move(vectors), known_cells);
}

absl::Status ConvertShard(store::Store& store, const legacy::Shard& source, uint32_t shard,
                          uint32_t old_outlier_cell, builder::ManifestBuilder& builder) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ShardLayer> layers, ReadShardLayers(store, source));
  if (layers.size() == 1 && builder.quantizer == nullptr)
    return builder::PutSegment(store, layers[0].content, builder);
  LOCKSTEP_ASSIGN_OR_RETURN(const builder::EncodedSegment merged,
                            MergeLayers(builder, shard, layers, old_outlier_cell));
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

// Returns, by shard, the digest of all that its conversion for `builder` depends on.
std::vector<std::string> ListShardKeys(const legacy::Manifest& source,
                                       const builder::ManifestBuilder& builder) {
  const std::span<const float> queries = builder.GetQueries().values;
  const std::string context =
      source.vector_type() + builder.manifest.quantizer().digest() +
      ComputeDigest(ViewBytes(queries.first(
          std::min<size_t>(queries.size(), builder::kAnsweredQueryCount * source.dimension()))));
  std::vector<std::string> keys;
  for (const legacy::Shard& shard : source.segments())
    keys.push_back(ComputeDigest(context + shard.SerializeAsString()));
  return keys;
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
                      source.name(), kLegacyVersionPrefix, version::EscapeName(source.name()))));
      names.push_back(source.name());
    }
  }
  return names;
}

absl::StatusOr<version::StoredManifest> VersionConverter::GetConversion(
    const internal::BlobReference& legacy_blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto converted, FindConversion(legacy_blob.digest()));
  if (converted.has_value()) return *std::move(converted);
  LOCKSTEP_ASSIGN_OR_RETURN(const legacy::Manifest source, ReadLegacyManifest(store_, legacy_blob));
  return ConvertVersion(legacy_blob.digest(), source);
}

absl::StatusOr<std::optional<version::StoredManifest>> VersionConverter::FindConversion(
    const std::string& legacy_digest) {
  if (!IsDigest(legacy_digest)) return std::nullopt;
  const std::string key = GetConversionKey(legacy_digest);
  const auto bytes = store::ReadWholeObject(store_, key, kMaxConversionRecordBytes);
  if (absl::IsNotFound(bytes.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(bytes.status());
  legacy::VersionEntry record;
  LOCKSTEP_RETURN_IF_ERROR(AddContext(ParseJson(*bytes, record), key));
  absl::StatusOr<version::StoredManifest> stored = version::ReadManifest(store_, record.name());
  if (absl::IsNotFound(stored.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(stored.status());
  if (stored->blob.digest() != record.manifest().digest()) return std::nullopt;
  return *std::move(stored);
}

absl::StatusOr<version::StoredManifest> VersionConverter::ConvertVersion(
    const std::string& legacy_digest, const legacy::Manifest& source) {
  spdlog::info("converting version \"{}\"", source.name());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto base, FindConversion(source.base_manifest_digest()));
  LOCKSTEP_ASSIGN_OR_RETURN(builder::ManifestBuilder builder,
                            ConvertContent(source, base.has_value() ? &base->manifest : nullptr));
  internal::Manifest& manifest = builder.manifest;
  const std::vector<std::string> keys = ListShardKeys(source, builder);
  for (int shard = 0; shard < source.segments_size(); ++shard) {
    converted_shards_[keys[shard]] = {manifest.segments(shard),
                                      builder.samples.segment_answers(shard)};
  }
  if (table_.has_active() && !export_points_.contains(legacy_digest)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_newer, IsNewerThanUpserts(store_, table_, source));
    if (is_newer)
      export_points_[legacy_digest] = export_points_.at(table_.active().manifest().digest());
  }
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
  LOCKSTEP_RETURN_IF_ERROR(version::SetIdOverrides(store_, /*has_assigned_shards=*/true, manifest));
  if (base.has_value()) {
    manifest.set_base_name(base->manifest.name());
    manifest.set_base_manifest_digest(base->blob.digest());
    manifest.set_build_id(base->manifest.build_id());
    builder.base_merged_sizes = builder::ListMergedSizes(base->manifest);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(version::StoredManifest published,
                            builder::PublishVersion(store_, builder));
  legacy::VersionEntry record;
  record.set_name(source.name());
  *record.mutable_manifest() = published.blob;
  LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(GetConversionKey(legacy_digest), FormatJson(record),
                                            store::PutMode::kReplace));
  return published;
}

absl::StatusOr<builder::ManifestBuilder> VersionConverter::ConvertContent(
    const legacy::Manifest& source, const internal::Manifest* base) {
  LOCKSTEP_ASSIGN_OR_RETURN(const builder::ManifestBuilder header, ConvertHeader(store_, source));
  const auto rebuild = [&] { return RebuildContent(store_, source, header, memory_limit_bytes_); };
  builder::ManifestBuilder builder = header;
  uint32_t old_outlier_cell = index::kUnknownCell;
  if (source.has_quantizer()) {
    if (base == nullptr || !source.cell_shards().empty()) return rebuild();
    LOCKSTEP_ASSIGN_OR_RETURN(old_outlier_cell, ReadOutlierCell(store_, source));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto converted_base,
                              builder::LoadManifestBuilder(store_, *base));
    builder.quantizer = converted_base.quantizer;
    *builder.manifest.mutable_quantizer() = base->quantizer();
    builder.manifest.set_calibration(base->calibration());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> new_shards,
                            ConvertShards(source, old_outlier_cell, builder));
  if (source.has_quantizer()) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const index::Calibration calibration,
        builder::CalibrateVersion(store_, new_shards, memory_limit_bytes_, builder));
    if (!calibration.meets_gates) return rebuild();
  }
  LOCKSTEP_RETURN_IF_ERROR(builder::AddStoredTagFields(store_, builder.manifest));
  return builder;
}

absl::StatusOr<std::vector<uint32_t>> VersionConverter::ConvertShards(
    const legacy::Manifest& source, uint32_t old_outlier_cell, builder::ManifestBuilder& builder) {
  const std::vector<std::string> keys = ListShardKeys(source, builder);
  std::vector<uint32_t> new_shards;
  uint64_t largest_bytes = 1;
  for (int shard = 0; shard < source.segments_size(); ++shard) {
    if (const auto found = converted_shards_.find(keys[shard]); found != converted_shards_.end()) {
      *builder.manifest.mutable_segments(shard) = found->second.segment;
      *builder.samples.mutable_segment_answers(shard) = found->second.answers;
    } else {
      new_shards.push_back(shard);
      largest_bytes = std::max(largest_bytes, source.segments(shard).blob().size_bytes());
    }
  }
  builder::ProgressBar progress("converting segments", new_shards.size());
  const auto convert_shard = [&](size_t index) {
    const uint32_t shard = new_shards[index];
    const absl::Status status = ConvertShard(store_, source.segments(static_cast<int>(shard)),
                                             shard, old_outlier_cell, builder);
    progress.AddWork(1);
    return AddContext(status, fmt::format("shard {}", shard));
  };
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(new_shards.size(), convert_shard,
                                         memory_limit_bytes_ / kShardMemoryFactor / largest_bytes));
  return new_shards;
}

}  // namespace lockstep::migration

#include "builder/version_calibration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

#include "builder/input/vector_file.h"
#include "index/kernels/score.h"
#include "version/id_hash.h"

namespace lockstep::builder {

absl::StatusOr<std::vector<float>> ReadQueryFile(const std::string& path, size_t max_count,
                                                 const index::Schema& schema) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto file, OpenVectorFile(path));
  if (file->GetDimension() != schema.dimension) {
    return absl::InvalidArgumentError(
        fmt::format("{} has dimension {}, but the items have dimension {}", path,
                    file->GetDimension(), schema.dimension));
  }
  const uint64_t row_count = file->GetRowCount();
  if (row_count == 0) return absl::InvalidArgumentError(path + " has no rows");
  // One row of each of `count` equal ranges.
  const size_t count = std::min<uint64_t>(max_count, row_count);
  std::vector<uint64_t> rows(count);
  for (size_t i = 0; i < count; ++i) {
    const uint64_t first = i * row_count / count;
    rows[i] = first + version::HashId(i) % ((i + 1) * row_count / count - first);
  }
  std::ranges::sort(rows, {}, version::GetSamplingHash);
  std::vector<float> values(count * schema.dimension);
  for (size_t i = 0; i < count; ++i) {
    const auto vector = std::span(values).subspan(i * schema.dimension, schema.dimension);
    LOCKSTEP_RETURN_IF_ERROR(file->ReadRows(rows[i], vector));
    LOCKSTEP_RETURN_IF_ERROR(AddContext(index::ValidateVector(schema.metric, vector),
                                        fmt::format("{}: row {}", path, rows[i])));
  }
  return values;
}

absl::Status ReplaceSampleQueries(const std::string& path, ManifestBuilder& builder) {
  const index::Schema schema = version::GetSchema(builder.manifest);
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<float> values,
      ReadQueryFile(path, index::kMaxCalibrationQueryCount - kAnsweredQueryCount, schema));
  // A few queries add to the base's, because they cannot establish the recall by themselves.
  const size_t count = values.size() / schema.dimension;
  const size_t kept_count = count >= kMinCalibrationQueryCount
                                ? kAnsweredQueryCount
                                : index::kMaxCalibrationQueryCount - count;
  auto& query_values = *builder.samples.mutable_query_values();
  query_values.Truncate(static_cast<int>(std::min(kept_count, builder.GetQueries().GetRowCount()) *
                                         schema.dimension));
  query_values.Add(values.begin(), values.end());
  return absl::OkStatus();
}

absl::StatusOr<index::StreamedCatalog> OpenStreamedCatalog(store::Store& store,
                                                           const internal::Manifest& manifest,
                                                           std::span<const uint32_t> first_shards,
                                                           uint64_t memory_limit_bytes) {
  std::vector<index::StreamedCatalog::SegmentSource> sources;
  for (const bool is_first : {true, false}) {
    for (uint32_t shard = 0; shard < static_cast<uint32_t>(manifest.segments_size()); ++shard) {
      const internal::SegmentReference& segment = manifest.segments(shard);
      if (segment.row_count() == 0 || std::ranges::binary_search(first_shards, shard) != is_first)
        continue;
      sources.push_back(
          {std::bind_front(store::ReadBlobRange, std::ref(store), segment.blob().digest()),
           segment.blob().size_bytes()});
    }
  }
  return index::StreamedCatalog::Open(sources, memory_limit_bytes);
}

absl::StatusOr<index::Calibration> CalibrateVersion(store::Store& store,
                                                    std::span<const uint32_t> new_shards,
                                                    uint64_t memory_limit_bytes,
                                                    ManifestBuilder& builder) {
  internal::Manifest& manifest = builder.manifest;
  LOCKSTEP_ASSIGN_OR_RETURN(index::StreamedCatalog catalog,
                            OpenStreamedCatalog(store, manifest, new_shards, memory_limit_bytes));
  spdlog::info("calibrating on {} items{}", catalog.CountRows(),
               catalog.HasAllVectors() ? "" : ", whose vectors are streamed from the store");
  const size_t item_segment_count = std::ranges::count_if(
      new_shards, [&](uint32_t shard) { return manifest.segments(shard).row_count() > 0; });
  internal::MeasuredRecall& recall = *manifest.mutable_recall();
  LOCKSTEP_ASSIGN_OR_RETURN(
      index::Calibration calibration,
      index::CalibrateIndex(catalog, {.quantizer = builder.quantizer.get(),
                                      .item_segment_count = item_segment_count,
                                      .queries = builder.GetQueries(),
                                      .target_recall = recall.target(),
                                      .base_calibration = manifest.calibration()}));
  manifest.set_calibration(calibration.bytes);
  recall.set_k(calibration.recall.k);
  recall.set_query_count(calibration.recall.query_count);
  recall.set_mean(calibration.recall.mean);
  recall.set_first_percentile(calibration.recall.first_percentile);
  recall.set_worst_shard(calibration.recall.worst_shard);
  spdlog::info(
      "at mean recall {:.3f} (target {}; by item id {:.3f}), a query scans {:.3g}% of the items",
      recall.mean(), recall.target(), calibration.recall.item_mean,
      100 * calibration.scanned_fraction);
  return calibration;
}

}  // namespace lockstep::builder

#include "builder/version_calibration.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "builder/input/vector_file.h"
#include "common/parallel.h"
#include "index/kernels/score.h"
#include "version/id_hash.h"
#include "version/stored_shard.h"

namespace lockstep::builder {
namespace {

constexpr uint64_t kMaxCalibrationBytes = uint64_t{3} << 30;
// Building one shard takes this many times its size, whatever the memory limit.
constexpr uint64_t kMinCalibrationShardCount = 3;

// Returns those of the ascending `shards` that fit in `remaining_bytes`, evenly spaced, and
// subtracts their size. The first is returned even if it does not fit, if `needs_one`.
std::vector<uint32_t> SelectShards(const internal::Manifest& manifest,
                                   std::span<const uint32_t> shards, bool needs_one,
                                   uint64_t& remaining_bytes) {
  const auto get_size = [&](uint32_t shard) {
    return manifest.segments(shard).blob().size_bytes();
  };
  uint64_t total_bytes = 0;
  for (const uint32_t shard : shards) total_bytes += get_size(shard);
  const uint64_t stride = total_bytes / std::max<uint64_t>(remaining_bytes, 1) + 1;
  std::vector<uint32_t> selected;
  for (size_t i = 0; i < shards.size(); i += stride) {
    if (get_size(shards[i]) > remaining_bytes && !(needs_one && selected.empty())) continue;
    remaining_bytes -= std::min(remaining_bytes, get_size(shards[i]));
    selected.push_back(shards[i]);
  }
  return selected;
}

absl::Status LoadShards(store::Store& store, const ManifestBuilder& builder,
                        std::span<const uint32_t> new_shards, std::span<const uint32_t> kept_shards,
                        uint64_t remaining_bytes, CalibrationSegments& loaded) {
  const internal::Manifest& manifest = builder.manifest;
  std::vector<uint32_t> shards = SelectShards(manifest, new_shards, true, remaining_bytes);
  loaded.item_segment_count = shards.size();
  std::ranges::copy(SelectShards(manifest, kept_shards, shards.empty(), remaining_bytes),
                    std::back_inserter(shards));
  spdlog::info("calibrating on {} of {} shards", shards.size(), manifest.segments_size());
  loaded.stored_shards = std::vector<std::optional<version::StoredShard>>(shards.size());
  loaded.segments.resize(shards.size());
  return RunInParallel(shards.size(), [&](size_t i) -> absl::Status {
    version::StoredShard& stored =
        loaded.stored_shards[i].emplace(store, manifest.segments(shards[i]));
    LOCKSTEP_ASSIGN_OR_RETURN(loaded.segments[i], stored.LoadSegment());
    return absl::OkStatus();
  });
}

}  // namespace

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

absl::StatusOr<CalibrationSegments> LoadCalibrationSegments(store::Store& store,
                                                            const ManifestBuilder& builder,
                                                            std::span<const uint32_t> new_shards,
                                                            uint64_t memory_limit_bytes) {
  const internal::Manifest& manifest = builder.manifest;
  std::vector<uint32_t> filled_shards;
  std::vector<uint32_t> kept_shards;
  uint64_t largest_shard_bytes = 0;
  for (uint32_t shard = 0; shard < static_cast<uint32_t>(manifest.segments_size()); ++shard) {
    if (manifest.segments(shard).row_count() == 0) continue;
    largest_shard_bytes =
        std::max(largest_shard_bytes, manifest.segments(shard).blob().size_bytes());
    (std::ranges::binary_search(new_shards, shard) ? filled_shards : kept_shards).push_back(shard);
  }
  const uint64_t max_bytes =
      std::min(kMaxCalibrationBytes,
               std::max(memory_limit_bytes / 2, kMinCalibrationShardCount * largest_shard_bytes));
  CalibrationSegments loaded;
  LOCKSTEP_RETURN_IF_ERROR(
      LoadShards(store, builder, filled_shards, kept_shards, max_bytes, loaded));
  uint64_t row_count = 0;
  uint64_t searched_row_count = 0;
  for (const internal::SegmentReference& segment : manifest.segments())
    row_count += segment.row_count();
  for (const index::Segment* segment : loaded.segments)
    searched_row_count += segment->GetRowCount();
  loaded.row_fraction =
      static_cast<double>(searched_row_count + 1) / static_cast<double>(row_count + 1);
  return loaded;
}

absl::StatusOr<index::Calibration> CalibrateVersion(store::Store& store,
                                                    std::span<const uint32_t> new_shards,
                                                    uint64_t memory_limit_bytes,
                                                    ManifestBuilder& builder) {
  internal::Manifest& manifest = builder.manifest;
  LOCKSTEP_ASSIGN_OR_RETURN(
      const CalibrationSegments loaded,
      LoadCalibrationSegments(store, builder, new_shards, memory_limit_bytes));
  internal::MeasuredRecall& recall = *manifest.mutable_recall();
  LOCKSTEP_ASSIGN_OR_RETURN(index::Calibration calibration,
                            index::CalibrateIndex({.quantizer = builder.quantizer.get(),
                                                   .segments = loaded.segments,
                                                   .item_segment_count = loaded.item_segment_count,
                                                   .row_fraction = loaded.row_fraction,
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

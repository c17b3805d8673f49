#include "builder/segment/outlier_ids.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <string_view>

#include "builder/input/shard_list.h"
#include "builder/version_calibration.h"
#include "common/parallel.h"
#include "index/ivf/calibration/outlier_detection.h"
#include "index/ivf/format/ivf_index.h"
#include "index/kernels/float16.h"
#include "version/stored_shard.h"

namespace lockstep::builder {
namespace {

// A refresh replaces a vector if it changes a larger fraction of VectorSketch::order_bits (0.5 for
// unrelated vectors), or the squared norm by a larger factor.
constexpr double kMaxChangedBitFraction = 0.2;
constexpr float kMaxSquaredNormRatio = 2;
// The calibration of a refresh samples enough changed rows if they exceed this fraction of its
// rows.
constexpr double kMinCalibratedRowFraction = 0.05;
// More measured outliers than this fraction of the catalog are worth a search of it.
constexpr double kMaxUnconfirmedRowFraction = 0.001;

// The model's k-th scores can be too low, and ordinary rows below the true ones then count as
// missed hits. A result that would slow every search is therefore replaced by one with measured
// scores.
absl::StatusOr<std::vector<uint32_t>> DetectOutlierRows(store::Store& store,
                                                        const ManifestBuilder& builder,
                                                        uint64_t memory_limit_bytes,
                                                        index::OutlierDetectionInput input) {
  LOCKSTEP_ASSIGN_OR_RETURN(index::DetectedOutliers outliers, index::DetectOutliers(input));
  if (static_cast<double>(outliers.rows.size() - outliers.assigned_count) <=
      kMaxUnconfirmedRowFraction * builder.quantizer->GetModel().row_count) {
    return std::move(outliers.rows);
  }
  const auto detect_with_catalog = [&]() -> absl::StatusOr<index::DetectedOutliers> {
    LOCKSTEP_ASSIGN_OR_RETURN(index::StreamedCatalog catalog,
                              OpenStreamedCatalog(store, builder.manifest, {}, memory_limit_bytes));
    input.catalog = &catalog;
    return index::DetectOutliers(input);
  };
  absl::StatusOr<index::DetectedOutliers> confirmed = detect_with_catalog();
  // A refresh can replace a shard whose blob is lost or damaged.
  if (absl::IsDataLoss(confirmed.status())) return std::move(outliers.rows);
  LOCKSTEP_RETURN_IF_ERROR(confirmed.status());
  return std::move(confirmed->rows);
}

// Checks the ascending `input_rows` of `input` as one set of rows.
absl::StatusOr<std::vector<uint64_t>> DetectOutlierIds(store::Store& store,
                                                       const ManifestBuilder& builder,
                                                       uint64_t memory_limit_bytes,
                                                       const BuildInput& input,
                                                       std::span<const uint32_t> input_rows) {
  const index::Schema& schema = builder.quantizer->GetSchema();
  const auto read_vectors =
      [&](std::span<const uint32_t> rows) -> absl::StatusOr<std::vector<float>> {
    std::vector<uint32_t> file_rows(rows.size());
    std::ranges::transform(rows, file_rows.begin(), [&](uint32_t row) { return input_rows[row]; });
    return ReadVectors(input, schema.metric, file_rows);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> outlier_rows,
                            DetectOutlierRows(store, builder, memory_limit_bytes,
                                              {.quantizer = builder.quantizer.get(),
                                               .calibration = builder.manifest.calibration(),
                                               .target_recall = builder.manifest.recall().target(),
                                               .sample_queries = builder.GetQueries(),
                                               .row_count = input_rows.size(),
                                               .read_vectors = read_vectors}));
  if (!outlier_rows.empty()) {
    spdlog::info("the quantizer does not describe {} changed rows, so every search scans them",
                 outlier_rows.size());
  }
  std::vector<uint64_t> ids(outlier_rows.size());
  std::ranges::transform(outlier_rows, ids.begin(),
                         [&](uint32_t row) { return input.ids[input_rows[row]]; });
  std::ranges::sort(ids);
  return ids;
}

// Lets one pass over the input serve the comparisons with all stored shards.
struct VectorSketch {
  // Bit i is set if coordinate i is greater than the next one.
  uint32_t order_bits = 0;
  float squared_norm = 0;
  // Of the values rounded to float16, so that the storage type does not change it.
  uint32_t hash = 0;
};

size_t CountOrderBits(size_t dimension) { return std::min<size_t>(dimension - 1, 32); }

VectorSketch SketchVector(std::span<const float> vector) {
  VectorSketch sketch;
  for (size_t i = 0; i < CountOrderBits(vector.size()); ++i) {
    if (vector[i] > vector[i + 1]) sketch.order_bits |= 1U << i;
  }
  for (const float value : vector) sketch.squared_norm += value * value;
  std::vector<float> rounded(vector.begin(), vector.end());
  index::RoundToFloat16(rounded);
  sketch.hash = static_cast<uint32_t>(std::hash<std::string_view>()(
      {reinterpret_cast<const char*>(rounded.data()), vector.size_bytes()}));
  return sketch;
}

absl::StatusOr<std::vector<VectorSketch>> SketchInput(const BuildInput& input) {
  constexpr size_t kChunkRowCount = 1024;
  const uint32_t dimension = input.vectors->GetDimension();
  std::vector<VectorSketch> sketches(input.ids.size());
  const auto sketch_chunk = [&](size_t chunk) -> absl::Status {
    const size_t first_row = chunk * kChunkRowCount;
    std::vector<float> values(std::min(kChunkRowCount, sketches.size() - first_row) * dimension);
    LOCKSTEP_RETURN_IF_ERROR(input.vectors->ReadRows(first_row, values));
    const index::MatrixView vectors = {values, dimension};
    for (size_t i = 0; i < vectors.GetRowCount(); ++i)
      sketches[first_row + i] = SketchVector(vectors.GetRow(i));
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      RunInParallel((sketches.size() + kChunkRowCount - 1) / kChunkRowCount, sketch_chunk));
  return sketches;
}

bool IsVectorReplaced(const index::Schema& schema, const VectorSketch& old_sketch,
                      const VectorSketch& new_sketch) {
  const auto [low_norm, high_norm] = std::minmax(old_sketch.squared_norm, new_sketch.squared_norm);
  return (schema.metric != index::Metric::kCosine && high_norm > kMaxSquaredNormRatio * low_norm) ||
         std::popcount(old_sketch.order_bits ^ new_sketch.order_bits) >
             kMaxChangedBitFraction * static_cast<double>(CountOrderBits(schema.dimension));
}

struct ShardComparison {
  // The ascending input rows whose ids the stored shard has.
  std::vector<uint32_t> common_rows;
  // The input rows whose vectors differ from the stored ones, and those that differ much.
  std::vector<uint32_t> changed_rows;
  std::vector<uint32_t> replaced_rows;
  std::vector<uint64_t> stored_outlier_ids;
};

// Requires `comparison.common_rows`, and sets its other members.
absl::Status CompareStoredShard(store::Store& store, const ManifestBuilder& builder,
                                std::span<const VectorSketch> sketches, const BuildInput& input,
                                uint32_t shard, ShardComparison& comparison) {
  version::StoredShard stored(store, builder.manifest.segments(shard));
  const absl::StatusOr<const index::Segment*> loaded = stored.LoadSegment();
  // A refresh can replace a shard whose blob is lost or damaged.
  if (absl::IsNotFound(loaded.status()) || absl::IsDataLoss(loaded.status()))
    return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(loaded.status());
  const index::Segment& segment = **loaded;
  const auto cells = index::ListKnownCells(segment, builder.quantizer.get());
  for (size_t row = 0; row < cells.size(); ++row) {
    if (cells[row] == builder.quantizer->GetModel().GetOutlierCell())
      comparison.stored_outlier_ids.push_back(segment.GetIds()[row]);
  }
  for (const uint32_t row : comparison.common_rows) {
    const std::optional<size_t> stored_row = segment.FindRow(input.ids[row]);
    if (!stored_row) continue;
    const VectorSketch old_sketch = SketchVector(segment.GetVector(*stored_row));
    const bool is_replaced = IsVectorReplaced(segment.GetSchema(), old_sketch, sketches[row]);
    if (is_replaced) comparison.replaced_rows.push_back(row);
    if (is_replaced || old_sketch.hash != sketches[row].hash)
      comparison.changed_rows.push_back(row);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<uint64_t>> FindRefreshOutlierIds(
    store::Store& store, const ManifestBuilder& builder, const BuildInput& input,
    const version::RowLocations& base_locations, std::span<const uint32_t> shards,
    uint64_t memory_limit_bytes) {
  std::vector<uint64_t> ids;
  if (builder.quantizer == nullptr) return ids;
  std::vector<uint32_t> new_rows;
  std::vector<ShardComparison> comparisons(builder.manifest.segments_size());
  for (uint32_t row = 0; row < base_locations.size(); ++row) {
    if (const auto& location = base_locations[row]) {
      comparisons[location->shard].common_rows.push_back(row);
    } else {
      new_rows.push_back(row);
    }
  }
  if (!new_rows.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        ids, DetectOutlierIds(store, builder, memory_limit_bytes, input, new_rows));
  }
  if (new_rows.size() == input.ids.size()) return ids;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<VectorSketch> sketches, SketchInput(input));
  uint64_t largest_bytes = 1;
  for (const uint32_t shard : shards)
    largest_bytes = std::max(largest_bytes, builder.manifest.segments(shard).blob().size_bytes());
  const auto read_shard = [&](size_t index) {
    return CompareStoredShard(store, builder, sketches, input, shards[index],
                              comparisons[shards[index]]);
  };
  LOCKSTEP_RETURN_IF_ERROR(
      RunInParallel(shards.size(), read_shard, memory_limit_bytes / 2 / largest_bytes));
  std::vector<uint32_t> changed_rows;
  std::vector<uint32_t> replaced_rows;
  for (const ShardComparison& comparison : comparisons) {
    std::ranges::copy(comparison.stored_outlier_ids, std::back_inserter(ids));
    std::ranges::copy(comparison.changed_rows, std::back_inserter(changed_rows));
    std::ranges::copy(comparison.replaced_rows, std::back_inserter(replaced_rows));
  }
  const auto is_calibrated = [&](const std::vector<uint32_t>& rows) {
    return static_cast<double>(rows.size()) >
           kMinCalibratedRowFraction * static_cast<double>(input.ids.size());
  };
  // Small changes dilute the misses of the replaced rows, so those are also measured on their own.
  if (changed_rows.size() == replaced_rows.size()) changed_rows.clear();
  for (std::vector<uint32_t>* rows : {&changed_rows, &replaced_rows}) {
    if (rows->empty() || is_calibrated(*rows)) continue;
    std::ranges::sort(*rows);
    LOCKSTEP_ASSIGN_OR_RETURN(const auto outlier_ids,
                              DetectOutlierIds(store, builder, memory_limit_bytes, input, *rows));
    std::ranges::copy(outlier_ids, std::back_inserter(ids));
  }
  std::ranges::sort(ids);
  return ids;
}

void MarkOutliers(const index::Quantizer* quantizer, std::span<const uint64_t> ids,
                  std::span<const uint64_t> outlier_ids, std::vector<uint32_t>& known_cells) {
  for (size_t row = 0; row < ids.size(); ++row) {
    if (!std::ranges::binary_search(outlier_ids, ids[row])) continue;
    known_cells.resize(ids.size(), index::kUnknownCell);
    known_cells[row] = quantizer->GetModel().GetOutlierCell();
  }
}

}  // namespace lockstep::builder

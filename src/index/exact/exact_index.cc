#include "index/exact/exact_index.h"

#include <algorithm>
#include <utility>

#include "index/exact/scan_kernel.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

static_assert(sizeof(TileBounds) == 32);

// Above any norm of a valid vector's difference from a median of valid vectors.
constexpr double kMaxCenteredNorm = 4 * kMaxNorm;

size_t CountTiles(size_t row_count) { return (row_count + kTileRowCount - 1) / kTileRowCount; }
size_t GetTileSizeBytes(size_t dimension) { return GetGroupCount(dimension) * kGroupSizeBytes; }

// False for NaN.
bool IsBetween(double value, double minimum, double maximum) {
  return value >= minimum && value <= maximum;
}

// Rows of similar norm share a tile, which keeps its bounds tight and confines an outlier's effect.
// The norms that tend to score highest come first, so that thresholds rise early.
std::vector<uint32_t> SortRowsByNorm(const SegmentInput& input,
                                     std::span<const uint32_t> rows_by_id,
                                     std::span<const double> center) {
  const Metric metric = input.schema.metric;
  std::vector<double> keys(rows_by_id.size());
  for (size_t row = 0; row < keys.size(); ++row) {
    const double norm = ComputeCenteredNorm(metric, input.vectors.GetRow(row), center);
    keys[row] = metric == Metric::kDot ? -norm : norm;
  }
  std::vector<uint32_t> rows(rows_by_id.begin(), rows_by_id.end());
  std::ranges::sort(rows, {}, [&](uint32_t row) { return std::pair(keys[row], input.ids[row]); });
  return rows;
}

}  // namespace

EncodedIndex EncodeExactIndex(const SegmentInput& input, std::span<const uint32_t> rows_by_id) {
  const std::vector<double> center = ComputeCenter(input.schema, input.vectors, rows_by_id);
  EncodedIndex index = {.input_rows = SortRowsByNorm(input, rows_by_id, center)};
  const size_t tile_size_bytes = GetTileSizeBytes(input.schema.dimension);
  std::vector<TileBounds> tile_bounds(CountTiles(rows_by_id.size()));
  std::vector<uint8_t> codes(tile_bounds.size() * tile_size_bytes, kCodeBias);
  for (size_t tile = 0; tile < tile_bounds.size(); ++tile) {
    const auto rows = std::span(index.input_rows).subspan(tile * kTileRowCount);
    tile_bounds[tile] = QuantizeTile(
        input.schema.metric, input.vectors, rows.first(std::min(rows.size(), kTileRowCount)),
        center, std::span(codes).subspan(tile * tile_size_bytes, tile_size_bytes));
  }
  index.sections.push_back(MakeSection(SectionKind::kExactCenter, center));
  index.sections.push_back(MakeSection(SectionKind::kExactTileBounds, tile_bounds));
  index.sections.push_back(MakeSection(SectionKind::kExactCodes, codes));
  return index;
}

absl::StatusOr<std::unique_ptr<ExactIndex>> ExactIndex::Open(const SegmentFile& file) {
  const size_t dimension = file.GetProperties().schema.dimension;
  const size_t tile_count = CountTiles(file.GetProperties().row_count);
  auto index = std::make_unique<ExactIndex>();
  index->tile_size_bytes_ = GetTileSizeBytes(dimension);
  LOCKSTEP_ASSIGN_OR_RETURN(index->center_,
                            file.GetArray<double>(SectionKind::kExactCenter, dimension));
  LOCKSTEP_ASSIGN_OR_RETURN(index->tile_bounds_,
                            file.GetArray<TileBounds>(SectionKind::kExactTileBounds, tile_count));
  LOCKSTEP_ASSIGN_OR_RETURN(
      index->codes_,
      file.GetArray<uint8_t>(SectionKind::kExactCodes, tile_count * index->tile_size_bytes_));
  LOCKSTEP_RETURN_IF_ERROR(index->ValidateBounds());
  return index;
}

// Within these ranges, no bound on a score is NaN.
absl::Status ExactIndex::ValidateBounds() const {
  for (const double value : center_) {
    if (!IsBetween(value, -kMaxCenteredNorm, kMaxCenteredNorm)) {
      return MakeDataLoss("the segment's center has the value {}, which is out of range", value);
    }
  }
  for (size_t tile = 0; tile < tile_bounds_.size(); ++tile) {
    const TileBounds& bounds = tile_bounds_[tile];
    if (!IsBetween(bounds.scale, kMinScale, kMaxCenteredNorm) ||
        !IsBetween(bounds.max_residual_norm, 0, kMaxCenteredNorm) ||
        !IsBetween(bounds.max_norm, 0, kMaxCenteredNorm) ||
        !IsBetween(bounds.min_norm, 0, bounds.max_norm)) {
      return MakeDataLoss("the bounds of tile {} are out of range", tile);
    }
  }
  return absl::OkStatus();
}

}  // namespace lockstep::index

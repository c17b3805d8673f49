// What training learns about a catalog. All vectors are in the rotated space. For dot and cosine,
// centroids and residuals are those of the rows' directions.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/ivf/format/codes.h"
#include "index/ivf/format/projection.h"
#include "index/kernels/int8_matrix.h"
#include "index/kernels/lanes.h"
#include "index/types.h"

namespace lockstep::index {

inline constexpr uint32_t kMaxCellCount = 1 << 16;
// Above it, the cells have the plain metric and the projections are the identity: both take time
// quadratic in the dimension.
inline constexpr uint32_t kMaxQueryMetricDimension = 1024;
inline constexpr uint32_t kBandCount = kLaneCount;

// One value per norm band.
using BandValues = std::array<float, kBandCount>;

// Under dot, long rows are hits far more often than short ones, so each cell is divided into lists
// by norm, and a search scans only the first few. The other metrics have one band.
struct NormBands {
  uint32_t FindBand(float norm) const {
    uint32_t band = 0;
    while (norm < min_norms[band]) ++band;
    return band;
  }

  // Descending. The last band in use, and those after it, have 0.
  BandValues min_norms = {};
  // A norm near the top of each band; positive.
  BandValues typical_norms = {};
};

struct CellStatistics {
  // Of each row's base + bias_weight * bias, per bias_weight: of its product with the centroid, or
  // for l2 of its negative squared distance from it.
  float mean = 0;
  float deviation = 0;
  // The root mean square of the residuals' norms.
  float residual_norm = 0;
  // The same in the metric of the sample queries, which predicts the spread of their scores.
  float residual_spread = 0;
  // For l2, the product of the centroid and the cell's sample residual.
  float sample_offset = 0;
};

struct IvfModel {
  // Checks every size, and that all values are finite; damaged bytes give DATA_LOSS.
  static absl::StatusOr<IvfModel> Parse(std::string_view bytes);
  void AppendTo(std::string& bytes) const;

  uint32_t GetCellCount() const { return cells.size(); }
  // The cell after the last one has the rows that the statistics of their own cell do not describe,
  // such as those of a category that training did not see. Every search scans it.
  uint32_t GetOutlierCell() const { return GetCellCount(); }
  CodeFormat GetCoarseFormat() const { return {coarse_projection.dimension, 2}; }
  CodeFormat GetFineFormat() const { return {centroids.dimension, 4}; }
  // Writes the average of the cells' mean rows to `center`, and returns their offsets from it.
  std::vector<float> DecodeMeanOffsets(std::span<float> center) const;

  Metric metric = Metric::kDot;
  uint32_t dimension = 0;
  // Of the catalog that the model was trained for.
  float row_count = 0;
  // A row is an outlier if its norm is higher, or its residual this many times that of its cell.
  float max_norm = 0;
  float max_residual_ratio = 0;
  NormBands bands;
  // Subtracted from rows and queries before the rotation. Zero except for l2.
  std::vector<float> origin;
  // One row per cell, and the mean of all rows for the outlier cell.
  Int8Matrix centroids;
  // The input of a CellAssigner.
  Int8Matrix assigner_vectors;
  std::vector<float> assigner_offsets;
  // One residual per cell, of unit length in the metric of the sample queries. From them a search
  // estimates how the spread of its scores differs from that of a sample query.
  Int8Matrix sample_residuals;
  std::vector<CellStatistics> cells;
  // By cell: the estimated fraction of the catalog's rows that each list has.
  std::vector<BandValues> list_fractions;
  // Of the rows' coarse codes, and of the codes that rank the cells.
  Projection coarse_projection;
  Projection cell_projection;
};

}  // namespace lockstep::index

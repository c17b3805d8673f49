// What training learns about a catalog. For dot and cosine, a row is written as a multiple of the
// mean query plus `norm` times a direction, and a query as `alpha` times the mean query plus a rest
// u. Up to the query's offset and factor, a score is then
//   alpha * bias + norm * (u . direction).
// Cells cluster the directions. For l2, a row's offset x from the origin replaces its direction,
// its bias is -|x|^2, and alpha and every norm are 1.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/ivf/codes/codebook.h"
#include "index/ivf/format/band_profile.h"
#include "index/ivf/format/vector_transform.h"
#include "index/kernels/int8_matrix.h"
#include "index/kernels/lanes.h"
#include "index/types.h"

namespace lockstep::index {

inline constexpr uint32_t kMaxCellCount = 1 << 16;
// Above it, a change of basis would take longer than the rest of a search or of a merge.
inline constexpr uint32_t kMaxLearnedBasisDimension = 1024;
inline constexpr uint32_t kBandCount = kLaneCount;
// IvfModel::max_priority is this multiple of the highest priority of ordinary training rows.
inline constexpr float kOutlierPriorityRatio = 1.3F;

// One value per band.
using BandValues = std::array<float, kBandCount>;

// Some rows are hits far more often than others, so each cell is divided into lists by priority,
// and a search scans only the first few.
struct Bands {
  uint32_t FindBand(float priority) const {
    uint32_t band = 0;
    while (priority < min_priorities[band]) ++band;
    return band;
  }

  // Descending. The last band in use, and those after it, have 0.
  BandValues min_priorities = {};
};

// What the sample queries say about a row before a query is known.
struct Prior {
  // Rows that would have a higher one are hits of nearly every query, and share the first band.
  static constexpr float kMaxPriority = 20;

  // The inverse of the product u . direction at which a row becomes a hit of a typical query.
  // Without a prior, it is the norm.
  float GetPriority(float norm, float bias) const;

  // Empty if the model has no prior.
  std::vector<float> mean_query;
  // The median score of the sample queries' last hits.
  float threshold = 0;
};

struct CellStatistics {
  // Of the rows' products with the centroid, or for l2 of their negative squared distances from it.
  float mean = 0;
  float deviation = 0;
  // The root mean square of the residuals' norms.
  float residual_norm = 0;
};

// Centroids and residuals are in the space of `basis`.
struct IvfModel {
  // Checks every size, and that all values are finite; damaged bytes give DATA_LOSS.
  static absl::StatusOr<IvfModel> Parse(std::string_view bytes);
  void AppendTo(std::string& bytes) const;

  uint32_t GetCellCount() const { return cells.size(); }
  // The cell after the last one has the rows that the statistics of their own cell do not describe,
  // such as those of a category that training did not see. Every search scans it.
  uint32_t GetOutlierCell() const { return GetCellCount(); }
  // Writes the mean of the points of `cell`, which is not the outlier cell.
  void ComputeCenter(uint32_t cell, std::span<float> center) const;

  Metric metric = Metric::kDot;
  uint32_t dimension = 0;
  // Of the catalog that the model was trained for.
  float row_count = 0;
  // A row is an outlier if its priority is higher, or its residual this many times that of its
  // cell.
  float max_priority = 0;
  float max_residual_ratio = 0;
  Bands bands;
  // Uniform for l2.
  BandProfile profile = BandProfile::MakeUniform();
  // With a prior, it whitens the sample queries. Its axes are the principal ones of the rows, in
  // descending order of variance, unless the dimension is above kMaxLearnedBasisDimension.
  Basis basis;
  // By axis: the root mean square of the points' offsets from the centers of their cells.
  std::vector<float> axis_deviations;
  Codebook codebook;
  // One row per cell, and the mean of all rows for the outlier cell. Of unit norm, except for l2.
  Int8Matrix centroids;
  // The input of a CellAssigner.
  Int8Matrix assigner_vectors;
  std::vector<float> assigner_offsets;
  std::vector<CellStatistics> cells;
  // By cell: the estimated fraction of the catalog's rows that each list has.
  std::vector<BandValues> list_fractions;
  Prior prior;
};

// Makes `point` its residual from `centroid`. Returns the multiple of `centroid` removed, or for l2
// the negative squared norm of the residual.
float SubtractCentroid(Metric metric, std::span<const float> centroid, std::span<float> point);

}  // namespace lockstep::index

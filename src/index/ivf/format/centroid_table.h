#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/ivf/format/centroid_codes.h"
#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/vector_transform.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index {

// Scoring up to this many cells costs no more than finding the best of them first.
inline constexpr size_t kMaxUnrankedCellCount = 2560;
// The key of a cell is its mean plus this many deviations, near which a selection of lists ends.
inline constexpr float kKeyDeviationCount = 3;

// A normal model of one query's products with the directions of some cells, or for l2 of its
// scores. The arrays are padded to whole vectors of lanes, with copies of the last cell.
struct CellDistributions {
  // Both are multiples of `unit`, and the means are relative to `origin`.
  std::vector<float> means;
  std::vector<float> deviations;
  float unit = 1;
  float origin = 0;
  // From the query to the nearest centroid: Euclidean for l2, and otherwise the angle's tangent.
  float distance = 0;
  // Its index in the arrays, if the query is about as near as its rows. Not for l2, which has no
  // bands.
  std::optional<uint32_t> enclosing_index;
};

// The centroids and statistics of an IvfModel's cells, transposed so that each lane of a vector has
// one cell. Immutable and thread-safe.
class CentroidTable {
 public:
  // `model` outlives this object.
  explicit CentroidTable(const IvfModel& model);

  // Adds about the `count` cells with the highest keys to the ascending `cells`. Clears `cells` if
  // scoring all cells is cheaper.
  void AddBestCells(InstructionSet instruction_set, std::span<const float> vector, size_t count,
                    std::vector<uint32_t>& cells) const;
  // Scores `cells`, or if that is empty, all but the outlier cell. The result is the same for every
  // instruction set.
  void ScoreCells(InstructionSet instruction_set, const QueryTerms& query,
                  std::span<const uint32_t> cells, CellDistributions& distributions) const;
  // Writes the highest value of CellDistributions, without its unit and origin, that a row of each
  // of those cells can have. Any other row is an outlier.
  void FindUpperBounds(InstructionSet instruction_set, const QueryTerms& query,
                       std::span<const uint32_t> cells, std::vector<float>& bounds) const;
  // Fills `cells` with those whose centroids are nearest to the `point` of a row, nearest
  // first. A cell may repeat.
  void FindNearestCells(InstructionSet instruction_set, std::span<const float> point,
                        std::span<uint32_t> cells) const;

 private:
  // Some cells' indexes and statistics, padded like CellDistributions.
  struct Columns {
    std::vector<uint32_t> cells;
    std::vector<float> means;
    std::vector<float> deviations;
    std::vector<float> residual_norms;
    std::vector<float> squared_norms;
  };

  // Writes the products of `vector` with the centroids of `cells`, or of all cells if that is
  // empty, to about 15 bits. The result is valid until this thread's next call.
  const Columns& MultiplyCentroids(InstructionSet instruction_set, std::span<const float> vector,
                                   std::span<const uint32_t> cells,
                                   std::vector<float>& products) const;
  void MultiplyAllCentroids(InstructionSet instruction_set, std::span<const float> vector,
                            std::span<float> products) const;
  // These convert the products in `cells.means`.
  void FitDirections(const QueryTerms& query, const Columns& columns,
                     CellDistributions& cells) const;
  void FitDistances(const QueryTerms& query, const Columns& columns,
                    CellDistributions& cells) const;
  // Returns the variance of the product of `vector` with a residual of unit norm.
  float ComputeResidualVariance(std::span<const float> vector) const;

  const IvfModel& model_;
  // In the layout of GetChunkedOffset.
  TableMemory<int8_t> codes_;
  // Of all cells.
  std::vector<float> scales_;
  Columns columns_;
  // Only above kMaxUnrankedCellCount.
  std::optional<CentroidCodes> ranking_codes_;
  // By axis: its share of the residuals' variance.
  std::vector<float> axis_shares_;
  // The result of ComputeResidualVariance for a typical residual of unit norm.
  float residual_variance_ = 0;
  float mean_residual_norm_ = 0;
};

}  // namespace lockstep::index

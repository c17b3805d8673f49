// The centroids and the statistics of an IvfModel, given its cells.

#pragma once

#include <cstdint>
#include <vector>

#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/rotation.h"
#include "index/types.h"

namespace lockstep::index {

// Rows in random order, after a VectorTransform.
struct TrainingSample {
  MatrixView GetPoints() const { return {points, GetRotatedDimension(schema.dimension)}; }

  Schema schema;
  Basis basis;
  std::vector<float> points;
  // The results of TransformRows, and of Prior::GetPriority.
  std::vector<float> norms;
  std::vector<float> biases;
  std::vector<float> priorities;
  // Without the norms of the bands.
  Prior prior;
  // Rows with a higher priority are outliers.
  float max_priority = 0;
  // Descending, and without the outliers.
  std::vector<float> sorted_priorities;
  // The sample queries, and by axis the mean square of their u.
  std::vector<QueryTerms> queries;
  std::vector<float> query_variances;
  uint64_t total_row_count = 0;
};

// Returns the sample of the valid `rows` and `queries`, neither of which is empty. l2 has no
// prior. Uses oneTBB.
TrainingSample PrepareSample(const Schema& schema, MatrixView rows, MatrixView queries,
                             uint64_t total_row_count, bool has_prior);

// `centers` are those of cells of the sample's points. The statistics come from the first
// `point_count` points. `adds_group_cells` applies AddGroupCells. Uses oneTBB.
IvfModel FitModel(const TrainingSample& sample, size_t point_count, MatrixView centers,
                  bool adds_group_cells);

}  // namespace lockstep::index

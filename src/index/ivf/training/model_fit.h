// The centroids and the statistics of an IvfModel, given its cells.

#pragma once

#include <cstdint>
#include <vector>

#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/rotation.h"
#include "index/ivf/training/query_metric.h"
#include "index/types.h"

namespace lockstep::index {

// Rows in random order, after a VectorTransform.
struct TrainingSample {
  MatrixView GetPoints() const { return {points, GetRotatedDimension(schema.dimension)}; }

  Schema schema;
  std::vector<float> origin;
  std::vector<float> points;
  // The results of TransformRow.
  std::vector<float> norms;
  // Longer rows are outliers.
  float max_norm = 0;
  // Descending, and without the outliers.
  std::vector<float> sorted_norms;
  // The sample queries, after the same transform.
  std::vector<float> queries;
  // The identity for l2, and above kMaxQueryMetricDimension.
  QueryMetric query_metric;
  uint64_t total_row_count = 0;
};

// Returns the sample of the valid `rows` and `queries`, neither of which is empty. Uses oneTBB.
TrainingSample PrepareSample(const Schema& schema, MatrixView rows, MatrixView queries,
                             uint64_t total_row_count);

// `centers` are those of cells of the sample's points times `metric`. The statistics come from the
// first `point_count` points. Leaves the projections to the caller. Uses oneTBB.
IvfModel FitModel(const TrainingSample& sample, size_t point_count, const QueryMetric& metric,
                  MatrixView centers);

}  // namespace lockstep::index

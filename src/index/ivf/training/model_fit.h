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
  // The fraction of the rows that have a higher priority.
  std::vector<float> rank_fractions;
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

// Returns the rows from `begin` up to `end` in a random order, in which those that are hits more
// often come earlier.
std::vector<uint32_t> DrawLikelyHits(const TrainingSample& sample, size_t begin, size_t end);

std::vector<float> GatherRows(MatrixView matrix, std::span<const uint32_t> rows);

// `centers` are those of cells of the sample's points. The statistics come from the first
// `point_count` points. Only a final model has a codebook and the cells of AddGroupCells. The cells
// of `cluster_centers` are added after those, because a part of a group would hide it. Uses oneTBB.
IvfModel FitModel(const TrainingSample& sample, size_t point_count, MatrixView centers,
                  MatrixView cluster_centers, bool is_final);

}  // namespace lockstep::index

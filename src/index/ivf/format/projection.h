#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "index/kernels/float_matrix.h"
#include "index/types.h"

namespace lockstep::index {

// Two linear maps to the components that block codes keep. The product of a mapped query and a
// mapped residual approximates theirs, and is closest for queries like the samples.
struct Projection {
  void ProjectResiduals(MatrixView rows, std::span<float> output) const {
    Project(rows, residual_matrix, output);
  }
  void ProjectQueries(MatrixView rows, std::span<float> output) const {
    Project(rows, query_matrix, output);
  }

  // Of the output; a multiple of 32.
  uint32_t dimension = 0;
  // The fraction of the variance of the sample queries' scores that the output lacks.
  float dropped_variance = 0;
  // One row per input component. Both are empty for the identity.
  std::vector<float> residual_matrix;
  std::vector<float> query_matrix;

 private:
  void Project(MatrixView rows, std::span<const float> matrix, std::span<float> output) const {
    if (!matrix.empty()) return MultiplyMatrices(rows, {matrix, dimension}, output);
    std::ranges::copy(rows.values, output.begin());
  }
};

}  // namespace lockstep::index

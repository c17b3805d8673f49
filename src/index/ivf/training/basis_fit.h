#pragma once

#include <span>
#include <vector>

#include "index/ivf/format/vector_transform.h"
#include "index/types.h"

namespace lockstep::index {

// Returns the multiple of the identity to add to a second moment of `queries` whose mean diagonal
// is 1.
double GetShrinkage(MatrixView queries);

// Returns the basis of IvfModel for valid samples, neither of which is empty. With a `mean_query`,
// the distance of two points is then the typical difference of their scores, so compact cells hold
// the hits of a query in few rows. Uses oneTBB.
Basis FitBasis(Metric metric, MatrixView rows, MatrixView queries,
               std::span<const float> mean_query);

// VectorTransform::TransformRows for any number of rows. Uses oneTBB.
std::vector<RowTerms> TransformSample(const VectorTransform& transform, MatrixView rows,
                                      std::span<float> points);

}  // namespace lockstep::index

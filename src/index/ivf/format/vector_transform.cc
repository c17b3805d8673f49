#include "index/ivf/format/vector_transform.h"

#include <algorithm>
#include <functional>

#include "index/kernels/score.h"

namespace lockstep::index {

double VectorTransform::TransformVector(std::span<const float> vector,
                                        std::span<float> output) const {
  double norm = 1;
  if (metric_ == Metric::kL2) {
    std::ranges::transform(vector, origin_, output.begin(), std::minus());
  } else {
    norm = NormalizeVector(vector, output);
  }
  std::ranges::fill(output.subspan(vector.size()), 0);
  rotation_.RotateVector(output);
  return norm;
}

}  // namespace lockstep::index

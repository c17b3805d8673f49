#pragma once

#include <span>
#include <vector>

#include "index/ivf/format/rotation.h"
#include "index/types.h"

namespace lockstep::index {

// Maps rows and queries into the space of an IvfModel. Thread-safe.
class VectorTransform {
 public:
  VectorTransform(Metric metric, std::span<const float> origin)
      : metric_(metric), origin_(origin.begin(), origin.end()), rotation_(origin.size()) {}

  // Writes the rotation of the direction of `vector`, which is zero for a zero vector, and returns
  // its norm. For l2, writes that of its offset from the origin, and returns 1.
  double TransformVector(std::span<const float> vector, std::span<float> output) const;

  // As TransformVector, but returns the factor of a row's scores: its norm for dot, else 1 or 0.
  float TransformRow(std::span<const float> vector, std::span<float> output) const {
    const double norm = TransformVector(vector, output);
    return metric_ == Metric::kCosine && norm > 0 ? 1 : static_cast<float>(norm);
  }

 private:
  Metric metric_;
  std::vector<float> origin_;
  Rotation rotation_;
};

}  // namespace lockstep::index

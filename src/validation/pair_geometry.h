// The directions and cosines of one side of some vector pairs.

#pragma once

#include <Eigen/Core>
#include <span>
#include <vector>

#include "validation/displacement.h"

namespace lockstep::validation {

// Returns one column per pair. `pairs` is not empty.
Eigen::MatrixXf NormalizeVectors(std::span<const VectorPair> pairs,
                                 std::vector<float> VectorPair::* side);

// Returns one column per pair: the direction of its vector from the mean direction.
Eigen::MatrixXf CenterDirections(std::span<const VectorPair> pairs,
                                 std::vector<float> VectorPair::* side);

// Returns the cosines between the columns of `vectors`, with a diagonal of 0.
Eigen::MatrixXf ComputeCosines(Eigen::MatrixXf vectors);

}  // namespace lockstep::validation

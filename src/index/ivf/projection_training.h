#pragma once

#include "index/ivf/projection.h"
#include "index/types.h"

namespace lockstep::index {

// Returns the projection of the lowest rank that preserves the score differences between the near
// neighbours of `queries` among `rows`. Either may be empty. Uses oneTBB; deterministic.
Projection TrainProjection(const Schema& schema, MatrixView rows, MatrixView queries);

}  // namespace lockstep::index

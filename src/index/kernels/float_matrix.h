#pragma once

#include <span>

#include "index/types.h"

namespace lockstep::index {

// Writes the row-major product of `rows` and `matrix`, whose dimension is a multiple of 32. A row's
// result depends on neither the other rows nor the instruction set.
void MultiplyMatrices(MatrixView rows, MatrixView matrix, std::span<float> products);

}  // namespace lockstep::index

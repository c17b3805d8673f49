#include "index/kernels/float_matrix.h"

#include "index/kernels/instruction_set.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {
namespace {

// These share each read of the matrix.
constexpr size_t kTileRowCount = 4;

template <size_t kRowCount>
[[gnu::always_inline]] inline void MultiplyTile(const float* rows, MatrixView matrix,
                                                float* products) {
  const size_t depth = matrix.GetRowCount();
  for (size_t column = 0; column < matrix.dimension; column += 2 * kLaneCount) {
    Floats sums[kRowCount][2] = {};
    for (size_t i = 0; i < depth; ++i) {
      for (size_t half = 0; half < 2; ++half) {
        const Floats factors =
            LoadFloats(&matrix.values[i * matrix.dimension + column + half * kLaneCount]);
        for (size_t row = 0; row < kRowCount; ++row) {
          sums[row][half] += factors * rows[row * depth + i];
        }
      }
    }
    for (size_t row = 0; row < kRowCount; ++row) {
      std::memcpy(products + row * matrix.dimension + column, sums[row], sizeof(sums[row]));
    }
  }
}

}  // namespace

void MultiplyMatrices(MatrixView rows, MatrixView matrix, std::span<float> products) {
  CallVectorized(GetInstructionSet(), [=] {
    size_t row = 0;
    for (; row + kTileRowCount <= rows.GetRowCount(); row += kTileRowCount) {
      MultiplyTile<kTileRowCount>(rows.GetRow(row).data(), matrix,
                                  &products[row * matrix.dimension]);
    }
    for (; row < rows.GetRowCount(); ++row) {
      MultiplyTile<1>(rows.GetRow(row).data(), matrix, &products[row * matrix.dimension]);
    }
  });
}

}  // namespace lockstep::index

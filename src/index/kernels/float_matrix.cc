#include "index/kernels/float_matrix.h"

#include "index/kernels/instruction_set.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {
namespace {

// Writes kWidth * kLaneCount columns of kHeight rows, whose sums stay in registers.
template <size_t kHeight, size_t kWidth>
[[gnu::always_inline]] inline void MultiplyTile(const float* rows, size_t depth,
                                                const float* matrix, size_t stride,
                                                float* products) {
  Floats sums[kHeight][kWidth] = {};
  for (size_t i = 0; i < depth; ++i) {
#pragma unroll
    for (size_t part = 0; part < kWidth; ++part) {
      const Floats factors = LoadFloats(matrix + i * stride + part * kLaneCount);
#pragma unroll
      for (size_t row = 0; row < kHeight; ++row) sums[row][part] += factors * rows[row * depth + i];
    }
  }
#pragma unroll
  for (size_t row = 0; row < kHeight; ++row) {
#pragma unroll
    for (size_t part = 0; part < kWidth; ++part)
      StoreFloats(sums[row][part], products + row * stride + part * kLaneCount);
  }
}

template <size_t kWidth>
[[gnu::always_inline]] inline void MultiplyInTiles(MatrixView rows, MatrixView matrix,
                                                   float* products) {
  constexpr size_t kHeight = 4;
  const size_t depth = rows.dimension;
  const size_t stride = matrix.dimension;
  const size_t row_count = rows.GetRowCount();
  const size_t tiled_row_count = row_count - row_count % kHeight;
  // The columns of one tile stay in the first-level cache for all rows.
  for (size_t column = 0; column < stride; column += kWidth * kLaneCount) {
    for (size_t row = 0; row < tiled_row_count; row += kHeight) {
      MultiplyTile<kHeight, kWidth>(&rows.values[row * depth], depth, &matrix.values[column],
                                    stride, products + row * stride + column);
    }
  }
  for (size_t row = tiled_row_count; row < row_count; ++row) {
    size_t column = 0;
    for (; column + 4 * kLaneCount <= stride; column += 4 * kLaneCount) {
      MultiplyTile<1, 4>(&rows.values[row * depth], depth, &matrix.values[column], stride,
                         products + row * stride + column);
    }
    if (column == stride) continue;
    MultiplyTile<1, 2>(&rows.values[row * depth], depth, &matrix.values[column], stride,
                       products + row * stride + column);
  }
}

}  // namespace

void MultiplyMatrices(MatrixView rows, MatrixView matrix, std::span<float> products) {
  const InstructionSet instruction_set = GetInstructionSet();
  if (instruction_set == InstructionSet::kAvx512) {
    return CallWithAvx512([=] { MultiplyInTiles<2>(rows, matrix, products.data()); });
  }
  CallVectorized(instruction_set, [=] { MultiplyInTiles<1>(rows, matrix, products.data()); });
}

}  // namespace lockstep::index

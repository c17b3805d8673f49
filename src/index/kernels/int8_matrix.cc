#include "index/kernels/int8_matrix.h"

#include <algorithm>
#include <cmath>

#include "index/kernels/instruction_set.h"

namespace lockstep::index {

float RoundToCodes(std::span<const float> values, int max_code, int8_t* codes) {
  float maximum = 1e-20F;
  for (const float value : values) maximum = std::max(maximum, std::abs(value));
  const float step = maximum / max_code;
  const float inverse_step = 1 / step;
  for (size_t i = 0; i < values.size(); ++i) {
    codes[i] = static_cast<int8_t>(values[i] * inverse_step + std::copysign(0.5F, values[i]));
  }
  return step;
}

Int8Matrix Int8Matrix::RoundRows(MatrixView rows, int max_code) {
  Int8Matrix matrix = {.dimension = rows.dimension,
                       .codes = std::vector<int8_t>(rows.values.size())};
  for (size_t row = 0; row < rows.GetRowCount(); ++row) {
    matrix.scales.push_back(
        RoundToCodes(rows.GetRow(row), max_code, &matrix.codes[row * rows.dimension]));
  }
  return matrix;
}

void Int8Matrix::DecodeRow(size_t row, std::span<float> values) const {
  CallVectorized(GetInstructionSet(), [&] {
    std::ranges::transform(GetCodes(row), values.begin(),
                           [scale = scales[row]](int8_t code) { return code * scale; });
  });
}

}  // namespace lockstep::index

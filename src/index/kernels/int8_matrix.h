#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/types.h"

namespace lockstep::index {

// Writes the integers of magnitude up to `max_code` that are proportional to `values`, and returns
// the value of the integer 1.
float RoundToCodes(std::span<const float> values, int max_code, int8_t* codes);

// Rows that are each a scale times 8-bit integers.
struct Int8Matrix {
  static Int8Matrix RoundRows(MatrixView rows, int max_code);

  size_t GetRowCount() const { return scales.size(); }
  std::span<const int8_t> GetCodes(size_t row) const {
    return {codes.data() + row * dimension, dimension};
  }
  void DecodeRow(size_t row, std::span<float> values) const;

  uint32_t dimension = 0;
  std::vector<int8_t> codes;
  std::vector<float> scales;
};

}  // namespace lockstep::index

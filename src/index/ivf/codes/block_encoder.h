#pragma once

#include <cstdint>
#include <span>

#include "index/ivf/codes/codebook.h"

namespace lockstep::index {

// The blocks of one call get equal headers where their rows allow it, which makes a scan faster.
inline constexpr size_t kMaxEncodedRowCount = size_t{8} * kBlockSlotCount;

// 1 to kMaxEncodedRowCount rows. In the terms of code_layout.h, x is a row's norm times its point.
struct BlockRows {
  // Row-major, with the codebook's dimension.
  std::span<const float> points;
  std::span<const float> norms;
  std::span<const float> biases;
};

// Writes the consecutive blocks of `rows`, and the fine code of each row. `center` is that of their
// CodeList. The result does not depend on the instruction set. Thread-safe.
void EncodeCodeBlock(const Codebook& codebook, std::span<const float> center, const BlockRows& rows,
                     uint8_t* block, uint8_t* fine_codes);

}  // namespace lockstep::index

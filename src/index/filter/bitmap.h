// Sets of rows as uint64 words, with row r in bit r % 64 of word r / 64.

#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "absl/container/inlined_vector.h"

namespace lockstep::index {

// Needs no allocation for the masks of a typical list.
using MaskBuffer = absl::InlinedVector<uint64_t, 128>;

inline size_t GetWordCount(size_t row_count) { return (row_count + 63) / 64; }

inline bool HasBit(std::span<const uint64_t> bitmap, size_t row) {
  return ((bitmap[row / 64] >> (row % 64)) & 1) != 0;
}

inline void SetBits(std::span<const uint32_t> rows, std::span<uint64_t> bitmap) {
  for (const uint32_t row : rows) bitmap[row / 64] |= uint64_t{1} << (row % 64);
}

inline size_t CountBits(std::span<const uint64_t> bitmap) {
  size_t count = 0;
  for (const uint64_t word : bitmap) count += std::popcount(word);
  return count;
}

// Calls `visit(row)` for each row of `bitmap`, in ascending order.
template <typename Visit>
void VisitBits(std::span<const uint64_t> bitmap, Visit visit) {
  for (size_t i = 0; i < bitmap.size(); ++i) {
    for (uint64_t word = bitmap[i]; word != 0; word &= word - 1) {
      visit(static_cast<uint32_t>(64 * i + std::countr_zero(word)));
    }
  }
}

}  // namespace lockstep::index

// Sets of rows as uint64 words, with row r in bit r % 64 of word r / 64.

#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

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

// The same for those of the ascending `rows` that are in `masks`, which starts at `first_word`.
inline void SetBitsInRange(std::span<const uint32_t> rows, size_t first_word,
                           std::span<uint64_t> masks) {
  for (size_t i = std::ranges::lower_bound(rows, 64 * first_word) - rows.begin();
       i < rows.size() && rows[i] / 64 - first_word < masks.size(); ++i) {
    masks[rows[i] / 64 - first_word] |= uint64_t{1} << (rows[i] % 64);
  }
}

// Clears the bits of `masks` that `words` lacks, or with an `inversion` of all ones, those it has.
inline void IntersectMasks(const uint64_t* words, uint64_t inversion, std::span<uint64_t> masks) {
  for (size_t i = 0; i < masks.size(); ++i) masks[i] &= words[i] ^ inversion;
}

// Returns zeros that are valid until this thread's next call. Their memory stays in the cache.
inline std::span<uint64_t> GetClearedScratch(size_t word_count) {
  thread_local std::vector<uint64_t> words;
  words.assign(word_count, 0);
  return words;
}

inline size_t CountBits(std::span<const uint64_t> bitmap) {
  size_t count = 0;
  for (const uint64_t word : bitmap) count += std::popcount(word);
  return count;
}

// Calls `visit(row)` for each row of `bitmap`, in ascending order.
template <typename Visit>
void VisitBits(std::span<const uint64_t> bitmap, Visit visit) {
  for (size_t first = 0; first < bitmap.size(); first += 64) {
    // A branch for each word of a sparse bitmap would be unpredictable.
    uint64_t used_words = 0;
    for (size_t i = 0; i < std::min<size_t>(64, bitmap.size() - first); ++i) {
      used_words |= uint64_t{bitmap[first + i] != 0} << i;
    }
    for (; used_words != 0; used_words &= used_words - 1) {
      const size_t i = first + std::countr_zero(used_words);
      for (uint64_t word = bitmap[i]; word != 0; word &= word - 1) {
        visit(static_cast<uint32_t>(64 * i + std::countr_zero(word)));
      }
    }
  }
}

}  // namespace lockstep::index

// Selection of the largest of many values without data-dependent branches.

#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>

#include "index/kernels/instruction_set.h"

namespace lockstep::index {

// An integer with the order of the float that it stands for. Unlike floats, keys are totally
// ordered, and their reductions vectorize.
using SortKey = int32_t;
inline constexpr SortKey kLowestKey = std::numeric_limits<SortKey>::min();
inline constexpr SortKey kHighestKey = std::numeric_limits<SortKey>::max();

inline SortKey EncodeSortKey(float value) {
  const auto bits = std::bit_cast<int32_t>(value);
  return bits ^ ((bits >> 31) & std::numeric_limits<int32_t>::max());
}
inline float DecodeSortKey(SortKey key) {
  return std::bit_cast<float>(EncodeSortKey(std::bit_cast<float>(key)));
}

// Returns a threshold that at least `count` of `keys` reach, or all if there are fewer. At most
// `count` + `slack` reach it, unless the `count`th largest key has equals; then it is that key. It
// is never below `min_threshold`.
SortKey FindThreshold(InstructionSet instruction_set, std::span<const SortKey> keys, size_t count,
                      size_t slack, SortKey min_threshold = kLowestKey);

inline constexpr size_t kSelectionPadding = 16;

// Writes the ascending indexes of the keys that reach `threshold`, where the first key has
// `first_index`, and returns their number.
// `indexes` has capacity for `keys.size()` + kSelectionPadding elements.
size_t SelectKeys(InstructionSet instruction_set, std::span<const SortKey> keys, SortKey threshold,
                  uint32_t first_index, uint32_t* indexes);

}  // namespace lockstep::index

#include "index/kernels/selection.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>
#include <utility>

namespace lockstep::index {
namespace {

// Halving the range of the floats converges sooner, but only halving that of the keys must end.
constexpr int kFloatBisectionCount = 12;

size_t SelectPortable(std::span<const SortKey> keys, SortKey threshold, uint32_t first_index,
                      uint32_t* indexes) {
  size_t count = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    indexes[count] = first_index + i;
    count += keys[i] >= threshold ? 1 : 0;
  }
  return count;
}

LOCKSTEP_TARGET_AVX2 size_t SelectAvx2(std::span<const SortKey> keys, SortKey threshold,
                                       uint32_t first_index, uint32_t* indexes) {
  size_t count = 0;
  size_t first = 0;
  for (; first + 64 <= keys.size(); first += 64) {
    uint64_t below = 0;
    for (size_t i = 0; i < 64; i += 8) {
      const __m256i values = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(&keys[first + i]));
      const __m256i mask = _mm256_cmpgt_epi32(_mm256_set1_epi32(threshold), values);
      below |= static_cast<uint64_t>(_mm256_movemask_ps(_mm256_castsi256_ps(mask))) << i;
    }
    for (uint64_t bits = ~below; bits != 0; bits &= bits - 1) {
      indexes[count++] = first_index + first + std::countr_zero(bits);
    }
  }
  return count +
         SelectPortable(keys.subspan(first), threshold, first_index + first, indexes + count);
}

LOCKSTEP_TARGET_AVX512 size_t SelectAvx512(std::span<const SortKey> keys, SortKey threshold,
                                           uint32_t first_index, uint32_t* indexes) {
  __m512i lanes =
      _mm512_add_epi32(_mm512_set1_epi32(first_index),
                       _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
  size_t count = 0;
  size_t first = 0;
  for (; first + 16 <= keys.size(); first += 16) {
    const __mmask16 mask =
        _mm512_cmpge_epi32_mask(_mm512_loadu_si512(&keys[first]), _mm512_set1_epi32(threshold));
    // The zeroing form has a false dependency on its destination on AMD processors.
    _mm512_storeu_si512(indexes + count, _mm512_mask_compress_epi32(lanes, mask, lanes));
    count += std::popcount(mask);
    lanes = _mm512_add_epi32(lanes, _mm512_set1_epi32(16));
  }
  return count +
         SelectPortable(keys.subspan(first), threshold, first_index + first, indexes + count);
}

using Keys = SortKey __attribute__((ext_vector_type(kSelectionPadding)));

// Some keys as whole vectors, so that no loop over them has a scalar remainder.
class KeyVectors {
 public:
  // `keys` is not empty.
  [[gnu::always_inline]] explicit KeyVectors(std::span<const SortKey> keys)
      : whole_(keys.first(keys.size() - keys.size() % kSelectionPadding)) {
    constexpr Keys kLanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    const auto last_count = static_cast<SortKey>(keys.size() - whole_.size());
    if (whole_.empty()) {
      last_ = keys.front();
      std::memcpy(&last_, keys.data(), keys.size_bytes());
      new_lanes_ = kLanes < last_count;
    } else {
      std::memcpy(&last_, keys.last(kSelectionPadding).data(), sizeof(last_));
      new_lanes_ = kLanes >= SortKey{kSelectionPadding} - last_count;
    }
  }

  [[gnu::always_inline]] std::pair<SortKey, SortKey> FindBounds() const {
    Keys minimums = last_;
    Keys maximums = last_;
    for (size_t i = 0; i < whole_.size(); i += kSelectionPadding) {
      minimums = __builtin_elementwise_min(minimums, LoadKeys(i));
      maximums = __builtin_elementwise_max(maximums, LoadKeys(i));
    }
    return {__builtin_reduce_min(minimums), __builtin_reduce_max(maximums)};
  }

  // `threshold` is above kLowestKey.
  [[gnu::always_inline]] uint32_t CountReachingKeys(SortKey threshold) const {
    Keys counts = (last_ > threshold - 1) & new_lanes_;
    for (size_t i = 0; i < whole_.size(); i += kSelectionPadding)
      counts += LoadKeys(i) > threshold - 1;
    return -__builtin_reduce_add(counts);
  }

 private:
  [[gnu::always_inline]] Keys LoadKeys(size_t first) const {
    Keys keys;
    std::memcpy(&keys, &whole_[first], sizeof(keys));
    return keys;
  }

  std::span<const SortKey> whole_;
  // Has the other keys in `new_lanes_`, and repeats keys in the rest.
  Keys last_;
  Keys new_lanes_;
};

}  // namespace

SortKey FindThreshold(InstructionSet instruction_set, std::span<const SortKey> keys, size_t count,
                      size_t slack, SortKey min_threshold) {
  if (keys.empty()) return kHighestKey;
  return CallVectorized(instruction_set, [=] {
    const KeyVectors vectors(keys);
    const auto [minimum, maximum] = vectors.FindBounds();
    // At least `count` keys reach `low`, and fewer exceed `high`.
    int64_t low = std::max(minimum, min_threshold);
    int64_t high = maximum;
    size_t low_count = low > minimum ? vectors.CountReachingKeys(low) : keys.size();
    for (int step = 0; low < high && low_count > count + slack; ++step) {
      SortKey middle = EncodeSortKey(DecodeSortKey(low) / 2 + DecodeSortKey(high) / 2);
      if (step >= kFloatBisectionCount || middle <= low || middle > high) {
        middle = high - (high - low) / 2;
      }
      const uint32_t middle_count = vectors.CountReachingKeys(middle);
      const bool is_low = __builtin_unpredictable(middle_count >= count);
      low = is_low ? middle : low;
      low_count = is_low ? middle_count : low_count;
      high = is_low ? high : middle - 1;
    }
    return static_cast<SortKey>(low);
  });
}

size_t SelectKeys(InstructionSet instruction_set, std::span<const SortKey> keys, SortKey threshold,
                  uint32_t first_index, uint32_t* indexes) {
  return SelectKernel(instruction_set, SelectPortable, SelectAvx2, SelectAvx512)(
      keys, threshold, first_index, indexes);
}

}  // namespace lockstep::index

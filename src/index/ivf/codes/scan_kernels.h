// The integer arithmetic of a ListScanner, with equal results for every instruction set.

#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <numeric>

#include "index/ivf/codes/block_prefetcher.h"
#include "index/ivf/codes/code_layout.h"
#include "index/ivf/codes/query_tables.h"
#include "index/ivf/codes/scan_schedule.h"
#include "index/kernels/instruction_set.h"

// Processors with AVX-512 but without these byte instructions use Avx2ScanKernel.
#define LOCKSTEP_TARGET_AVX512_VBMI                                                         \
  __attribute__((target("avx2,fma,f16c,bmi,bmi2,popcnt,avx512f,avx512bw,avx512dq,avx512vl," \
                        "avx512vnni,avx512vbmi,avx512vbmi2,gfni"),                          \
                 min_vector_width(512)))

namespace lockstep::index {

// The fine codes that are refined together.
inline constexpr size_t kRefineLaneCount = 8;
// A higher sum may have saturated, so its row matches whatever its factors are.
inline constexpr int8_t kMaxUnsaturatedSum = 111;

using LaneIntegers = int32_t __attribute__((ext_vector_type(kRefineLaneCount)));
using LaneFloats = float __attribute__((ext_vector_type(kRefineLaneCount)));

// Returns bit i set for each true lane i of a comparison's result.
[[gnu::always_inline]] inline uint32_t GetLaneMask(const LaneIntegers& comparison) {
  using Booleans = bool __attribute__((ext_vector_type(kRefineLaneCount)));
  return __builtin_bit_cast(uint8_t, __builtin_convertvector(comparison, Booleans));
}

// The test of one block's rows, by range of a tile. With `sum` a row's saturated sum of the entries
// and the margin, the row matches if
//   scale * sum * sum_weight / 2^15 + bias * bias_weight + weight * weight_weight > limit.
// Each element repeats its value to fill 32 bits.
struct alignas(64) BlockTests {
  // 8 bits.
  int32_t margins[kTileRangeCount];
  // 16 bits.
  int32_t sum_weights[kTileRangeCount];
  // 8 bits for the bias, and 8 for the weight.
  int32_t term_weights[kTileRangeCount];
  // 16 bits.
  int32_t limits[kTileRangeCount];
  const int8_t* entries[kTileRangeCount];
  // The index of the first of them in the schedule.
  uint32_t first_range_index;
};

// ExpandSlots may write this many values beyond its result.
inline constexpr size_t kExpansionPadding = 8;

// The slots of a block that the coarse codes matched for a range.
struct BlockMatch {
  uint64_t slots;
  uint32_t block;
  uint32_t range_index;
};

// Writes a match at `output`, and returns the next position unless `slots` is 0.
[[gnu::always_inline]] inline BlockMatch* AppendMatch(uint64_t slots, uint32_t block,
                                                      uint32_t range_index, BlockMatch* output) {
  *output = {slots, block, range_index};
  return output + (slots != 0 ? 1 : 0);
}

// The lines that MatchBlock prefetches per two lines of codes.
constexpr size_t GetPrefetchRate(size_t range_count) { return range_count / 2 + 1; }

// A kernel has these functions:
// - CallFunction compiles a function for the instruction set, and never inlines it.
// - MatchBlock appends the matches of block `index`, which is at `block`, for kCount <= 4
//   consecutive ranges of a tile. It prefetches the lines from `prefetched` on.
// - ExpandSlots writes `first` plus the index of each set bit of `slots`, and returns the end.
// - MultiplyFineCode writes integers whose sum is the product of a fine code with its weights.
// - AddProducts writes the sum of each of kRefineLaneCount such vectors.
struct PortableScanKernel {
  using Products = int32_t;

  static void CallFunction(const auto& function) { function(); }

  template <size_t kCount>
  static BlockMatch* MatchBlock(const auto& get_layout, const uint8_t* block, uint32_t index,
                                const uint8_t*, const BlockTests& tests, size_t first_range,
                                BlockMatch* output) {
    const size_t line_count = get_layout().group_count / 2;
    const auto& factors = *reinterpret_cast<const BlockFactors*>(block);
    for (size_t i = 0; i < kCount; ++i) {
      const size_t range = first_range + i;
      uint64_t slots = 0;
      for (uint32_t slot = 0; slot < kBlockSlotCount; ++slot) {
        int sum = 0;
        for (size_t line = 0; line < line_count; ++line) {
          const uint8_t codes = block[sizeof(BlockFactors) + line * kBlockSlotCount + slot];
          const int8_t* const entries = tests.entries[range] + 2 * line * kCodewordCount;
          sum = std::clamp(sum + entries[codes & 15] + entries[16 + (codes >> 4)], -128, 127);
        }
        sum = std::clamp(sum + static_cast<int8_t>(tests.margins[range]), -128, 127);
        const std::array<uint8_t, 2> terms = factors.terms[GetTermIndex(slot)];
        const int product =
            factors.scales[slot] * sum * static_cast<int16_t>(tests.sum_weights[range]);
        const int value = ((product + (1 << 14)) >> 15) +
                          terms[0] * static_cast<int8_t>(tests.term_weights[range]) +
                          terms[1] * static_cast<int8_t>(tests.term_weights[range] >> 8);
        if (sum > kMaxUnsaturatedSum || value > static_cast<int16_t>(tests.limits[range])) {
          slots |= uint64_t{1} << slot;
        }
      }
      output = AppendMatch(slots, index, tests.first_range_index + range, output);
    }
    return output;
  }

  [[gnu::always_inline]] static uint64_t* ExpandSlots(uint64_t slots, uint64_t first,
                                                      uint64_t* output) {
    // Few matches have more slots, so the loop has a predictable branch.
    constexpr size_t kStep = 5;
    uint64_t* const end = output + std::popcount(slots);
    do {
#pragma unroll
      for (size_t i = 0; i < kStep; ++i) {
        output[i] = first + std::countr_zero(slots);
        slots &= slots - 1;
      }
      output += kStep;
    } while (output < end);
    return end;
  }

  static void MultiplyFineCode(const uint8_t* code, size_t code_size, const int8_t* weights,
                               Products& products) {
    products = 0;
    for (size_t i = 0; i < code_size; ++i) {
      const int8_t* const weight = weights + GetFineWeightIndex(i);
      products += (code[i] & 15) * weight[0] + (code[i] >> 4) * weight[kFineChunkBytes];
    }
  }

  static void AddProducts(const Products* products, LaneIntegers& sums) {
    std::memcpy(&sums, products, sizeof(sums));
  }
};

struct Avx2ScanKernel : PortableScanKernel {
  using Products = LaneIntegers;

  [[gnu::flatten, gnu::noinline]] LOCKSTEP_TARGET_AVX2 static void CallFunction(
      const auto& function) {
    function();
  }

  LOCKSTEP_TARGET_AVX2 static __m256i LoadBytes(const void* bytes) {
    return _mm256_loadu_si256(static_cast<const __m256i*>(bytes));
  }
  LOCKSTEP_TARGET_AVX2 static __m256i BroadcastEntries(const int8_t* entries) {
    return _mm256_broadcastsi128_si256(_mm_load_si128(reinterpret_cast<const __m128i*>(entries)));
  }

  // Takes the mask from memory, because MatchBlock needs all 16 registers for other values.
  LOCKSTEP_TARGET_AVX2 static __m256i KeepLowBits(__m256i bytes) {
    static constexpr __v32qi kMask = __v32qi{} + 15;
    asm("vpand %2, %1, %0" : "=x"(bytes) : "x"(bytes), "m"(kMask));
    return bytes;
  }

  // Returns the matches among the 32 slots of `half` of a block.
  LOCKSTEP_TARGET_AVX2 static uint32_t TestSums(__m256i sums, const BlockFactors& factors,
                                                size_t half, const BlockTests& tests,
                                                size_t range) {
    const __m256i even_bytes = _mm256_set1_epi16(0xFF);
    const __m256i scales = LoadBytes(factors.scales + 32 * half);
    sums = _mm256_adds_epi8(sums, _mm256_set1_epi32(tests.margins[range]));
    __m256i matches[2];
    for (size_t parity = 0; parity < 2; ++parity) {
      const __m256i products = _mm256_mulhrs_epi16(
          _mm256_maddubs_epi16(scales & (parity == 0 ? even_bytes : ~even_bytes), sums),
          _mm256_set1_epi32(tests.sum_weights[range]));
      const __m256i terms = _mm256_maddubs_epi16(LoadBytes(&factors.terms[32 * parity + 16 * half]),
                                                 _mm256_set1_epi32(tests.term_weights[range]));
      matches[parity] = _mm256_cmpgt_epi16(_mm256_add_epi16(products, terms),
                                           _mm256_set1_epi32(tests.limits[range]));
    }
    return _mm256_movemask_epi8(_mm256_blendv_epi8(matches[1], matches[0], even_bytes) |
                                _mm256_cmpgt_epi8(sums, _mm256_set1_epi8(kMaxUnsaturatedSum)));
  }

  template <size_t kCount>
  LOCKSTEP_TARGET_AVX2 static BlockMatch* MatchBlock(const auto& get_layout, const uint8_t* block,
                                                     uint32_t index, const uint8_t* prefetched,
                                                     const BlockTests& tests, size_t first_range,
                                                     BlockMatch* output) {
    const size_t line_count = get_layout().group_count / 2;
    const int8_t* entries[kCount];
#pragma unroll
    for (size_t i = 0; i < kCount; ++i) entries[i] = tests.entries[first_range + i];
    __m256i sums[kCount][2] = {};
    __builtin_assume(line_count % 2 == 0);
#pragma unroll 2
    for (size_t entry = 0; entry < line_count * 2 * kCodewordCount; entry += 2 * kCodewordCount) {
      const size_t offset = sizeof(BlockFactors) + 2 * entry;
      if (entry % (4 * kCodewordCount) == 0) {
        PrefetchBytes(prefetched + GetPrefetchRate(kCount) * entry,
                      GetPrefetchRate(kCount) * kLineBytes);
      }
      __m256i low_codes[2];
      __m256i high_codes[2];
      for (size_t half = 0; half < 2; ++half) {
        const __m256i codes = LoadBytes(block + offset + 32 * half);
        low_codes[half] = KeepLowBits(codes);
        high_codes[half] = KeepLowBits(_mm256_srli_epi16(codes, 4));
      }
#pragma unroll
      for (size_t i = 0; i < kCount; ++i) {
        const __m256i low_entries = BroadcastEntries(entries[i] + entry);
        const __m256i high_entries = BroadcastEntries(entries[i] + entry + kCodewordCount);
        for (size_t half = 0; half < 2; ++half) {
          sums[i][half] = _mm256_adds_epi8(
              sums[i][half], _mm256_add_epi8(_mm256_shuffle_epi8(low_entries, low_codes[half]),
                                             _mm256_shuffle_epi8(high_entries, high_codes[half])));
          // Fixes the order, in which no register is spilled.
          asm volatile("" : "+x"(sums[i][half]));
        }
      }
    }
    const auto& factors = *reinterpret_cast<const BlockFactors*>(block);
#pragma unroll
    for (size_t i = 0; i < kCount; ++i) {
      output =
          AppendMatch(TestSums(sums[i][0], factors, 0, tests, first_range + i) |
                          uint64_t{TestSums(sums[i][1], factors, 1, tests, first_range + i)} << 32,
                      index, tests.first_range_index + first_range + i, output);
    }
    return output;
  }

  // Multiplies 32 bytes of a code from `offset` on.
  LOCKSTEP_TARGET_AVX2 static __m256i MultiplyBytes(const uint8_t* code, const int8_t* weights,
                                                    size_t offset) {
    const __m256i low_bits = _mm256_set1_epi8(15);
    const __m256i bytes = LoadBytes(code + offset);
    weights += GetFineWeightIndex(offset);
    return _mm256_add_epi16(_mm256_maddubs_epi16(bytes & low_bits, LoadBytes(weights)),
                            _mm256_maddubs_epi16(_mm256_srli_epi16(bytes, 4) & low_bits,
                                                 LoadBytes(weights + kFineChunkBytes)));
  }

  LOCKSTEP_TARGET_AVX2 static void MultiplyFineCode(const uint8_t* code, size_t code_size,
                                                    const int8_t* weights, Products& products) {
    products = 0;
    for (size_t i = 0; i < code_size; i += kFineChunkBytes) {
      __m256i words = MultiplyBytes(code, weights, i);
      if (i + 32 < code_size) words = _mm256_add_epi16(words, MultiplyBytes(code, weights, i + 32));
      products += __builtin_bit_cast(Products, _mm256_madd_epi16(words, _mm256_set1_epi16(1)));
    }
  }

  LOCKSTEP_TARGET_AVX2 static void AddProducts(const Products* vectors, LaneIntegers& sums) {
    __m256i halves[2];
    for (size_t i = 0; i < 2; ++i, vectors += 4) {
      halves[i] =
          _mm256_hadd_epi32(_mm256_hadd_epi32(LoadBytes(vectors), LoadBytes(vectors + 1)),
                            _mm256_hadd_epi32(LoadBytes(vectors + 2), LoadBytes(vectors + 3)));
    }
    sums = __builtin_bit_cast(
        LaneIntegers, _mm256_add_epi32(_mm256_blend_epi32(halves[0], halves[1], 0xF0),
                                       _mm256_permute2x128_si256(halves[0], halves[1], 0x21)));
  }
};

struct Avx512ScanKernel {
  using Products = __m512i;

  static bool IsSupported() {
    return __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vbmi2") &&
           __builtin_cpu_supports("gfni");
  }

  [[gnu::flatten, gnu::noinline]] LOCKSTEP_TARGET_AVX512_VBMI static void CallFunction(
      const auto& function) {
    function();
  }

  // Returns kOffset plus the high 4 bits of each byte.
  template <uint8_t kOffset>
  LOCKSTEP_TARGET_AVX512_VBMI static __m512i ExtractHighBits(__m512i bytes) {
    return _mm512_gf2p8affine_epi64_epi8(bytes, _mm512_set1_epi64(0x1020'4080'0000'0000), kOffset);
  }

  LOCKSTEP_TARGET_AVX512_VBMI static uint64_t TestSums(__m512i sums, const BlockFactors& factors,
                                                       const BlockTests& tests, size_t range) {
    constexpr uint64_t kOddBytes = 0xAAAA'AAAA'AAAA'AAAA;
    const __m512i even_bytes = _mm512_set1_epi16(0xFF);
    const __m512i scales = _mm512_loadu_si512(factors.scales);
    sums = _mm512_adds_epi8(sums, _mm512_set1_epi32(tests.margins[range]));
    __m512i deficits[2];
    for (size_t parity = 0; parity < 2; ++parity) {
      const __m512i products = _mm512_mulhrs_epi16(
          _mm512_maddubs_epi16(scales & (parity == 0 ? even_bytes : ~even_bytes), sums),
          _mm512_set1_epi32(tests.sum_weights[range]));
      const __m512i terms = _mm512_maddubs_epi16(_mm512_loadu_si512(&factors.terms[32 * parity]),
                                                 _mm512_set1_epi32(tests.term_weights[range]));
      deficits[parity] = _mm512_subs_epi16(_mm512_set1_epi32(tests.limits[range]),
                                           _mm512_add_epi16(products, terms));
    }
    const __m512i signs =
        _mm512_mask_blend_epi8(kOddBytes, _mm512_srli_epi16(deficits[0], 8), deficits[1]);
    return _mm512_movepi8_mask(signs |
                               _mm512_subs_epi8(_mm512_set1_epi8(kMaxUnsaturatedSum), sums));
  }

  // A register holds the entries of four groups, because a broadcast of one group's entries takes
  // as long as their lookup on AMD processors.
  template <size_t kCount>
  LOCKSTEP_TARGET_AVX512_VBMI static BlockMatch* MatchBlock(
      const auto& get_layout, const uint8_t* block, uint32_t index, const uint8_t* prefetched,
      const BlockTests& tests, size_t first_range, BlockMatch* output) {
    const size_t line_count = get_layout().group_count / 2;
    const __m512i low_bits = _mm512_set1_epi8(15);
    __m512i sums[kCount] = {};
    const int8_t* tables[kCount];
#pragma unroll
    for (size_t i = 0; i < kCount; ++i) tables[i] = tests.entries[first_range + i];
#pragma unroll 4
    for (size_t entry = 0; entry < line_count * 2 * kCodewordCount; entry += 4 * kCodewordCount) {
      const size_t offset = sizeof(BlockFactors) + 2 * entry;
      PrefetchBytes(prefetched + GetPrefetchRate(kCount) * entry,
                    GetPrefetchRate(kCount) * kLineBytes);
      const __m512i even_line = _mm512_loadu_si512(block + offset);
      const __m512i odd_line = _mm512_loadu_si512(block + offset + kBlockSlotCount);
      const __m512i indexes[] = {even_line & low_bits, ExtractHighBits<16>(even_line),
                                 (odd_line & low_bits) | _mm512_set1_epi8(32),
                                 ExtractHighBits<48>(odd_line)};
#pragma unroll
      for (size_t i = 0; i < kCount; ++i) {
        const __m512i entries = _mm512_load_si512(tables[i] + entry);
#pragma unroll
        for (size_t group = 0; group < 4; group += 2) {
          sums[i] = _mm512_adds_epi8(
              sums[i], _mm512_add_epi8(_mm512_permutexvar_epi8(indexes[group], entries),
                                       _mm512_permutexvar_epi8(indexes[group + 1], entries)));
        }
      }
    }
    const auto& factors = *reinterpret_cast<const BlockFactors*>(block);
    std::array<uint64_t, kCount> results;
#pragma unroll
    for (size_t i = 0; i < kCount; ++i)
      results[i] = TestSums(sums[i], factors, tests, first_range + i);
#pragma unroll
    for (size_t i = 0; i < kCount; ++i) {
      output = AppendMatch(results[i], index, tests.first_range_index + first_range + i, output);
    }
    return output;
  }

  LOCKSTEP_TARGET_AVX512_VBMI static uint64_t* ExpandSlots(uint64_t slots, uint64_t first,
                                                           uint64_t* output) {
    static constexpr auto kIndexes = [] {
      std::array<uint8_t, kBlockSlotCount> indexes;
      std::iota(indexes.begin(), indexes.end(), 0);
      return indexes;
    }();
    const __m512i all_indexes = _mm512_loadu_si512(kIndexes.data());
    // The zeroing form has a false dependency on its destination on AMD processors.
    __m512i indexes = _mm512_mask_compress_epi8(all_indexes, slots, all_indexes);
    uint64_t* const end = output + std::popcount(slots);
    for (;; indexes = _mm512_alignr_epi64(indexes, indexes, 1)) {
      _mm512_storeu_si512(
          output, _mm512_cvtepu8_epi64(_mm512_castsi512_si128(indexes)) | _mm512_set1_epi64(first));
      output += 8;
      if (output >= end) return end;
    }
  }

  LOCKSTEP_TARGET_AVX512_VBMI static void MultiplyFineCode(const uint8_t* code, size_t code_size,
                                                           const int8_t* weights,
                                                           Products& products) {
    products = _mm512_setzero_si512();
    for (size_t i = 0; i < code_size; i += kFineChunkBytes) {
      const __m512i bytes = _mm512_maskz_loadu_epi8(
          ~uint64_t{0} >> (64 - std::min(code_size - i, kFineChunkBytes)), code + i);
      products = _mm512_dpbusd_epi32(products, bytes & _mm512_set1_epi8(15),
                                     _mm512_load_si512(weights + 2 * i));
      products = _mm512_dpbusd_epi32(products, ExtractHighBits<0>(bytes),
                                     _mm512_load_si512(weights + 2 * i + kFineChunkBytes));
    }
  }

  LOCKSTEP_TARGET_AVX512_VBMI static void AddProducts(const Products* vectors, LaneIntegers& sums) {
    // Each 128 bits of a half have partial sums of four vectors.
    __m512i halves[2];
#pragma unroll
    for (size_t i = 0; i < 2; ++i, vectors += 4) {
      const __m512i low = _mm512_add_epi32(_mm512_unpacklo_epi32(vectors[0], vectors[1]),
                                           _mm512_unpackhi_epi32(vectors[0], vectors[1]));
      const __m512i high = _mm512_add_epi32(_mm512_unpacklo_epi32(vectors[2], vectors[3]),
                                            _mm512_unpackhi_epi32(vectors[2], vectors[3]));
      halves[i] =
          _mm512_add_epi32(_mm512_unpacklo_epi64(low, high), _mm512_unpackhi_epi64(low, high));
    }
    const __m512i even = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
    const __m512i odd = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
    const __m512i pairs = _mm512_add_epi32(_mm512_permutex2var_epi64(halves[0], even, halves[1]),
                                           _mm512_permutex2var_epi64(halves[0], odd, halves[1]));
    sums = __builtin_bit_cast(LaneIntegers, _mm256_add_epi32(_mm512_castsi512_si256(pairs),
                                                             _mm512_extracti64x4_epi64(pairs, 1)));
  }
};

}  // namespace lockstep::index

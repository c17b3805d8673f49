// The integer arithmetic of a ListScanner, with equal results for every instruction set.

#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "index/ivf/codes/code_layout.h"
#include "index/ivf/codes/query_tables.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

// The ranges that are scanned together. Their tables fit in the L1 cache.
inline constexpr size_t kTileRangeCount = 32;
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
};

struct BlockScan {
  const uint8_t* block;
  // Of the codes. Even.
  size_t line_count;
  // The block to prefetch, which is spread over the kernel to overlap its arithmetic.
  const uint8_t* prefetched_block;
};

[[gnu::always_inline]] inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address, 0, 2);
}

[[gnu::always_inline]] inline void PrefetchFactors(const uint8_t* block) {
  for (size_t i = 0; i < sizeof(BlockFactors); i += 64) PrefetchLine(block + i);
}

// A kernel has four functions:
// - CallFunction compiles a function for the instruction set, and never inlines it.
// - MatchBlock returns the matching slots of a block for each of kCount <= 4 `ranges` of a tile.
// - MultiplyFineCode writes integers whose sum is the product of a fine code with its weights.
// - AddLanes writes the sum of each of kRefineLaneCount vectors.
struct PortableScanKernel {
  static void CallFunction(const auto& function) { function(); }

  template <size_t kCount>
  static std::array<uint64_t, kCount> MatchBlock(const BlockScan& scan, const BlockTests& tests,
                                                 const std::array<uint32_t, kCount>& ranges) {
    const auto& factors = *reinterpret_cast<const BlockFactors*>(scan.block);
    std::array<uint64_t, kCount> masks = {};
    for (size_t i = 0; i < kCount; ++i) {
      const uint32_t range = ranges[i];
      for (uint32_t slot = 0; slot < kBlockSlotCount; ++slot) {
        int sum = 0;
        for (size_t line = 0; line < scan.line_count; ++line) {
          const uint8_t codes = scan.block[sizeof(BlockFactors) + line * kBlockSlotCount + slot];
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
          masks[i] |= uint64_t{1} << slot;
        }
      }
    }
    return masks;
  }

  static void MultiplyFineCode(const uint8_t* code, const int8_t* weights, size_t chunk_count,
                               LaneIntegers& products) {
    int32_t sum = 0;
    for (size_t first = 0; first < chunk_count * kFineChunkBytes; first += kFineChunkBytes) {
      for (size_t i = 0; i < kFineChunkBytes; ++i) {
        sum += (code[first + i] & 15) * weights[2 * first + i] +
               (code[first + i] >> 4) * weights[2 * first + kFineChunkBytes + i];
      }
    }
    products = LaneIntegers{sum, 0, 0, 0, 0, 0, 0, 0};
  }

  static void AddLanes(const LaneIntegers* vectors, LaneIntegers& sums) {
    for (size_t i = 0; i < kRefineLaneCount; ++i) sums[i] = __builtin_reduce_add(vectors[i]);
  }
};

struct Avx2ScanKernel {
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
                                                uint32_t range) {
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
  LOCKSTEP_TARGET_AVX2 static std::array<uint64_t, kCount> MatchBlock(
      const BlockScan& scan, const BlockTests& tests, const std::array<uint32_t, kCount>& ranges) {
    const auto [block, line_count, prefetched_block] = scan;
    const int8_t* entries[kCount];
#pragma unroll
    for (size_t i = 0; i < kCount; ++i) entries[i] = tests.entries[ranges[i]];
    __m256i sums[kCount][2] = {};
    PrefetchFactors(prefetched_block);
    size_t entry = 0;
#pragma nounroll
    do {
      const size_t offset = sizeof(BlockFactors) + 2 * entry;
      PrefetchLine(prefetched_block + offset);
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
      entry += 2 * kCodewordCount;
    } while (entry < line_count * 2 * kCodewordCount);
    const auto& factors = *reinterpret_cast<const BlockFactors*>(block);
    std::array<uint64_t, kCount> masks = {};
#pragma unroll
    for (size_t i = 0; i < kCount; ++i) {
#pragma unroll
      for (size_t half = 0; half < 2; ++half) {
        masks[i] |= uint64_t{TestSums(sums[i][half], factors, half, tests, ranges[i])} << 32 * half;
      }
    }
    return masks;
  }

  LOCKSTEP_TARGET_AVX2 static __m256i MultiplyChunk(const uint8_t* code, const int8_t* weights,
                                                    size_t chunk) {
    const __m256i low_bits = _mm256_set1_epi8(15);
    const __m256i bytes = LoadBytes(code + chunk * kFineChunkBytes);
    weights += 2 * chunk * kFineChunkBytes;
    return _mm256_add_epi16(_mm256_maddubs_epi16(bytes & low_bits, LoadBytes(weights)),
                            _mm256_maddubs_epi16(_mm256_srli_epi16(bytes, 4) & low_bits,
                                                 LoadBytes(weights + kFineChunkBytes)));
  }

  LOCKSTEP_TARGET_AVX2 static void MultiplyFineCode(const uint8_t* code, const int8_t* weights,
                                                    size_t chunk_count, LaneIntegers& products) {
    products = 0;
    for (size_t chunk = 0; chunk < chunk_count; chunk += 2) {
      __m256i words = MultiplyChunk(code, weights, chunk);
      if (chunk + 1 < chunk_count)
        words = _mm256_add_epi16(words, MultiplyChunk(code, weights, chunk + 1));
      products += __builtin_bit_cast(LaneIntegers, _mm256_madd_epi16(words, _mm256_set1_epi16(1)));
    }
  }

  LOCKSTEP_TARGET_AVX2 static void AddLanes(const LaneIntegers* vectors, LaneIntegers& sums) {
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

struct Avx512ScanKernel : Avx2ScanKernel {
  [[gnu::flatten, gnu::noinline]] LOCKSTEP_TARGET_AVX512 static void CallFunction(
      const auto& function) {
    function();
  }

  LOCKSTEP_TARGET_AVX512 static __m512i BroadcastEntries(const int8_t* entries) {
    return _mm512_broadcast_i32x4(_mm_load_si128(reinterpret_cast<const __m128i*>(entries)));
  }

  LOCKSTEP_TARGET_AVX512 static uint64_t TestSums(__m512i sums, const BlockFactors& factors,
                                                  const BlockTests& tests, uint32_t range) {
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

  template <size_t kCount>
  LOCKSTEP_TARGET_AVX512 static std::array<uint64_t, kCount> MatchBlock(
      const BlockScan& scan, const BlockTests& tests, const std::array<uint32_t, kCount>& ranges) {
    const __m512i low_bits = _mm512_set1_epi8(15);
    __m512i sums[kCount] = {};
    PrefetchFactors(scan.prefetched_block);
    const size_t entry_count = scan.line_count * 2 * kCodewordCount;
#pragma unroll 2
    for (size_t entry = 0; entry < entry_count; entry += 2 * kCodewordCount) {
      const size_t offset = sizeof(BlockFactors) + 2 * entry;
      PrefetchLine(scan.prefetched_block + offset);
      const __m512i codes = _mm512_loadu_si512(scan.block + offset);
      const __m512i low_codes = codes & low_bits;
      const __m512i high_codes = _mm512_srli_epi16(codes, 4) & low_bits;
#pragma unroll
      for (size_t i = 0; i < kCount; ++i) {
        const int8_t* const entries = tests.entries[ranges[i]] + entry;
        sums[i] = _mm512_adds_epi8(
            sums[i], _mm512_add_epi8(_mm512_shuffle_epi8(BroadcastEntries(entries), low_codes),
                                     _mm512_shuffle_epi8(BroadcastEntries(entries + kCodewordCount),
                                                         high_codes)));
      }
    }
    const auto& factors = *reinterpret_cast<const BlockFactors*>(scan.block);
    std::array<uint64_t, kCount> masks;
#pragma unroll
    for (size_t i = 0; i < kCount; ++i) masks[i] = TestSums(sums[i], factors, tests, ranges[i]);
    return masks;
  }

  LOCKSTEP_TARGET_AVX512 static void MultiplyFineCode(const uint8_t* code, const int8_t* weights,
                                                      size_t chunk_count, LaneIntegers& products) {
    // Like the weights, a register has the low bits of a chunk and then its high bits.
    const __m512i shifts = _mm512_set_epi64(4, 4, 4, 4, 0, 0, 0, 0);
    __m512i sums = _mm512_setzero_si512();
    for (size_t i = 0; i < chunk_count * kFineChunkBytes; i += kFineChunkBytes) {
      const __m512i bytes = _mm512_srlv_epi64(_mm512_broadcast_i64x4(LoadBytes(code + i)), shifts);
      sums = _mm512_dpbusd_epi32(sums, bytes & _mm512_set1_epi8(15),
                                 _mm512_load_si512(weights + 2 * i));
    }
    products = __builtin_bit_cast(
        LaneIntegers,
        _mm256_add_epi32(_mm512_castsi512_si256(sums), _mm512_extracti64x4_epi64(sums, 1)));
  }
};

}  // namespace lockstep::index

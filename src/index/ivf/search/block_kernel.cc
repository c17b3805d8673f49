#include "index/ivf/search/block_kernel.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "index/kernels/int8_matrix.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {
namespace {

constexpr int kMaxQueryCode = 127;

struct BlockValues {
  Floats upper_bounds;
  // As sort keys.
  Integers upper_bound_keys;
  Integers keys;
};

[[gnu::always_inline]] inline Integers EncodeSortKeys(const Floats& values) {
  const auto bits = __builtin_bit_cast(Integers, values);
  return bits ^ ((bits >> 31) & 0x7FFFFFFF);
}

[[gnu::always_inline]] inline int32_t LoadGroup(const int8_t* codes) {
  int32_t group = 0;
  std::memcpy(&group, codes, sizeof(group));
  return group;
}

[[gnu::always_inline]] inline size_t WriteMaskedRows(const BlockValues& values, uint32_t row_mask,
                                                     uint32_t first_row, const ScanOutput& output,
                                                     size_t count) {
  for (; row_mask != 0; row_mask &= row_mask - 1, ++count) {
    const int i = std::countr_zero(row_mask);
    output.rows[count] = first_row + i;
    output.upper_bounds[count] = values.upper_bound_keys[i];
    output.keys[count] = values.keys[i];
  }
  return count;
}

// Each instruction set has two functions. MultiplyCodes writes the products of the query's codes
// with those of a block's rows. WriteRows appends the rows of `row_mask` that reach `threshold` to
// the `count` rows of `output`, and returns the new count.
struct Portable {
  template <uint32_t kBitCount>
  static void MultiplyCodes(const uint8_t* block, const int8_t* query, size_t dimension,
                            Integers& products) {
    using Bytes = uint8_t __attribute__((ext_vector_type(kCodeGroupSizeBytes)));
    using Shorts = int16_t __attribute__((ext_vector_type(kCodeGroupSizeBytes)));
    using Sums = int32_t __attribute__((ext_vector_type(kCodeGroupSizeBytes)));
    using SignedBytes = int8_t __attribute__((ext_vector_type(kCodeGroupSizeBytes)));
    Sums sums = 0;
    for (const int8_t* const end = query + dimension; query < end; block += kCodeGroupSizeBytes) {
      const Bytes bytes = *reinterpret_cast<const Bytes*>(block);
      Shorts group_sums = 0;
      for (uint32_t shift = 0; shift < 8; shift += kBitCount, query += 4) {
        const auto factors = __builtin_bit_cast(SignedBytes, Integers(LoadGroup(query)));
        const Bytes codes = (bytes >> static_cast<uint8_t>(shift)) & uint8_t{(1 << kBitCount) - 1};
        group_sums +=
            __builtin_convertvector(codes, Shorts) * __builtin_convertvector(factors, Shorts);
      }
      sums += __builtin_convertvector(group_sums, Sums);
    }
    products = (sums.even + sums.odd).even + (sums.even + sums.odd).odd;
  }

  static size_t WriteRows(const BlockValues& values, float threshold, uint32_t row_mask,
                          uint32_t first_row, const ScanOutput& output, size_t count) {
    uint32_t reached = 0;
    for (size_t i = 0; i < kBlockRowCount; ++i)
      reached |= uint32_t{values.upper_bounds[i] >= threshold} << i;
    return WriteMaskedRows(values, row_mask & reached, first_row, output, count);
  }
};

struct Avx2 {
  template <uint32_t kBitCount>
  LOCKSTEP_TARGET_AVX2 static void MultiplyCodes(const uint8_t* block, const int8_t* query,
                                                 size_t dimension, Integers& products) {
    const __m256i mask = _mm256_set1_epi8((1 << kBitCount) - 1);
    __m256i sums[2] = {};
    const auto* groups = reinterpret_cast<const __m256i*>(block);
    // The products of 32 components fit in 16 bits.
    for (const int8_t* const end = query + dimension; query < end;) {
      __m256i pair_sums[2] = {};
#pragma unroll
      for (uint32_t group = 0; group < kBitCount; ++group, groups += 2) {
#pragma unroll
        for (uint32_t shift = 0; shift < 8; shift += kBitCount, query += 4) {
          const __m256i factors = _mm256_set1_epi32(LoadGroup(query));
          for (size_t half = 0; half < 2; ++half) {
            const __m256i codes = _mm256_srli_epi16(groups[half], shift) & mask;
            pair_sums[half] =
                _mm256_add_epi16(pair_sums[half], _mm256_maddubs_epi16(codes, factors));
          }
        }
      }
      for (size_t half = 0; half < 2; ++half) {
        sums[half] =
            _mm256_add_epi32(sums[half], _mm256_madd_epi16(pair_sums[half], _mm256_set1_epi16(1)));
      }
    }
    std::memcpy(&products, sums, sizeof(products));
  }

  LOCKSTEP_TARGET_AVX2 static size_t WriteRows(const BlockValues& values, float threshold,
                                               uint32_t row_mask, uint32_t first_row,
                                               const ScanOutput& output, size_t count) {
    const auto low = __builtin_bit_cast(__m256, values.upper_bounds.lo >= threshold);
    const auto high = __builtin_bit_cast(__m256, values.upper_bounds.hi >= threshold);
    row_mask &= _mm256_movemask_ps(low) | _mm256_movemask_ps(high) << 8;
    return WriteMaskedRows(values, row_mask, first_row, output, count);
  }
};

struct Avx512 {
  template <uint32_t kBitCount>
  LOCKSTEP_TARGET_AVX512 static void MultiplyCodes(const uint8_t* block, const int8_t* query,
                                                   size_t dimension, Integers& products) {
    // Codes stay at their bit position, which saves a shift per product, so each position has its
    // own sums. At least four of them hide the latency of the multiplications.
    constexpr uint32_t kPositionCount = 8 / kBitCount;
    constexpr uint32_t kSumCount = std::max(kPositionCount, 4U);
    __m512i sums[kSumCount] = {};
    const auto* groups = reinterpret_cast<const __m512i*>(block);
    for (const int8_t* const end = query + dimension; query < end;
         query += 32, groups += kBitCount) {
#pragma unroll
      for (uint32_t i = 0; i < 8; ++i) {
        const auto mask =
            static_cast<char>(((1 << kBitCount) - 1) << (i % kPositionCount * kBitCount));
        sums[i % kSumCount] = _mm512_dpbusd_epi32(
            sums[i % kSumCount], groups[i / kPositionCount] & _mm512_set1_epi8(mask),
            _mm512_set1_epi32(LoadGroup(query + 4 * i)));
      }
    }
    __m512i total = sums[0];
#pragma unroll
    for (uint32_t i = 1; i < kSumCount; ++i) {
      total = _mm512_add_epi32(total, _mm512_srai_epi32(sums[i], i % kPositionCount * kBitCount));
    }
    products = __builtin_bit_cast(Integers, total);
  }

  LOCKSTEP_TARGET_AVX512 static size_t WriteRows(const BlockValues& values, float threshold,
                                                 uint32_t row_mask, uint32_t first_row,
                                                 const ScanOutput& output, size_t count) {
    const __mmask16 mask =
        _mm512_mask_cmp_ps_mask(row_mask, __builtin_bit_cast(__m512, values.upper_bounds),
                                _mm512_set1_ps(threshold), _CMP_GE_OQ);
    // A few percent of the rows pass, so a branch on the mask would be unpredictable.
    const Integers lanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    WriteLanes(lanes | static_cast<int32_t>(first_row), mask, output.rows + count);
    WriteLanes(values.upper_bound_keys, mask, output.upper_bounds + count);
    WriteLanes(values.keys, mask, output.keys + count);
    return count + std::popcount(mask);
  }

  LOCKSTEP_TARGET_AVX512 static void WriteLanes(const Integers& lanes, __mmask16 mask,
                                                void* array) {
    const auto all = __builtin_bit_cast(__m512i, lanes);
    // The zeroing form has a false dependency on its destination on AMD processors.
    _mm512_storeu_si512(array, _mm512_mask_compress_epi32(all, mask, all));
  }
};

// A `kDimension` other than 0 unrolls the loops.
template <typename Instructions, uint32_t kBitCount, uint32_t kDimension>
[[gnu::always_inline]] inline size_t ScanBlocksOfFormat(const BlockScan& scan, ScanOutput output,
                                                        PrefetchQueue& queue) {
  const QueryCodes& query = *scan.query_codes;
  const CodeFormat format = {kDimension > 0 ? kDimension : query.GetFormat().dimension, kBitCount};
  const size_t block_size = format.GetBlockSizeBytes();
  // The stores to `output` could alias whatever is not copied.
  const int8_t* const query_codes = query.GetCodes();
  const BlockScan copy = scan;
  const float step = query.GetStep();
  const float offset = query.GetOffset() + copy.terms.upper_bound_offset;
  const float key_offset = copy.terms.key_offset - copy.terms.upper_bound_offset;
  auto [next_prefetch, end_prefetch] = queue;
  size_t count = 0;
  for (const BlockReference reference : copy.references) {
    if (next_prefetch < end_prefetch) PrefetchBlock(*next_prefetch++, block_size);
    const uint8_t* const block = copy.blocks + reference.block * block_size;
    Integers products;
    Instructions::template MultiplyCodes<kBitCount>(block, query_codes, format.dimension, products);
    const auto* const factors =
        reinterpret_cast<const float*>(block + block_size) - 2 * kBlockRowCount;
    const Floats scales = LoadFloats(factors);
    const Floats upper_bounds =
        scales * (__builtin_convertvector(products, Floats) * step + offset) +
        (LoadFloats(factors + kBlockRowCount) * copy.terms.bias_weight + copy.terms.base);
    count =
        Instructions::WriteRows({upper_bounds, EncodeSortKeys(upper_bounds),
                                 EncodeSortKeys(upper_bounds + scales * key_offset)},
                                copy.threshold, reference.row_mask,
                                copy.first_row + reference.block * kBlockRowCount, output, count);
  }
  queue.next = next_prefetch;
  return count;
}

template <typename Instructions>
[[gnu::always_inline]] inline size_t ScanBlocks(const BlockScan& scan, const ScanOutput& output,
                                                PrefetchQueue& queue) {
  const CodeFormat& format = scan.query_codes->GetFormat();
  if (format == CodeFormat{128, 4})
    return ScanBlocksOfFormat<Instructions, 4, 128>(scan, output, queue);
  if (format == CodeFormat{128, 2})
    return ScanBlocksOfFormat<Instructions, 2, 128>(scan, output, queue);
  if (format.bit_count == 4) return ScanBlocksOfFormat<Instructions, 4, 0>(scan, output, queue);
  if (format.bit_count == 2) return ScanBlocksOfFormat<Instructions, 2, 0>(scan, output, queue);
  return ScanBlocksOfFormat<Instructions, 1, 0>(scan, output, queue);
}

size_t ScanPortable(const BlockScan& scan, const ScanOutput& output, PrefetchQueue& queue) {
  return ScanBlocks<Portable>(scan, output, queue);
}

[[gnu::flatten]] LOCKSTEP_TARGET_AVX2 size_t ScanAvx2(const BlockScan& scan,
                                                      const ScanOutput& output,
                                                      PrefetchQueue& queue) {
  return ScanBlocks<Avx2>(scan, output, queue);
}

[[gnu::flatten]] LOCKSTEP_TARGET_AVX512 size_t ScanAvx512(const BlockScan& scan,
                                                          const ScanOutput& output,
                                                          PrefetchQueue& queue) {
  return ScanBlocks<Avx512>(scan, output, queue);
}

}  // namespace

void QueryCodes::RoundQuery(const CodeFormat& format, Metric metric,
                            std::span<const float> vector) {
  format_ = format;
  codes_.resize(vector.size());
  const float query_step =
      (metric == Metric::kL2 ? 2 : 1) * RoundToCodes(vector, kMaxQueryCode, codes_.data());
  step_ = query_step * format.GetLevelStep();
  offset_ = -step_ * format.GetCenterCode() *
            static_cast<float>(std::accumulate(codes_.begin(), codes_.end(), 0));
  rounding_error_ = query_step * std::sqrt(static_cast<float>(vector.size()) / 12);
}

BlockKernel GetBlockKernel(InstructionSet instruction_set) {
  return SelectKernel<BlockKernel>(instruction_set, ScanPortable, ScanAvx2, ScanAvx512);
}

}  // namespace lockstep::index

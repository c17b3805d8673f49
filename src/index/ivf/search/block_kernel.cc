#include "index/ivf/search/block_kernel.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "index/kernels/int8_matrix.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {
namespace {

constexpr int kMaxQueryCode = 127;

struct BlockKeys {
  Integers upper_bounds;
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

// Each instruction set has two functions. MultiplyCodes writes the products of the query's codes
// with those of a block's rows. WriteRows writes the rows of `row_mask` to the start of `output`.
struct ScalarWriter {
  static void WriteRows(const BlockKeys& values, uint32_t row_mask, uint32_t first_row,
                        ScanOutput output) {
    for (; row_mask != 0; row_mask &= row_mask - 1) {
      const int i = std::countr_zero(row_mask);
      *output.rows++ = first_row + i;
      *output.upper_bounds++ = values.upper_bounds[i];
      *output.keys++ = values.keys[i];
    }
  }
};

struct Portable : ScalarWriter {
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
};

struct Avx2 : ScalarWriter {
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

  LOCKSTEP_TARGET_AVX512 static void WriteRows(const BlockKeys& values, uint32_t row_mask,
                                               uint32_t first_row, ScanOutput output) {
    const Integers lanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    WriteLanes(lanes | static_cast<int32_t>(first_row), row_mask, output.rows);
    WriteLanes(values.upper_bounds, row_mask, output.upper_bounds);
    WriteLanes(values.keys, row_mask, output.keys);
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
  const auto get_scales = [&](size_t index) {
    return reinterpret_cast<const float*>(copy.blocks +
                                          (copy.references[index].block + size_t{1}) * block_size) -
           2 * kBlockRowCount;
  };
  // No address in this loop depends on a score. Where the hypervisor disables speculative store
  // bypass, such a store would make each block wait for the one before it.
  std::array<Floats, kMaxScannedBlockCount> upper_bounds;
  std::array<uint32_t, kMaxScannedBlockCount> row_masks;
  uint64_t matching_blocks = 0;
  for (size_t i = 0; i < copy.references.size(); ++i) {
    if (next_prefetch < end_prefetch) PrefetchBlock(*next_prefetch++, block_size);
    const BlockReference reference = copy.references[i];
    Integers products;
    Instructions::template MultiplyCodes<kBitCount>(copy.blocks + reference.block * block_size,
                                                    query_codes, format.dimension, products);
    const float* const scales = get_scales(i);
    const Floats values =
        LoadFloats(scales) * (__builtin_convertvector(products, Floats) * step + offset) +
        (LoadFloats(scales + kBlockRowCount) * copy.terms.bias_weight + copy.terms.base);
    const uint32_t row_mask = GetLaneBits(values >= copy.threshold) & reference.row_mask;
    upper_bounds[i] = values;
    row_masks[i] = row_mask;
    matching_blocks |= uint64_t{row_mask != 0} << i;
  }
  queue.next = next_prefetch;
  size_t count = 0;
  for (; matching_blocks != 0; matching_blocks &= matching_blocks - 1) {
    const int i = std::countr_zero(matching_blocks);
    const Floats keys = upper_bounds[i] + LoadFloats(get_scales(i)) * key_offset;
    const uint32_t row_mask = row_masks[i];
    Instructions::WriteRows(
        {EncodeSortKeys(upper_bounds[i]), EncodeSortKeys(keys)}, row_mask,
        copy.first_row + copy.references[i].block * kBlockRowCount,
        {output.rows + count, output.upper_bounds + count, output.keys + count});
    count += std::popcount(row_mask);
  }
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

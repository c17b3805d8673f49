#include "index/ivf/search/block_kernel.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "index/kernels/lanes.h"

namespace lockstep::index {
namespace {

constexpr Integers kLaneIndexes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

[[gnu::always_inline]] inline Integers EncodeSortKeys(const Floats& values) {
  const auto bits = __builtin_bit_cast(Integers, values);
  return bits ^ ((bits >> 31) & 0x7FFFFFFF);
}

[[gnu::always_inline]] inline Floats GetScales(const Integers& factors) {
  return __builtin_bit_cast(Floats, (factors & kScaleMask) << kScaleShift);
}

[[gnu::always_inline]] inline Integers GetRowNumbers(BlockReference reference, uint32_t first_row) {
  return kLaneIndexes | static_cast<int32_t>(first_row + reference.block * kBlockRowCount);
}

[[gnu::always_inline]] inline int32_t LoadGroup(const int8_t* codes) {
  int32_t group = 0;
  std::memcpy(&group, codes, sizeof(group));
  return group;
}

// Each instruction set has two functions. MultiplyCodes writes the products of the query's codes
// with those of a block's rows. WriteLanes writes the lanes of `mask` to the start of `array`.
struct ScalarWriter {
  static void WriteLanes(const Integers& lanes, uint32_t mask, void* array) {
    for (auto* next = static_cast<char*>(array); mask != 0; mask &= mask - 1) {
      const int32_t lane = lanes[std::countr_zero(mask)];
      std::memcpy(next, &lane, sizeof(lane));
      next += sizeof(lane);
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
  const size_t block_size = GetBlockSizeBytes(format);
  // The stores to `output` could alias whatever is not copied.
  const int8_t* const query_codes = query.GetCodes();
  const BlockScan copy = scan;
  const float step = query.GetStep();
  const float offset = query.GetOffset() + copy.error_factor * copy.terms.error;
  auto [next_prefetch, end_prefetch] = queue;
  const auto get_factors = [&](size_t index) -> const Integers& {
    return reinterpret_cast<const Integers*>(
        copy.blocks + (copy.references[index].block + size_t{1}) * block_size)[-1];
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
    const Floats bias_terms =
        __builtin_bit_cast(Floats, get_factors(i) & ~kScaleMask) * copy.terms.bias_weight;
    const Floats values =
        GetScales(get_factors(i)) * (__builtin_convertvector(products, Floats) * step + offset) +
        (bias_terms + (__builtin_elementwise_abs(bias_terms) * kBiasPrecision + copy.terms.base));
    const uint32_t row_mask = GetLaneBits(values >= copy.threshold) & reference.row_mask;
    upper_bounds[i] = values;
    row_masks[i] = row_mask;
    matching_blocks |= uint64_t{row_mask != 0} << i;
  }
  queue.next = next_prefetch;
  size_t count = 0;
  for (; matching_blocks != 0; matching_blocks &= matching_blocks - 1) {
    const int i = std::countr_zero(matching_blocks);
    const uint32_t row_mask = row_masks[i];
    Instructions::WriteLanes(GetRowNumbers(copy.references[i], copy.first_row), row_mask,
                             output.rows + count);
    Instructions::WriteLanes(EncodeSortKeys(upper_bounds[i]), row_mask,
                             output.upper_bounds + count);
    if (output.errors != nullptr) {
      const Floats errors = GetScales(get_factors(i)) * copy.terms.error;
      Instructions::WriteLanes(__builtin_bit_cast(Integers, errors), row_mask,
                               output.errors + count);
    }
    count += std::popcount(row_mask);
  }
  return count;
}

template <typename Instructions>
[[gnu::always_inline]] inline size_t ScanBlocks(const BlockScan& scan, const ScanOutput& output,
                                                PrefetchQueue& queue) {
  const CodeFormat& format = scan.query_codes->GetFormat();
  if (format.bit_count == 4) return ScanBlocksOfFormat<Instructions, 4, 0>(scan, output, queue);
  switch (format.dimension) {
    case 32:
      return ScanBlocksOfFormat<Instructions, 2, 32>(scan, output, queue);
    case 64:
      return ScanBlocksOfFormat<Instructions, 2, 64>(scan, output, queue);
    case 96:
      return ScanBlocksOfFormat<Instructions, 2, 96>(scan, output, queue);
    case 128:
      return ScanBlocksOfFormat<Instructions, 2, 128>(scan, output, queue);
    default:
      return ScanBlocksOfFormat<Instructions, 2, 0>(scan, output, queue);
  }
}

template <typename Instructions>
[[gnu::always_inline]] inline size_t WriteRowNumbers(std::span<const BlockReference> references,
                                                     uint32_t first_row, uint32_t* rows) {
  size_t count = 0;
  for (const BlockReference reference : references) {
    Instructions::WriteLanes(GetRowNumbers(reference, first_row), reference.row_mask, rows + count);
    count += std::popcount(reference.row_mask);
  }
  return count;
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

size_t ListBlockRows(InstructionSet instruction_set, std::span<const BlockReference> references,
                     uint32_t first_row, uint32_t* rows) {
  if (instruction_set != InstructionSet::kAvx512)
    return WriteRowNumbers<ScalarWriter>(references, first_row, rows);
  return CallWithAvx512([&] { return WriteRowNumbers<Avx512>(references, first_row, rows); });
}

BlockKernel GetBlockKernel(InstructionSet instruction_set) {
  return SelectKernel<BlockKernel>(instruction_set, ScanPortable, ScanAvx2, ScanAvx512);
}

}  // namespace lockstep::index

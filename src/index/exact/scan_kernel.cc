#include "index/exact/scan_kernel.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>

namespace lockstep::index {
namespace {

// Consecutive queries whose products stay in registers during one pass over a tile.
struct QueryBlock {
  size_t first_query;
  // The block prefetches `prefetch_stride` bytes per dimension group, from `prefetch_begin` on.
  const uint8_t* prefetch_begin;
  size_t prefetch_stride;
};

// Writes the block's matches from `matches` on, and returns their end.
using BlockFunction = TileMatch* (*)(const TileScan& scan, const QueryBlock& block,
                                     TileMatch* matches);

// Element n of `functions` scans n + 1 queries. The blocks have nearly equal sizes, and each
// prefetches an equal part of the later tile, so that memory is read at a constant rate.
template <size_t kMaxBlockSize>
size_t ScanBlocks(const std::array<BlockFunction, kMaxBlockSize>& functions, const TileScan& scan,
                  TileMatch* matches) {
  const size_t block_count = (scan.query_count + kMaxBlockSize - 1) / kMaxBlockSize;
  const size_t small_size = scan.query_count / block_count;
  const size_t large_block_count = scan.query_count % block_count;
  QueryBlock block = {0, scan.later_tile, kGroupSizeBytes / block_count};
  TileMatch* end = matches;
  for (size_t i = 0; i < block_count; ++i) {
    const size_t size = small_size + (i < large_block_count ? 1 : 0);
    end = functions[size - 1](scan, block, end);
    block.first_query += size;
    block.prefetch_begin += block.prefetch_stride * scan.group_count;
  }
  return end - matches;
}

[[gnu::always_inline]] inline int32_t LoadQueryGroup(const TileScan& scan, size_t query,
                                                     size_t group) {
  // In two steps, because clang turns a single index expression into slow vector arithmetic.
  const int8_t* query_codes = scan.query_codes + query * scan.group_count * kGroupDimensionCount;
  int32_t codes;
  std::memcpy(&codes, query_codes + group * kGroupDimensionCount, sizeof(codes));
  return codes;
}

// Prefetches part `quarter` of the block's bytes for `group`.
[[gnu::always_inline]] inline void PrefetchQuarter(const QueryBlock& block, size_t group,
                                                   size_t quarter) {
  __builtin_prefetch(block.prefetch_begin + group * block.prefetch_stride +
                     quarter * block.prefetch_stride / 4);
}

template <size_t kQueryCount>
LOCKSTEP_TARGET_AVX512 TileMatch* ScanBlockAvx512(const TileScan& scan, const QueryBlock& block,
                                                  TileMatch* matches) {
  constexpr size_t kRegisterCount = kTileRowCount / 16;
  __m512i sums[kQueryCount][kRegisterCount] = {};
  for (size_t group = 0; group < scan.group_count; ++group) {
    __m512i rows[kRegisterCount];
#pragma unroll
    for (size_t r = 0; r < kRegisterCount; ++r) {
      rows[r] = _mm512_load_si512(scan.tile + group * kGroupSizeBytes + r * sizeof(__m512i));
      PrefetchQuarter(block, group, r);
    }
#pragma unroll
    for (size_t q = 0; q < kQueryCount; ++q) {
      const __m512i codes = _mm512_set1_epi32(LoadQueryGroup(scan, block.first_query + q, group));
#pragma unroll
      for (size_t r = 0; r < kRegisterCount; ++r) {
        sums[q][r] = _mm512_dpbusd_epi32(sums[q][r], rows[r], codes);
      }
    }
  }
#pragma unroll
  for (size_t q = 0; q < kQueryCount; ++q) {
    const __m512i threshold = _mm512_set1_epi32(scan.thresholds[block.first_query + q]);
    const __m512i maximum = _mm512_max_epi32(_mm512_max_epi32(sums[q][0], sums[q][1]),
                                             _mm512_max_epi32(sums[q][2], sums[q][3]));
    if (_mm512_cmpge_epi32_mask(maximum, threshold) == 0) [[likely]]
      continue;
    uint64_t row_mask = 0;
#pragma unroll
    for (size_t r = 0; r < kRegisterCount; ++r) {
      _mm512_store_si512(&matches->products[r * 16], sums[q][r]);
      row_mask |= uint64_t{_mm512_cmpge_epi32_mask(sums[q][r], threshold)} << (r * 16);
    }
    matches->row_mask = row_mask;
    matches->query_index = block.first_query + q;
    ++matches;
  }
  return matches;
}

// Writes the products of 16 rows from `first_row` on, and adds their bits to the row masks.
template <size_t kQueryCount>
[[gnu::always_inline]] LOCKSTEP_TARGET_AVX2 inline void ScanRowsAvx2(const TileScan& scan,
                                                                     const QueryBlock& block,
                                                                     size_t first_row,
                                                                     TileMatch* matches) {
  const __m256i ones = _mm256_set1_epi16(1);
  __m256i sums[kQueryCount][2] = {};
  for (size_t group = 0; group < scan.group_count; ++group) {
    const auto* rows = reinterpret_cast<const __m256i*>(scan.tile + group * kGroupSizeBytes +
                                                        first_row * kGroupDimensionCount);
    PrefetchQuarter(block, group, first_row / 16);
#pragma unroll
    for (size_t q = 0; q < kQueryCount; ++q) {
      const __m256i codes = _mm256_set1_epi32(LoadQueryGroup(scan, block.first_query + q, group));
#pragma unroll
      for (size_t r = 0; r < 2; ++r) {
        const __m256i pairs = _mm256_maddubs_epi16(rows[r], codes);
        sums[q][r] = _mm256_add_epi32(sums[q][r], _mm256_madd_epi16(pairs, ones));
      }
    }
  }
#pragma unroll
  for (size_t q = 0; q < kQueryCount; ++q) {
    const __m256i threshold = _mm256_set1_epi32(scan.thresholds[block.first_query + q]);
#pragma unroll
    for (size_t r = 0; r < 2; ++r) {
      const size_t row = first_row + r * 8;
      _mm256_store_si256(reinterpret_cast<__m256i*>(&matches[q].products[row]), sums[q][r]);
      const uint64_t below =
          _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpgt_epi32(threshold, sums[q][r])));
      matches[q].row_mask |= (below ^ 0xff) << row;
    }
  }
}

template <size_t kQueryCount>
LOCKSTEP_TARGET_AVX2 TileMatch* ScanBlockAvx2(const TileScan& scan, const QueryBlock& block,
                                              TileMatch* matches) {
  for (size_t q = 0; q < kQueryCount; ++q) {
    matches[q].row_mask = 0;
    matches[q].query_index = block.first_query + q;
  }
  for (size_t row = 0; row < kTileRowCount; row += 16) {
    ScanRowsAvx2<kQueryCount>(scan, block, row, matches);
  }
  return std::remove_if(matches, matches + kQueryCount,
                        [](const TileMatch& match) { return match.row_mask == 0; });
}

// Uses SSE2, which every x86-64 processor has, on the even and the odd bytes as 16-bit values.
TileMatch* ScanQueryPortable(const TileScan& scan, const QueryBlock& block, TileMatch* match) {
  *match = {.query_index = block.first_query};
  auto* const sums = reinterpret_cast<__m128i*>(match->products.data());
  for (size_t group = 0; group < scan.group_count; ++group) {
    const __m128i codes = _mm_set1_epi32(LoadQueryGroup(scan, block.first_query, group));
    const __m128i even_codes = _mm_srai_epi16(_mm_slli_epi16(codes, 8), 8);
    const __m128i odd_codes = _mm_srai_epi16(codes, 8);
    const auto* rows = reinterpret_cast<const __m128i*>(scan.tile + group * kGroupSizeBytes);
    for (size_t r = 0; r < kTileRowCount / 4; ++r) {
      const __m128i even = _mm_madd_epi16(_mm_and_si128(rows[r], _mm_set1_epi16(255)), even_codes);
      const __m128i odd = _mm_madd_epi16(_mm_srli_epi16(rows[r], 8), odd_codes);
      sums[r] = _mm_add_epi32(sums[r], _mm_add_epi32(even, odd));
    }
  }
  for (size_t row = 0; row < kTileRowCount; ++row) {
    match->row_mask |= uint64_t{match->products[row] >= scan.thresholds[block.first_query]} << row;
  }
  return match + (match->row_mask != 0 ? 1 : 0);
}

size_t ScanTileAvx512(const TileScan& scan, TileMatch* matches) {
  static constexpr std::array kFunctions = {ScanBlockAvx512<1>, ScanBlockAvx512<2>,
                                            ScanBlockAvx512<3>, ScanBlockAvx512<4>,
                                            ScanBlockAvx512<5>, ScanBlockAvx512<6>};
  return ScanBlocks(kFunctions, scan, matches);
}

size_t ScanTileAvx2(const TileScan& scan, TileMatch* matches) {
  static constexpr std::array kFunctions = {ScanBlockAvx2<1>, ScanBlockAvx2<2>, ScanBlockAvx2<3>,
                                            ScanBlockAvx2<4>};
  return ScanBlocks(kFunctions, scan, matches);
}

size_t ScanTilePortable(const TileScan& scan, TileMatch* matches) {
  return ScanBlocks<1>({ScanQueryPortable}, scan, matches);
}

}  // namespace

ScanKernel GetScanKernel(InstructionSet instruction_set) {
  // AVX2 adds two products in 16 bits with saturation, and 2 * 255 * 64 is the most that fits.
  return SelectKernel<ScanKernel>(instruction_set, {ScanTilePortable, 127}, {ScanTileAvx2, 64},
                                  {ScanTileAvx512, 127});
}

}  // namespace lockstep::index

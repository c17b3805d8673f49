#include "index/kernels/chunk_kernel.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>

namespace lockstep::index {
namespace {

int32_t LoadGroup(const int8_t* factors) {
  int32_t group = 0;
  std::memcpy(&group, factors, sizeof(group));
  return group;
}

template <bool kHasNibbles>
void MultiplyPortable(const uint8_t* chunk, std::span<const int8_t> factors, int32_t initial_sum,
                      int32_t* __restrict sums) {
  const size_t byte_count = factors.size() / (kHasNibbles ? 2 : 1);
  std::fill_n(sums, kChunkCellCount, initial_sum);
  for (size_t i = 0; i < byte_count; i += kChunkGroupSize) {
    for (size_t cell = 0; cell < kChunkCellCount; ++cell) {
      for (size_t j = 0; j < kChunkGroupSize; ++j) {
        const uint8_t byte = chunk[i * kChunkCellCount + cell * kChunkGroupSize + j];
        sums[cell] += kHasNibbles
                          ? (byte & 15) * factors[i + j] + (byte >> 4) * factors[byte_count + i + j]
                          : byte * factors[i + j];
      }
    }
  }
}

template <bool kHasNibbles>
LOCKSTEP_TARGET_AVX2 void MultiplyAvx2(const uint8_t* chunk, std::span<const int8_t> factors,
                                       int32_t initial_sum, int32_t* sums) {
  constexpr size_t kRegisterCount = 8;
  const size_t byte_count = factors.size() / (kHasNibbles ? 2 : 1);
  const __m256i mask = _mm256_set1_epi8(15);
  for (size_t first = 0; first < kChunkCellCount; first += 8 * kRegisterCount) {
    __m256i registers[kRegisterCount];
    for (__m256i& sum : registers) sum = _mm256_set1_epi32(initial_sum);
    for (size_t i = 0; i < byte_count; i += kChunkGroupSize) {
      const __m256i low = _mm256_set1_epi32(LoadGroup(&factors[i]));
      const __m256i high = _mm256_set1_epi32(LoadGroup(&factors[factors.size() - byte_count + i]));
      const auto* cells =
          reinterpret_cast<const __m256i*>(chunk + i * kChunkCellCount + first * kChunkGroupSize);
#pragma unroll
      for (size_t j = 0; j < kRegisterCount; ++j) {
        const __m256i pairs =
            kHasNibbles ? _mm256_add_epi16(
                              _mm256_maddubs_epi16(cells[j] & mask, low),
                              _mm256_maddubs_epi16(_mm256_srli_epi16(cells[j], 4) & mask, high))
                        : _mm256_maddubs_epi16(cells[j], low);
        registers[j] =
            _mm256_add_epi32(registers[j], _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
      }
    }
    std::memcpy(sums + first, registers, sizeof(registers));
  }
}

template <bool kHasNibbles>
LOCKSTEP_TARGET_AVX512 void MultiplyAvx512(const uint8_t* chunk, std::span<const int8_t> factors,
                                           int32_t initial_sum, int32_t* sums) {
  constexpr size_t kRegisterCount = kChunkCellCount / 16;
  const size_t byte_count = factors.size() / (kHasNibbles ? 2 : 1);
  const __m512i mask = _mm512_set1_epi8(15);
  __m512i registers[kRegisterCount];
  // Sums of 16 times the high halves, which saves a shift per load.
  __m512i high_registers[kRegisterCount] = {};
  for (__m512i& sum : registers) sum = _mm512_set1_epi32(initial_sum);
  for (size_t i = 0; i < byte_count; i += kChunkGroupSize) {
    const __m512i low = _mm512_set1_epi32(LoadGroup(&factors[i]));
    const __m512i high = _mm512_set1_epi32(LoadGroup(&factors[factors.size() - byte_count + i]));
    const auto* cells = reinterpret_cast<const __m512i*>(chunk + i * kChunkCellCount);
#pragma unroll
    for (size_t j = 0; j < kRegisterCount; ++j) {
      registers[j] =
          _mm512_dpbusd_epi32(registers[j], kHasNibbles ? cells[j] & mask : cells[j], low);
      if (kHasNibbles)
        high_registers[j] = _mm512_dpbusd_epi32(high_registers[j], cells[j] & ~mask, high);
    }
  }
#pragma unroll
  for (size_t j = 0; j < kRegisterCount; ++j) {
    _mm512_storeu_si512(sums + 16 * j,
                        _mm512_add_epi32(registers[j], _mm512_srai_epi32(high_registers[j], 4)));
  }
}

template <bool kHasNibbles>
ChunkKernel SelectChunkKernel(InstructionSet instruction_set) {
  return SelectKernel<ChunkKernel>(instruction_set, MultiplyPortable<kHasNibbles>,
                                   MultiplyAvx2<kHasNibbles>, MultiplyAvx512<kHasNibbles>);
}

}  // namespace

ChunkKernel GetByteChunkKernel(InstructionSet instruction_set) {
  return SelectChunkKernel<false>(instruction_set);
}

ChunkKernel GetNibbleChunkKernel(InstructionSet instruction_set) {
  return SelectChunkKernel<true>(instruction_set);
}

}  // namespace lockstep::index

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

void MultiplyPortable(const uint8_t* chunk, std::span<const int8_t> factors, int32_t initial_sum,
                      int32_t* __restrict sums) {
  std::fill_n(sums, kChunkCellCount, initial_sum);
  for (size_t i = 0; i < factors.size(); i += kChunkGroupSize) {
    for (size_t cell = 0; cell < kChunkCellCount; ++cell) {
      for (size_t j = 0; j < kChunkGroupSize; ++j) {
        const uint8_t byte = chunk[i * kChunkCellCount + cell * kChunkGroupSize + j];
        sums[cell] += byte * factors[i + j];
      }
    }
  }
}

LOCKSTEP_TARGET_AVX2 void MultiplyAvx2(const uint8_t* chunk, std::span<const int8_t> factors,
                                       int32_t initial_sum, int32_t* sums) {
  constexpr size_t kRegisterCount = 8;
  for (size_t first = 0; first < kChunkCellCount; first += 8 * kRegisterCount) {
    __m256i registers[kRegisterCount];
    for (__m256i& sum : registers) sum = _mm256_set1_epi32(initial_sum);
    for (size_t i = 0; i < factors.size(); i += kChunkGroupSize) {
      const __m256i group = _mm256_set1_epi32(LoadGroup(&factors[i]));
      const auto* cells =
          reinterpret_cast<const __m256i*>(chunk + i * kChunkCellCount + first * kChunkGroupSize);
#pragma unroll
      for (size_t j = 0; j < kRegisterCount; ++j) {
        const __m256i pairs = _mm256_maddubs_epi16(cells[j], group);
        registers[j] =
            _mm256_add_epi32(registers[j], _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
      }
    }
    std::memcpy(sums + first, registers, sizeof(registers));
  }
}

LOCKSTEP_TARGET_AVX512 void MultiplyAvx512(const uint8_t* chunk, std::span<const int8_t> factors,
                                           int32_t initial_sum, int32_t* sums) {
  constexpr size_t kRegisterCount = kChunkCellCount / 16;
  __m512i registers[kRegisterCount];
  for (__m512i& sum : registers) sum = _mm512_set1_epi32(initial_sum);
  for (size_t i = 0; i < factors.size(); i += kChunkGroupSize) {
    const __m512i group = _mm512_set1_epi32(LoadGroup(&factors[i]));
    const auto* cells = reinterpret_cast<const __m512i*>(chunk + i * kChunkCellCount);
#pragma unroll
    for (size_t j = 0; j < kRegisterCount; ++j) {
      registers[j] = _mm512_dpbusd_epi32(registers[j], cells[j], group);
    }
  }
  std::memcpy(sums, registers, sizeof(registers));
}

}  // namespace

ChunkKernel GetChunkKernel(InstructionSet instruction_set) {
  return SelectKernel<ChunkKernel>(instruction_set, MultiplyPortable, MultiplyAvx2, MultiplyAvx512);
}

}  // namespace lockstep::index

#include "index/ivf/format1/estimate_kernel.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>

namespace lockstep::index::format1 {
namespace {

constexpr size_t kGroupRowCount = 16;
constexpr size_t kCacheLineSize = 64;
constexpr size_t kPrefetchDistanceBytes = 4096;

struct GroupProducts {
  // Of the 4-bit values with the query's codes.
  alignas(64) std::array<int32_t, kGroupRowCount> sums;
  alignas(64) std::array<uint32_t, kGroupRowCount> words;
};

uint32_t LoadWord(const uint8_t* code, size_t code_size) {
  uint32_t word = 0;
  std::memcpy(&word, code + code_size - sizeof(word), sizeof(word));
  return word;
}

struct PortableKernel {
  static void MultiplyGroup(const KernelQuery& query, size_t code_size, const uint8_t* const* codes,
                            GroupProducts& products) {
    for (size_t row = 0; row < kGroupRowCount; ++row) {
      int32_t sum = 0;
      for (size_t i = 0; i < code_size; ++i) {
        sum +=
            (codes[row][i] & 15) * query.low_codes[i] + (codes[row][i] >> 4) * query.high_codes[i];
      }
      products.sums[row] = sum;
      products.words[row] = LoadWord(codes[row], code_size);
    }
  }
};

template <typename Byte>
LOCKSTEP_TARGET_AVX2 __m256i LoadUnit(const Byte* bytes) {
  return _mm256_load_si256(reinterpret_cast<const __m256i*>(bytes));
}

struct Avx2Kernel {
  // Returns eight partial sums.
  LOCKSTEP_TARGET_AVX2 static __m256i MultiplyRow(const KernelQuery& query, size_t code_size,
                                                  const uint8_t* code) {
    const __m256i mask = _mm256_set1_epi8(15);
    __m256i sums = _mm256_setzero_si256();
    for (size_t i = 0; i < code_size; i += kCodeUnitSizeBytes) {
      const __m256i bytes = LoadUnit(code + i);
      const __m256i low = _mm256_maddubs_epi16(bytes & mask, LoadUnit(&query.low_codes[i]));
      const __m256i high =
          _mm256_maddubs_epi16(_mm256_srli_epi16(bytes, 4) & mask, LoadUnit(&query.high_codes[i]));
      sums = _mm256_add_epi32(sums,
                              _mm256_madd_epi16(_mm256_add_epi16(low, high), _mm256_set1_epi16(1)));
    }
    return sums;
  }

  LOCKSTEP_TARGET_AVX2 static void MultiplyGroup(const KernelQuery& query, size_t code_size,
                                                 const uint8_t* const* codes,
                                                 GroupProducts& products) {
#pragma unroll
    for (size_t first = 0; first < kGroupRowCount; first += 4) {
      __m256i sums[4];
#pragma unroll
      for (size_t i = 0; i < 4; ++i) {
        sums[i] = MultiplyRow(query, code_size, codes[first + i]);
        products.words[first + i] = LoadWord(codes[first + i], code_size);
      }
      const __m256i halves = _mm256_hadd_epi32(_mm256_hadd_epi32(sums[0], sums[1]),
                                               _mm256_hadd_epi32(sums[2], sums[3]));
      _mm_store_si128(
          reinterpret_cast<__m128i*>(&products.sums[first]),
          _mm_add_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256(halves, 1)));
    }
  }
};

struct Avx512Kernel {
  // Returns the elements 0, 2, 4, ... or 1, 3, 5, ... of `left` and then of `right`.
  template <int kFirst>
  LOCKSTEP_TARGET_AVX512 static __m512i TakeAlternate(__m512i left, __m512i right) {
    const __m512i even =
        _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
    return _mm512_permutex2var_epi32(left, _mm512_add_epi32(even, _mm512_set1_epi32(kFirst)),
                                     right);
  }

  LOCKSTEP_TARGET_AVX512 static void MultiplyGroup(const KernelQuery& query, size_t code_size,
                                                   const uint8_t* const* codes,
                                                   GroupProducts& products) {
    // A register holds two rows.
    constexpr size_t kRegisterCount = kGroupRowCount / 2;
    const __m512i mask = _mm512_set1_epi8(15);
    __m512i sums[kRegisterCount] = {};
    __m512i bytes[kRegisterCount] = {};
    for (size_t i = 0; i < code_size; i += kCodeUnitSizeBytes) {
      const __m512i low = _mm512_broadcast_i64x4(LoadUnit(&query.low_codes[i]));
      const __m512i high = _mm512_broadcast_i64x4(LoadUnit(&query.high_codes[i]));
#pragma unroll
      for (size_t j = 0; j < kRegisterCount; ++j) {
        bytes[j] = _mm512_inserti64x4(_mm512_castsi256_si512(LoadUnit(codes[2 * j] + i)),
                                      LoadUnit(codes[2 * j + 1] + i), 1);
        sums[j] = _mm512_dpbusd_epi32(sums[j], bytes[j] & mask, low);
        sums[j] = _mm512_dpbusd_epi32(sums[j], _mm512_srli_epi16(bytes[j], 4) & mask, high);
      }
    }
    // Three halvings add the eight sums of each row, and isolate its last word.
#pragma unroll
    for (size_t count = kRegisterCount / 2; count > 0; count /= 2) {
#pragma unroll
      for (size_t j = 0; j < count; ++j) {
        sums[j] = _mm512_add_epi32(TakeAlternate<0>(sums[2 * j], sums[2 * j + 1]),
                                   TakeAlternate<1>(sums[2 * j], sums[2 * j + 1]));
        bytes[j] = TakeAlternate<1>(bytes[2 * j], bytes[2 * j + 1]);
      }
    }
    _mm512_store_si512(products.sums.data(), sums[0]);
    _mm512_store_si512(products.words.data(), bytes[0]);
  }
};

[[gnu::always_inline]] inline void PrefetchGroup(const uint8_t* const* codes, size_t code_size) {
#pragma unroll
  for (size_t row = 0; row < kGroupRowCount; ++row) {
    for (size_t i = 0; i < code_size; i += kCacheLineSize) __builtin_prefetch(codes[row] + i);
    // A longer code of an odd number of units may end in one more cache line.
    if (code_size > kCacheLineSize) __builtin_prefetch(codes[row] + code_size - 1);
  }
}

template <typename Kernel>
[[gnu::always_inline]] inline void EstimateGroups(const KernelQuery& query, size_t code_size,
                                                  const uint8_t* const* codes,
                                                  const float* __restrict cell_terms,
                                                  size_t row_count, SortKey* __restrict keys) {
  const size_t distance =
      (kPrefetchDistanceBytes / code_size / kGroupRowCount + 1) * kGroupRowCount;
  for (size_t first = 0; first < distance; first += kGroupRowCount) {
    PrefetchGroup(codes + first, code_size);
  }
  const int32_t sum_bias = kMaxNibble * query.code_sum;
  const float step = query.step;
  const bool adds_row_term = query.adds_row_term;
  for (size_t first = 0; first < row_count; first += kGroupRowCount) {
    PrefetchGroup(codes + first + distance, code_size);
    GroupProducts products;
    Kernel::MultiplyGroup(query, code_size, codes + first, products);
#pragma clang loop vectorize_width(kGroupRowCount) unroll(disable)
    for (size_t i = 0; i < kGroupRowCount; ++i) {
      const auto sum = static_cast<float>(2 * products.sums[i] - sum_bias);
      const float product = cell_terms[first + i] + sum * step * DecodeScale(products.words[i]);
      const float row_term = DecodeRowTerm(products.words[i]);
      keys[first + i] = EncodeSortKey(adds_row_term ? product + row_term : product * row_term);
    }
  }
}

}  // namespace

void KernelQuery::AssignVector(Metric metric, const RoundedVector& vector) {
  const size_t half = vector.codes.size() / 2;
  std::fill_n(std::copy_n(vector.codes.begin(), half, low_codes.begin()), sizeof(uint32_t), 0);
  std::fill_n(std::copy_n(vector.codes.begin() + half, half, high_codes.begin()), sizeof(uint32_t),
              0);
  code_size_bytes = GetCodeSizeBytes(vector.codes.size());
  code_sum = vector.SumCodes();
  step = vector.step;
  adds_row_term = metric == Metric::kL2;
}

void EstimateRows(InstructionSet instruction_set, const KernelQuery& query,
                  const uint8_t* const* codes, const float* cell_terms, size_t row_count,
                  SortKey* keys) {
  const auto estimate = [&]<typename Kernel>(Kernel /*kernel*/) __attribute__((always_inline)) {
    // A constant size removes the loops over a code.
    if (query.code_size_bytes == kCodeUnitSizeBytes) {
      EstimateGroups<Kernel>(query, kCodeUnitSizeBytes, codes, cell_terms, row_count, keys);
    } else {
      EstimateGroups<Kernel>(query, query.code_size_bytes, codes, cell_terms, row_count, keys);
    }
  };
  if (instruction_set == InstructionSet::kAvx512) {
    CallWithAvx512([&] { estimate(Avx512Kernel()); });
  } else if (instruction_set == InstructionSet::kAvx2) {
    CallWithAvx2([&] { estimate(Avx2Kernel()); });
  } else {
    estimate(PortableKernel());
  }
}

}  // namespace lockstep::index::format1

#include "index/ivf/search/fine_kernel.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "index/ivf/format/fine_codes.h"

namespace lockstep::index {
namespace {

constexpr size_t kPrefetchDistance = 48;
constexpr size_t kChunkSizeBytes = 64;

// The query's codes for the low and the high halves of a row's bytes. Each is padded with zeros to
// whole chunks.
struct SplitQuery {
  alignas(64) std::array<int8_t, kMaxDimension / 2> low;
  alignas(64) std::array<int8_t, kMaxDimension / 2> high;
};

// Each MultiplyCodes returns the product of the query's codes with `size` bytes of a row's.
struct Portable {
  static int32_t MultiplyCodes(const uint8_t* codes, const SplitQuery& query, size_t size) {
    int32_t sum = 0;
    for (size_t i = 0; i < size; ++i) {
      sum += (codes[i] & 15) * query.low[i] + (codes[i] >> 4) * query.high[i];
    }
    return sum;
  }
};

struct Avx2 {
  LOCKSTEP_TARGET_AVX2 static int32_t MultiplyCodes(const uint8_t* codes, const SplitQuery& query,
                                                    size_t size) {
    const __m256i mask = _mm256_set1_epi8(15);
    __m256i sums = {};
    for (size_t i = 0; i < size; i += sizeof(sums)) {
      const __m256i bytes = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(codes + i));
      const __m256i pair_sums = _mm256_add_epi16(
          _mm256_maddubs_epi16(bytes & mask, *reinterpret_cast<const __m256i*>(&query.low[i])),
          _mm256_maddubs_epi16(_mm256_srli_epi16(bytes, 4) & mask,
                               *reinterpret_cast<const __m256i*>(&query.high[i])));
      sums = _mm256_add_epi32(sums, _mm256_madd_epi16(pair_sums, _mm256_set1_epi16(1)));
    }
    return __builtin_reduce_add(__builtin_bit_cast(__v8si, sums));
  }
};

struct Avx512 {
  LOCKSTEP_TARGET_AVX512 static int32_t MultiplyCodes(const uint8_t* codes, const SplitQuery& query,
                                                      size_t size) {
    const __m512i mask = _mm512_set1_epi8(15);
    __m512i sums = {};
    for (size_t i = 0; i < size; i += sizeof(sums)) {
      const __m512i bytes = _mm512_loadu_si512(codes + i);
      sums = _mm512_dpbusd_epi32(sums, bytes & mask, _mm512_load_si512(&query.low[i]));
      sums = _mm512_dpbusd_epi32(sums, _mm512_srli_epi16(bytes, 4) & mask,
                                 _mm512_load_si512(&query.high[i]));
    }
    return _mm512_reduce_add_epi32(sums);
  }
};

// A `kDimension` other than 0 unrolls the loops.
template <typename Instructions, uint32_t kDimension>
[[gnu::always_inline]] inline void EstimateRowsOfDimension(const FineScan scan,
                                                           float* __restrict estimates,
                                                           float* __restrict errors) {
  const QueryCodes& query_codes = *scan.query_codes;
  const uint32_t dimension = kDimension > 0 ? kDimension : query_codes.GetFormat().dimension;
  const size_t size = dimension / 2;
  const size_t row_size = GetFineRowSizeBytes(dimension);
  SplitQuery query;
  const size_t padded_size = (size + kChunkSizeBytes - 1) / kChunkSizeBytes * kChunkSizeBytes;
  std::fill(std::copy_n(query_codes.GetCodes(), size, query.low.data()),
            query.low.data() + padded_size, 0);
  std::fill(std::copy_n(query_codes.GetCodes() + size, size, query.high.data()),
            query.high.data() + padded_size, 0);
  const float step = query_codes.GetStep();
  const float offset = query_codes.GetOffset();
  const auto get_row = [&](size_t i) {
    const FineList& list = scan.lists[scan.list_indexes[i]];
    return list.codes + (scan.rows[i] - list.first_row) * row_size;
  };
  const auto prefetch_row = [&](size_t i) {
    const uint8_t* const row = get_row(i);
    for (size_t byte = 0; byte < row_size; byte += 64) __builtin_prefetch(row + byte, 0, 0);
    if (row_size % 64 > 8) __builtin_prefetch(row + row_size - 1, 0, 0);
  };
  const size_t count = scan.rows.size();
  for (size_t i = 0; i < std::min(count, kPrefetchDistance); ++i) prefetch_row(i);
  for (size_t i = 0; i < count; ++i) {
    if (i + kPrefetchDistance < count) prefetch_row(i + kPrefetchDistance);
    const uint8_t* const row = get_row(i);
    RowFactors factors;
    std::memcpy(&factors, row, sizeof(factors));
    const auto product =
        static_cast<float>(Instructions::MultiplyCodes(row + sizeof(factors), query, size));
    const ListTerms& terms = scan.lists[scan.list_indexes[i]].terms;
    estimates[i] =
        factors.scale * (product * step + offset) + (factors.bias * terms.bias_weight + terms.base);
    errors[i] = factors.scale * terms.error;
  }
}

template <typename Instructions>
[[gnu::always_inline]] inline void EstimateRows(const FineScan& scan, float* estimates,
                                                float* errors) {
  if (scan.query_codes->GetFormat().dimension == 128)
    return EstimateRowsOfDimension<Instructions, 128>(scan, estimates, errors);
  EstimateRowsOfDimension<Instructions, 0>(scan, estimates, errors);
}

}  // namespace

void EstimateFineScores(InstructionSet instruction_set, const FineScan& scan, float* estimates,
                        float* errors) {
  switch (instruction_set) {
    case InstructionSet::kAvx512:
      return CallWithAvx512([&] { EstimateRows<Avx512>(scan, estimates, errors); });
    case InstructionSet::kAvx2:
      return CallWithAvx2([&] { EstimateRows<Avx2>(scan, estimates, errors); });
    case InstructionSet::kPortable:
      return EstimateRows<Portable>(scan, estimates, errors);
  }
}

}  // namespace lockstep::index

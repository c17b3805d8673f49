#include "index/ivf/format1/centroids.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "index/ivf/format1/row_code.h"

namespace lockstep::index::format1 {
namespace {

constexpr size_t kCacheLineSize = 64;
constexpr size_t kPrefetchDistance = 32;

}  // namespace

Centroids::Centroids(uint32_t rank, std::span<const int8_t> codes, std::span<const float> scales)
    : rank_(rank), cell_count_(scales.size()), records_(cell_count_ * GetRecordSize()) {
  for (size_t cell = 0; cell < cell_count_; ++cell) {
    int8_t* const record = records_.GetData() + cell * GetRecordSize();
    std::memcpy(record, &codes[cell * rank], rank);
    std::memcpy(record + rank, &scales[cell], sizeof(float));
  }
}

void Centroids::ComputeCellTerms(InstructionSet instruction_set, const ProjectedQuery& query,
                                 std::span<const uint32_t> cells, std::vector<float>& terms) const {
  // The zeros cancel the rest of a record, so that the product runs over whole cache lines.
  alignas(64) std::array<int16_t, kMaxRank + 2 * sizeof(float)> factors;
  std::fill(std::ranges::copy(query.vector.codes, factors.begin()).out,
            factors.begin() + GetRecordSize(), 0);
  terms.resize(cells.size());
  for (const uint32_t cell : cells.first(std::min(cells.size(), kPrefetchDistance))) {
    __builtin_prefetch(GetRecord(cell));
  }
  CallVectorized(instruction_set, [&, output = terms.data()] {
    using Bytes = int8_t __attribute__((ext_vector_type(kCacheLineSize)));
    using Shorts = int16_t __attribute__((ext_vector_type(kCacheLineSize)));
    using Integers = int32_t __attribute__((ext_vector_type(kCacheLineSize)));
    for (size_t i = 0; i < cells.size(); ++i) {
      __builtin_prefetch(GetRecord(cells[std::min(i + kPrefetchDistance, cells.size() - 1)]));
      int32_t product = 0;
      for (size_t j = 0; j < GetRecordSize(); j += kCacheLineSize) {
        Bytes codes;
        Shorts query_codes;
        std::memcpy(&codes, GetRecord(cells[i]) + j, sizeof(codes));
        std::memcpy(&query_codes, &factors[j], sizeof(query_codes));
        product += __builtin_reduce_add(__builtin_convertvector(codes, Integers) *
                                        __builtin_convertvector(query_codes, Integers));
      }
      output[i] =
          query.offset + static_cast<float>(product) * query.vector.step * GetScale(cells[i]);
    }
  });
}

}  // namespace lockstep::index::format1

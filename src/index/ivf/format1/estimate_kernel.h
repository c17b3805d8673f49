// The inner loop of the ivf search: score estimates for rows at arbitrary addresses. Hash sharding
// leaves a few rows per list and shard, so a flat array of addresses, prefetched at a constant
// distance, keeps more reads in flight than a loop over lists.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "index/ivf/format1/projection.h"
#include "index/ivf/format1/row_code.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/selection.h"

namespace lockstep::index::format1 {

// A query in the layout of the row codes.
struct KernelQuery {
  void AssignVector(Metric metric, const RoundedVector& vector);

  // The factors of the low and the high halves of the bytes; 0 for the final word.
  alignas(64) std::array<int8_t, kMaxCodeUnitCount * kCodeUnitSizeBytes> low_codes;
  alignas(64) std::array<int8_t, kMaxCodeUnitCount * kCodeUnitSizeBytes> high_codes;
  size_t code_size_bytes = 0;
  int32_t code_sum = 0;
  float step = 0;
  bool adds_row_term = false;
};

// The kernel accesses this many elements beyond `row_count` in all three arrays. Those of `codes`
// must be addresses of codes too.
inline constexpr size_t kEstimatePadding = 256;

// Writes the keys of the estimates (see row_code.h), identical on every instruction set.
void EstimateRows(InstructionSet instruction_set, const KernelQuery& query,
                  const uint8_t* const* codes, const float* cell_terms, size_t row_count,
                  SortKey* keys);

}  // namespace lockstep::index::format1

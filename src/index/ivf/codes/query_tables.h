#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/codes/codebook.h"

namespace lockstep::index {

// Two entries can be added without overflow.
inline constexpr int kMaxTableEntry = 63;
// A kernel reads a fine code in chunks of this size.
inline constexpr size_t kFineChunkBytes = 64;

// Returns the index of the weight of a fine code's low 4 bits at `byte`. That of the high 4 bits is
// kFineChunkBytes higher.
constexpr size_t GetFineWeightIndex(size_t byte) {
  return byte + byte / kFineChunkBytes * kFineChunkBytes;
}

// What a ListScanner needs of a query, for every list of one codebook. Its memory can be reused.
struct QueryTables {
  struct alignas(64) CacheLine {
    int8_t bytes[64];
  };

  // `query_alpha` and `query_vector` are alpha and p of code_layout.h.
  void BuildTables(const Codebook& codebook, float query_alpha,
                   std::span<const float> query_vector);

  // By group and code: the codeword's product with p, in multiples of `coarse_unit`.
  const int8_t* GetCoarseEntries() const { return reinterpret_cast<const int8_t*>(lines.data()); }
  // See GetFineWeightIndex. They follow the entries.
  const int8_t* GetFineWeights() const { return lines[fine_weight_line].bytes; }
  const float* GetVector() const { return reinterpret_cast<const float*>(&lines[vector_line]); }

  float alpha = 0;
  // Of p.
  float inverse_norm = 0;
  float coarse_unit = 0;
  float inverse_coarse_unit = 0;
  // The standard deviation of the product of p with a coarse code's error of norm 1, in units.
  float coarse_error = 0;
  // The product of p and t is `fine_unit` times the sum of the weighted codes plus `fine_offset`.
  float fine_unit = 0;
  float fine_offset = 0;
  // The standard deviation of the product of p with a fine code's error of norm 1, in units.
  float fine_error = 0;
  uint32_t fine_weight_line = 0;
  uint32_t vector_line = 0;
  std::vector<CacheLine> lines;
};

}  // namespace lockstep::index

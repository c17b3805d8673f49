#include "index/ivf/codes/query_tables.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "index/ivf/codes/codeword_search.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {
namespace {

// The standard deviation of a sum of coarse entries. A larger one has a smaller rounding error, but
// saturates the sums of more rows.
constexpr float kUnitsPerDeviation = 16;
constexpr float kMaxFineWeight = 127;

using LaneBytes = int8_t __attribute__((ext_vector_type(kLaneCount)));

[[gnu::always_inline]] inline float FindMaxMagnitude(std::span<const float> values) {
  Floats maximums = 0;
  for (size_t i = 0; i < values.size(); i += kLaneCount) {
    const Floats magnitudes = __builtin_elementwise_abs(LoadFloats(&values[i]));
    maximums = magnitudes > maximums ? magnitudes : maximums;
  }
  return __builtin_reduce_max(maximums);
}

// Writes and returns the integers that are nearest to `values`.
[[gnu::always_inline]] inline Integers WriteRoundedBytes(const Floats& values, int8_t* bytes) {
  const Integers integers =
      __builtin_convertvector(ClampLanes(values + 128.5F, 1, 255), Integers) - 128;
  const LaneBytes narrowed = __builtin_convertvector(integers, LaneBytes);
  std::memcpy(bytes, &narrowed, sizeof(narrowed));
  return integers;
}

// Returns the norm of `vector` in the metric of `weights`, in multiples of `unit`.
[[gnu::always_inline]] inline float ComputeWeightedNorm(std::span<const float> vector,
                                                        const float* weights, float unit) {
  Floats sums = 0;
  for (size_t i = 0; i < vector.size(); i += kLaneCount) {
    const Floats values = LoadFloats(&vector[i]) * (1 / unit);
    sums += values * values * (weights == nullptr ? Floats(1) : LoadFloats(weights + i));
  }
  return std::sqrt(SumLanes(sums));
}

}  // namespace

void QueryTables::BuildTables(const Codebook& codebook, float query_alpha,
                              std::span<const float> query_vector) {
  const size_t dimension = codebook.layout.dimension;
  const size_t entry_count = size_t{codebook.layout.group_count} * kCodewordCount;
  const size_t code_size = codebook.layout.GetFineCodeSizeBytes();
  alpha = query_alpha;
  fine_weight_line = entry_count / sizeof(CacheLine);
  vector_line = fine_weight_line + 2 * ((code_size + kFineChunkBytes - 1) / kFineChunkBytes);
  lines.assign(vector_line + query_vector.size_bytes() / sizeof(CacheLine), {});
  std::memcpy(&lines[vector_line], query_vector.data(), query_vector.size_bytes());
  thread_local std::vector<float> buffer;
  buffer.resize(entry_count + dimension);
  const std::span<float> products = std::span(buffer).first(entry_count);
  const std::span<float> rotated = std::span(buffer).last(dimension);
  std::ranges::copy(query_vector, rotated.begin());
  codebook.fine_rotation.RotateVector(rotated);

  CallVectorized(GetInstructionSet(), [&] {
    for (uint32_t group = 0; group < codebook.layout.group_count; ++group) {
      StoreFloats(MultiplyCodewords(codebook, group, query_vector.data()),
                  &products[group * kCodewordCount]);
    }
    const float weight_step = std::max(FindMaxMagnitude(rotated) / kMaxFineWeight, kMinCodeDivisor);
    const float norm = weight_step * ComputeWeightedNorm(query_vector, nullptr, weight_step);
    inverse_norm = 1 / std::max(norm, kMinCodeDivisor);
    // Rows that are unlike the training sample have their errors on other axes.
    const float error = std::max(
        weight_step * ComputeWeightedNorm(query_vector, codebook.error_shares.data(), weight_step),
        norm / std::sqrt(static_cast<float>(dimension)));
    const float deviation =
        weight_step * ComputeWeightedNorm(query_vector, codebook.variances.data(), weight_step);
    coarse_unit = std::max({std::max(deviation, error / 2) / kUnitsPerDeviation,
                            FindMaxMagnitude(products) / kMaxTableEntry, kMinCodeDivisor});
    inverse_coarse_unit = 1 / coarse_unit;
    coarse_error = error / coarse_unit;
    auto* const entries = reinterpret_cast<int8_t*>(lines.data());
    for (size_t i = 0; i < entry_count; i += kLaneCount) {
      WriteRoundedBytes(LoadFloats(&products[i]) * inverse_coarse_unit, entries + i);
    }
    Integers weight_sums = 0;
    for (size_t i = 0; i < dimension; i += kLaneCount) {
      const size_t index = GetFineWeightIndex(i % code_size) + i / code_size * kFineChunkBytes;
      weight_sums += WriteRoundedBytes(LoadFloats(&rotated[i]) * (1 / weight_step),
                                       entries + entry_count + index);
    }
    fine_unit = weight_step * codebook.fine_step;
    fine_error = norm / std::sqrt(static_cast<float>(dimension)) / fine_unit;
    fine_offset = -kFineCodeCenter * static_cast<float>(__builtin_reduce_add(weight_sums));
  });
}

}  // namespace lockstep::index

#include "index/ivf/format1/projection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "index/ivf/format1/row_code.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/int8_matrix.h"
#include "index/kernels/score.h"

namespace lockstep::index::format1 {
namespace {

// Bounds that keep every estimate finite. They distort only the estimates of extreme outliers.
constexpr double kMaxComponent = 1e5;
constexpr double kMaxNormFactor = 1e12;

// Computes `kWidth` columns, whose sums stay in registers.
template <size_t kWidth>
[[gnu::always_inline]] inline void MultiplyColumns(std::span<const float> vector,
                                                   const float* matrix, size_t rank,
                                                   float* output) {
  using Columns = float __attribute__((ext_vector_type(kWidth)));
  Columns sums = 0;
  for (size_t i = 0; i < vector.size(); ++i) {
    Columns row;
    __builtin_memcpy(&row, matrix + i * rank, kWidth * sizeof(float));
    sums += row * vector[i];
  }
  __builtin_memcpy(output, &sums, kWidth * sizeof(float));
}

void MultiplyMatrix(std::span<const float> vector, std::span<const float> matrix,
                    std::span<float> output) {
  CallVectorized(GetInstructionSet(), [=] {
    const size_t rank = output.size();
    constexpr size_t kLastWidth = GetRankOfCodeUnits(1);
    constexpr size_t kWidth = GetRankOfCodeUnits(2) - kLastWidth;
    size_t column = 0;
    for (; column + kLastWidth < rank; column += kWidth) {
      MultiplyColumns<kWidth>(vector, &matrix[column], rank, &output[column]);
    }
    MultiplyColumns<kLastWidth>(vector, &matrix[column], rank, &output[column]);
  });
}

}  // namespace

int32_t RoundedVector::SumCodes() const { return std::accumulate(codes.begin(), codes.end(), 0); }

float RoundedVector::ComputeNorm() const {
  const int32_t squared_norm = std::inner_product(codes.begin(), codes.end(), codes.begin(), 0);
  return step * std::sqrt(static_cast<float>(squared_norm));
}

void RoundVector(std::span<const float> values, int max_code, RoundedVector& output) {
  output.codes.resize(values.size());
  output.step = RoundToCodes(values, max_code, output.codes.data());
}

float Projection::NormalizeItem(std::span<const float> item, std::span<float> output) const {
  if (metric == Metric::kL2) {
    for (size_t i = 0; i < item.size(); ++i) {
      output[i] = static_cast<float>(
          std::clamp((double{item[i]} - mean[i]) * input_scale, -kMaxComponent, kMaxComponent));
    }
    return -ComputeScore(Metric::kDot, output, output);
  }
  const double norm = NormalizeVector(item, output);
  for (size_t i = 0; i < item.size(); ++i) output[i] -= mean[i];
  if (metric == Metric::kCosine) return 1;
  return static_cast<float>(std::clamp(norm * input_scale, 1 / kMaxNormFactor, kMaxNormFactor));
}

float Projection::ProjectItem(std::span<const float> item, std::span<float> output) const {
  std::array<float, kMaxDimension> buffer;
  const std::span<float> normalized(buffer.data(), item.size());
  const float item_term = NormalizeItem(item, normalized);
  MultiplyMatrix(normalized, matrix, output);
  return item_term;
}

ProjectedQuery Projection::ProjectQuery(std::span<const float> query) const {
  std::array<float, kMaxDimension> normalized_buffer;
  const std::span<float> normalized(normalized_buffer.data(), query.size());
  ProjectedQuery result;
  if (metric == Metric::kL2) {
    result.offset = NormalizeItem(query, normalized);
  } else {
    NormalizeVector(query, normalized);
    result.offset = ComputeScore(Metric::kDot, normalized, mean);
  }
  std::array<float, kMaxRank> projected_buffer;
  const std::span<float> projected(projected_buffer.data(), rank);
  MultiplyMatrix(normalized, matrix, projected);
  RoundVector(projected, kMaxQueryCode, result.vector);
  if (metric == Metric::kL2) result.vector.step *= 2;
  return result;
}

}  // namespace lockstep::index::format1

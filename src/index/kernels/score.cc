#include "index/kernels/score.h"

#include <algorithm>
#include <cmath>

#include "common/median.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {
namespace {

// Below this squared norm, underflow in float32 would distort a cosine.
constexpr float kMinFloatSquaredNorm = 0x1p-60F;

enum class Term { kProduct, kSquaredDifference };

template <Term kTerm, typename Value>
[[gnu::always_inline]] inline void AddTerm(const Value& left, const Value& right, Value& sum) {
  sum += kTerm == Term::kProduct ? left * right : (left - right) * (left - right);
}

// Sums whole groups of 16 elements by lane, then the lanes pairwise, then the remaining elements.
template <Term kTerm, typename Left, typename Right>
[[gnu::always_inline]] inline float SumTerms(const Left* left, const Right* right,
                                             size_t dimension) {
  Floats sums = 0;
  size_t i = 0;
  for (; i + kLaneCount <= dimension; i += kLaneCount) {
    AddTerm<kTerm, Floats>(LoadFloats(left + i), LoadFloats(right + i), sums);
  }
  float sum = SumLanes(sums);
  for (; i < dimension; ++i) AddTerm<kTerm, float>(left[i], right[i], sum);
  return sum;
}

float DivideByNorms(double product, double query_squared_norm, double item_squared_norm) {
  const double norms = std::sqrt(query_squared_norm * item_squared_norm);
  return norms == 0 ? 0 : static_cast<float>(std::clamp(product / norms, -1.0, 1.0));
}

template <typename Left, typename Right>
double SumProductsInDouble(const Left* left, const Right* right, size_t dimension) {
  double sum = 0;
  for (size_t i = 0; i < dimension; ++i)
    sum += static_cast<double>(left[i]) * static_cast<double>(right[i]);
  return sum;
}

template <typename Value>
[[gnu::always_inline]] inline float ComputeCosine(const float* query, const Value* item,
                                                  size_t dimension) {
  const float query_squared_norm = SumTerms<Term::kProduct>(query, query, dimension);
  const float item_squared_norm = SumTerms<Term::kProduct>(item, item, dimension);
  if (std::min(query_squared_norm, item_squared_norm) < kMinFloatSquaredNorm) {
    return DivideByNorms(SumProductsInDouble(query, item, dimension),
                         SumProductsInDouble(query, query, dimension),
                         SumProductsInDouble(item, item, dimension));
  }
  return DivideByNorms(SumTerms<Term::kProduct>(query, item, dimension), query_squared_norm,
                       item_squared_norm);
}

template <Metric kMetric, typename Value>
[[gnu::always_inline]] inline float ComputeScorePortable(const float* query, const void* values,
                                                         size_t dimension) {
  const auto* const item = static_cast<const Value*>(values);
  if (kMetric == Metric::kDot) return SumTerms<Term::kProduct>(query, item, dimension);
  if (kMetric == Metric::kCosine) return ComputeCosine(query, item, dimension);
  // A subtraction, because a negation would give equal vectors the score -0.
  return 0 - SumTerms<Term::kSquaredDifference>(query, item, dimension);
}

template <Metric kMetric, typename Value>
LOCKSTEP_TARGET_AVX2 float ComputeScoreAvx2(const float* query, const void* item,
                                            size_t dimension) {
  return ComputeScorePortable<kMetric, Value>(query, item, dimension);
}

template <Metric kMetric, typename Value>
LOCKSTEP_TARGET_AVX512 float ComputeScoreAvx512(const float* query, const void* item,
                                                size_t dimension) {
  return ComputeScorePortable<kMetric, Value>(query, item, dimension);
}

template <Metric kMetric, typename Value>
ScoreFunction SelectScoreFunction(InstructionSet instruction_set) {
  return SelectKernel<ScoreFunction>(instruction_set, ComputeScorePortable<kMetric, Value>,
                                     ComputeScoreAvx2<kMetric, Value>,
                                     ComputeScoreAvx512<kMetric, Value>);
}

template <typename Value>
ScoreFunction SelectMetricFunction(Metric metric, InstructionSet instruction_set) {
  if (metric == Metric::kDot) return SelectScoreFunction<Metric::kDot, Value>(instruction_set);
  if (metric == Metric::kL2) return SelectScoreFunction<Metric::kL2, Value>(instruction_set);
  return SelectScoreFunction<Metric::kCosine, Value>(instruction_set);
}

}  // namespace

absl::Status ValidateVector(Metric metric, std::span<const float> vector) {
  // The comparison is false for NaN, so one pass accepts a valid vector.
  const float squared_norm = ComputeScore(Metric::kDot, vector, vector);
  if (squared_norm <= kMaxNorm * kMaxNorm) return absl::OkStatus();
  for (size_t i = 0; i < vector.size(); ++i) {
    if (!std::isfinite(vector[i])) {
      return absl::InvalidArgumentError(
          fmt::format("the vector has the non-finite value {} at index {}", vector[i], i));
    }
  }
  return absl::InvalidArgumentError(fmt::format(
      "the vector's norm {:g} is above the maximum {:g}; its {} scores could overflow float32",
      std::sqrt(SumProductsInDouble(vector.data(), vector.data(), vector.size())), kMaxNorm,
      GetMetricName(metric)));
}

absl::Status ValidateQueryVector(Metric metric, std::span<const float> vector) {
  LOCKSTEP_RETURN_IF_ERROR(ValidateVector(metric, vector));
  if (metric != Metric::kDot || ComputeScore(metric, vector, vector) >= kMinNorm * kMinNorm) {
    return absl::OkStatus();
  }
  return ValidateCatalogNorms(metric, {vector, static_cast<uint32_t>(vector.size())});
}

absl::Status ValidateCatalogNorms(Metric metric, MatrixView sample_rows) {
  std::vector<double> norms;
  for (size_t row = 0; row < sample_rows.GetRowCount(); ++row) {
    const float* const values = sample_rows.GetRow(row).data();
    const double norm = std::sqrt(SumProductsInDouble(values, values, sample_rows.dimension));
    if (norm > 0) norms.push_back(norm);
  }
  if (metric == Metric::kCosine || norms.empty()) return absl::OkStatus();
  const double median = ComputeMedian(std::move(norms));
  if (median >= kMinNorm) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the vector norm {:g} is below the minimum {:g}; {} scores would underflow float32", median,
      kMinNorm, GetMetricName(metric)));
}

float ComputeScore(Metric metric, std::span<const float> query, std::span<const float> item) {
  LOCKSTEP_CHECK(query.size() == item.size());
  return GetScoreFunction(metric, GetInstructionSet())(query.data(), item.data(), query.size());
}

double ComputeNorm(std::span<const float> vector) {
  const float squared_norm = ComputeScore(Metric::kDot, vector, vector);
  return std::sqrt(squared_norm >= 1e-20
                       ? double{squared_norm}
                       : SumProductsInDouble(vector.data(), vector.data(), vector.size()));
}

double NormalizeVector(std::span<const float> vector, std::span<float> output) {
  const double norm = ComputeNorm(vector);
  const double factor = norm == 0 ? 0 : 1 / norm;
  CallVectorized(GetInstructionSet(), [=] {
#pragma clang loop vectorize(assume_safety)
    for (size_t i = 0; i < vector.size(); ++i) output[i] = static_cast<float>(vector[i] * factor);
  });
  return norm;
}

ScoreFunction GetScoreFunction(Metric metric, InstructionSet instruction_set,
                               VectorType item_type) {
  return item_type == VectorType::kFloat16 ? SelectMetricFunction<Float16>(metric, instruction_set)
                                           : SelectMetricFunction<float>(metric, instruction_set);
}

double GetScoreRoundingError(size_t dimension) {
  // A term is rounded at most 3 times itself, once per group, 4 times across the lanes, and once
  // per remaining element. A cosine has the error of two such sums, and one more rounding.
  const size_t rounding_count = 3 + dimension / kLaneCount + 4 + dimension % kLaneCount;
  return static_cast<double>(2 * rounding_count + 2) * 0x1p-24;
}

}  // namespace lockstep::index

// The scores that searches return. Every instruction set performs the same float32 operations in
// the same order, so all replicas compute identical bits. All functions are thread-safe.

#pragma once

#include <cstddef>
#include <span>

#include "common/status.h"
#include "index/kernels/float16.h"
#include "index/kernels/instruction_set.h"
#include "index/types.h"

namespace lockstep::index {

// The largest Euclidean norm of a vector. No score of two such vectors overflows.
inline constexpr double kMaxNorm = 1e18;

// Returns INVALID_ARGUMENT if `vector` has a non-finite value, or a norm above kMaxNorm.
absl::Status ValidateVector(Metric metric, std::span<const float> vector);

// The smallest Euclidean norm of a typical vector. Products of two smaller ones underflow.
inline constexpr double kMinNorm = 1e-18;

// ValidateVector, and for `dot` INVALID_ARGUMENT if the norm is positive but below kMinNorm.
absl::Status ValidateQueryVector(Metric metric, std::span<const float> vector);

// Returns INVALID_ARGUMENT if the scores of the valid `sample_rows` would underflow: for `dot` and
// `l2`, if most of their positive norms are below kMinNorm.
absl::Status ValidateCatalogNorms(Metric metric, MatrixView sample_rows);

// Returns the dot product, the cosine (0 if either vector is zero), or the negative squared
// distance of two valid vectors of one dimension.
float ComputeScore(Metric metric, std::span<const float> query, std::span<const float> item);

// Returns the Euclidean norm, also if the squares underflow float32.
double ComputeNorm(std::span<const float> vector);

// Writes `vector` over its norm, or zeros, to the start of `output`, and returns the norm.
double NormalizeVector(std::span<const float> vector, std::span<float> output);

// ComputeScore without its dispatch, for loops. `item` has values of `item_type`, and a float16
// item gets the score of the equal float32 one.
using ScoreFunction = float (*)(const float* query, const void* item, size_t dimension);
ScoreFunction GetScoreFunction(Metric metric, InstructionSet instruction_set,
                               VectorType item_type = VectorType::kFloat32);

// A score differs from its value in real arithmetic by at most
//   GetScoreRoundingError(dimension) * magnitude + kScoreUnderflowError,
// where the magnitude is |query| |item| for dot, 1 for cosine, and the squared distance for l2.
double GetScoreRoundingError(size_t dimension);
inline constexpr double kScoreUnderflowError = 0x1p-130;

}  // namespace lockstep::index

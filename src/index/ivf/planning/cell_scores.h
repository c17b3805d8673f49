// The distribution of one query's scores in a cell, which is modelled as a normal one.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_quantizer.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

struct CellScores {
  uint32_t cell = 0;
  // How many cells this one represents: more than 1 if it is a sample of those not ranked best.
  float weight = 1;
  // q.c, or for l2 -|q - c|^2.
  float centroid_score = 0;
  // The norm of the part of p that meets the residuals (code_blocks.h).
  float residual_weight = 0;
  // Of the scores of rows of norm 1.
  float mean = 0;
  float inverse_deviation = 0;
};

// Sets the centroid_score and the residual_weight of `cells`. `vector` is in the model's space.
void ScoreCentroids(InstructionSet instruction_set, const IvfQuantizer& quantizer,
                    std::span<const float> vector, std::span<CellScores> cells);

// Returns the root mean square cosine of `vector` with the residuals in the first of `cells`, whose
// centroids are scored. It is high for a query that lies in the subspace in which their rows
// differ.
float EstimateResidualCosine(InstructionSet instruction_set, const IvfQuantizer& quantizer,
                             std::span<const float> vector, std::span<const CellScores> cells);

// Sets the mean and the inverse_deviation of `cells`, whose centroids are scored.
void FitScoreDistributions(const IvfQuantizer& quantizer, float residual_cosine,
                           float spread_factor, std::span<CellScores> cells);

}  // namespace lockstep::index

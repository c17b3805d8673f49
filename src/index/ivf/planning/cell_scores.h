// A normal model of the scores that one query gives the rows of each list.

#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <span>
#include <utility>

#include "index/ivf/format/code_scanner.h"
#include "index/kernels/instruction_set.h"
#include "index/kernels/lanes.h"
#include "index/quantizer.h"

namespace lockstep::index {

// Cells are ranked by their mean score plus this many standard deviations.
inline constexpr float kRankingDeviationCount = 3;

struct CellScores {
  float GetKey() const { return mean + kRankingDeviationCount * deviation; }

  uint32_t cell = 0;
  CellTerms terms;
  // Of the query's products with the rows' directions, or for l2 of the scores.
  float mean = 0;
  float deviation = 0;
};

// For dot and cosine.
inline CellTerms MakeProductTerms(float query_norm, float centroid_product) {
  return {
      0, centroid_product,
      std::sqrt(std::max(query_norm * query_norm - centroid_product * centroid_product, 1e-6F))};
}

// Sets `terms`.
void ScoreCentroids(InstructionSet instruction_set, const Quantizer& quantizer,
                    const QueryTerms& query, std::span<CellScores> cells);

// Returns the typical cosine of the query with a residual of the first of the scored `cells`.
float EstimateResidualCosine(InstructionSet instruction_set, const Quantizer& quantizer,
                             const QueryTerms& query, std::span<const CellScores> cells);

// Sets `mean` and `deviation` of scored cells.
void FitScoreDistributions(const Quantizer& quantizer, float residual_cosine, float spread_factor,
                           std::span<CellScores> cells);

// By band, the product with its direction that a row needs for some score.
struct BandProducts {
  BandValues products;
  // The rows of a band differ in what they need. That limits the inverse of a list's deviation,
  // however tight its cell is.
  BandValues max_precisions;
};

// Converts between a score and the product with its direction that a row of each band needs for it.
class BandThresholds {
 public:
  BandThresholds() = default;
  BandThresholds(const IvfModel& model, const QueryTerms& query);

  BandProducts ComputeProducts(float score) const;
  // Returns the lowest and the highest score that `product` gives in any band.
  std::pair<float, float> ComputeScoreRange(float product) const;

 private:
  uint32_t band_count_ = 0;
  // A row of norm n needs the product `typical_products_` + (score - `typical_score_`) / n.
  float typical_score_ = 0;
  BandValues typical_products_ = {};
  // The deviations of both terms within a band; the second is per unit of the score.
  BandValues product_deviations_ = {};
  BandValues excess_deviations_ = {};
  BandValues low_norms_ = {};
  BandValues high_norms_ = {};
};

// Lists that are more standard deviations from the threshold are alike.
inline constexpr float kMaxDistance = 9;

// Returns the base-2 logarithm of the probability that a normal value reaches `bands`, within
// 10% of the probability for up to 4 standard deviations. It keeps rising above 0.
[[gnu::always_inline]] inline Floats ComputeLogProbability(float mean, float deviation,
                                                           const BandProducts& bands) {
  const Floats precisions =
      __builtin_elementwise_min(LoadFloats(bands.max_precisions.data()), Floats(1 / deviation));
  const Floats z = ClampLanes((mean - LoadFloats(bands.products.data())) * precisions,
                              -kMaxDistance, kMaxDistance);
  return -1 + z * (1.15F - 0.55F * (z < 0 ? z : 0));
}

// Returns at most 1. The bits of a float are nearly linear in its logarithm, which is above -126.
[[gnu::always_inline]] inline Floats ApproximateProbability(const Floats& log2) {
  return __builtin_bit_cast(
      Floats, __builtin_convertvector(((log2 < 0 ? log2 : 0) + 126.95F) * 0x1p23F, Integers));
}

// Returns a score that at least about `hit_count` rows, and not many more, are predicted to reach.
// `count_hits(score)` is the prediction for `cells`, each of which has a mean and a deviation.
template <typename Cells, typename CountHits>
float BisectThreshold(const BandThresholds& bands, const Cells& cells, float hit_count,
                      CountHits count_hits) {
  constexpr int kMaxStepCount = 24;
  constexpr float kPrecision = 1.2F;
  float low = std::numeric_limits<float>::max();
  float high = -low;
  for (const auto& cell : cells) {
    low = std::min(low, cell.mean - cell.deviation);
    high = std::max(high, cell.mean + kMaxDistance / 2 * cell.deviation);
  }
  low = bands.ComputeScoreRange(low).first;
  high = bands.ComputeScoreRange(high).second;
  for (int step = 0; step < kMaxStepCount; ++step) {
    const float middle = low / 2 + high / 2;
    const float count = count_hits(middle);
    (count >= hit_count ? low : high) = middle;
    if (count >= hit_count && count <= kPrecision * hit_count) break;
  }
  return low;
}

}  // namespace lockstep::index

#include "index/ivf/planning/cell_scores.h"

#include <algorithm>
#include <cmath>

namespace lockstep::index {
namespace {

constexpr size_t kPrefetchDistance = 8;
// These estimate the cosine to about 5%.
constexpr size_t kMaxSampleCount = 192;

}  // namespace

void ScoreCentroids(InstructionSet instruction_set, const IvfModel& model,
                    std::span<const float> vector, std::span<CellScores> cells) {
  CallVectorized(instruction_set, [&] {
    for (size_t i = 0; i < cells.size(); ++i) {
      model.centroids.PrefetchRow(cells[std::min(i + kPrefetchDistance, cells.size() - 1)].cell);
      CellScores& scores = cells[i];
      __builtin_prefetch(model.cells.data() + scores.cell);
      __builtin_prefetch(model.list_fractions.data() + scores.cell);
      if (model.metric == Metric::kL2) {
        scores.centroid_score = -model.centroids.ComputeSquaredDistance(scores.cell, vector.data());
        scores.residual_weight = 2 * std::sqrt(-scores.centroid_score);
      } else {
        const float cosine = model.centroids.MultiplyRow(scores.cell, vector.data());
        scores.centroid_score = cosine;
        scores.residual_weight = std::sqrt(std::max(1 - cosine * cosine, 1e-6F));
      }
    }
  });
}

float EstimateResidualCosine(InstructionSet instruction_set, const IvfModel& model,
                             std::span<const float> vector, std::span<const CellScores> cells) {
  const size_t stride = cells.size() / kMaxSampleCount + 1;
  return CallVectorized(instruction_set, [&] {
    // One isotropic sample keeps the estimate from few cells positive.
    float sum = 1.0F / static_cast<float>(model.dimension);
    float count = 1;
    for (size_t i = 0; i < cells.size(); i += stride) {
      model.sample_residuals.PrefetchRow(
          cells[std::min(i + kPrefetchDistance * stride, cells.size() - 1)].cell);
      const CellScores& scores = cells[i];
      if (scores.residual_weight == 0) continue;
      const float product = model.sample_residuals.MultiplyRow(scores.cell, vector.data()) -
                            model.cells[scores.cell].sample_offset;
      const float cosine = (model.metric == Metric::kL2 ? 2 : 1) * product / scores.residual_weight;
      sum += std::min(cosine * cosine, 4.0F);
      ++count;
    }
    return std::sqrt(sum / count);
  });
}

void FitScoreDistributions(const IvfModel& model, float residual_cosine, float spread_factor,
                           std::span<CellScores> cells) {
  const bool is_l2 = model.metric == Metric::kL2;
  for (CellScores& scores : cells) {
    const CellStatistics& statistics = model.cells[scores.cell];
    const double bias_weight = is_l2 ? 1 : scores.centroid_score;
    scores.mean =
        static_cast<float>((is_l2 ? scores.centroid_score : 0) + bias_weight * statistics.mean);
    const double bias_deviation = bias_weight * statistics.deviation;
    const double residual_deviation =
        double{residual_cosine} * scores.residual_weight * statistics.residual_spread;
    // The last term is the rounding error of the scores.
    const double deviation =
        std::sqrt(bias_deviation * bias_deviation + residual_deviation * residual_deviation) +
        1e-5 * std::abs(scores.mean);
    scores.inverse_deviation = static_cast<float>(1 / std::max(spread_factor * deviation, 1e-37));
  }
}

}  // namespace lockstep::index

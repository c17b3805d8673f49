#include "index/ivf/planning/cell_scores.h"

#include <algorithm>
#include <cmath>

namespace lockstep::index {
namespace {

constexpr size_t kPrefetchDistance = 12;
// These estimate the cosine to about 5%.
constexpr size_t kMaxSampleCount = 192;

// The dimension is a multiple of 32.
[[gnu::always_inline]] inline float MultiplyCodes(const int8_t* codes,
                                                  std::span<const float> vector) {
  Floats sums[2] = {};
  for (size_t i = 0; i < vector.size(); i += 2 * kLaneCount) {
    sums[0] += LoadFloats(codes + i) * LoadFloats(&vector[i]);
    sums[1] += LoadFloats(codes + i + kLaneCount) * LoadFloats(&vector[i + kLaneCount]);
  }
  return SumLanes(sums[0] + sums[1]);
}

[[gnu::always_inline]] inline float ComputeSquaredDistance(const int8_t* codes, float scale,
                                                           std::span<const float> vector) {
  Floats sums = 0;
  for (size_t i = 0; i < vector.size(); i += kLaneCount) {
    const Floats difference = LoadFloats(codes + i) * scale - LoadFloats(&vector[i]);
    sums += difference * difference;
  }
  return SumLanes(sums);
}

}  // namespace

void ScoreCentroids(InstructionSet instruction_set, const IvfQuantizer& quantizer,
                    std::span<const float> vector, std::span<CellScores> cells) {
  const CellTable& table = quantizer.GetCellTable();
  const bool is_l2 = quantizer.GetModel().metric == Metric::kL2;
  for (const CellScores& scores : cells.first(std::min(cells.size(), kPrefetchDistance)))
    table.PrefetchCellAndCentroid(scores.cell);
  CallVectorized(instruction_set, [=, &table] {
    for (size_t i = 0; i < cells.size(); ++i) {
      if (i + kPrefetchDistance < cells.size())
        table.PrefetchCellAndCentroid(cells[i + kPrefetchDistance].cell);
      CellScores& scores = cells[i];
      const int8_t* const centroid = table.GetCentroid(scores.cell);
      const float scale = table.GetCell(scores.cell).centroid_scale;
      if (is_l2) {
        scores.centroid_score = -ComputeSquaredDistance(centroid, scale, vector);
        scores.residual_weight = 2 * std::sqrt(-scores.centroid_score);
      } else {
        const float cosine = scale * MultiplyCodes(centroid, vector);
        scores.centroid_score = cosine;
        scores.residual_weight = std::sqrt(std::max(1 - cosine * cosine, 1e-6F));
      }
    }
  });
}

float EstimateResidualCosine(InstructionSet instruction_set, const IvfQuantizer& quantizer,
                             std::span<const float> vector, std::span<const CellScores> cells) {
  const CellTable& table = quantizer.GetCellTable();
  const IvfModel& model = quantizer.GetModel();
  const size_t sample_count = std::min(cells.size(), kMaxSampleCount);
  const std::span<const CellScores> samples = cells.first(sample_count);
  for (const CellScores& scores : samples) table.PrefetchSampleResidual(scores.cell);
  return CallVectorized(instruction_set, [&] {
    // One isotropic sample keeps the estimate from few cells positive.
    float sum = 1.0F / static_cast<float>(model.dimension);
    float count = 1;
    for (const CellScores& scores : samples) {
      if (scores.residual_weight == 0) continue;
      const CellTable::Cell& cell = table.GetCell(scores.cell);
      const float product =
          cell.sample_residual_scale * MultiplyCodes(table.GetSampleResidual(scores.cell), vector) -
          cell.statistics.sample_offset;
      const float cosine = (model.metric == Metric::kL2 ? 2 : 1) * product / scores.residual_weight;
      sum += std::min(cosine * cosine, 4.0F);
      ++count;
    }
    return std::sqrt(sum / count);
  });
}

void FitScoreDistributions(const IvfQuantizer& quantizer, float residual_cosine,
                           float spread_factor, std::span<CellScores> cells) {
  const bool is_l2 = quantizer.GetModel().metric == Metric::kL2;
  for (CellScores& scores : cells) {
    const CellStatistics& statistics = quantizer.GetCellTable().GetCell(scores.cell).statistics;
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

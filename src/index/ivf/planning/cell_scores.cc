#include "index/ivf/planning/cell_scores.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace lockstep::index {
namespace {

constexpr size_t kPrefetchDistance = 12;
// These estimate the cosine to about 6%.
constexpr size_t kMaxSampleCount = 128;
// The last band has no lower bound. Its short rows, which are its hits at a negative threshold, are
// taken to have this part of its typical norm.
constexpr float kMinNormFraction = 0.25F;
// The best rows of a band are taken to be four deviations from its typical ones.
constexpr float kBandDeviationFactor = 0.25F;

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

[[gnu::always_inline]] inline CellTerms ComputeL2Terms(const int8_t* codes, float scale,
                                                       std::span<const float> vector) {
  Floats squares = 0;
  Floats products = 0;
  for (size_t i = 0; i < vector.size(); i += kLaneCount) {
    const Floats centroid = LoadFloats(codes + i) * scale;
    const Floats difference = LoadFloats(&vector[i]) - centroid;
    squares += difference * difference;
    products += difference * centroid;
  }
  const float squared_distance = SumLanes(squares);
  return {-squared_distance, 2 * SumLanes(products), 2 * std::sqrt(squared_distance)};
}

}  // namespace

void ScoreCentroids(InstructionSet instruction_set, const Quantizer& quantizer,
                    const QueryTerms& query, std::span<CellScores> cells) {
  const std::span<const float> vector = query.vector;
  const float norm = query.norm;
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
        scores.terms = ComputeL2Terms(centroid, scale, vector);
      } else {
        scores.terms = MakeProductTerms(norm, scale * MultiplyCodes(centroid, vector));
      }
    }
  });
}

float EstimateResidualCosine(InstructionSet instruction_set, const Quantizer& quantizer,
                             const QueryTerms& query, std::span<const CellScores> cells) {
  const std::span<const float> vector = query.vector;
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
      if (scores.terms.residual_weight == 0) continue;
      const CellTable::Cell& cell = table.GetCell(scores.cell);
      const float product =
          cell.sample_residual_scale * MultiplyCodes(table.GetSampleResidual(scores.cell), vector) -
          cell.statistics.sample_offset;
      const float cosine =
          (model.metric == Metric::kL2 ? 2 : 1) * product / scores.terms.residual_weight;
      sum += std::min(cosine * cosine, 4.0F);
      ++count;
    }
    return std::sqrt(sum / count);
  });
}

void FitScoreDistributions(const Quantizer& quantizer, float residual_cosine, float spread_factor,
                           std::span<CellScores> cells) {
  const bool is_l2 = quantizer.GetModel().metric == Metric::kL2;
  for (CellScores& scores : cells) {
    const CellStatistics& statistics = quantizer.GetCellTable().GetCell(scores.cell).statistics;
    const double bias_weight = is_l2 ? 1 : scores.terms.centroid_product;
    scores.mean = static_cast<float>(scores.terms.offset + bias_weight * statistics.mean);
    const double bias_deviation = bias_weight * statistics.deviation;
    const double residual_deviation =
        double{residual_cosine} * scores.terms.residual_weight * statistics.residual_spread;
    // The last term is the rounding error of the scores.
    const double deviation =
        std::sqrt(bias_deviation * bias_deviation + residual_deviation * residual_deviation) +
        1e-5 * std::abs(scores.mean);
    scores.deviation = static_cast<float>(std::max(spread_factor * deviation, 1e-37));
  }
}

BandThresholds::BandThresholds(const IvfModel& model, const QueryTerms& query)
    : band_count_(model.bands.FindBand(0) + 1),
      typical_score_(query.alpha * model.prior.threshold),
      low_norms_(model.bands.typical_priorities),
      high_norms_(low_norms_) {
  const bool has_prior = !model.prior.mean_query.empty();
  if (has_prior) {
    low_norms_ = model.prior.low_norms;
    high_norms_ = model.prior.high_norms;
  }
  float top = model.max_priority / kOutlierPriorityRatio;
  for (uint32_t band = 0; band < band_count_; top = model.bands.min_priorities[band++]) {
    const float typical = model.bands.typical_priorities[band];
    const float width = std::clamp(top / typical - 1, 0.0F, 1.0F) / std::max(top, typical);
    if (!has_prior && model.metric == Metric::kDot) {
      low_norms_[band] = std::max(model.bands.min_priorities[band], kMinNormFraction * typical);
    }
    typical_products_[band] = query.alpha / typical;
    product_deviations_[band] = kBandDeviationFactor * std::abs(query.alpha) * width;
    excess_deviations_[band] =
        kBandDeviationFactor * (has_prior ? 1 / low_norms_[band] - 1 / high_norms_[band] : width);
  }
}

BandProducts BandThresholds::ComputeProducts(float score) const {
  const float excess = score - typical_score_;
  // The rows of a band that need the least.
  const BandValues& norms = excess > 0 ? high_norms_ : low_norms_;
  BandProducts result;
  result.products.fill(std::numeric_limits<float>::infinity());
  for (uint32_t band = 0; band < band_count_; ++band) {
    result.products[band] = typical_products_[band] + excess / norms[band];
  }
  StoreFloats(
      1 / __builtin_elementwise_max(LoadFloats(product_deviations_.data()) +
                                        std::abs(excess) * LoadFloats(excess_deviations_.data()),
                                    Floats(1e-37F)),
      result.max_precisions.data());
  return result;
}

std::pair<float, float> BandThresholds::ComputeScoreRange(float product) const {
  float low = std::numeric_limits<float>::max();
  float high = -low;
  for (uint32_t band = 0; band < band_count_; ++band) {
    const float score = typical_score_ + (product - typical_products_[band]) * high_norms_[band];
    low = std::min(low, score);
    high = std::max(high, score);
  }
  return {low, high};
}

}  // namespace lockstep::index

#include "index/ivf/hit_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "index/ivf/row_code.h"
#include "index/ivf/tune.h"

namespace lockstep::index {
namespace {

// What probing a cell costs per shard beyond the codes of its rows: list offsets and partly used
// cache lines.
#define kCellCostBytes static_cast<float>(TUNE("CELLCOST", 96))
constexpr float kMaxDeviationCount = 5;
constexpr float kMinLogDensity = -40;
constexpr int kMaxThresholdStepCount = 24;
constexpr int kDensityStepCount = 8;

// Approximates the standard normal distribution function, with a heavier tail.
[[gnu::always_inline]] inline float ComputeDensity(float deviation_count, float cubic) {
  const float exponent = deviation_count * (-2.3F - cubic * deviation_count * deviation_count);
  // NaN gives the lowest density.
  const float bounded = exponent < -kMinLogDensity ? exponent : -kMinLogDensity;
  return 1 / (1 + ApproximateExp2(bounded > kMinLogDensity ? bounded : kMinLogDensity));
}

// Returns the length of the part of the query that varies the scores in a cell, given the
// cell's mean score before any norm factor.
float ComputeReach(Metric metric, float mean_score, float query_norm) {
  if (metric == Metric::kL2) return 2 * std::sqrt(std::max(-mean_score, 1e-12F));
  return query_norm *
         std::sqrt(
             std::max(1 - static_cast<float>(TUNE("PERP", 1)) * mean_score * mean_score, 0.01F));
}

}  // namespace

HitModel::HitModel(InstructionSet instruction_set, const Quantizer& quantizer,
                   const CellSearch& search, float spread_factor)
    : instruction_set_(instruction_set),
      bands_(quantizer.GetBands()),
      cells_(search.cells),
      cell_cost_(kCellCostBytes * quantizer.GetShardCount() /
                 GetCodeSizeBytes(quantizer.GetProjection().rank)),
      groups_((cells_.size() + kLaneCount - 1) / kLaneCount),
      min_threshold_(std::numeric_limits<float>::max()),
      max_threshold_(std::numeric_limits<float>::lowest()) {
  const Metric metric = quantizer.GetProjection().metric;
  const float query_norm = ComputeNorm(search.query->vector);
  for (size_t i = 0; i < cells_.size(); ++i) {
    const CellStatistics& cell = quantizer.GetCells()[cells_[i]];
    const float norm = metric == Metric::kL2 ? 1 : cell.item_term;
    const float score = ComputeCellTerm(quantizer, *search.query, cells_[i], search.products[i]) +
                        (metric == Metric::kL2 ? cell.item_term : 0);
    const float deviation =
        norm *
        std::max(spread_factor * cell.spread * ComputeReach(metric, score, query_norm), 1e-6F);
    CellGroup& group = groups_[i / kLaneCount];
    group.means[i % kLaneCount] = norm * score;
    group.inverse_deviations[i % kLaneCount] = 1 / deviation;
    group.row_counts[i % kLaneCount] = cell.row_count;
    min_threshold_ = std::min(min_threshold_, norm * score - deviation);
    max_threshold_ = std::max(max_threshold_, norm * score + kMaxDeviationCount * deviation);
  }
  const float high_ratio = bands_.front().typical_ratio;
  const float low_ratio = bands_.back().typical_ratio;
  min_threshold_ = std::min(min_threshold_ * high_ratio, min_threshold_ * low_ratio);
  max_threshold_ = std::max(max_threshold_ * high_ratio, max_threshold_ * low_ratio);
}

void HitModel::SetThreshold(float threshold) {
  const float cubic = TUNE("CUBIC", 0.1);
  hit_count_ = CallVectorized(instruction_set_, [&] {
    Lanes hit_counts = {};
    for (size_t band = 0; band < bands_.size(); ++band) {
      const float band_threshold = threshold / bands_[band].typical_ratio;
      const float row_fraction = bands_[band].row_fraction;
      for (CellGroup& group : groups_) {
        Lanes densities;
        for (size_t i = 0; i < kLaneCount; ++i) {
          densities[i] = ComputeDensity(
              (group.means[i] - band_threshold) * group.inverse_deviations[i], cubic);
          hit_counts[i] += densities[i] * group.row_counts[i] * row_fraction;
        }
        group.densities[band] = densities;
      }
    }
    return std::accumulate(hit_counts.begin(), hit_counts.end(), 0.0F);
  });
}

void HitModel::FitThreshold(float hit_count) {
  // The logarithm of the hit count is nearly linear in the threshold, so the search interpolates
  // as soon as it has measured both ends of its interval.
  struct Bound {
    float threshold;
    float log_excess = 0;
  };
  Bound low = {min_threshold_};
  Bound high = {max_threshold_};
  for (int step = 0; step < kMaxThresholdStepCount; ++step) {
    const float weight =
        low.log_excess == 0 || high.log_excess == 0
            ? 0.5F
            : std::clamp(low.log_excess / (low.log_excess - high.log_excess), 0.1F, 0.9F);
    const float threshold = low.threshold + weight * (high.threshold - low.threshold);
    SetThreshold(threshold);
    const float log_excess = ApproximateLog2(hit_count_ / hit_count);
    if (std::abs(log_excess) < 0.1F) return;
    (log_excess > 0 ? low : high) = {threshold, log_excess};
  }
}

[[gnu::always_inline]] inline HitModel::Lanes HitModel::CountProbedHits(const CellGroup& group,
                                                                        float density) const {
  Lanes hit_fractions = {};
  Lanes row_fractions = {};
  for (size_t band = 0; band < bands_.size(); ++band) {
    const float band_fraction = bands_[band].row_fraction;
    for (size_t i = 0; i < kLaneCount; ++i) {
      const float row_fraction = group.densities[band][i] >= density ? band_fraction : 0;
      hit_fractions[i] += row_fraction * group.densities[band][i];
      row_fractions[i] += row_fraction;
    }
  }
  Lanes hit_counts;
  for (size_t i = 0; i < kLaneCount; ++i) {
    const float hit_count = hit_fractions[i] * group.row_counts[i];
    const float cost = row_fractions[i] * group.row_counts[i] + cell_cost_;
    hit_counts[i] = hit_count >= density * cost ? hit_count : 0;
  }
  return hit_counts;
}

float HitModel::ChooseLogDensity(float log_tolerance) const {
  const float gamma = TUNE("GAMMA", 2);
  return CallVectorized(instruction_set_, [&] {
    float low = std::max(log_tolerance, kMinLogDensity * 2);
    float high = 0;
    for (int step = 0; step < kDensityStepCount; ++step) {
      const float middle = (low + high) / 2;
      Lanes sums = {};
      for (const CellGroup& group : groups_) {
        const Lanes hit_counts = CountProbedHits(group, ApproximateExp2(middle));
        for (size_t i = 0; i < kLaneCount; ++i) sums[i] += hit_counts[i];
      }
      const float miss = 1 - std::accumulate(sums.begin(), sums.end(), 0.0F) / hit_count_;
      const float log_miss = ApproximateLog2(std::max(miss, 1e-4F));
      (miss < 0.5F && middle + gamma * log_miss <= log_tolerance ? low : high) = middle;
    }
    return low;
  });
}

std::vector<Probe> HitModel::GetProbes(float log_density) const {
  const float density = ApproximateExp2(log_density);
  std::vector<Probe> probes(groups_.size() * kLaneCount);
  probes.resize(CallVectorized(instruction_set_, [&] {
    size_t count = 0;
    for (size_t first = 0; first < cells_.size(); first += kLaneCount) {
      const CellGroup& group = groups_[first / kLaneCount];
      const Lanes hit_counts = CountProbedHits(group, density);
      std::array<uint32_t, kLaneCount> band_counts = {};
      for (uint32_t band = 0; band < bands_.size(); ++band) {
        for (size_t i = 0; i < kLaneCount; ++i) {
          band_counts[i] = group.densities[band][i] >= density ? band + 1 : band_counts[i];
        }
      }
      for (size_t i = 0; i < std::min(kLaneCount, cells_.size() - first); ++i) {
        probes[count] = {cells_[first + i], band_counts[i]};
        count += hit_counts[i] > 0 ? 1 : 0;
      }
    }
    return count;
  }));
  return probes;
}

}  // namespace lockstep::index

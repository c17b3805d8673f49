#include "index/ivf/format1/hit_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "index/ivf/format1/row_code.h"
#include "index/kernels/selection.h"

namespace lockstep::index::format1 {
namespace {

// What probing a cell costs per shard beyond the codes of its rows: list offsets and partly used
// cache lines.
constexpr float kCellCostBytes = 96;
// If a plan probes more than this fraction of its candidate cells, other cells may be as good.
constexpr double kMaxProbedFraction = 0.75;
constexpr size_t kCandidateGrowthFactor = 3;
constexpr float kMaxDeviationCount = 5;
constexpr float kMinLogDensity = -40;
// Whatever the tolerance, a plan may go down to this density to find half of the hits.
constexpr float kMaxLowestLogDensity = -12;
constexpr int kMaxThresholdStepCount = 24;
constexpr int kDensityStepCount = 8;

// Approximates the standard normal distribution function by a logistic function.
[[gnu::always_inline]] inline float ComputeDensity(float deviation_count) {
  const float exponent = deviation_count * (-2.3F - 0.15F * deviation_count * deviation_count);
  // NaN gives the lowest density.
  const float bounded = exponent < -kMinLogDensity ? exponent : -kMinLogDensity;
  return 1 / (1 + ApproximateExp2(bounded > kMinLogDensity ? bounded : kMinLogDensity));
}

// Returns the length of the part of the query that varies the scores in a cell, given the
// cell's mean score before any norm factor.
[[gnu::always_inline]] inline float ComputeReach(bool is_l2, float mean_score, float query_norm) {
  return std::sqrt(is_l2 ? 4 * std::max(-mean_score, 1e-12F)
                         : query_norm * query_norm * std::max(1 - mean_score * mean_score, 0.01F));
}

}  // namespace

HitModel::HitModel(InstructionSet instruction_set, const Quantizer& quantizer,
                   const CellSearch& search, float spread_factor)
    : instruction_set_(instruction_set),
      bands_(quantizer.GetBands()),
      cells_(search.cells),
      cell_cost_(kCellCostBytes * quantizer.GetShardCount() /
                 GetCodeSizeBytes(quantizer.GetProjection().rank)),
      groups_((cells_.size() + kLaneCount - 1) / kLaneCount) {
  const bool is_l2 = quantizer.GetProjection().metric == Metric::kL2;
  for (const uint32_t cell : cells_) __builtin_prefetch(&quantizer.GetCells()[cell]);
  std::vector<float> cell_terms;
  quantizer.GetCentroids().ComputeCellTerms(instruction_set, *search.query, cells_, cell_terms);
  // Lanes without a cell repeat the last one, with no rows.
  const float query_norm = search.query->vector.ComputeNorm();
  CallVectorized(instruction_set, [&] {
    SortKey min_key = EncodeSortKey(std::numeric_limits<float>::max());
    SortKey max_key = EncodeSortKey(std::numeric_limits<float>::lowest());
    for (size_t first = 0; first < cells_.size(); first += kLaneCount) {
      CellGroup& group = groups_[first / kLaneCount];
      Lanes scores;
      Lanes norms;
      Lanes spreads;
      for (size_t i = 0; i < kLaneCount; ++i) {
        const size_t index = std::min(first + i, cells_.size() - 1);
        const CellStatistics& cell = quantizer.GetCells()[cells_[index]];
        scores[i] = cell_terms[index] + (is_l2 ? cell.item_term : 0);
        norms[i] = is_l2 ? 1 : cell.item_term;
        spreads[i] = cell.spread;
        group.row_counts[i] = index == first + i ? cell.row_count : 0;
      }
      for (size_t i = 0; i < kLaneCount; ++i) {
        const float reach = ComputeReach(is_l2, scores[i], query_norm);
        // Equal rows get a deviation that float32 can resolve.
        const float min_deviation = 1e-5F * std::abs(scores[i]) + 1e-9F;
        const float deviation =
            norms[i] * std::max(spread_factor * spreads[i] * reach, min_deviation);
        const float mean = norms[i] * scores[i];
        group.means[i] = mean;
        group.inverse_deviations[i] = 1 / deviation;
        min_key = std::min(min_key, EncodeSortKey(mean - deviation));
        max_key = std::max(max_key, EncodeSortKey(mean + kMaxDeviationCount * deviation));
      }
    }
    min_threshold_ = DecodeSortKey(min_key);
    max_threshold_ = DecodeSortKey(max_key);
  });
  const float high_ratio = bands_.front().typical_ratio;
  const float low_ratio = bands_.back().typical_ratio;
  min_threshold_ = std::min(min_threshold_ * high_ratio, min_threshold_ * low_ratio);
  max_threshold_ = std::max(max_threshold_ * high_ratio, max_threshold_ * low_ratio);
}

void HitModel::SetThreshold(float threshold) {
  hit_count_ = CallVectorized(instruction_set_, [&] {
    Lanes hit_counts = {};
    for (size_t band = 0; band < bands_.size(); ++band) {
      const float band_threshold = threshold / bands_[band].typical_ratio;
      const float row_fraction = bands_[band].row_fraction;
      for (CellGroup& group : groups_) {
        Lanes densities;
        for (size_t i = 0; i < kLaneCount; ++i) {
          densities[i] =
              ComputeDensity((group.means[i] - band_threshold) * group.inverse_deviations[i]);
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
  SetThreshold(low.threshold);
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
  return CallVectorized(instruction_set_, [&] {
    float low = std::clamp(log_tolerance, 2 * kMinLogDensity, kMaxLowestLogDensity);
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
      (miss < 0.5F && middle + log_miss / 2 <= log_tolerance ? low : high) = middle;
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

std::vector<Probe> SelectProbes(InstructionSet instruction_set, const Quantizer& quantizer,
                                float spread_factor, CellSearch& search,
                                absl::FunctionRef<float(HitModel&)> fit_model) {
  std::optional<HitModel> model;
  return SelectProbes(instruction_set, quantizer, spread_factor, search, model, fit_model);
}

std::vector<Probe> SelectProbes(InstructionSet instruction_set, const Quantizer& quantizer,
                                float spread_factor, CellSearch& search,
                                std::optional<HitModel>& model,
                                absl::FunctionRef<float(HitModel&)> fit_model) {
  while (true) {
    if (!model.has_value()) model.emplace(instruction_set, quantizer, search, spread_factor);
    std::vector<Probe> probes = model->GetProbes(fit_model(*model));
    if (search.cell_count >= quantizer.GetCells().size() ||
        probes.size() <= kMaxProbedFraction * search.cells.size()) {
      return probes;
    }
    model.reset();
    search.cell_count *= kCandidateGrowthFactor;
    quantizer.GetCellRanker().SearchCells(instruction_set, {&search, 1});
  }
}

}  // namespace lockstep::index::format1

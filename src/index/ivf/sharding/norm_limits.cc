#include "index/ivf/sharding/norm_limits.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "common/median.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// A band's limit is this many interquartile ranges above its upper quartile, on a logarithmic
// scale, which about one in a million log-normal norms exceeds.
constexpr float kInterquartileRangeCount = 3;
// The bounds of the ratio of that limit to the norm that the model assumes.
constexpr float kMinLimitRatio = 1.15F;
constexpr float kMaxLimitRatio = 1.5F;
// The quartiles of a wide band have a higher ratio.
constexpr float kMaxQuartileRatio = 1.2F;
// Exempts normalized vectors, whose distances from the origin may still vary.
constexpr double kMinVectorNormRatio = 1.05;

}  // namespace

NormLimits::NormLimits(const IvfModel& model)
    : model_(model), max_vector_norm_(std::numeric_limits<double>::infinity()) {
  max_norms_.fill(std::numeric_limits<float>::infinity());
  if (model.metric != Metric::kDot) return;
  if (model.prior.mean_query.empty()) {
    // The bands are ranges of norms, so the first one has all long rows.
    max_norms_[0] = kMinLimitRatio * model.bands.typical_priorities[0];
    max_vector_norm_ = max_norms_[0];
    return;
  }
  const double origin_norm = ComputeNorm(model.origin);
  std::vector<float> quartile_ratios;
  max_vector_norm_ = 0;
  for (uint32_t band = 0; band <= model.bands.FindBand(0); ++band) {
    const float norm = model.prior.high_norms[band];
    const float ratio = quartile_ratios.emplace_back(norm / model.prior.low_norms[band]);
    max_norms_[band] = norm * std::clamp(std::pow(ratio, kInterquartileRangeCount), kMinLimitRatio,
                                         kMaxLimitRatio);
    min_vector_norms_[band] =
        static_cast<float>(kMinVectorNormRatio * std::hypot(origin_norm, norm));
    max_vector_norm_ = std::max({max_vector_norm_, double{min_vector_norms_[band]},
                                 std::hypot(origin_norm, max_norms_[band])});
  }
  has_wide_bands_ = ComputeMedian(quartile_ratios) > kMaxQuartileRatio;
}

bool NormLimits::IsLongRow(std::span<const float> vector, RowTerms terms) const {
  const float priority = model_.prior.GetPriority(terms.norm, terms.bias);
  if (!(priority <= model_.max_priority)) return false;
  const uint32_t band = model_.bands.FindBand(priority);
  return terms.norm > max_norms_[band] && ComputeNorm(vector) > min_vector_norms_[band];
}

}  // namespace lockstep::index

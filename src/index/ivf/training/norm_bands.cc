#include "index/ivf/training/norm_bands.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

namespace lockstep::index {
namespace {

// A band ends when its norms span the first ratio and it doubles the rows so far, or when they span
// the second. All three steps are scaled until the bands are as many as a cell can have.
constexpr double kMinNormRatio = 1.04;
constexpr double kMaxNormRatio = 1.4;
constexpr double kFirstBandFraction = 1.0 / 1024;
constexpr double kMaxBandFraction = 0.25;
// Smaller steps gain only in cells of many blocks, whose `min_fraction` is below the second.
constexpr double kMinExponent = 0.3;
constexpr double kMaxRefinedFraction = 0.002;

// Returns the end of each band in the descending `norms`.
std::vector<size_t> FindBandEnds(std::span<const float> norms, double min_fraction,
                                 double exponent) {
  std::vector<size_t> ends;
  const auto find_end = [&](size_t begin, double ratio) -> size_t {
    const auto min_norm = static_cast<float>(norms[begin] / std::pow(ratio, exponent));
    return std::ranges::upper_bound(norms, min_norm, std::greater()) - norms.begin();
  };
  const auto size = static_cast<double>(norms.size());
  for (size_t begin = 0; begin < norms.size(); begin = ends.back()) {
    const double growth = std::min(exponent, 1.0);
    const double count = std::clamp(growth * static_cast<double>(begin), kFirstBandFraction * size,
                                    growth * kMaxBandFraction * size);
    const size_t doubled_end = std::min<size_t>(begin + count, norms.size() - 1);
    // The shortest rows are hits only for a filter that selects them, so they need fewer bands.
    const double max_ratio = begin < size / 8 ? kMaxNormRatio : 2 * kMaxNormRatio;
    ends.push_back(std::clamp(find_end(doubled_end, 1), find_end(begin, kMinNormRatio),
                              find_end(begin, max_ratio)));
    const size_t min_end = std::min<size_t>(begin + min_fraction * size, norms.size() - 1);
    ends.back() = std::max(ends.back(), find_end(min_end, 1));
  }
  return ends;
}

}  // namespace

Bands ChooseBands(std::span<const float> norms, double min_fraction) {
  std::vector<size_t> ends;
  // The last band takes the few shortest rows, however far their norms spread.
  const auto is_too_fine = [&] {
    return ends.size() > kBandCount && ends[kBandCount - 2] < norms.size() * 0.9;
  };
  for (double exponent = min_fraction < kMaxRefinedFraction ? kMinExponent : 1;
       ends.empty() || is_too_fine(); exponent *= exponent < 1 ? 1.1 : 1.2)
    ends = FindBandEnds(norms, min_fraction, exponent);
  ends.resize(std::min<size_t>(ends.size(), kBandCount));
  ends.back() = norms.size();
  Bands bands;
  for (size_t band = 0; band + 1 < ends.size(); ++band) {
    bands.min_priorities[band] = (norms[ends[band] - 1] + norms[ends[band]]) / 2;
  }
  return bands;
}

}  // namespace lockstep::index

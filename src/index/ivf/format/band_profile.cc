#include "index/ivf/format/band_profile.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace lockstep::index {
namespace {

constexpr int kIterationCount = 12;
// Keeps the squares of norms finite.
constexpr double kMaxRelativeValue = 1e9;

// Returns the end of each class in `rows`, which descend by norm: k-means of the norms.
std::vector<size_t> FindClassEnds(std::span<const RowTerms> rows) {
  std::vector<double> sums(rows.size() + 1);
  for (size_t i = 0; i < rows.size(); ++i) sums[i + 1] = sums[i] + rows[i].norm;
  std::vector<double> centers(BandProfile::kClassCount);
  for (size_t i = 0; i < centers.size(); ++i) {
    centers[i] = std::lerp<double, double, double>(rows.front().norm, rows.back().norm,
                                                   (i + 0.5) / centers.size());
  }
  std::vector<size_t> ends(centers.size(), rows.size());
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    for (size_t i = 0; i + 1 < centers.size(); ++i) {
      ends[i] = std::ranges::upper_bound(rows, (centers[i] + centers[i + 1]) / 2, std::greater(),
                                         &RowTerms::norm) -
                rows.begin();
    }
    for (size_t i = 0, begin = 0; i < centers.size(); begin = ends[i++]) {
      if (ends[i] > begin) centers[i] = (sums[ends[i]] - sums[begin]) / (ends[i] - begin);
    }
  }
  std::erase(ends, 0);
  std::ranges::sort(ends);
  ends.erase(std::unique(ends.begin(), ends.end()), ends.end());
  return ends;
}

void MeasureClass(std::span<const RowTerms> rows, double unit, size_t band,
                  BandProfile::NormClass& norm_class) {
  const auto compute_mean = [&](const auto& function) {
    double sum = 0;
    for (const RowTerms& row : rows) {
      sum += function(std::min(row.norm / unit, kMaxRelativeValue),
                      std::clamp(row.bias / unit, -kMaxRelativeValue, kMaxRelativeValue));
    }
    return sum / static_cast<double>(rows.size());
  };
  const double mean_norm = compute_mean([](double norm, double) { return norm; });
  const double mean_bias = compute_mean([](double, double bias) { return bias; });
  norm_class.mean_norms[band] = static_cast<float>(mean_norm);
  norm_class.mean_biases[band] = static_cast<float>(mean_bias);
  norm_class.norm_variances[band] = static_cast<float>(
      compute_mean([&](double norm, double) { return (norm - mean_norm) * (norm - mean_norm); }));
  norm_class.bias_variances[band] = static_cast<float>(
      compute_mean([&](double, double bias) { return (bias - mean_bias) * (bias - mean_bias); }));
  norm_class.covariances[band] = static_cast<float>(compute_mean(
      [&](double norm, double bias) { return (norm - mean_norm) * (bias - mean_bias); }));
}

}  // namespace

BandProfile BandProfile::MakeUniform() {
  BandProfile profile;
  profile.classes[0].fractions.fill(1);
  profile.classes[0].mean_norms.fill(1);
  return profile;
}

BandProfile FitBandProfile(std::span<const RowTerms> rows, std::span<const uint8_t> bands) {
  if (rows.empty()) return BandProfile::MakeUniform();
  std::array<std::vector<RowTerms>, kLaneCount> band_rows;
  double norm_sum = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    band_rows[bands[i]].push_back(rows[i]);
    norm_sum += rows[i].norm;
  }
  BandProfile profile = {
      .unit = std::max(static_cast<float>(norm_sum / static_cast<double>(rows.size())), 1e-30F)};
  std::span<RowTerms> members = band_rows[std::ranges::min(bands)];
  for (size_t band = 0; band < kLaneCount; ++band) {
    if (!band_rows[band].empty()) members = band_rows[band];
    std::ranges::stable_sort(members, std::greater(), &RowTerms::norm);
    const std::vector<size_t> ends = FindClassEnds(members);
    for (size_t i = 0, begin = 0; i < ends.size(); begin = ends[i++]) {
      MeasureClass(members.subspan(begin, ends[i] - begin), profile.unit, band, profile.classes[i]);
      profile.classes[i].fractions[band] =
          static_cast<float>(ends[i] - begin) / static_cast<float>(members.size());
    }
  }
  return profile;
}

}  // namespace lockstep::index

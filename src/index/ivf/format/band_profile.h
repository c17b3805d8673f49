// The joint distribution of the norms and biases in each band, as a mixture of a few classes. Rows
// of equal priority differ widely in norm, and the longest are the hits of a query that is unlike
// the samples (journal/bug-long-rows-below-the-outlier-limit.md).

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "index/ivf/format/vector_transform.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {

struct BandProfile {
  static constexpr size_t kClassCount = 4;

  // Each array has one value per band. Norms and biases are multiples of `unit`.
  struct NormClass {
    // Of the band's rows.
    std::array<float, kLaneCount> fractions = {};
    std::array<float, kLaneCount> mean_norms = {};
    std::array<float, kLaneCount> mean_biases = {};
    std::array<float, kLaneCount> norm_variances = {};
    std::array<float, kLaneCount> bias_variances = {};
    std::array<float, kLaneCount> covariances = {};
  };

  // Returns a profile in which every row has a norm of 1 and no bias.
  static BandProfile MakeUniform();

  // Positive.
  float unit = 1;
  // Those that no band uses are last.
  std::array<NormClass, kClassCount> classes;
};

// `bands` has the band of each of `rows`. A band without rows resembles its neighbour.
BandProfile FitBandProfile(std::span<const RowTerms> rows, std::span<const uint8_t> bands);

}  // namespace lockstep::index

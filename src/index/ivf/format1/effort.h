// The search parameters that calibration chooses.

#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace lockstep::index::format1 {

// Piecewise-linear approximations of log2 and exp2 for normal floats. Unlike the C library's
// functions they give the same bits on every processor, and they vectorize.
inline float ApproximateLog2(float value) {
  return static_cast<float>(std::bit_cast<int32_t>(value)) * 0x1p-23F - 127;
}
inline float ApproximateExp2(float exponent) {
  return std::bit_cast<float>(static_cast<int32_t>((exponent + 127) * 0x1p23F));
}

// A limit below k is a node's share of k plus a margin. At least this part of it is taken as hits.
inline constexpr double kMinLimitUse = 0.75;

inline constexpr float kMaxRescoreFactor = 1000;

// For one k. HitModel explains the terms.
struct Effort {
  bool IsValid() const;

  uint32_t k = 1;
  // The log2 of the tolerance: lower values scan more rows.
  float log_tolerance = 0;
  // Corrects the model's standard deviations.
  float spread_factor = 1;
  // The number of cells that the model considers first.
  float candidate_cell_count = 1;
  // The log2 of the lowest hit density that a filtered search scans.
  float log_filter_density = 0;
  // Rows to rescore per hit.
  float rescore_factor = 1;
};

// `levels` is not empty, and ascends in k.
std::string SerializeEfforts(std::span<const Effort> levels);
absl::StatusOr<std::vector<Effort>> ParseEfforts(std::string_view bytes);

// Errs towards more effort for a `k` that no level has. The result's k is at least that of the
// first level.
Effort GetEffort(std::span<const Effort> levels, uint32_t k);

// Returns an effort for rows that rank lower than any that calibration saw. Those it saw may all
// lie in the query's own cluster, which a very low effort finds.
Effort GeneralizeEffort(Effort effort);

}  // namespace lockstep::index::format1

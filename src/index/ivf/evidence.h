// What calibration needs to know about one segment: where each sample query's true hits are, and
// how the codes rank them.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "index/ivf/quantizer.h"
#include "index/ivf/selection.h"
#include "index/types.h"

namespace lockstep::index {

inline constexpr uint32_t kMaxCalibratedK = 1000;
// The evidence of all shards covers about this many rows per query.
inline constexpr uint32_t kEvidenceRowCount = 2500;

struct TrueHit {
  uint32_t list;
  uint32_t shard;
  SortKey estimate;
  // The number of rows with a higher estimate; only a lower bound from kEvidenceRowCount on.
  uint32_t estimate_rank;
};

// Returns, for each of the first kMaxCalibrationQueryCount `queries`, its best kMaxCalibratedK rows
// over all shards, best first.
absl::StatusOr<std::vector<std::vector<TrueHit>>> MergeEvidence(
    const Quantizer& quantizer, MatrixView queries, std::span<const std::string> evidence);

}  // namespace lockstep::index

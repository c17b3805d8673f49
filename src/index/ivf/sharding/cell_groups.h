// The builder's side of shards that hold neighbouring cells. See journal/wide-clusters.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/quantizer.h"
#include "index/segment/segment.h"

namespace lockstep::index {

// Where the rows of one segment are.
struct SegmentCells {
  uint32_t shard = 0;
  // Ascending, and the rows of each that `outlier_values` lacks.
  std::vector<uint32_t> cells;
  std::vector<uint32_t> row_counts;
  // The vectors of the outlier cell and of the long rows (see NormLimits), row-major. If they are
  // too many, they count as the outlier cell in `cells`, and one long row stays to show their kind.
  std::vector<float> outlier_values;
};

// Returns the shard of each cell. Shards have about equal row counts, and consecutive ones have
// similar centroids.
std::vector<uint16_t> GroupCells(const IvfModel& model, uint32_t shard_count);

// Returns the nearest cell of each of the valid `vectors`. Uses oneTBB.
std::vector<uint32_t> FindNearestCells(const Quantizer& quantizer, MatrixView vectors);

// `segment` was built with the quantizer of `model`. A router never skips a segment with more than
// `max_outlier_count` outliers and long rows.
SegmentCells ListSegmentCells(const IvfModel& model, const Segment& segment,
                              size_t max_outlier_count);

}  // namespace lockstep::index

// A row that resembles two cells is a hit for the queries of both. Calibration measures how many
// such rows a version has, but nothing measures written rows, so each is also listed in a second
// cell, or in several if it resembles each (journal/ivf-second-cells.md).

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/quantizer.h"
#include "index/segment/segment.h"

namespace lockstep::index {

// Doubles the residual of `point` from the centroid of its `cell`. The second nearest centroid is
// often a neighbour of the nearest, whereas the nearest to the result is on the point's other side.
void DoubleResidual(const IvfModel& model, uint32_t cell, std::span<float> point);

struct SecondCell {
  uint32_t row = 0;
  uint32_t cell = 0;
};

// Returns the second cells of the rows of `segment`, which `quantizer` has encoded, and which is
// one of a set of `total_row_count` rows. A sample of the set and the rows of the highest
// priorities have the outlier cell. An outlier or a row that is near its centroid has none.
std::vector<SecondCell> FindSecondCells(const Quantizer& quantizer, const Segment& segment,
                                        size_t total_row_count);

}  // namespace lockstep::index

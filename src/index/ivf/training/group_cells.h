// Cells for groups of rows that fit no cell. Rows that share an offset in a direction of little
// variance are one another's best hits, but k-means spreads them over many cells, whose statistics
// then underestimate their scores. See journal/ivf-group-cells.md.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_model.h"
#include "index/types.h"

namespace lockstep::index {

// Appends a cell to the assigner of `model` for each such group of `points`, which are in random
// order. That cell takes all points of a half-space. `members` has the points of each present cell.
// Returns whether it has added one. Uses oneTBB; deterministic.
bool AddGroupCells(MatrixView points, std::span<const std::vector<uint32_t>> members,
                   IvfModel& model);

}  // namespace lockstep::index

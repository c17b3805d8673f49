// The rows of merged lists whose norms exceed those that the model assumes for their bands. A prior
// orders rows by a priority that is bounded for any norm, so each of its bands can have such rows
// (journal/bug-long-rows-below-the-outlier-limit.md).

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_model.h"
#include "index/ivf/format/vector_transform.h"

namespace lockstep::index {

struct LongRow {
  uint32_t row;
  uint32_t list_key;
  RowTerms terms;
};

// False for a model without a prior, and in the outlier cell.
bool IsLongRow(const IvfModel& model, const LongRow& row);

// Returns the rows of `batches` in descending order of their norms relative to their bands, up to a
// fraction of `total_row_count`.
std::vector<LongRow> SelectLongestRows(const IvfModel& model,
                                       std::span<const std::vector<LongRow>> batches,
                                       size_t total_row_count);

}  // namespace lockstep::index

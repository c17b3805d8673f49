#pragma once

#include <cstddef>

#include "index/types.h"

namespace lockstep::manifest {

// What a node must know of an index type to schedule its searches.
struct SearchTraits {
  // The cost of a search is then known in advance, and is the sum of its segments' costs. Otherwise
  // the segments of one search share a fixed cost, and SearchQuery::max_scanned_row_count applies.
  bool scans_all_rows = false;
  size_t max_batch_size = 0;
  // The queue length per thread below which sub-queries are never shed.
  size_t min_queue_length = 0;
};

constexpr SearchTraits GetSearchTraits(index::IndexType type) {
  if (type == index::IndexType::kExact) {
    return {.scans_all_rows = true, .max_batch_size = 128, .min_queue_length = 32};
  }
  // An ivf batch shares only its hand-off between threads, and its first reply waits for the last.
  return {.scans_all_rows = false, .max_batch_size = 8, .min_queue_length = 64};
}

}  // namespace lockstep::manifest

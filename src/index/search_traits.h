#pragma once

#include <cstddef>

#include "index/types.h"

namespace lockstep::index {

// What a node must know of an index type to schedule its searches.
struct SearchTraits {
  // The cost of a search is then known in advance, and is the sum of its segments' costs.
  bool scans_all_rows = false;
  // The queue length per thread below which sub-queries are never shed.
  size_t min_queue_length = 0;
};

constexpr SearchTraits GetSearchTraits(IndexType type) {
  if (type == IndexType::kExact) {
    return {.scans_all_rows = true, .min_queue_length = 32};
  }
  return {.scans_all_rows = false, .min_queue_length = 64};
}

}  // namespace lockstep::index

// Tells rows of another model from items that really changed, however few of the rows they are.

#pragma once

#include <span>
#include <vector>

#include "index/types.h"
#include "validation/displacement.h"

namespace lockstep::validation {

// Returns whether some candidate vectors are unrelated to their reference vectors, although those
// items are as similar to one another as before. It takes at least kMinPairCount such pairs.
bool HasPairsFromAnotherModel(std::span<const std::vector<VectorPair>> shard_pairs,
                              index::Metric metric);

}  // namespace lockstep::validation

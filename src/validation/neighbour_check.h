// Compares two models of the same items. Any model keeps the similarities between the items,
// although its coordinates are its own.

#pragma once

#include <optional>
#include <span>

#include "validation/displacement.h"

namespace lockstep::validation {

// Estimates the share of the items whose similarities to the others are unrelated on the two sides,
// as they are for shuffled ids. Returns nothing for fewer than 512 pairs, and if no item is related
// while the reference has no closer neighbours than vectors of independent values have.
std::optional<double> EstimateUnrelatedShare(std::span<const VectorPair> pairs);

}  // namespace lockstep::validation

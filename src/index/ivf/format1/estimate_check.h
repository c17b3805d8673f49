#pragma once

#include <cstddef>
#include <span>

#include "index/ivf/format1/row_scanner.h"

namespace lockstep::index::format1 {

// Returns the candidates that AreEstimatesInformative needs.
size_t GetMinCheckedCandidateCount(float rescore_factor);

// Format 1 codes keep only the components that mattered to the sample queries, so their estimates
// say little for a query, or among filtered rows, that differ in the others. Returns false if the
// best of `candidates` by true score are too often among the worst by estimate.
bool AreEstimatesInformative(std::span<const float> vector,
                             std::span<const EstimatedRow> candidates, float rescore_factor);

}  // namespace lockstep::index::format1

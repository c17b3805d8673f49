// The content gate's comparisons of the two vectors that each sampled id has in two versions.

#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "manifest/content_profile.h"
#include "manifest/space_check.h"

namespace lockstep::manifest {

inline constexpr size_t kMaxNeighbourSampleCount = 1024;

// Counts the pairs of one space that keep their direction while their norm changes over 4 times.
size_t CountScaledPairs(std::span<const VectorPair> pairs);

// Finds each item's nearest neighbour among the reference vectors, and returns twice the mean
// quantile of that neighbour among the candidate vectors: 0 if the neighbours stay, and about 1 if
// the ids are shuffled. The two sides may be in different spaces. Returns nothing for fewer than
// 512 pairs, or if the reference has no closer neighbours than vectors of independent values have.
std::optional<double> MeasureNeighbourLoss(std::span<const VectorPair> pairs);

// Returns whether the vectors of items with the same frequent tag are more alike than chance
// explains, as they are if a model assigns the tags.
bool DoTagsFollowVectors(const ContentProfile& profile);

}  // namespace lockstep::manifest

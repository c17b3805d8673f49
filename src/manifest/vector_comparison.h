// Compares the two vectors that each of some items has. Any model of the items keeps the
// similarities between them, although its coordinates are its own.

#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "manifest/content_profile.h"
#include "manifest/space_check.h"

namespace lockstep::manifest {

// The fewest pairs that IsFromAnotherModel judges.
inline constexpr size_t kMinRotationPairCount = kMinPairCount;

// Returns whether a pair of one space keeps its direction while its norm changes over 4 times.
bool IsScaledPair(const VectorPair& pair);

// Estimates the share of the items whose similarities to the others are unrelated on the two sides,
// as they are for shuffled ids. Returns nothing for fewer than 512 pairs, and if no item is related
// while the reference has no closer neighbours than vectors of independent values have.
std::optional<double> EstimateUnrelatedShare(std::span<const VectorPair> pairs);

// Returns whether the candidate vectors are unrelated to the reference vectors, although the items
// are as similar to one another as before. That distinguishes another model from items that
// changed, which an upsert consists of. False for fewer than kMinRotationPairCount pairs.
bool IsFromAnotherModel(std::span<const VectorPair> pairs);

// Applies IsFromAnotherModel to a sample of `pairs`, which SortPairs has ordered, and to one of
// those that moved, which unchanged items would hide. Returns the size of the sample that is from
// another model, or 0. `normalize` is as in MeasureDisplacements.
size_t CountPairsFromAnotherModel(std::span<const VectorPair> pairs, bool normalize);

// Another model that shares only its topics resembles an edit of products with their variants.
// But it takes nearly all `pairs` away from most of the `unchanged` items, which an edit does not.
bool LeaveTheirNeighbours(std::span<const VectorPair> pairs, const VectorsById& unchanged);

// Returns whether the vectors of items with the same frequent tag are more alike than chance
// explains, as they are if a model assigns the tags.
bool DoTagsFollowVectors(const ContentProfile& profile);

}  // namespace lockstep::manifest

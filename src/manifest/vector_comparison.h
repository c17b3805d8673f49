// Compares the two vectors that each of some items has. Any model of the items keeps the
// similarities between them, although its coordinates are its own.

#pragma once

#include <cstddef>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "manifest/content_profile.h"
#include "manifest/space_check.h"

namespace lockstep::manifest {

// The fewest pairs that IsFromAnotherModel judges.
inline constexpr size_t kMinRotationPairCount = kMinPairCount;
// The most unchanged items of a sample that are compared with the changed ones.
inline constexpr size_t kMaxNeighbourCount = 4096;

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

// Returns whether `pairs`, which SortPairs has ordered, keep their similarities and lose their
// coordinates. That holds for another model that shares only its topics, and also for an edit of
// products with their variants.
bool KeepsOnlySimilarities(std::span<const VectorPair> pairs);

// Distinguishes those two, and requires KeepsOnlySimilarities. Another model takes nearly all
// `pairs` away from most of the `unchanged` items, which an edit does not.
bool LeaveTheirNeighbours(std::span<const VectorPair> pairs, const VectorsById& unchanged);

// The same for pairs of only some topics, which another model moves from the unchanged items of
// those topics to directions without any item.
class NeighbourComparison {
 public:
  // Starts with the neighbours in `unchanged`, a sample that is not empty.
  NeighbourComparison(std::span<const VectorPair> pairs, const VectorsById& unchanged);

  // `vectors` has the rows of further unchanged items, and may repeat earlier ones. Thread-safe.
  void AddNeighbours(std::span<const float> vectors);
  // Not concurrent with AddNeighbours.
  bool ArePairsDisplaced() const;

 private:
  // The mean direction of the sample, and the directions of the pairs from it.
  std::vector<float> mean_;
  std::vector<float> reference_;
  std::vector<float> candidate_;
  std::mutex mutex_;
  // By pair, the highest cosine of a neighbour to its reference, candidate and negated candidate.
  std::vector<float> max_cosines_;
};

// Returns whether the vectors of items with the same frequent tag are more alike than chance
// explains, as they are if a model assigns the tags.
bool DoTagsFollowVectors(const ContentProfile& profile);

// Returns for each of `fields`, a list of tags of `profile`, whether it depends significantly on
// the directions or the norms of the vectors, however little of their variance they explain.
std::vector<bool> FindVectorDependentFields(const ContentProfile& profile,
                                            std::span<const std::vector<std::string>> fields);

}  // namespace lockstep::manifest

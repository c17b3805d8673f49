// Verifies a space label: the items common to two versions of one space have similar vectors.

#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/status.h"
#include "manifest/fingerprint.h"
#include "store/store.h"

namespace lockstep::manifest {

// The median of fewer pairs could be decided by a few items that really changed.
inline constexpr size_t kMinPairCount = 9;

using VectorsById = absl::flat_hash_map<uint64_t, std::vector<float>>;

// One item's vectors in two versions.
struct VectorPair {
  std::vector<float> reference;
  std::vector<float> candidate;
  uint64_t id = 0;
  // The number of items that the pair stands for: the larger GetSampleWeight of its two shards.
  double weight = 1;
};

// Returns the live rows of `segment` per row of its `fingerprint`. A sample has the same size for
// every shard, so a statistic over unequal shards needs these weights.
double GetSampleWeight(const internal::SegmentReference& segment,
                       const internal::Fingerprint& fingerprint);

// Orders `pairs` by the sampling hashes of their ids, which makes any range of them a random
// sample.
void SortPairs(std::vector<VectorPair>& pairs);

struct Displacements {
  // By pair: the distance between its two vectors.
  std::vector<double> distances;
  // The median distance between the reference vectors of different items.
  double spread = 0;
  // The median norm of the reference vectors.
  double norm = 0;

  // The items of a few shards may be much closer to one another than those of `catalog`. Raises
  // `spread` to the distance that the catalog's items would have at a norm of at most `norm`.
  void WidenSpread(const Displacements& catalog);

  // Whether the candidate vector of the pair `index` is unrelated to its reference vector.
  bool HasMoved(size_t index) const { return distances[index] > spread / 2; }
};

// `pairs` is not empty, and consecutive pairs are no more alike than others. With `normalize`, only
// the directions of the vectors count.
Displacements MeasureDisplacements(std::span<const VectorPair> pairs, bool normalize);

// Adds the rows of `fingerprint` whose ids `vectors` lacks.
void AddVectors(const internal::Fingerprint& fingerprint, uint32_t dimension, VectorsById& vectors);

// Returns the union of the fingerprints of `shards`.
absl::StatusOr<VectorsById> ReadFingerprints(store::Store& store,
                                             const internal::Manifest& manifest,
                                             std::span<const uint32_t> shards);

// Judges `pairs`, which is not empty, as one sample of the items of `location`. Fails with
// FAILED_PRECONDITION.
absl::Status CheckPooledPairs(store::Store& store, const internal::Manifest& reference,
                              const internal::Manifest& candidate, std::vector<VectorPair> pairs,
                              std::string_view location);

// `shard_pairs` is indexed by shard. Judges each shard that has kMinPairCount pairs, and the other
// shards together if they have `min_pooled_count`. Not for shards of cells, one of which may hold
// only items that really changed. Fails with FAILED_PRECONDITION.
absl::Status CheckVectorPairs(store::Store& store, const internal::Manifest& reference,
                              const internal::Manifest& candidate,
                              std::vector<std::vector<VectorPair>> shard_pairs,
                              size_t min_pooled_count);

// Returns the shards of `manifest` whose samples a comparison with `other` needs. Only a changed
// shard shows anything, but changed shards of cells are no random sample of the catalog.
std::vector<uint32_t> ListComparedShards(const internal::Manifest& manifest,
                                         const internal::Manifest& other);

// Fails with FAILED_PRECONDITION if `candidate` has the space label of `reference` and the
// readable rows contradict it, or else with DATA_LOSS if a fingerprint is missing or corrupt. Other
// errors are transient. Versions with other labels, or without common sampled ids, pass.
absl::Status CheckSameSpace(store::Store& store, const internal::Manifest& reference,
                            const internal::Manifest& candidate);

}  // namespace lockstep::manifest

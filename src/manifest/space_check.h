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
};

struct Displacements {
  // By pair: the distance between its two vectors.
  std::vector<double> distances;
  // The median distance between the reference vectors of different items.
  double spread = 0;
};

// `pairs` is not empty. With `normalize`, only the directions of the vectors count.
Displacements MeasureDisplacements(std::span<const VectorPair> pairs, bool normalize);

// Adds the rows of `fingerprint` whose ids `vectors` lacks.
void AddVectors(const internal::Fingerprint& fingerprint, uint32_t dimension, VectorsById& vectors);

// Returns the union of the fingerprints of `shards`.
absl::StatusOr<VectorsById> ReadFingerprints(store::Store& store,
                                             const internal::Manifest& manifest,
                                             std::span<const uint32_t> shards);

// `shard_pairs` is indexed by the shard of `candidate`. Judges each shard that has kMinPairCount
// pairs, and the other shards together if they have `min_pooled_count`. Fails with
// FAILED_PRECONDITION.
absl::Status CheckVectorPairs(const internal::Manifest& reference,
                              const internal::Manifest& candidate,
                              std::vector<std::vector<VectorPair>> shard_pairs,
                              size_t min_pooled_count);

// Fails with FAILED_PRECONDITION if `candidate` has the space label of `reference` and the
// fingerprints contradict it, and with DATA_LOSS if a fingerprint is missing or corrupt. Other
// errors are transient. Versions with other labels, or without common sampled ids, pass.
absl::Status CheckSameSpace(store::Store& store, const internal::Manifest& reference,
                            const internal::Manifest& candidate);

}  // namespace lockstep::manifest

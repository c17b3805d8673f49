// Measures how far the vectors of the same items are apart in two inputs. In one space, the median
// item stays close to its earlier vector.

#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::validation {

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

// Returns the rows of `segment` per row of its `fingerprint`. A sample has the same size for
// every shard, so a statistic over unequal shards needs these weights.
double GetSampleWeight(const internal::SegmentReference& segment,
                       const internal::VectorSample& vector_sample);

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
void AddVectors(const internal::VectorSample& vector_sample, uint32_t dimension,
                VectorsById& vectors);

// `shard_pairs` is indexed by shard. Judges the median of each shard that has kMinPairCount pairs,
// and that of the other shards together if they have `min_pooled_count`. Fails with
// FAILED_PRECONDITION.
absl::Status CheckVectorPairs(store::Store& store, const internal::Manifest& reference,
                              const internal::Manifest& candidate,
                              std::vector<std::vector<VectorPair>> shard_pairs,
                              size_t min_pooled_count);

// The error for a `candidate` that has the space name of `reference`, and other vectors.
absl::Status MakeMislabelledError(const internal::Manifest& reference,
                                  const internal::Manifest& candidate, std::string_view cause);

}  // namespace lockstep::validation

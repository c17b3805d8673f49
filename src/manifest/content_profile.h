// What the content gate knows about a version. It comes from the manifest and the fingerprints, so
// its size depends on the shard count and not on the item count.

#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "common/status.h"
#include "manifest/space_check.h"

namespace lockstep::manifest {

struct ContentProfile {
  // The items that have a tag, or a value of an attribute.
  struct Tag {
    double item_count = 0;
    absl::flat_hash_set<uint64_t> sampled_ids;
  };

  struct Answer {
    std::vector<float> query;
    // The best hits of each base segment.
    absl::flat_hash_map<uint64_t, float> scores;
  };

  std::string name;
  index::Metric metric = index::Metric::kDot;
  uint64_t item_count = 0;
  // By shard.
  std::vector<std::vector<uint64_t>> shard_sampled_ids;
  // Set for a refresh of shards of cells.
  std::optional<internal::RefreshScope> refresh_scope;
  // It holds every item whose sampling hash is at most `complete_hash_limit`, and possibly others.
  VectorsById sampled_vectors;
  uint64_t complete_hash_limit = std::numeric_limits<uint64_t>::max();
  // By id of `sampled_vectors`: the GetSampleWeight of its shard.
  absl::flat_hash_map<uint64_t, double> sample_weights;
  std::vector<Answer> answers;
  // The best hits of each base segment and delta.
  absl::flat_hash_set<uint64_t> hit_ids;
  // The sampled rows, and the hits whose vectors are in the fingerprints.
  VectorsById known_vectors;
  // Those of `known_vectors` that are not live. Their scores still bound those of the unknown rows.
  absl::flat_hash_set<uint64_t> dead_ids;
  // By normalized name. The entry without a name is the sum of the infrequent tags.
  std::map<std::string, Tag> tags;
  std::map<std::string, Tag> attributes;
};

// Returns the profile of the live rows of `manifest` without `omitted_shard`. Fails with DATA_LOSS
// if a blob is missing or corrupt. Other errors are transient.
absl::StatusOr<ContentProfile> ReadContentProfile(store::Store& store,
                                                  const internal::Manifest& manifest,
                                                  std::optional<uint32_t> omitted_shard = {});

// Returns the item, tag and attribute counts of the rows of `base` that `upsert` does not delete.
// Reads the ids of the changed shards, and the tags and attributes of those with deletions.
absl::StatusOr<ContentProfile> CountKeptRows(store::Store& store, const internal::Manifest& base,
                                             const internal::Manifest& upsert);

// Returns the share of the items that are zero or repeat the most frequent other vector.
double ComputeDegenerateShare(const ContentProfile& profile);

// Returns 0 if `whole` is 0.
inline double ComputeShare(double part, double whole) { return whole > 0 ? part / whole : 0; }

}  // namespace lockstep::manifest

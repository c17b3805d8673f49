// What the content gate knows about a version. It comes from the manifest and the vector samples,
// so its size depends on the shard count and not on the item count.

#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "common/status.h"
#include "index/types.h"
#include "validation/displacement.h"
#include "validation/written_ids.h"

namespace lockstep::validation {

struct ContentProfile {
  // The items that have a tag.
  struct Tag {
    double item_count = 0;
    absl::flat_hash_set<uint64_t> sampled_ids;
  };

  struct Answer {
    std::vector<float> query;
    // The best hits of each segment.
    absl::flat_hash_map<uint64_t, float> scores;
  };

  struct Shard {
    uint64_t item_count = 0;
    std::vector<uint64_t> sampled_ids;
  };

  std::string name;
  index::Metric metric = index::Metric::kDot;
  uint64_t item_count = 0;
  // By shard.
  std::vector<Shard> shards;
  // A shard whose items count in `shards` only.
  std::optional<uint32_t> omitted_shard;
  // It holds every item whose sampling hash is at most `complete_hash_limit`, and possibly others.
  VectorsById sampled_vectors;
  uint64_t complete_hash_limit = std::numeric_limits<uint64_t>::max();
  // By id of `sampled_vectors`: the GetSampleWeight of its shard.
  absl::flat_hash_map<uint64_t, double> sample_weights;
  std::vector<Answer> answers;
  // The best hits of each segment.
  absl::flat_hash_set<uint64_t> hit_ids;
  // The sampled rows, and the hits whose vectors are in the vector samples.
  VectorsById known_vectors;
  // Those of `known_vectors` that the log has changed. Their scores still bound those of the
  // unknown rows.
  absl::flat_hash_set<uint64_t> written_ids;
  // By normalized name. The entry without a name is the sum of the infrequent tags.
  std::map<std::string, Tag> tags;
  // By name: the items that have a value.
  std::map<std::string, double> attribute_counts;
};

// Returns the profile of `manifest` without `omitted_shard`. Fails with DATA_LOSS
// if a blob is missing or corrupt. Other errors are transient.
absl::StatusOr<ContentProfile> ReadContentProfile(store::Store& store,
                                                  const internal::Manifest& manifest,
                                                  std::optional<uint32_t> omitted_shard = {});

// Removes the items of `written` from the sample of `profile`.
void OmitWrittenSamples(const WrittenIds& written, ContentProfile& profile);

// Subtracts what `written` covers from the item, tag and attribute counts in the `profile` of
// `manifest`. Reads the ids, tags and attributes of every segment.
absl::Status SubtractWrittenCounts(store::Store& store, const internal::Manifest& manifest,
                                   const WrittenIds& written, ContentProfile& profile);

// Returns the share of the items that are zero or repeat the most frequent other vector.
double ComputeDegenerateShare(const ContentProfile& profile);

// Returns 0 if `whole` is 0.
inline double ComputeShare(double part, double whole) { return whole > 0 ? part / whole : 0; }

inline double ComputeLostShare(double before, double after) {
  return std::max(0.0, ComputeShare(before - after, before));
}

}  // namespace lockstep::validation

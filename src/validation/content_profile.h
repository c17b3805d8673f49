// What the content gate knows about a version. It comes from the manifest and the vector samples,
// so its size depends on the shard count and not on the item count.

#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "common/status.h"
#include "index/types.h"
#include "validation/displacement.h"

namespace lockstep::validation {

inline constexpr size_t kMaxConcurrentReadCount = 8;

// What the content gate counts of one item.
struct ItemFields {
  bool exists = false;
  std::vector<std::string> tags;
  // The names of those that have a value.
  std::vector<std::string> attributes;
};

// Results of change_log::GetTagField.
using TagFieldSet = std::set<std::string, std::less<>>;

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
    double item_count = 0;
    std::vector<uint64_t> sampled_ids;
    // The other version lacks its segment, or the log changes its items between the two exports.
    bool is_changed = false;
  };

  // Returns the entry of `tags` for a stored or written name.
  Tag& GetTag(std::string_view tag_name);
  // Both do nothing unless `item` exists. The first changes the counts, and the second the sample.
  void AddItem(const ItemFields& item, uint32_t shard, double weight);
  void AddSampledItem(uint64_t id, const ItemFields& item);

  std::string name;
  index::Metric metric = index::Metric::kDot;
  double item_count = 0;
  // The counts are estimated from one in this many items.
  double count_weight = 1;
  // Of a candidate: the items that the log has deleted between the two exports.
  double revived_count = 0;
  // By shard.
  std::vector<Shard> shards;
  // A shard whose items count in `shards` only.
  std::optional<uint32_t> omitted_shard;
  // It holds every item whose sampling hash is at most `complete_hash_limit`, and possibly others.
  absl::flat_hash_set<uint64_t> sampled_ids;
  uint64_t complete_hash_limit = std::numeric_limits<uint64_t>::max();
  // Of a candidate, by sampled id: the tag fields that changes after its export replace.
  absl::flat_hash_map<uint64_t, TagFieldSet> later_tag_fields;
  VectorsById sampled_vectors;
  // By id of `sampled_vectors`: the GetSampleWeight of its shard.
  absl::flat_hash_map<uint64_t, double> sample_weights;
  std::vector<Answer> answers;
  // The best hits of each segment.
  absl::flat_hash_set<uint64_t> hit_ids;
  // The sampled rows, and the hits whose vectors are in the vector samples.
  VectorsById known_vectors;
  // The known vectors that the log has replaced or deleted. Their scores still bound those of the
  // unknown rows.
  VectorsById replaced_vectors;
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

// Returns the share of the items that are zero or repeat the most frequent other vector.
double ComputeDegenerateShare(const ContentProfile& profile);

// Returns 0 if `whole` is 0.
inline double ComputeShare(double part, double whole) { return whole > 0 ? part / whole : 0; }

inline double ComputeLostShare(double before, double after) {
  return std::max(0.0, ComputeShare(before - after, before));
}

}  // namespace lockstep::validation

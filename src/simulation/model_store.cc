#include "simulation/model_store.h"

#include <algorithm>

namespace lockstep::simulation {

void ModelStore::PublishVersion(const controller::Candidate& candidate) {
  versions_[candidate.version.name()] = candidate;
  for (const internal::SegmentEntry& segment : candidate.version.segments()) {
    segments_.try_emplace(segment.digest(), segments_.size() * kRowsPerSegment,
                          segment.size_bytes());
  }
}

std::vector<index::Hit> ModelStore::SearchShards(const std::string& name,
                                                 std::span<const uint32_t> shards) const {
  std::vector<index::Hit> hits;
  for (const uint32_t shard : shards) {
    const uint64_t first_id =
        segments_.at(GetVersion(name).version.segments(shard).digest()).first_id;
    for (uint64_t id = first_id; id < first_id + kRowsPerSegment; ++id) {
      // Few distinct scores, so that ties are common.
      hits.push_back({.id = id, .score = static_cast<float>(id * 7 % 11)});
    }
  }
  std::ranges::sort(hits, index::RanksBefore);
  return hits;
}

}  // namespace lockstep::simulation

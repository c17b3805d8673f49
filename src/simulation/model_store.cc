#include "simulation/model_store.h"

#include <algorithm>

#include "change_log/change_values.h"

namespace lockstep::simulation {

void ItemHistory::ApplyChange(uint64_t position, const v1::Change& change) {
  LOCKSTEP_CHECK(change.has_put() || change.has_delete_());
  scores_[{std::stoull(change_log::GetChangeId(change)), position}] =
      change.has_put() ? std::optional(change.put().vectors(0).values(0)) : std::nullopt;
}

std::optional<float> ItemHistory::FindScore(uint64_t id, uint64_t position,
                                            std::optional<float> base_score) const {
  const auto next = scores_.upper_bound({id, position});
  if (next == scores_.begin() || std::prev(next)->first.first != id) return base_score;
  return std::prev(next)->second;
}

void ModelStore::PublishVersion(const controller::Candidate& candidate) {
  versions_[candidate.version.name()] = candidate;
  for (const internal::SegmentEntry& segment : candidate.version.segments()) {
    segments_.try_emplace(segment.digest(), segments_.size() * kRowsPerSegment,
                          segment.size_bytes());
  }
}

std::vector<index::Hit> ModelStore::SearchShards(const std::string& name,
                                                 std::span<const uint32_t> shards,
                                                 const ItemHistory& changes,
                                                 uint64_t position) const {
  const internal::VersionEntry& version = GetVersion(name).version;
  std::vector<index::Hit> hits;
  const auto add_hit = [&](uint64_t id, std::optional<float> base_score) {
    if (const auto score = changes.FindScore(id, position, base_score))
      hits.push_back({.id = id, .score = *score});
  };
  for (const uint32_t shard : shards) {
    const uint64_t first_id = segments_.at(version.segments(shard).digest()).first_id;
    // Few distinct scores, so that ties are common.
    for (uint64_t id = first_id; id < first_id + kRowsPerSegment; ++id)
      add_hit(id, static_cast<float>(id * 7 % 11));
    for (uint64_t id = kFirstWrittenId; id < kFirstWrittenId + kWrittenIdCount; ++id) {
      if (id % version.segments_size() == shard) add_hit(id, std::nullopt);
    }
  }
  std::ranges::sort(hits, index::RanksBefore);
  return hits;
}

}  // namespace lockstep::simulation

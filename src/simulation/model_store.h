#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "controller/core/commands.h"
#include "index/types.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::simulation {

// The puts and deletions of each item. A vector has one value, which is the item's score.
class ItemHistory {
 public:
  // The changes of one item must arrive in order.
  void ApplyChange(uint64_t position, const v1::Change& change);
  // Returns nothing for an absent item, and `base_score` for one without a change up to `position`.
  std::optional<float> FindScore(uint64_t id, uint64_t position,
                                 std::optional<float> base_score) const;

 private:
  // By id and position.
  std::map<std::pair<uint64_t, uint64_t>, std::optional<float>> scores_;
};

// The published versions. Each segment has kRowsPerSegment items whose ids occur in no other
// segment, so that an answer that mixes versions, lacks a shard or repeats one is recognized. Every
// export has log position 0.
class ModelStore {
 public:
  static constexpr uint32_t kRowsPerSegment = 2;
  // The items that writes put. The id modulo the shard count is their shard.
  static constexpr uint64_t kFirstWrittenId = uint64_t{1} << 40;
  static constexpr uint32_t kWrittenIdCount = 16;

  void PublishVersion(const controller::Candidate& candidate);
  void CorruptSegment(const std::string& digest) { corrupt_digests_.insert(digest); }

  // `name` is also the manifest's digest.
  const controller::Candidate& GetVersion(const std::string& name) const {
    return versions_.at(name);
  }
  bool IsCorrupt(const std::string& digest) const { return corrupt_digests_.contains(digest); }
  uint64_t GetSegmentSize(const std::string& digest) const {
    return segments_.at(digest).size_bytes;
  }

  // Exceeds the id of every item of a segment.
  uint64_t GetIdLimit() const { return segments_.size() * kRowsPerSegment; }

  // Returns every item of `shards` after `changes` up to `position`, best first.
  std::vector<index::Hit> SearchShards(const std::string& name, std::span<const uint32_t> shards,
                                       const ItemHistory& changes = {},
                                       uint64_t position = 0) const;

 private:
  struct Segment {
    uint64_t first_id;
    uint64_t size_bytes;
  };

  std::map<std::string, controller::Candidate> versions_;
  std::map<std::string, Segment> segments_;
  std::set<std::string> corrupt_digests_;
};

}  // namespace lockstep::simulation

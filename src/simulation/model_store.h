#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "controller/core/commands.h"
#include "index/types.h"

namespace lockstep::simulation {

// The published versions. Each segment has kRowsPerSegment items whose ids occur in no other
// segment, so that an answer that mixes versions, lacks a shard or repeats one is recognized.
class ModelStore {
 public:
  static constexpr uint32_t kRowsPerSegment = 2;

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

  // Returns every item of `shards`, best first.
  std::vector<index::Hit> SearchShards(const std::string& name,
                                       std::span<const uint32_t> shards) const;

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

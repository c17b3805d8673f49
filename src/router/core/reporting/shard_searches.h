#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "lockstep/internal/version_entry.pb.h"

namespace lockstep::router {

// Counts the searches of each shard of cells, for the placement by load. Not thread-safe.
class ShardSearches {
 public:
  void AddSearches(const internal::VersionEntry& version, std::span<const uint32_t> shards);
  void MergeCounts(const ShardSearches& other);
  // Returns the searches per second of the shards of `version`; without loads if it has had none.
  internal::ShardLoads ComputeRates(const internal::VersionEntry& version, double seconds) const;

 private:
  // By VersionEntry.cell_shards_hash and shard.
  std::map<uint64_t, std::vector<uint32_t>> counts_;
};

}  // namespace lockstep::router

#include "router/core/reporting/shard_searches.h"

#include <algorithm>

namespace lockstep::router {

void ShardSearches::AddSearches(const internal::VersionEntry& version,
                                std::span<const uint32_t> shards) {
  if (version.cell_shards_hash() == 0) return;
  std::vector<uint32_t>& counts = counts_[version.cell_shards_hash()];
  counts.resize(version.segments_size());
  for (const uint32_t shard : shards) ++counts[shard];
}

void ShardSearches::MergeCounts(const ShardSearches& other) {
  for (const auto& [hash, added_counts] : other.counts_) {
    std::vector<uint32_t>& counts = counts_[hash];
    counts.resize(added_counts.size());
    std::ranges::transform(counts, added_counts, counts.begin(), std::plus());
  }
}

internal::ShardLoads ShardSearches::ComputeRates(const internal::VersionEntry& version,
                                                 double seconds) const {
  internal::ShardLoads rates;
  const auto found = counts_.find(version.cell_shards_hash());
  if (found == counts_.end()) return rates;
  rates.set_cell_shards_hash(found->first);
  for (const uint32_t count : found->second) rates.add_loads(static_cast<float>(count / seconds));
  return rates;
}

}  // namespace lockstep::router

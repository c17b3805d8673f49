#include "node/catalog.h"

#include <algorithm>

namespace lockstep::node {

const ServedVersion* Catalog::FindVersion(std::string_view manifest_digest) const {
  for (const ServedVersion& version : versions) {
    if (version.loaded->digest == manifest_digest) return &version;
  }
  return nullptr;
}

absl::Status CheckSegmentMatches(const index::Segment& segment, const LoadedVersion& version,
                                 uint32_t shard) {
  if (segment.GetShard() != shard) {
    return absl::DataLossError(fmt::format("the segment holds shard {}", segment.GetShard()));
  }
  if (const index::Schema& schema = segment.GetSchema(); schema != version.schema) {
    return absl::DataLossError(
        fmt::format("the segment has index {}, metric {} and dimension {}, unlike its manifest",
                    index::GetIndexTypeName(schema.type), index::GetMetricName(schema.metric),
                    schema.dimension));
  }
  if (const uint64_t row_count = version.manifest.segments(shard).row_count();
      segment.GetRowCount() != row_count) {
    return absl::DataLossError(fmt::format("the segment has {} rows, but its manifest states {}",
                                           segment.GetRowCount(), row_count));
  }
  return absl::OkStatus();
}

std::vector<ServedVersion> JoinVersions(
    std::span<const std::shared_ptr<const LoadedVersion>> versions,
    const ReplicaMap& warm_replicas) {
  std::vector<ServedVersion> served_versions;
  for (const auto& version : versions) {
    ServedVersion served{.loaded = version};
    const int shard_count = version->manifest.segments_size();
    for (int shard = 0; shard < shard_count; ++shard) {
      const auto found = warm_replicas.find(version->manifest.segments(shard).blob().digest());
      if (found == warm_replicas.end()) continue;
      // A reused segment was verified against the manifest of its base only.
      if (!CheckSegmentMatches(*found->second->segment, *version, shard).ok()) continue;
      served.replicas.resize(shard_count);
      served.replicas[shard] = found->second;
    }
    const auto is_warm = [](const auto& replica) { return replica != nullptr; };
    if (std::ranges::any_of(served.replicas, is_warm)) served_versions.push_back(std::move(served));
  }
  return served_versions;
}

}  // namespace lockstep::node

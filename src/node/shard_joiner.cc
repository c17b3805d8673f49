#include "node/shard_joiner.h"

#include <algorithm>
#include <utility>

#include "manifest/delta.h"

namespace lockstep::node {

struct ShardJoiner::JoinedShard {
  explicit JoinedShard(Layers joined_layers) : layers(std::move(joined_layers)) {
    std::vector<manifest::ShardLayer> shard_layers;
    shard_layers.reserve(layers.size());
    for (const auto& layer : layers) shard_layers.push_back({layer->segment, layer->deleted_ids});
    const auto dead_rows = manifest::FindDeadRows(shard_layers);
    for (size_t index = 0; index < layers.size(); ++index) {
      const index::Segment& segment = *layers[index]->segment;
      const size_t live_count = segment.GetRowCount() - dead_rows[index].size();
      live_row_count += live_count;
      if (live_count == 0 && index > 0) continue;
      replica.joined_segments.push_back(
          dead_rows[index].empty()
              ? &segment
              : views.emplace_back(segment.WithDeletedRows(dead_rows[index])).get());
    }
    replica.segment = replica.joined_segments.front();
    replica.bytes = layers.front()->bytes;
    replica.load_time = layers.front()->load_time;
    replica.query_count = layers.front()->query_count.load();
  }

  Layers layers;
  std::vector<std::unique_ptr<const index::Segment>> views;
  uint64_t live_row_count = 0;
  Replica replica;
};

void ShardJoiner::BeginCatalog() {
  previous_results_ = std::exchange(results_, {});
  reports_.clear();
}

std::shared_ptr<const Replica> ShardJoiner::JoinShard(const LoadedVersion& version, uint32_t shard,
                                                      const std::shared_ptr<const Replica>& base,
                                                      const ReplicaMap& warm_replicas) {
  internal::ManifestReport& report = reports_[version.digest];
  const auto fail_join = [&](const absl::Status& cause) {
    report.add_incomplete_shards(shard);
    if (!cause.ok()) report.set_delta_error(fmt::format("shard {}: {}", shard, cause));
    return nullptr;
  };
  const internal::ShardChanges& changes = version.manifest.segments(shard).changes();
  Layers layers = {base};
  for (int index = 0; index < changes.deltas_size(); ++index) {
    const auto found = warm_replicas.find(changes.deltas(index).blob().digest());
    if (found == warm_replicas.end()) return fail_join(absl::OkStatus());
    const absl::Status status = CheckSegmentMatches(*found->second->segment, version, shard, index);
    if (!status.ok()) return fail_join(status);
    layers.push_back(found->second);
  }
  results_.insert(previous_results_.extract(layers));
  std::shared_ptr<const JoinedShard>& joined = results_[layers];
  if (joined == nullptr) joined = std::make_shared<JoinedShard>(layers);
  if (joined->live_row_count != changes.live_row_count()) {
    return fail_join(
        absl::DataLossError(fmt::format("the deltas leave {} rows, but the manifest states {}",
                                        joined->live_row_count, changes.live_row_count())));
  }
  return {joined, &joined->replica};
}

void ShardJoiner::FillReport(internal::ManifestReport& report) const {
  const auto found = reports_.find(report.manifest_digest());
  if (found != reports_.end()) report.MergeFrom(found->second);
}

}  // namespace lockstep::node

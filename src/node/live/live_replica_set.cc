#include "node/live/live_replica_set.h"

#include "change_log/change_values.h"
#include "version/id_hash.h"

namespace lockstep::node {

LiveReplicaSet::LiveReplicaSet(ReplicasByKey replicas) : replicas_(std::move(replicas)) {
  for (const auto& [key, replica] : replicas_) {
    Layout& layout = layouts_[{replica->GetIdType(), replica->GetShardCount()}];
    if (replica->GetExportPositions().HasDisplacedRows()) {
      layout.assigned.push_back(replica.get());
    } else {
      layout.by_hash_shard.emplace(replica->GetShard(), replica.get());
    }
  }
}

void LiveReplicaSet::ApplyChange(uint64_t position, int64_t time_ms, const v1::Change& change) {
  for (const auto& [key, layout] : layouts_) {
    const auto [id_type, shard_count] = key;
    const auto id = change_log::ConvertId(change_log::GetChangeId(change), id_type);
    if (!id) continue;
    auto [hashed, end] =
        layout.by_hash_shard.equal_range(version::GetDefaultShard(*id, shard_count));
    for (; hashed != end; ++hashed) hashed->second->ApplyChange(position, time_ms, *id, change);
    for (LiveReplica* replica : layout.assigned) {
      replica->ApplyChange(position, time_ms, *id, change);
    }
  }
}

void LiveReplicaSet::ApplyEntry(const change_log::Entry& entry) {
  entry.ForEachChange([&](const v1::Change& change) {
    ApplyChange(entry.GetPosition(), entry.header.time_ms(), change);
  });
  for (const auto& [key, replica] : replicas_) replica->CommitChanges();
}

}  // namespace lockstep::node

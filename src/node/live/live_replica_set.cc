#include "node/live/live_replica_set.h"

#include <algorithm>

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

template <typename Visit>
void LiveReplicaSet::VisitReplicas(const v1::Change& change, Visit visit) const {
  for (const auto& [key, layout] : layouts_) {
    const auto [id_type, shard_count] = key;
    const auto id = change_log::ConvertId(change_log::GetChangeId(change), id_type);
    if (!id) continue;
    auto [hashed, end] =
        layout.by_hash_shard.equal_range(version::GetDefaultShard(*id, shard_count));
    for (; hashed != end; ++hashed) visit(*hashed->second, *id);
    for (LiveReplica* replica : layout.assigned) visit(*replica, *id);
  }
}

uint64_t LiveReplicaSet::CountSetupBytes(uint64_t position, const v1::Change& change) const {
  uint64_t size_bytes = 0;
  VisitReplicas(change, [&](const LiveReplica& replica, uint64_t id) {
    size_bytes += replica.CountSetupBytes(position, id, change);
  });
  return size_bytes;
}

uint64_t LiveReplicaSet::ApplyChange(uint64_t position, int64_t time_ms,
                                     const v1::Change& change) const {
  for (const auto& [key, layout] : layouts_) {
    if (!change_log::MayCreateItem(change) ||
        change_log::FitsIdType(change_log::GetChangeId(change), key.first)) {
      continue;
    }
    for (const auto& [shard, replica] : layout.by_hash_shard) replica->SkipChange(position, change);
    for (LiveReplica* replica : layout.assigned) replica->SkipChange(position, change);
  }
  uint64_t grown_bytes = 0;
  const auto apply_change = [&](LiveReplica& replica, uint64_t id, const v1::Change& applied) {
    const uint64_t size_bytes = replica.GetSizeBytes();
    replica.ApplyChange(position, time_ms, id, applied);
    grown_bytes += std::max(replica.GetSizeBytes(), size_bytes) - size_bytes;
  };
  VisitReplicas(change,
                [&](LiveReplica& replica, uint64_t id) { apply_change(replica, id, change); });
  // Its empty id precedes all others in a checkpoint, and so the later writes of these items.
  for (const uint64_t hash : change.deleted_id_hashes()) {
    for (const auto& [key, replica] : replicas_) {
      if (replica->GetIdType() != v1::ID_TYPE_STRING) continue;
      for (const uint32_t row : replica->GetExportPositions().FindRows(hash)) {
        v1::Change deletion;
        deletion.mutable_delete_()->set_id(
            std::string(replica->GetExportPositions().GetStringId(row)));
        apply_change(*replica, hash, deletion);
      }
    }
  }
  return grown_bytes;
}

void LiveReplicaSet::ApplyChanges(const change_log::Entry& entry) const {
  entry.ForEachChange([&](const v1::Change& change) {
    ApplyChange(entry.GetPosition(), entry.header.time_ms(), change);
  });
}

void LiveReplicaSet::CommitChanges() const {
  for (const auto& [key, replica] : replicas_) replica->CommitChanges();
}

void LiveReplicaSet::ApplyEntry(const change_log::Entry& entry) const {
  ApplyChanges(entry);
  CommitChanges();
}

}  // namespace lockstep::node

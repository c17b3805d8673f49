#include "node/live/version_snapshots.h"

namespace lockstep::node {

std::shared_ptr<const VersionSnapshot> VersionSnapshots::GetSnapshot(uint64_t position) const {
  // Routers pin slightly different positions.
  constexpr size_t kMaxCachedCount = 8;
  const absl::MutexLock lock(&mutex_);
  for (const auto& snapshot : snapshots_) {
    if (snapshot->position == position) return snapshot;
  }
  VersionSnapshot snapshot = {.position = position};
  snapshot.shards.reserve(replicas_.size());
  for (const LiveReplicaPointer& replica : replicas_) {
    snapshot.shards.push_back(replica ? replica->GetSnapshot(position) : nullptr);
  }
  if (snapshots_.size() == kMaxCachedCount) snapshots_.pop_back();
  return snapshots_.emplace_front(std::make_shared<const VersionSnapshot>(std::move(snapshot)));
}

}  // namespace lockstep::node

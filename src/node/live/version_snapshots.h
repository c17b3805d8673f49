#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "node/live/live_replica.h"

namespace lockstep::node {

// A node's shards of one version at one log position. Immutable.
struct VersionSnapshot {
  uint64_t position = 0;
  // Indexed by shard. Null where the node lacks the replica, or its state at the position.
  std::vector<std::shared_ptr<const index::ShardSnapshot>> shards;
};

// The live replicas of one version, and their most recently requested snapshots, which spare a
// sub-query one lock per shard. Thread-safe.
class VersionSnapshots {
 public:
  // `replicas` is indexed by shard, and may have nulls.
  explicit VersionSnapshots(std::vector<LiveReplicaPointer> replicas)
      : replicas_(std::move(replicas)) {}

  const std::vector<LiveReplicaPointer>& GetReplicas() const { return replicas_; }

  // The replicas have all entries up to `position`. Never null.
  std::shared_ptr<const VersionSnapshot> GetSnapshot(uint64_t position) const;

 private:
  const std::vector<LiveReplicaPointer> replicas_;
  mutable absl::Mutex mutex_;
  // Newest first.
  mutable std::deque<std::shared_ptr<const VersionSnapshot>> snapshots_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace lockstep::node

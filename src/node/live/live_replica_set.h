#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "change_log/entry.h"
#include "node/live/live_replica.h"

namespace lockstep::node {

// Replicas of any versions. Passes each change to those that its id may belong to.
//
// No I/O. Not thread-safe.
class LiveReplicaSet {
 public:
  using ReplicasByKey = std::map<std::string, LiveReplicaPointer>;

  LiveReplicaSet() = default;
  explicit LiveReplicaSet(ReplicasByKey replicas);

  const ReplicasByKey& GetReplicas() const { return replicas_; }

  // The change stays uncommitted.
  void ApplyChange(uint64_t position, int64_t time_ms, const v1::Change& change);
  // Applies and commits the changes of `entry`.
  void ApplyEntry(const change_log::Entry& entry);

 private:
  // The replicas of versions with one id type and one shard count.
  struct Layout {
    // Those without displaced rows.
    std::multimap<uint32_t, LiveReplica*> by_hash_shard;
    // Any id may belong to these.
    std::vector<LiveReplica*> assigned;
  };

  ReplicasByKey replicas_;
  std::map<std::pair<v1::IdType, uint32_t>, Layout> layouts_;
};

}  // namespace lockstep::node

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
// No I/O. Immutable, but only one thread at a time may change the replicas.
class LiveReplicaSet {
 public:
  using ReplicasByKey = std::map<std::string, LiveReplicaPointer>;

  LiveReplicaSet() = default;
  explicit LiveReplicaSet(ReplicasByKey replicas);

  const ReplicasByKey& GetReplicas() const { return replicas_; }

  // As in LiveReplica, over all replicas.
  uint64_t CountSetupBytes(uint64_t position, const v1::Change& change) const;
  // The change stays uncommitted. Returns the memory by which the replicas have grown.
  uint64_t ApplyChange(uint64_t position, int64_t time_ms, const v1::Change& change) const;
  // The changes stay uncommitted.
  void ApplyChanges(const change_log::Entry& entry) const;
  void CommitChanges() const;
  // Applies and commits the changes of `entry`.
  void ApplyEntry(const change_log::Entry& entry) const;

 private:
  // The replicas of versions with one id type and one shard count.
  struct Layout {
    // Those without displaced rows.
    std::multimap<uint32_t, LiveReplica*> by_hash_shard;
    // Any id may belong to these.
    std::vector<LiveReplica*> assigned;
  };

  // Calls `visit(replica, id)` for each replica that the change's id may belong to.
  template <typename Visit>
  void VisitReplicas(const v1::Change& change, Visit visit) const;

  ReplicasByKey replicas_;
  std::map<std::pair<v1::IdType, uint32_t>, Layout> layouts_;
};

}  // namespace lockstep::node

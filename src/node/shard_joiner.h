#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "lockstep/internal/reports.pb.h"
#include "node/catalog.h"

namespace lockstep::node {

// Combines a shard's base segment and deltas into one replica without dead rows. The result shares
// their memory and pins it. Not thread-safe.
class ShardJoiner {
 public:
  // Starts the calls for one catalog. A result that those calls do not ask for again is dropped by
  // EndCatalog, so that it pins no unloaded replica.
  void BeginCatalog();
  void EndCatalog() { previous_results_.clear(); }

  // `shard` of `version` has deltas. Returns null unless they are all in `warm_replicas` and agree
  // with the manifest.
  std::shared_ptr<const Replica> JoinShard(const LoadedVersion& version, uint32_t shard,
                                           const std::shared_ptr<const Replica>& base,
                                           const ReplicaMap& warm_replicas);

  // Sets incomplete_shards and delta_error from the calls since BeginCatalog.
  void FillReport(internal::ManifestReport& report) const;

 private:
  // The base and then the deltas.
  using Layers = std::vector<std::shared_ptr<const Replica>>;
  struct JoinedShard;

  std::map<Layers, std::shared_ptr<const JoinedShard>> results_;
  std::map<Layers, std::shared_ptr<const JoinedShard>> previous_results_;
  // By manifest digest.
  std::map<std::string, internal::ManifestReport> reports_;
};

}  // namespace lockstep::node

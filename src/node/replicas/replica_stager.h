// The steps before a replica serves: fetch, verify, load, canary and warm gate.

#pragma once

#include <functional>
#include <stop_token>

#include "cluster/blobs/blob_cache.h"
#include "node/core/prefetch_plan.h"
#include "node/core/reconciler.h"
#include "node/fault_injector.h"
#include "node/replica_snapshot.h"
#include "node/replicas/page_pool.h"
#include "node/replicas/staging_pacer.h"
#include "node/replicas/version_cache.h"

namespace lockstep::node {

struct WarmUpOptions {
  // A replica that is not warm after this long fails.
  Duration timeout = std::chrono::minutes(5);
  // After this long a cold replica is admitted if its shard of the active version has no other.
  Duration sole_replica_timeout = std::chrono::seconds(5);
};

// What all replicas of a node share. Every member is thread-safe.
struct ReplicaEnvironment {
  std::string node_name;
  WarmUpOptions warm_up;
  cluster::BlobCache& blob_cache;
  VersionCache& versions;
  PagePool& page_pool;
  StagingPacer& pacer;
  const FaultInjector& faults;
  std::function<cluster::TablePointer()> get_table;
};

// Called with LOADING once the segment is in memory and matches its digest, and then with WARMING.
// `is_fetched` is true only in the first call, unless the segment came from the disk cache.
using StateCallback = std::function<void(internal::ReplicaState state, bool is_fetched)>;

// A replica with the memory that it views.
struct OwnedReplica {
  PageBuffer buffer;
  std::unique_ptr<cluster::BlobOffer> offer;
  std::unique_ptr<const index::Segment> segment;
  Replica replica;
};

// Blocks until the replica may serve, or until `stop_token` cancels the load. DATA_LOSS means that
// the content is at fault, and RESOURCE_EXHAUSTED that the process is out of memory.
absl::StatusOr<std::unique_ptr<OwnedReplica>> StageReplica(const ReplicaEnvironment& environment,
                                                           const LoadAction& action,
                                                           const StateCallback& on_state,
                                                           const std::stop_token& stop_token);

// Blocks until the segment is in the disk cache. It is paced like a load.
absl::Status PrefetchSegment(const ReplicaEnvironment& environment, const Prefetch& prefetch,
                             const std::stop_token& stop_token);

}  // namespace lockstep::node

#pragma once

#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "node/core/disk_retention.h"
#include "node/replicas/replica_stager.h"
#include "node/shard_joiner.h"

namespace lockstep::node {

struct ReplicaManagerOptions {
  std::string node_name;
  uint64_t index_memory_limit_bytes = 0;
  uint64_t release_bytes_per_second = kDefaultReleaseRate;
  WarmUpOptions warm_up;
};

// Carries out the Reconciler's decisions. Low-priority threads do the work: one per replica that is
// being staged, one that unmaps replicas, and one that loads manifests and trims the disk cache.
// Thread-safe, except that RunStep calls must not overlap.
class ReplicaManager {
 public:
  // The referenced objects outlive the manager.
  ReplicaManager(const ReplicaManagerOptions& options, cluster::BlobCache& blob_cache,
                 StagingPacer& pacer, const FaultInjector& faults, CatalogHolder& catalog);
  // Unloads everything. No query may hold a catalog any more.
  ~ReplicaManager();

  void SetTable(cluster::TablePointer table);
  cluster::TablePointer GetTable() const;
  void SetBlocklist(std::shared_ptr<const cluster::Blocklist> blocklist);

  // Waits until something changes, `deadline` passes or `stop_token` is stopped. Then reconciles
  // and publishes a catalog, and returns the replica and manifest fields of a report that is true
  // of that catalog.
  internal::NodeReport RunStep(TimePoint deadline, const std::stop_token& stop_token);

  // Returns whether Reconciler::IsLoadingVersionInUse has been false at least once.
  bool HasCaughtUp() const;

 private:
  // Runs `change` under the mutex, and wakes RunStep.
  void ApplyChange(const std::function<void()>& change);
  void RunStagingThread(const LoadAction& action, const std::stop_token& stop_token);
  // The last copy of the result passes the memory to `unmapper_`, so that no query pays to free it.
  std::shared_ptr<const Replica> ShareReplica(const std::string& digest,
                                              std::unique_ptr<OwnedReplica> owned);
  void RunCacheThread(const std::stop_token& stop_token);
  // Returns whether all manifests that the node needs are loaded.
  bool LoadAssignedVersions(const internal::RoutingTable& table, DiskRetention& retention,
                            const std::stop_token& stop_token);
  // Requires `mutex_`.
  void ScheduleNextVersion();
  // Delays only the next version. Returns false if a stop request ends the wait, or the replacement
  // of `expected_table`.
  bool WaitForStartTime(const internal::BlobReference& manifest, const std::stop_token& stop_token,
                        const internal::RoutingTable* expected_table = nullptr);

  PagePool page_pool_;
  CatalogHolder& catalog_;
  VersionCache versions_;
  const ReplicaEnvironment environment_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_condition_;
  std::condition_variable_any table_condition_;
  bool changed_ = true;
  bool caught_up_ = false;
  // Empty unless the table's next version lists a segment that is assigned to this node.
  std::string next_manifest_digest_;
  TimePoint next_start_time_;
  cluster::TablePointer table_ = std::make_shared<internal::RoutingTable>();
  std::shared_ptr<const cluster::Blocklist> blocklist_;
  Reconciler reconciler_;
  ReplicaMap warm_replicas_;
  ShardJoiner shard_joiner_;
  uint64_t fetched_segment_count_ = 0;
  std::map<std::string, std::jthread> staging_threads_;
  // Joined by the next step.
  std::vector<std::jthread> ended_threads_;
  boost::asio::thread_pool unmapper_{1};
  std::jthread cache_thread_;
};

}  // namespace lockstep::node
